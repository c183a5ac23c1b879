# A mend from a clone did nothing for a deleted branch

**Found by** a model testing [the fix for backups](mend-passes-over-a-deleted-branch.md) from outside.

**How it showed.** A branch's first pack was lost, and the branch was deleted. A mend from a clone that had the lost commit passed, and sent nothing. `ref restore` then failed, and said to mend.

**Cause.** A salvage was a push that gives a ref a new line, so only a live ref could have one.

**Fix.** After the refs, `mend` salvages each pin from which a ref may still be restored. One swap, `Repin`, writes a pin with the new line and the old time, and
takes the undo from the old pin. That leaves the records that a salvage just before the deletion would have left, so webhooks, the indexer, reclamation and older nodes meet nothing new.
A history that the source lacks is named, and fails nothing, since to delete a branch is how one gives it up.

The pins are listed only on request. An import salvages what is listed, and would otherwise fail on a deleted branch that its source lacks.

**Cost.** A pass through the pins in each round. A salvage for each damaged one, whose copy takes room until its grace period ends.

**Test.** `internal/maintain/mend/undo_test.go`.
