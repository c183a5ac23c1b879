# While slots migrated, a node could be ready without its packs

**How it showed.** A model found it by reading. A node that starts [gives up waiting](../../docs/operators/reference.md#when-a-node-comes-back) for its packs once its tries
have failed, and fetched nothing, for 3 s, or for 20 s if it was wiped. That is meant for a group or a pack that is out of reach. But a try also failed if any slot migrated
during its scan, and after a join slots migrate one lot after another. So with every node up, a node could be ready while it lacked the packs of those slots.
It was still shown as rebuilding, so the cluster was not called healthy, and `can-stop` did not count on it.

**Cause.** A scan that had missed some slots could only be made again as a whole.

**Fix.** A rebuild scans for the slots that it has missed, and for those alone, up to ten times.

**Cost.** A try can take 2 s longer to fail, if some slot has no owner.

**Test.** `TestAReplicaRebuildGetsThePacksOfSlotsThatMigrateWhileItScans` in `internal/maintain`.
