# `coppice resume` lost changes that a running node had seen

**Who found it.** A model that read 065f5527.

**How it showed.** One member misses a push, a second comes back with an older folder, and the third is dead. `status` advised `resume`, and the guide's table said that nothing is lost.
The push was. A resumed catalog also set every node's copy back.

**Cause.** `resume` is the operator's word that no disk is old. It was checked against recoveries that other nodes knew of, but against no other change.

**Fix.** It is checked against the furthest revision that any running node has seen. Each reply of a shard has one, which nodes keep in memory. Each copy of the catalog now has one, on disk.
A member bounds its own by its database's, plus one for each entry that it has yet to apply. If every bound is too low, `resume` refuses, `status` advises waiting or `recover`, and `recover` says that it may lose changes.

**What remains.** With no witness [nothing can tell](old-majority-out-of-reach.md). Nodes [have since come to store](../forks.md) what they see of shards. Those sightings name an entry, so the bound is gone. `trust-disks` asks no witness.

**Cost.** While the catalog group is down, `resume` first gives starting nodes 2 s to be heard, as `recover` does. `status` makes one more call to each node for each stuck shard. The catalog's cache has one more field, which 065f5527 ignores.

**Test.** `TestNoMembersAreResumedThatLackWhatAGatewayHasSeen`.
