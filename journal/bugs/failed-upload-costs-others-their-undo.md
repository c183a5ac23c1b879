# An upload that failed cost others their undo

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** An LFS upload that did not fit was refused, and stored nothing. Another user's deleted branch could then not be restored.
- **Cause.** `shortfall` took all that was on a disk, and in no pin, for live data.
- **Fix.** A node reports its uploads and nameless files as `temporary_bytes`. The scan before each choice sums the packs that records name on each node, and the rest of its packs are temporary too. Both count as room. If that scan fails, nothing is chosen. See [the options](../what-is-live.md).
- **Test.** `TestAWriteThatFailsCostsNoOneTheirUndo`, `TestWhatIsTemporaryCountsAsRoom`, `TestNamelessFilesAreCountedWhileTheyAreOpen`.
- **Cost.** A write that is larger than the third which garbage leaves is refused until pins expire. No undo is forfeited while a shard is down, so a long outage may fill tight disks.
