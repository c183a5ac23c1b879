# Uploads to the bucket crowded other changes out of the catalog

**How it showed.** In `bucket`, 30 s after three nodes had joined, the redundancy check had found no pack short and still had five slots to
strike off. With every node up, workers logged that the catalog group was unavailable.

**Cause.** Each upload [renews the marker](older-folders-delete-bucket-pack.md), by a compare-and-swap of the whole catalog. The cluster could try 50 a
second, however long one took. On a busy machine they were always under way, so any other change waited behind them and then met a conflict. This was
found from the logs and by reading.

**Fix.** A node's waiting uploads share one renewal. The node then rests in proportion to how long its change took, so that all the nodes together
keep the catalog busy for about a third of the time.

**Cost.** Packs move to the bucket more slowly while the catalog group is slow or far away.

**Test.** [Shared changes](../sharing-catalog-changes.md) have since replaced this. See `TestJoinsRenewalsAndAttestationsThatWaitTogetherTakeOneChange` in `internal/cluster/catalog`.
