# With one zone dead, another acknowledged pushes alone

**How it showed.** One zone of three was away for `replace-after`. Another was then cut off, acknowledged pushes, and took them with it.

**Cause.** Dead members were replaced by any node, and `MinZones` counted only zones with living nodes.

**Fix.** Both rules [count every node that is not leaving](../counting-zones.md). Crowded groups are spread when their zone returns, and repair widens narrow packs.

**Cost.** Availability: a lost zone keeps its members until an operator removes its nodes.

**Test.** `TestNoMarkOrSilenceGivesAMinorityOfZonesAQuorumOrAPack` in `internal/cluster/catalog`.

**Found by** a model testing 065f5527 from outside.
