# A second start without the packs cut the last acknowledged pushes

**Who found it.** A model testing 3a36203f from outside.

**How it showed.** After a power cut, every node started with `packs` not mounted, for the second time in its life. With the disks back, the
cluster was healthy, and the branch had gone back.

**Cause.** A node took any store that was not empty for its own. The first such start left one under the mount point. At the second, that store
said that it had never kept the last entries' packs, so each member cut its log without [asking the others](../gaps-in-the-log.md).

**Fix.** Each start writes a random stamp in the store and beside it. A store without the node's last stamp counts as wiped.
An id for the life of the store would not do: an operator who copies `packs` to a new disk leaves the same id under the mount point.
Nor would doubting every store, since a plain power cut could then commit a push whose pack no disk ever had.

**Cost.** Two small synced files at each start. Stamps do not show a store that was rolled back to a moment of the last run, or a wrong store at a
node's first start after 065f5527. Either loses a push only if every member that had it is affected.

**Tests.** `TestOnlyThePackStoreOfTheLastRunCountsAsIntact` and `TestAStartThatIsRefusedOrLacksItsPacksLosesNoPush`.
