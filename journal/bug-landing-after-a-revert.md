# A commit that the queue had landed and trunk had reverted landed a second time

**How it showed.** Its author merged trunk, which kept the reverted file, and the next change brought the file back with `-o
squash`.

**Cause.** The pushed commit was dropped as a merge base because trunk reached its copy. The author's Git did not know of that
copy, so the change's difference from the remaining base held the landed patch again.

**Fix.** The base is now the merge of trunk with the landed commit, in which trunk wins each conflicting hunk. To fall back on the
old base at any conflict was considered: it still lands a revert that comes in the same merge as a conflict.

**Cost.** Such a change costs one more merge. It is refused if the landed commit and trunk moved the same files in different ways.

**Test.** `landing-after-a-revert.txtar` in `test/scenarios/testdata`.
