# A start without the packs cut the last acknowledged pushes from the log

**Who found it.** A model testing 065f5527 from outside.

**How it showed.** Every node was killed just after a push, and started without the role `packs`, which each refused, or with the folder `packs`
not mounted. Started rightly again, the cluster was healthy, and the branch had gone back.

**Cause.** A member that starts cuts its log before the first uncommitted entry whose pack it never kept. It also did so when it could not tell: with no pack
store open, with one that had been emptied, during the salvage of the store's index, and after an error in reading that index.

**Fix.** Only "never kept" cuts at once. A node that the catalog is about to refuse opens nothing, and a read error is tried again. A pack that may have been lost is
reported as a gap, and [the voters' reports decide](../gaps-in-the-log.md).

**Cost.** Where a majority have lost their packs or their logs, a push that was never acknowledged may commit without its pack, which is then reported as lost.
`coppice resume` refuses a group in which only an absent member can settle a gap. A node of 065f5527 still cuts its own log.

**Tests.** `TestAStartThatIsRefusedOrLacksItsPacksLosesNoPush`, `TestAWriteOutlivesTheLossOfEveryCopyOfItsSideload`, `TestTheRuleOfTheRejoin` and `sideload.pml`.
