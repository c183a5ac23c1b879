# A pass of the redundancy check over one slot read the records of all

**How it showed.** After five nodes joined five on full cores, the check took 27 s. It needs about three passes, since slow writes keep a few slots pending.

**Cause.** A scan fetched all of a shard's records, and its caller dropped those of the slots that it was not asked about.

**Fix.** A scan names its slots, and gets only their records and watermarks. The shard still steps over the other keys, so those still count towards the pace of scans.

**Cost.** None. A shard could already filter by slot.

**Test.** [The census](../census.md) has since replaced this. See `TestARedundancyCheckAndARebuildReadNoRecord` in `internal/maintain`.
