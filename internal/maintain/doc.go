// Package maintain is the background work of a cluster: compaction, garbage collection, replica repair and the
// expiry of refs.
//
// Each shard has one maintenance owner, and so does the cluster as a whole (election.go). The loops are:
//
//	Loop             Runs on              Does                                                   File
//	compaction       every worker         rewrites a line's small, large or cold packs           compact.go
//	snapshot         every worker         renews the snapshot of trunk's tip                     snapshot.go
//	line rebuild     every worker         gives a ref a new line, to free a base's surplus       cut.go
//	sweep            every worker         scans the slots of the extents that it has released    sweep.go
//	expiring pins    each shard's owner   removes old pins with their packs; archives ref logs   pins.go
//	expiring refs    each shard's owner   deletes refs that have outlived their time to live     expiry.go
//	settling rows    each shard's owner   turns notices into rows, for listings of own refs       rows.go
//	shard scan       each shard's owner   deletes orphans; finds work for compaction and repair  owner.go
//	repair           each shard's owner   copies packs; strikes slots off the redundancy check   repairer.go
//	mover            each shard's owner   moves large packs and extents to emptier disks         mover.go
//	bucket           each shard's owner   expiring pins and the shard scan, for the bucket       bucket.go
//	fence            the cluster's owner  advances the epoch, and raises watermarks behind it    fence.go
//	retirement       the cluster's owner  reclaims unused shared lines and directory markers     retire.go
//	building rows    the cluster's owner  moves the rows when the shards' nodes have changed      rows.go
//	making room      the cluster's owner  gives up garbage early, when disks are short of room   room.go
//	purge            the cluster's owner  removes the records and packs of deleted repositories  purge.go
//	bucket marker    the cluster's owner  raises the serial number in the bucket                 bucket.go
//	replica rebuild  a starting node      fetches the packs that records expect of it, once      replica.go
//
// An administrator's purge of a ref does retirement's work at once, for that ref's lines (purge_ref.go, holders.go).
//
// Workers keep no state and take no locks. They divide the work only to avoid doing it twice; any number of them
// may do the same thing at once, and any may stop or be paused at any step. Each change is one swap (I3), and a
// pack is deleted only on evidence that stays true for ever (I5):
//
//   - this worker removed the pin that named it (pins.go), or cut it off a line (cut.go), or
//   - one shard scan saw that its epoch was below its slot's watermark and that nothing named it (orphans.go). Packs may
//     share an extent, so that goes in no other way.
//
// Clocks say when to look, and never what is safe.
package maintain
