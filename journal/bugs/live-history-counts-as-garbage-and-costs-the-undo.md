# Live history counted as garbage, and cost the undo

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** To amend a large branch on a tight disk had another deleted branch given up for good.
- **Cause.** Every pack of a former shared line was weighed as garbage, though refs borrowed nearly all.
- **Fix.** A choice is now made again after a scan of what refs borrow, and a pack that holds any of that is live.
- **Test.** `TestBorrowedHistoryIsNoGarbageAndCostsNoUndo`.
- **Cost.** A scan of all shards in each turn that would choose something. Garbage that shares a pack with borrowed history waits out its grace period.
