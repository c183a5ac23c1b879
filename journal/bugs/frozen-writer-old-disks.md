# A stalled writer published a pack whose copies had been rolled back

**How it showed.** A writer stored its pack, and stalled before its swap. Each node in turn came back with an older
disk, and was fully rebuilt. The swap was then accepted, though no node had the pack.

**Cause.** A rebuild fetches only what records name, so it must first fence the writers that have yet to swap. It did so
only on an empty disk.

**Fix.** It fences at every start, since a node cannot tell that its disk is old. A clean stop is no exception: a
snapshot of a stopped node looks clean too. The rebuild also drops a lease that has been silent for 5 s, or each crash
under load would leave the node rebuilding for a minute.

**Cost.** A start takes a second more, and an epoch. A node shows as rebuilding until the slow writes that began before
its start have ended, and for as long as the catalog group is down.

**Test.** `TestAWriterThatWasFrozenWhileADiskWasWipedOrRolledBackCannotPublishItsPack` and
`TestAReplicaRebuildDropsTheLeaseOfAWriterThatHasFallenSilent` in `internal/maintain`.

**Found by** the review of bd82da2.
