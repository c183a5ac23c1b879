# A late push undoes a purge

**Found by** a model testing from outside.

**How it showed.** A push waited at a paused node, behind a proxy that hid its client's close. The branch was pushed through another node, deleted and purged. The node woke, and the branch was back. After a mere deletion that push is refused.

**Cause.** `refuseIfOvertaken` goes by the time of the deleted line's pin. A purge dates that pin to 1970, and then has it removed.

**Fix.** A deletion also leaves [a tombstone](../late-requests.md#a-creation-that-is-paused-before-its-swap), which keeps its time through a purge.

**Test.** `TestALateCreationUndoesNoPurge`.
