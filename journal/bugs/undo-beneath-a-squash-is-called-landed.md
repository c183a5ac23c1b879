# A deletion that a squash reverted was called landed

**Found by** a model testing the fixes to the merge queue from outside. The fix for [parts that a squash undoes](squash-calls-a-reverted-change-landed.md) left it.

**How it showed.** A change deleted a file that the change below it had added, and failed its check. A squash that reverted the deletion then landed. `queue wait` succeeded for the deletion, though trunk never lost the file.

**Cause.** A change's edit was measured only from the base that the squash had when it was queued. From there, the addition cancels the deletion.

**Fix.** The edit must survive as measured from each commit beneath the change, down to those that the branch now has.

| Measured from | Why, or why not |
|---|---|
| The base as queued | Besides this bug, it says no if the squash undoes only an earlier change that has landed. |
| The latest commits that the branch has | The two still cancel if the addition lands inside this squash, or another. |
| **Those, and each commit between** | Chosen. It errs towards no: a change that adds a file and deletes it has not landed in a squash that adds it again. |

**Cost.** A merge for each commit of such a change, where there was one for the change. The limits on time and work are the same, and a change that spends them stays as it was. Outcomes that are already saved stay.

**Test.** `TestADeletionThatASquashRevertsHasNotLanded`, `TestRandomChangesLandBeneathASquashUnlessItUndoesThem`.
