# Two versions of a change could wait

**Found by** a model reading the code.

**How it showed.** A backup that was read during a replacement had both, and the old one could land. So could that of someone who pushed a version that was already waiting.

**Cause.** Only a new admission looked for other versions.

**Fix.** A queue's first round on a node replaces the earlier of two versions from one pusher. A seconder's push replaces their own.

**Test.** `TestOfTwoVersionsThatWaitOnlyTheLaterLands`, `TestASeconderReplacesTheirOwnOlderVersion`.
