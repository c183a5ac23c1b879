// Package refstore is the interface of the ref store: a linearizable key-value store with compare-and-swap. It
// holds the ref records of every repository, and is the only mutable state that a push depends on. Package shards
// implements it over etcd groups, Memory implements it for tests, and package storetest holds both to one contract.
//
// A read reflects every swap that was acknowledged before it began (I4). A swap is one conditional write (I3), and
// ends in one of three ways: applied, certainly not applied, or unknown. Each slot also has a watermark, which
// fences writers that rely on something too old (I5): see Fence.
//
// Values are opaque here, and package refdb gives them meaning. Callers may share the values that they are given,
// and must not change them.
package refstore

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"coppice.dev/coppice/internal/cluster"
)

// Store is the ref records of a whole cluster.
type Store interface {
	Feed

	// Epoch is the highest epoch this node has heard of, from the catalog group or from any watermark.
	Epoch() cluster.Epoch

	// Read returns one Result for each Query, in order. Each reflects every swap acknowledged before
	// the call. It asks each shard concerned once, all in parallel, and concurrent calls share trips.
	// Keys of one slot are read at one moment. A shard that has not answered when ctx ends fails
	// only its own Results.
	Read(ctx context.Context, queries ...Query) []Result

	// ReadLocal returns some state that a key has had, if this node can tell without asking another.
	ReadLocal(key Key) (Entry, bool)

	// Swap applies txn or does nothing. It returns the version that the written keys now have, or
	// a *ConflictError, a *FencedError, ErrNoSideload, ErrUnavailable or ErrBusy (all: certainly not applied), or
	// ErrUnknown. It never resends a transaction that may have been applied. A transaction that is both
	// stale and fenced, or stale and refused its sideload, gets the *ConflictError, whose entries may resolve an earlier try.
	Swap(ctx context.Context, txn Txn) (Version, error)

	// Merge changes some sets, each by itself, and returns an outcome for each in order. Concurrent calls share trips.
	Merge(ctx context.Context, merges ...Merge) []Merged

	// List yields the entries of a range in name order, in bounded memory. It accounts for every
	// slot, and yields an error rather than come back short. A Partial range yields what it can before that.
	List(ctx context.Context, r Range) iter.Seq2[Entry, error]

	// Changes returns what has been swapped in a range since a checkpoint, up to every swap that was
	// acknowledged before the call, and the next checkpoint. One key's entries are in order, and that of
	// a deletion is Absent. It takes one trip to every shard, and fails with ErrTooOld if the changes
	// are many or gone. The range's Limit and Partial do not apply.
	//
	// To keep a copy of a range, get a first checkpoint by passing nil, and then List the range.
	Changes(ctx context.Context, r Range, since Checkpoint) ([]Entry, Checkpoint, error)

	// Earlier returns a recent moment, before the call, in the history of a key. It seldom takes a trip.
	Earlier(ctx context.Context, key Key) (Checkpoint, error)

	// History returns every state that a key has been given since such a moment, up to every swap that was acknowledged
	// before the call, or else fails with ErrTooOld.
	History(ctx context.Context, key Key, since Checkpoint) ([]Entry, error)

	// Labelled returns the refs that a query chooses, as of every swap that was acknowledged before the call. It takes one
	// trip to every shard, which concurrent calls share, and fails rather than come back short. Callers share the answer.
	Labelled(ctx context.Context, q LabelQuery) ([]Labelled, error)

	// CheckLabels fails with ErrMislabelled unless Labelled goes by exactly the labels that a scan of a repository finds.
	CheckLabels(ctx context.Context, repo cluster.RepoID, labeler Labeler) error

	// FindRoots yields the answer of each shard as it comes. Unless it ends with an error, those name every line that has had a
	// match ever since before the call. The error may be ErrBuilding or ErrCrowded.
	FindRoots(ctx context.Context, q RootQuery) iter.Seq2[FoundRoots, error]

	// RebuildTables has the member that answers for a slot derive its owners, census and commits afresh. It does not wait for that.
	RebuildTables(ctx context.Context, slot cluster.Slot) error

	// ScanShard visits every entry of a kind, in any repository, that a shard held at one moment, and
	// returns the watermarks of the slots that it owned at that moment. It yields to other traffic.
	// If any slots are given, it leaves out the entries and watermarks of all others.
	ScanShard(
		ctx context.Context, shard cluster.ShardID, kind Kind, visit func(Entry) error, only ...cluster.Slot,
	) (map[cluster.Slot]Fence, error)

	// Census visits the holdings of a shard that a query chooses, a page at a time, in order of name. It returns the
	// slots that it covered, with watermarks from before it began. It is not of one moment, but misses no pack that such a
	// slot held all the while, even if the pack passed from one entry to another.
	Census(ctx context.Context, shard cluster.ShardID, q CensusQuery, visit func([]Holding) error) (map[cluster.Slot]Fence, error)

	// Raise lifts the watermarks of every slot to at least the one given, or fails having lifted some.
	Raise(ctx context.Context, watermark Fence) error
}

// Checkpoint is a moment in the history of every shard. It is opaque, and good only on its own node.
type Checkpoint any

// Version identifies one state of a key. Absent is the state of a key that does not exist; no other
// version recurs, even when the slot migrates. A later state of a key has a greater version.
type Version uint64

// Absent is the version of a key that does not exist. It can recur, so a transaction that expects
// nothing else needs a guard of its own against being applied twice, or late.
const Absent Version = 0

// Entry is a key's state.
type Entry struct {
	Key     Key
	Version Version
	Value   []byte
}

// Query asks for one key.
type Query struct {
	Key Key
	// HeadBytes, if set, cuts the value to that length.
	HeadBytes int
	// Known, if it is the key's version, spares sending the value.
	Known Version
	// Hot says that every node reads this key all the time, as they do trunk's record. In a large cluster such
	// reads go through relays, which costs a round trip and spares the shard.
	Hot bool
	// Unhurried lets a busy node keep the query for a few milliseconds, to share a call. The queries of a
	// Read must agree on it.
	Unhurried bool
	// Partial gives up on a shard that is down, unless another gateway reaches it. One that is only slow is waited for, and then
	// fails with admit.ErrOverloaded too. The queries of a Read must agree on it.
	Partial bool
	// Below, if set, asks instead for so many of the keys whose names begin with Key's. That must have a NUL, so they share a slot.
	Below int
	// After, with Below, leaves out the names up to this one. A node of release 0.5 ignores it.
	After string
	// WithWatermark asks for the slot's watermark too, as it was at the moment of the read.
	WithWatermark bool
	// Attach, if set, is a request to the Attacher of the node that answers. It is passed on only if the key exists.
	Attach string
}

// An Attacher returns what a reader of an entry is about to need from the node that has it, or nil. That saves a call, and
// decides nothing. It must not outlast ctx.
type Attacher func(ctx context.Context, e Entry, request string) []byte

// Result answers a Query.
type Result struct {
	Entry
	Attachment []byte
	// Below is in name order. More says that it was cut short, at the query's limit or at MaxBelowBytes.
	Below     []Entry
	More      bool
	Watermark Fence
	Err       error
}

// Range is the keys of one kind and repository whose names start with Prefix and sort after After.
type Range struct {
	Kind   Kind
	Repo   cluster.RepoID
	Prefix string
	After  string
	// Except, if set, leaves names out. A scan seeks past them, so it costs the same however many
	// keys they have. It is a pointer so that ranges can be compared.
	Except *Intervals
	// HeadBytes, if set, cuts each value to that length.
	HeadBytes int
	// Limit, if set, is the most entries the caller will take.
	Limit int
	// Cached says that List will be asked for this range again soon. The node then keeps a copy, and later calls
	// fetch only what has changed. The answer is the same, and as fresh. Only a first page can be kept, so
	// Cached has no effect with After or Except, or without a Limit of at most a few thousand.
	Cached bool
	// Partial leaves out the shards that are down, and unless Cached is set those that are slow. If there are any, the listing ends
	// with ErrPartial.
	Partial bool
}

// Txn is a conditional write of keys that share a slot.
type Txn struct {
	// Relies holds the oldest epochs that the writer relied on. Zero fields rely on nothing.
	Relies Fence
	Steps  []Step
	// Sideload, unless its Data is nil, is durable before the transaction is applied.
	Sideload Sideload
	// Partial is as in a Query, but no other gateway is tried.
	Partial bool
	// Payer is the credential for which a value is written again whole, if a small request can have that done to a large one. The
	// store keeps old values for a while, so it may refuse one payer's writes with ErrRationed.
	Payer string
}

// A Sideload is a blob that the shard replicates along with a swap, and leaves in its members' pack stores. They may be
// left with it even if the swap is not applied.
type Sideload struct {
	Name string
	Data []byte
	// Nodes must be the shard's members. A quorum of them will have synced it.
	Nodes []cluster.NodeID
}

// Step requires a key to be at a version, and may then change it.
type Step struct {
	Key    Key
	Expect Version
	// Put, if not nil, is the new value.
	Put    []byte
	Delete bool
	// Raises lets the step pass at any version, if the key's value sorts before Put.
	Raises bool
}

// Fence holds an epoch for each kind of thing that can go stale under a writer (I5). It works as a fencing token. A
// writer puts in its transaction the oldest epochs that it relied on, and each slot keeps a Fence as its low
// watermark and refuses anything older. Before maintenance deletes something, it raises the watermarks, so a writer
// that was paused meanwhile is refused, however long the pause was.
type Fence struct {
	// Packs concerns the epoch in the name of a pack that no record names yet.
	Packs cluster.Epoch
	// Lines concerns the epoch in which a borrowed line was last seen to be open to borrowers.
	Lines cluster.Epoch
	// Names concerns the epoch in which a directory marker was last seen to stand.
	Names cluster.Epoch
	// Clock concerns the epoch in which the clock that stamped a record was last compared with others.
	Clock cluster.Epoch
	// Tags concerns the epoch in which the seal on a repository's tags was last seen to let one change.
	Tags cluster.Epoch
	// Rows concerns the epoch of the notices that a ref's owners were given.
	Rows cluster.Epoch
	// Policy is no epoch, but the revision of the catalog whose rules and credentials allowed the write.
	Policy int64
}

// Admits reports whether a watermark lets through a transaction that relies on these epochs.
func (watermark Fence) Admits(relies Fence) bool {
	return admits(watermark.Packs, relies.Packs) && admits(watermark.Lines, relies.Lines) &&
		admits(watermark.Names, relies.Names) && admits(watermark.Clock, relies.Clock) &&
		admits(watermark.Tags, relies.Tags) && admits(watermark.Rows, relies.Rows) && admits(watermark.Policy, relies.Policy)
}

func admits[T cluster.Epoch | int64](watermark, relied T) bool {
	return relied == 0 || relied >= watermark
}

var (
	// ErrUnknown means that a swap may have been applied, or may yet be.
	ErrUnknown = errors.New("outcome unknown")
	// ErrUnavailable means that a shard could not be reached, and nothing was written.
	ErrUnavailable = errors.New("ref shard unavailable")
	// ErrPartial follows the entries of a Partial range, if those of some shard are missing.
	ErrPartial = errors.New("some shards were left out")
	// ErrNoSideload means that the shard takes no such sideload just now, and nothing was written.
	ErrNoSideload = errors.New("the shard cannot store a pack with this write")
	// ErrShardFull is an ErrUnavailable of a shard that answers, but is near its quota.
	ErrShardFull = fmt.Errorf("%w: it is full", ErrUnavailable)
	// ErrBusy means that too many writers wait for one key or shard, and nothing was written.
	ErrBusy = errors.New("too many writers are waiting")
	// ErrRationed is an ErrBusy that is for one Payer, and is given at once.
	ErrRationed = fmt.Errorf("%w: its payer has written too much lately", ErrBusy)
)

// ConflictError reports that a key was not at the version expected.
type ConflictError struct {
	// Current holds the state of each Step's key, in order, at some moment during the call.
	Current []Entry
}

func (*ConflictError) Error() string { return "the record has changed" }

// FencedError reports that a transaction relied on an epoch below its slot's watermark.
type FencedError struct{ Watermark Fence }

func (e *FencedError) Error() string { return fmt.Sprintf("fenced by watermark %+v", e.Watermark) }
