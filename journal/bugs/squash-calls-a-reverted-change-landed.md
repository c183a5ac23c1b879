# A squash that reverted a change had it called landed

**Found by** a model testing the fixes to the merge queue from outside. The fix for [changes beneath a squash](change-beneath-a-squash-stays-dropped.md) caused it.

**How it showed.** A change failed its check. Its author reverted it, and landed later work as a squash. `queue wait` then succeeded for the change, though trunk never had its file.

**Cause.** Each listed part of a squash counted as landed, and so did any part if the branch could not be read.

**Fix.** The round compares the trees, while the squashed change's ref still has them. If it cannot tell, the lower change stays as it was.

| When does a part count as landed? | Why, or why not |
|---|---|
| Never | A change whose whole edit is on the branch could be withdrawn, or conflict with itself. |
| If it adds nothing to the squashed tip | A line that was only added beside its edit is a conflict, so this says no too often. |
| **That, or if they conflict, when no line or mode of its edit was taken back** | Chosen. Lines are compared by their text within a file, which errs towards no. |
| As above, and named in `coppice-landed` | Every squash would pay for the comparisons, and its parts could never land again. |

**Cost.** A merge and up to two diffs for each change beneath a squash, within 30 seconds a round.

**Test.** `TestAChangeLandsInASquashOnlyIfThatKeepsItsEdit`.
