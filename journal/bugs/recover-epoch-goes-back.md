# Recovering the catalog group from a disk that was over eight hours old set the epoch back

**How it showed.** The survivor had missed 1,200 advances. A node that knew epoch 1201 was given 1002 as a new one, so
no fence stopped its writers (I5).

**Cause.** The leap was 1,000 epochs, and workers advance the epoch every 30 s.

**Fix.** The recovery starts from the latest copy on any node, and leaps by about a million epochs, which is a year, and
to at least the time in seconds.

**Cost.** After a recovery, a stored epoch takes five bytes.

**Test.** `TestARecoveredCatalogGroupDoesNotReuseEpochsOrIDs` in `internal/cluster/catalog`.

**Found by** the review of bd82da2.
