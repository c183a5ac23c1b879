// Package refdb is the ref database. The ref store below it is a compare-and-swap store of opaque values, and
// this package gives them meaning: refs, the pins that keep what no ref names, directory markers and the tag seal.
//
// It guarantees that:
//
//   - a tip is read linearizably (I4), unless the name of the read says otherwise;
//   - an update has one commit point (I3). It is applied, or certainly not, or reported as unknown;
//   - the refs x and x/y never exist together;
//   - a swap that takes packs out of a ref's record puts them in a pin, so readers have the grace period.
//
// # How fresh a read is
//
//	Read, Tips, Line, List    current: it has every update that was acknowledged before the call
//	Recent..., Cached...      up to a second old, or older while its shard is slow or down; for trunk and other shared lines
//	ReadStale                 of any age, from this node's own member; only for a swap to check
//
// # The writer's half of the fence
//
// A writer may pause for any length of time between looking and swapping, and meanwhile a worker may reclaim
// what it saw. No clock can rule that out (I5). So each transaction states the epochs in which its writer saw
// what it relies on, and its slot refuses it if a watermark has passed one of them:
//
//	Packs   its pending pack was begun, and so has not been taken for an orphan
//	Lines   each new base was open to borrowers
//	Names   each directory of a new ref had its marker
//	Tags    the tag seal let the tag change
//	Rows    each of the ref's owners had a notice for it
//
// Policy and Clock do the same for the rules and for the cluster's time. A worker marks a record, raises the
// watermarks, and only then looks for what depends on the record. A writer that came in time is found. One that
// did not is refused, and reads again or returns [ErrOutdated].
//
// # Files
//
//	record.go    the kinds of record, whose stored form is in encode.go
//	db.go        reading and listing
//	update.go    creating, moving and deleting a ref
//	resolve.go   finding out what became of a swap whose reply was lost
//	ticket.go    letting another node make an update, and calling that off
//	pending.go   a pack that no record names yet, and the pin that keeps it (a WriteLease)
//	shared.go    recent records of shared lines, so that a push need not wait for trunk's shard
//	copies.go    the standby copies of those, and of markers, on other shards
//	lease.go     the packs that slow readers still need
//	markers.go   keeping x and x/y apart
//	namesakes.go keeping a protected branch and a tag of its name apart
//	seal.go      the tag seal
//	notes.go     records that other packages give meaning, such as commit statuses
//	recovery.go  what may no longer be believed once a shard has been recovered
//	restore.go   writing the records of a backup
//	rewrite.go   changing a line's packs, for compaction and repair
//	retire.go    the steps by which a worker removes a record
//	lfs.go       the records of files in Git LFS
//	archive.go   the records of the ref log's archives
package refdb
