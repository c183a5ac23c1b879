# Landings missed when a node died

**Found** by `scripts/bench leaders`, which missed about 15 landings where 0.4 missed none.

**Cause.** The note of the trunk commits that a caller had fetched was in one node's cache. Only clones were noted durably. Without it a stale clone's
push was shown only samples of trunk, and resent up to twice what it was behind. A shallow one might have none of those, and resend everything.

**Fix.** A credential's own set has [a spare copy](../../internal/store/cache/spare.go) on the next node. It rides on other calls, and waits up to a second for one. It is read only if the first
node does not answer, or has nothing and has restarted within the hour. A durable note would have cost a Raft write for each fetch that brings trunk's commits.

**Cost.** That set takes twice the memory. For an hour after a restart, a caller with no notes there costs one more call. The two nodes' deaths, or a rolling restart, still lose the notes.

**Tests.** `TestASparedKeyIsFoundWhileItsNodeIsFrozen` and `TestASparedKeyOutlivesARestartOfItsNode`. In one run each of `FAULTS='frozen killed' scripts/bench leaders --rate 100`, 0.5 missed 4 landings of 112, and this none of 97.
