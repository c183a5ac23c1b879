# A node that had only restarted looked up each of its packs in turn

**How it showed.** In the fault runs, the time until a restarted node was ready grew with the number of its packs, though it lacked almost none.

**Cause.** A replica rebuild asked its own disk about the packs of each record, while the scan of the records waited.

**Fix.** It first lists its copies, in order, and looks up only the packs that the list does not show to be sound.

**Cost.** The memory of one inventory, which is bounded, while the rebuild lasts.

**Test.** [The census](../census.md) has since replaced this. See `TestARedundancyCheckAndARebuildReadNoRecord` in `internal/maintain`.
