# A mirror undid a force-push once the ref log had expired

**How it showed.** A model testing 065f5527 from outside found it. It also took a branch that it had brought for a namesake.

**Cause.** A log that had run out was read as one in which nothing had happened.

**Fix.** The cluster keeps each ref's [agreed tip](../mirror-agreements.md), and only a side that has left it has moved. Who made a ref comes from its record's first owner.

**Cost.** The API's ref has a new field, `creator`.

**Test.** `mirror-sends-a-change-once.txtar`.
