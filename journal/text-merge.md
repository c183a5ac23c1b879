# Merging text exactly as Git does

**Problem.** When the server rebases a change, its author must get what `git rebase` would have given. Two
correct diffs can align repeated lines differently, and then one merge is clean where the other conflicts, or
both are clean and differ.

**The oracle.** `git merge-file` was the obvious one, and is wrong: it uses Myers's diff, and a rebase uses the
histogram diff. The test uses `git merge-tree --write-tree`, with 3,000 files in one call. Their lines come
from vocabularies of 2, 4, 12 and 1,000, so that most have many alignments.

So `internal/git/merge` makes the same choices as Git in three places: which of equally rare runs anchors the
histogram diff; the fall back to Myers's diff, with Git's pruning, where every shared line occurs over 64
times; and where a hunk that could stand in several places is put.

**Result.** Verdicts and bytes agreed with Git 2.39.5 on all 39,000 merges: the fixed seed of
`go test -run RandomEdits ./internal/git/merge`, and twelve others.

**Known differences.** Where the fall back takes more than about 500 edits, Git approximates and we do not.
A merge of over 8 MiB, 262,144 lines or 2^26 steps (0.3 s in the test) is reported as a conflict, which only
sends the author to rebase by hand. Renames and attributes are in `tree-merge.md`.

**Git disagrees with itself.** Since March 2026 (`e417277ae9`) its histogram diff compares a hunk again after sliding it. Git 2.55
merges 5 of the fixed seed's 3,000 that 2.39.5 and Coppice call conflicts. Of 30,000 it also refused 4 that they merge, and merged
1 differently. Coppice keeps to the older rule. The test tells the two kinds of Git apart by one such text. It asks for exact
agreement with the older, and lets Coppice refuse 1 in 300 that the newer merges.
