# After a mend, the lost packs of deleted refs hold up the cluster

**Who found it.** A model testing the fixes from outside. It is open.

**How it shows.** `mend` and `fsck` pass, but `status` is not healthy, and a node that had the packs cannot finish leaving. Both end after the grace period, which is an hour by default.
A mend from a source that has the deleted or forced history puts the packs back.

**Cause.** A ref can be restored throughout the grace period, so its pin still needs its packs. The redundancy check and a node's removal wait for every pack that is needed.

**What was tried.**

| Option | Outcome |
|---|---|
| `mend` writes off such a pin, as it does the gaps that it has salvaged | Built and dropped. After a mend from a clone that lacked the branch, one from a clone that had it no longer let it be restored. `TestAMendFromACloneLetsADeletedBranchBeRestored` fails. |
| A removal passes over the lost packs of pins | Not built. A leaving node that is down may return with the last copy. |
| A removal passes over the packs that `mend` has written off | [Done](removal-waits-for-written-off-packs.md), since that held up removals even if no ref had been deleted. It leaves this case as it was. |
| `status` stops counting the lost packs of shared pins | Not built. A shard's scan cannot see whether a ref of another shard borrows them. |

A fix needs a state between needed and hidden: kept, but not awaited. The census derives from records alike on every node, so that takes a new format.

**Test.** `TestAfterAMendNothingWaitsForTheLostPackOfADeletedBranch`, marked as expected to fail.
