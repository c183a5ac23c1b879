# Landing the tree that Git would

**Problem.** The queue merged path by path. It landed rename conflicts, refused rename-and-edit, applied again a
patch that trunk had reverted, and ignored `.gitattributes`. Its random test made no two files alike, on purpose.

**The rule.** Coppice never lands a tree that differs from Git's, or that Git calls a conflict. It may refuse a little more.

**Renames.** `git/merge` merges path by path, and notes each path that one side removed and the other touched. Only
then does it pair files, and merge again. So the usual change reads no more than before. Git breaks ties between equal
candidates by the order in which it met them, and its versions count a last line with no newline differently. We
did not imitate either: where the choice matters, the change is refused. Similarity must use Git's buckets, because
collisions raise the score of a large file.

**Patches already taken.** A rebase compares each commit with all that the branch has gained since the fork. An index of
patch ids in the packs would make every plain push compute diffs, so we did not build one. A node instead caches a hash
of each commit's first 16 changed paths. A node with a cold cache took 0.17 s of CPU for a change 4,000 commits behind.

**Several merge bases.** The old rule was that every base must give the same tree. Now the bases are merged, as in Git.
Git carries on when they conflict, with markers in the merged base, and we refuse.

**"Force-pushed off".** A branch borrows a prefix of a line, and a prefix also holds commits that were merged later. The
gateway took those for history that the branch had, and the queue rightly could not reach them.

**Random histories** (`COPPICE_LONG=1 go test -run RandomChanges -v ./internal/service/mergequeue`). Each seed lands one change in three
styles, against `git rebase`, `git merge` and `git merge --squash`. The histories are far more tangled than real ones.

| Landings | Before, Git 2.39.5 | Git 2.39.5 | Git's head, August 2026 |
|---|---|---|---|
| In all | 480 | 24,000 | 24,000 |
| The same tree | 156 | 16,180 | 16,180 |
| A conflict in both | 151 | 7,570 | 7,577 |
| **Landed wrongly** | 26 | 0 | 0 |
| Blamed on a force-push | 120 | 0 | 0 |
| Otherwise refused, though Git merges | 27 | 250 | 243 |

Of the 250, 73 are rebases that would lose a merge commit's work, 70 are files made in a folder that the other side
emptied, 61 have bases that conflict, and 29 are ambiguous renames. The first long run found one bug: a rename onto a name
that the other side had added went unseen if that side removed nothing.

**Git's own history.** We imported it, chose 700 of its merges at random, and landed each second parent on a branch at the
first with `-o merge`. The oracle was `git merge-tree` of 2.39.5.

| | Before | After |
|---|---|---|
| The same tree | 535 | 606 |
| Refused by both | 86 | 92 |
| Landed wrongly | 0 | 0 |
| Blamed on a force-push | 58 | 0 |
| Otherwise refused, though Git merges | 21 | 2 |

The last two have 14 and 16 merge bases, and were refused for their cost.

**Cost**, as CPU for each landing over all steps, with the stores in memory, from single runs on a busy machine:

| | Before | After |
|---|---|---|
| 4,000 one-file changes from one old commit | 0.49 ms | 0.65 ms |
| 100 changes to a folder of 50,000 entries | 107 ms | 53 ms |

The second was 202 ms at first. Trees that wide are not cached, and finding the changed paths read each of them again.
Now that is done while the batch has them, and a batch remembered the few that it read, until [they were cached](wide-folders.md).

**Known differences.** A change that builds on commits which the queue has landed adds only its own. Git 2.39 lets the stars
of an attribute pattern such as `a**/b` match slashes, against its manual, and we follow the manual. Patches to files over
8 MiB, or to files with a NUL that an attribute calls text, are the same only if the files are. A folder that only one side
changed keeps any old modes that it has.

## Where the queue differs from Git, as built

**What lands** is the tree that `git rebase`, `git merge` or `git merge --squash` would make with Git's default settings.
Edits follow renames, a rebase leaves out a patch that the branch has already taken, and the branch's `.gitattributes`
can forbid merging a file. There is one difference: commits that the queue has landed never land again. Pushing them
again changes nothing, and a change built on them adds only its own commits, as `git rebase --onto` would. That holds even
if the branch has reverted them and you have merged it since, which leaves them in your own checkout. But whatever you
keep or drop in resolving a conflict is your own edit, and lands. Of a squashed change, only its last commit counts as landed.
The copies that the queue makes have a committer's date in UTC, and a header `coppice-landed` that names your commits. Versions of Git now and then align repeated lines differently, and
Coppice does as 2.39 does.

**What is refused** is whatever Git calls a conflict, with the paths and the reason. So are a few changes that Git would
merge. Pull, and push again, if:

- a file was renamed on one side and changed on the other, and several files are equally like it;
- one side renamed a file that the other changed, and the other also made an empty or identical file under the new name;
- one side made a file in a folder, and the other moved away all that was there;
- a file needs a merge driver (`merge=union` included) or is over 8 MiB, and both sides changed it;
- the change has several merge bases that conflict with each other, or over 16;
- the merge takes more than about a second of work.

If you have merged the branch into commits that had landed, the queue may be unable to tell which edits are your own. That happens
if the two moved the same files in different ways, or if you made again an edit that a merge then brought back. Cherry-pick your new
commits onto the branch's tip.

## Finer points, as built

Like Git's, a rebase leaves out each commit whose patch the branch has taken since the two forked.
The two forked at the change's latest landed ancestor, or at the queue's copy of it, so an
author may land an edit, undo it, and land it again.

The queue repeats each merge, with that merge's own bases,
and the side with more of the branch wins each conflict. What Git brought back is then no part of the change, and what the author
chose in a conflict is. The change is refused if neither side can win, or if a merge brought back an edit that a new commit also made.
