// Package index is a Dynamo-style store of lookups, such as which lines hold a commit. It uses rendezvous hashing,
// sloppy quorums, hinted handoff and anti-entropy.
//
// Each key names a bounded set of entries, latest first. Two copies of a set merge by keeping the later entry for
// each member, so copies agree in whatever order writes reach them. A key hashes to one of 4,096 partitions, and a
// partition is kept by a few pack nodes, its owners. While an owner is down, a fallback replica takes its writes.
//
// The index decides no ref's tip. The entries of commits are derived from records and packs, and a reader can tell if any
// have been lost (gap.go). To derive them again is slow, so they are written to a quorum and read from one, and a node
// leaves the cluster only once it is drained.
//
// A Client writes (put.go) and reads (get.go). It batches what no one waits for (outbox.go), and sends a node again
// what that node missed (handoff.go). A Server keeps one node's share (table.go), and compares it with the other
// nodes' (antientropy.go).
package index

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/cluster"
)

// Kind separates the families of entries.
type Kind byte

// The kinds of entry.
const (
	// KindRoot maps the id of a commit or tag to lines that hold it.
	KindRoot Kind = 'c'
	// KindRootPrefix maps the first bytes of an id to the ids that have sets of KindRoot. It is derived as it is read.
	KindRootPrefix Kind = 'C'
	// KindTree maps the id of a tree or a blob that a partial clone was not sent to commits that have it.
	KindTree Kind = 'e'
	// KindShared has recent copies of the records of a repository's most recently used shared lines.
	KindShared Kind = 's'
	// KindSharedName names many more of those lines.
	KindSharedName Kind = 'n'
	// KindMarker maps a directory of refs to an epoch in which its directory marker was seen to stand.
	KindMarker Kind = 'm'
	// KindPushed maps a credential and a user name to the refs that they own or were refused, and the trunk commits that they were served.
	KindPushed Kind = 'v'
	// KindHint has a caller's other lists of refs.
	KindHint Kind = 'h'
	// KindServed maps a user name to the trunk commits that were lately served under it, to any credential.
	KindServed Kind = 'u'
	// KindChecksum maps a run of packs to the checksum of the Git pack that they make.
	KindChecksum Kind = 'k'
	// KindFetched has the other notes that partial clones leave of what they have fetched.
	KindFetched Kind = 'f'
	// KindListed maps a repository to the length of its listing, once that has passed its limit.
	KindListed Kind = 'z'
	// KindReadLease maps a slot to the packs that slow fetches are reading.
	KindReadLease Kind = 'r'
	// KindGap has a set in each partition, of the times that entries may have been lost from it.
	KindGap Kind = 'g'
)

// tagged reports whether sets of this kind are placed by a hash tag, and read by GetTagged.
func (k Kind) tagged() bool { return k == KindServed || k.hintsRefs() }

func (k Kind) hintsRefs() bool { return k == KindPushed || k == KindHint }

func (k Kind) isOfRoots() bool { return k == KindRoot || k == KindRootPrefix }

// needsQuorum reports whether readers of this kind act on the absence of a member.
func (k Kind) needsQuorum() bool {
	return k.isOfRoots() || k.tagged()
}

// maxMembers bounds a set of this kind.
func (k Kind) maxMembers() int {
	switch k {
	case KindServed:
		return MaxServed
	case KindGap:
		return maxGaps
	case KindShared:
		return maxCopies
	default:
		return MaxMembers
	}
}

// TagEnd ends the hash tag with which the name of a caller's set may begin. As in Redis Cluster, only the tag
// is hashed, so the sets that share one are on the same nodes, and one call reads or writes them all.
const TagEnd = "\x00"

// Key names a set.
type Key struct {
	Kind Kind
	Repo cluster.RepoID
	Name string
}

// Entry is one member of a set. Of two with the same Key and Member, the later Stamp wins.
type Entry struct {
	Key    Key
	Member string
	Value  []byte
	Stamp  time.Time
	// TTL, if set, is how long after Stamp the entry is forgotten.
	TTL time.Duration
	// Removed cancels earlier entries for the member, and is never returned by Get.
	Removed bool
	// Consistency is for Put, and is not stored. GetTagged gives Async to an entry that it did not find on a quorum.
	Consistency Consistency
}

// Consistency says how far an entry must have got when Put returns. It reaches its other nodes a moment
// later, with whatever is next sent to them. So an entry costs only the calls that its writer waits for.
type Consistency byte

const (
	// Quorum puts an entry on a quorum, so every later read sees it though a minority fails.
	Quorum Consistency = iota
	// Hint puts it in the memory of a quorum, if that takes no longer than timeouts.Optional, and fails no Put. It may wait some
	// milliseconds to share its calls.
	Hint
	// UrgentHint is Hint, but leaves at once.
	UrgentHint
	// OneCopy is UrgentHint, but only for the node that readers ask first. It is for an entry that will soon be written again.
	OneCopy
	// Strict is Quorum, but no fallback replica stands in for an owner. So no read from a quorum can miss the entry.
	Strict
	// AllOwners is Quorum, but waits for every other healthy owner too. So an owner that is left on its own has the entry.
	AllOwners
	// Async leaves it only in the writer's memory.
	Async
)

// Width says how many of a set's nodes a read waits for.
type Width byte

const (
	// FromQuorum meets every write that a quorum of the owners took.
	FromQuorum Width = iota
	// FromAll waits for the other healthy owners too, and for the healthy fallback replicas. So it also meets a write
	// that those took, before they have handed it back.
	FromAll
)

// Store is the index of a whole cluster.
type Store interface {
	// Put returns once each entry has got as far as its Consistency asks. It makes at most one call to a node.
	Put(ctx context.Context, entries ...Entry) error

	// Get returns at most limit members of a set, latest first. It makes do with one node's answer
	// if a quorum is slow, and for KindRoot it then returns ErrIncomplete too. A set keeps
	// a bounded number of members, and drops the oldest.
	Get(ctx context.Context, key Key, limit int) ([]Entry, error)

	// GetTagged is Get for sets that share a hash tag. The members of each set follow the last's. They come
	// with ErrIncomplete if no quorum of synced owners answered, and that is ErrMinority if one did.
	GetTagged(ctx context.Context, width Width, limit int, keys ...Key) ([]Entry, error)

	// LacksQuorum guesses that a Strict write to a set would fail, because so many of its owners seem down.
	LacksQuorum(key Key) bool

	// AllGaps returns the sets of KindGap, for one call to each node. If some node is silent, they come with an error.
	AllGaps(ctx context.Context) ([]Entry, error)
}
