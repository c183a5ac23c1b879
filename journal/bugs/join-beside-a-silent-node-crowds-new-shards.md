# Shards that were founded beside a silent node had two voters in one zone

**How it showed.** Machines joined while a zone's only node was paused. Most slots moved to shards that then stopped with one zone.

**Cause.** New shards were placed on whichever nodes answered.

**Fix.** A shard is placed only if it outlasts as many zones as it could with every node up.

**Cost.** The cluster gains no shard while such a zone is silent.

**Test.** `TestNoMarkOrSilenceGivesAMinorityOfZonesAQuorumOrAPack` in `internal/cluster/catalog`.

**Found by** a model testing 065f5527 from outside.
