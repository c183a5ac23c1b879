# A commit that the queue had landed and trunk had reverted landed a second time

**How it showed.** Its author merged trunk, which kept the reverted file, and the next change brought the file back with `-o
squash`.

**Cause.** The pushed commit was dropped as a merge base because trunk reached its copy. The author's Git did not know of that
copy, so the change's difference from the remaining base held the landed patch again.

**Fix.** The base is now the merge of trunk with the landed commit, in which trunk wins each conflicting hunk. To fall back on the
old base at any conflict was considered: it still lands a revert that comes in the same merge as a conflict.

To merge only with the latest trunk was wrong too, as random histories showed. Git follows a revert that comes between two of the
author's merges, so the change then seemed to remove the patch: it undid a later landing of that patch, and lost the author's own.
Each of the author's merges is [repeated in turn](revert-undone-by-two-paths.md).

**Cost.** Such a change costs one more merge for each of its own. It is refused if the landed commit and trunk moved the same files in different ways.

**Test.** `landing-after-a-revert.txtar` and `landing-after-a-revert-between-merges.txtar` in `test/scenarios/testdata`.

**Found by** the review of bd82da2.
