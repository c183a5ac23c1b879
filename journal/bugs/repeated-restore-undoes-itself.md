# A repeated `ref restore` put the force-push back

**How it showed.** A restore was answered "outcome unknown", and had been made. The user repeated it, as told, and it succeeded. The branch was
back at the force-pushed commit, and two grace periods later the restored work was gone. Two people who both ran it got the same.
A model testing clients under faults found it.

**Cause.** A restore is a forced update, and leaves a pin like any other. The repeat took that pin for the last force-push.

**Fix.** The pin says that a restore left it. While that is the latest pin, a restore without an id changes nothing. It
succeeds if the ref has what was force-pushed away, and otherwise says how to undo the restore. A restore with an id is refused if the ref
has been restored and then pushed to.

**A failed attempt.** At first a restore with an id was not checked. A model testing the fix found that its repeat dropped a colleague's push,
and that a restore without one then reported success. Another found that a restore which makes the ref leaves no pin, so its repeat still passed. Now
one is also refused if it would only rewind the branch.

**Cost.** To undo a restore takes the id of the tip that it replaced. For a grace period after a force-push or a deletion, to rewind the
branch takes `ref set`. The pin's byte for "discarded" has a third value, which an older
program reads as "discarded".

**Test.** `ref-restore-repeated.txtar` in `test/scenarios/testdata`.
