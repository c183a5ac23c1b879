package refdb

import (
	"crypto/rand"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

const (
	// format is the newest that this program reads. A record is written in the oldest that can hold it.
	format = formatOptions
	// formatOptions is the first in which an update has push options.
	formatOptions = 6
	// formatSnapshot is the first in which a line has a snapshot.
	formatSnapshot = 5
	// formatOwners is the first in which a ref has a list of owners.
	formatOwners = 4
	// recentOps is how many updates a record remembers, to resolve a swap whose reply was lost (I3).
	recentOps = 8
)

// Kind says what a record stands for.
type Kind byte

// The kinds of record. Those from FormerLine to Archive are pins, which keep what no ref names.
const (
	// Absent is no record at all.
	Absent Kind = iota
	// Live is a ref.
	Live
	// DirMarker says that refs may exist below this name, so that none may have the name itself. See markers.go.
	DirMarker
	// FormerLine is a ref as it was when it was deleted or left its line, with that line.
	FormerLine
	// ReplacedPacks keeps the packs that a compaction or other rewrite took out of a line, for slow readers.
	ReplacedPacks
	// WriteLease keeps a pending pack that is taking long to write from being fenced, while its writer renews it.
	WriteLease
	// AbortedLine takes the key of a line that was never published, so that a delayed swap cannot publish it.
	AbortedLine
	// LogTail keeps entries that have left a ref's record, until a worker archives them.
	LogTail
	// Archive keeps the older entries of the logs of all a repository's refs in its slot. Its Line lists packs
	// that are package reflog's, and hold no Git objects.
	Archive
	// Sealed says that no tag of the repository can move without notice, and Unsealed that any may: see seal.go.
	Sealed
	Unsealed
	// Landing says what a commit of the merge queue stands for: see landings.go.
	Landing
	// Note holds a Body of another package's: see notes.go.
	Note
	// SpoolLease is a pin like a WriteLease, but nothing waits for it: see spool.go and lfs.go.
	SpoolLease
	// LFSFile is a file in Git LFS: see lfs.go.
	LFSFile
)

// IsLease reports whether a pin lasts only while it is renewed. It has a pack's name, and not its place.
func (k Kind) IsLease() bool { return k == WriteLease || k == SpoolLease }

func (k Kind) String() string {
	return [...]string{
		"absent", "live", "marker", "former", "replaced", "lease", "aborted", "log_tail", "archive", "sealed", "unsealed", "landing", "note",
		"spool", "lfs",
	}[k]
}

// Op identifies one update of a ref.
type Op [8]byte

func newOp() (op Op) {
	rand.Read(op[:])
	return op
}

// Record is the state of one key, as it was read.
type Record struct {
	Key     refstore.Key
	Version refstore.Version
	// Seen is an epoch that was known before the read began.
	Seen cluster.Epoch

	Kind Kind
	// Retiring is set on a DirMarker or a broken seal that nothing new may depend on, and on a FormerLine whose
	// hidden part has yet to be fenced. On a Live record it asks a push to rebuild the ref before it moves it.
	Retiring bool
	// Time is the cluster time at which the ref last moved, or the pin was made or renewed. It paces expiry
	// and the grace period, and decides nothing else.
	Time time.Time

	// The rest of a Live or FormerLine record. Peeled is set if Tip is an annotated tag. Everything in
	// Line is reachable from Tip. Ops, latest first, end a FormerLine record with the update that retired it.
	Tip, Peeled object.ID
	Pusher      string
	Line        *line.Line
	Ops         []Op
	// Options are the push options that the last update had for webhooks, one to a line. See also IsMark.
	Options string
	// Owners, the creator first, is nil while Pusher says it all. Package owners reads it.
	Owners []Owner
	// Discarded says that a FormerLine was force-pushed away or deleted. A fast-forward may leave a line too.
	Discarded bool
	// ByRestore says that a restore discarded a FormerLine, or was the last update of a Live record.
	ByRestore bool
	// LogTail is the part of the ref log that a Live, LogTail or Archive record carries. Package reflog reads it.
	LogTail []byte

	// Packs are those of a ReplacedPacks pin or a lease.
	Packs []packstore.Location
	// Successor is set on a ReplacedPacks pin if the pack that took the place of Packs is in the bucket.
	Successor *Successor
	// Born is the epoch of the line that an AbortedLine stops.
	Born cluster.Epoch
	// Landed are the pushed commits of a Landing.
	Landed []object.ID
	// Body is that of a Note. It must not be changed.
	Body []byte
	// Notices are the latest of a seal, oldest first. Noticed is the number of the last.
	Notices []Notice
	Noticed int
}

// Owner is someone who has pushed a ref.
type Owner struct {
	// Credential is the name of their root credential, and Person their user name, which may be empty.
	Credential, Person string
	// Verified says that Person is instead the subject of a signed token.
	Verified bool
}

// Successor is a pack in the bucket, and the line of the same ref for which it was written.
type Successor struct {
	packstore.Location
	Line line.ID
}

// Exists reports whether the record is that of a ref.
func (r *Record) Exists() bool { return r.Kind == Live }

// Ref is the name of the ref that the record belongs to.
func (r *Record) Ref() string { return refOf(r.Key) }

// LineKey identifies a line among those of every repository.
type LineKey struct {
	Repo cluster.RepoID
	ID   line.ID
}

// LineKey is for a record that has a line.
func (r *Record) LineKey() LineKey { return LineKey{r.Key.Repo, r.Line.ID} }

// Locations returns every pack that the record names.
func (r *Record) Locations() []packstore.Location {
	if r.Line == nil {
		return r.Packs
	}
	packs := make([]packstore.Location, len(r.Line.Packs))
	for i, k := range r.Line.Packs {
		packs[i] = k.Location
	}
	return append(packs, r.Line.Snapshot.Layers...)
}

// put is the step that replaces the record that was read with r.
func (r *Record) put() refstore.Step {
	return refstore.Step{Key: r.Key, Expect: r.Version, Put: r.Encode()}
}

// remove is the step that deletes the record that was read.
func (r *Record) remove() refstore.Step {
	return refstore.Step{Key: r.Key, Expect: r.Version, Delete: true}
}
