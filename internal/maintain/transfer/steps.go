package transfer

import (
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
)

// Step is a call that takes one message and gives one.
type Step[In, Out any] struct{ Name string }

// The steps of a backup.
var (
	Describe     = Step[Subject, Description]{"describe"}
	Measure      = Step[Listing, Measurement]{"measure"}
	ReadRefs     = Step[Listing, []Ref]{"read-refs"}
	ReadLines    = Step[For[[]Borrowing], []Line]{"read-lines"}
	ReadFormer   = Step[For[[]string], map[string]Former]{"read-former"}
	ReadLog      = Step[LogListing, LogPage]{"read-log"}
	ReadLandings = Step[Listing, []Landing]{"read-landings"}
	ReadNotes    = Step[For[Note], []Note]{"read-notes"}
	ListLFS      = Step[Listing, []lfs.Pointer]{"list-lfs"}
)

// The steps of a restore.
var (
	Begin            = Step[Plan, Restore]{"begin"}
	ReadBack         = Step[For[Reading], SoFar]{"read-back"}
	Progress         = Step[For[[]Item], []Restored]{"progress"}
	WriteLog         = Step[For[[]byte], struct{}]{"write-log"}
	WriteLandings    = Step[For[[]Landing], struct{}]{"write-landings"}
	WriteNotes       = Step[For[[]Note], struct{}]{"write-notes"}
	HasLFS           = Step[For[[]lfs.Pointer], []bool]{"has-lfs"}
	WriteCredentials = Step[For[[][]byte], []string]{"write-credentials"}
	MendOwners       = Step[Listing, string]{"mend-owners"}
	MigrateChanges   = Step[For[Source], []string]{"migrate-changes"}
	Finish           = Step[Restore, struct{}]{"finish"}
)

// The steps of a mend. MendLog is WriteLog for a repository that is served.
var (
	ListLosses = Step[LossListing, LossPage]{"list-losses"}
	MendLog    = Step[For[[]byte], struct{}]{"mend-log"}
)

// The steps that stream.
const (
	// ReadSlices takes a For[[]Want]. It answers each Want with the chunks of at most one slice, and then an Outcome.
	ReadSlices = "read-slices"
	// WriteLines takes a For[[]Item], and then the bytes of all their slices. It answers with an empty message.
	WriteLines = "write-lines"
	// ReadLFS and WriteLFS are the same for files in Git LFS. Each takes a For[[]lfs.Pointer].
	ReadLFS  = "read-lfs"
	WriteLFS = "write-lfs"
	// WritePatches is WriteLines for a mend. It takes a For[[]Patch], and answers with a Patched.
	WritePatches = "write-patches"
)

// MaxItems bounds the refs or lines of one call (I7).
const MaxItems = 4096

// For is a request about one repository. An id outlasts a change of name.
type For[T any] struct {
	Repo cluster.RepoID
	Body T
}

// Subject names the repository to back up, by Repo if that is set.
type Subject struct {
	Name        string
	Repo        cluster.RepoID
	Credentials bool
	// Saved is the id of a backup that has copied all of its history, which the repository is to remember.
	Saved string
	// Checkpoint is one that it is to remember, in place of those of the Superseded backups. It remembers neither that nor Saved
	// if the cluster MayHaveGoneBack.
	Checkpoint cluster.Checkpoint
	Superseded []string
	// Since is the number of the same backup's last checkpoint that was remembered, and Processes is from its last Description.
	Since     int
	Processes []string
}

// MayHaveGoneBack reports whether the cluster's disks may have been put back since the backup's last checkpoint. A disk snapshot from
// before that lacks it. One from after it leaves no trace but that every process has ended.
func (s Subject) MayHaveGoneBack(remembered cluster.Checkpoints, processes []string) bool {
	hasOutlasted := func(process string) bool { return slices.Contains(processes, process) }
	return remembered.Of(s.Checkpoint.Backup) < s.Since || len(s.Processes) > 0 && !slices.ContainsFunc(s.Processes, hasOutlasted)
}

// Description is what the catalog has of a repository.
type Description struct {
	Repo        cluster.RepoID
	Name, Trunk string
	// Origin is the cluster's id and the repository's, which outlast a change of name.
	Origin string
	// RestoredFrom is the id of a backup, or empty.
	RestoredFrom string
	// Backups and Checkpoints are those that are known to have the repository's own history.
	Backups     []string
	Checkpoints cluster.Checkpoints
	// Processes are those of the catalog group, if a checkpoint was given.
	Processes []string
	// Now is the cluster's time, in microseconds.
	Now int64
	// Settings is the cluster.Repo, and each of Credentials an auth.Credential, as JSON.
	Settings    []byte
	Credentials [][]byte
}

// Doubts reports whether a backup may have other commits than the repository has at the same positions.
func (d Description) Doubts(backup string) bool {
	return backup != d.RestoredFrom && !slices.Contains(d.Backups, backup)
}

// Listing asks for the next records after a name, of which there are none at the end, or for the refs of Names that exist.
type Listing struct {
	Repo  cluster.RepoID
	After string
	Names []string
}

// Former has the lines that a ref has left, as far as their pins remain.
type Former map[line.ID]Leaving

// Leaving says when a ref left a line, in milliseconds of Unix time, and whether a force-push or a deletion was the cause.
type Leaving struct {
	Time      int64
	Discarded bool
}

// Measurement counts the next refs of a Listing, up to Last.
type Measurement struct {
	Refs int64
	Last string
	// Bytes is the size of their private lines, and Shared that of each shared line which they rest on.
	Bytes  int64
	Shared map[line.ID]int64
}

// Borrowing asks for the line that a base is on. Saved, if not zero, is the end of the caller's slice that has the base's position.
type Borrowing struct {
	Base
	Saved line.Position
	// Exactly asks for no more than that, though the line is a ref's.
	Exactly bool
}

// Want asks for the next slice of a line, of which the caller has After positions, the last with that Root.
type Want struct {
	Line  Line
	After line.Position
	Root  object.ID
	// Doubted has Root count as another if the cluster has lost its own. Only the program of release 0.3 builds on such slices.
	Doubted bool
}

// Outcome ends the answer to a Want. Unless it has a Slice, any chunks before it count for nothing. If it says nothing at
// all, the caller has the whole line.
type Outcome struct {
	Slice *Slice `cbor:",omitempty"`
	// Gone says that the line is no longer as it was described, and Differs that it has another root at After.
	Gone    bool `cbor:",omitempty"`
	Differs bool `cbor:",omitempty"`
	// Failure ends the whole answer, unless it is Lasting: what was wanted is known to be lost. A node of 0.5 ends its answer then too.
	Failure string `cbor:",omitempty"`
	Lasting bool   `cbor:",omitempty"`
}

func (o *Outcome) endsAnswer() bool { return o.Failure != "" && !o.Lasting }

// LogListing asks for the ref log that is kept outside the refs' own records, from after a key.
type LogListing struct {
	Repo  cluster.RepoID
	After string
	// Has are the ids of the pieces whose rows need not be sent.
	Has []string
	// Piecemeal says that the caller understands Within, and a piece that is Lost. The program of 0.5 would pass over both in silence.
	Piecemeal bool
	Within    LogPlace
}

// LogPlace is how far the archive with some key has been sent. Entries only ever move to packs with later positions.
type LogPlace struct {
	Archive string
	Sent    line.Position
}

// LogPage answers a LogListing. Next and Within are for the next one, and are both zero at the end.
type LogPage struct {
	Pieces []LogPiece
	Next   string
	Within LogPlace
}

// LogPiece is some rows of the ref log. One that has an ID never changes. If it is Lost, its rows only note the gap.
type LogPiece struct {
	ID   string
	Rows []byte
	Lost bool `cbor:",omitempty"`
}

// Plan asks for a backup to be restored under a name.
type Plan struct {
	Name, Backup string
	Settings     []byte
}

// Source is what a backup has of its repository's Description.
type Source struct {
	Origin   string
	Settings []byte
}

// Restore is one that has begun.
type Restore struct {
	Repo cluster.RepoID
	// Resumed says that an earlier command began it.
	Resumed bool
	// Recovered is that of the cluster.State. If it changes, records that were written may have been lost.
	Recovered cluster.Epoch
}

// Item is a record to restore: a ref, or with no Tip, a shared line. Slices are those that it still lacks.
type Item struct {
	Ref    Ref
	Slices []Slice
}

// Restored says how much of an Item is there.
type Restored struct {
	Exists bool
	Length line.Position
}
