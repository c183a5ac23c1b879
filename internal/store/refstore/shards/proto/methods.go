package proto

import (
	"time"

	"coppice.dev/coppice/internal/cluster/rpc"
)

// MethodTerms asks a node for the Raft term of each shard that it serves. replica/barrier.go says why.
const MethodTerms rpc.Method = "refs.terms"

// Method is a kind of call to a shard. Its own messages are the bodies of a request and a reply.
type Method struct {
	Name rpc.Method
	// Bulk replies may be large or late. They must not delay small ones, nor have the member pinged as often.
	Bulk bool
	// Lengthy calls may read or replay thousands of records, so to be slow says nothing of the shard.
	Lengthy bool
	// Linearizable calls see every write that was acknowledged before they began.
	Linearizable bool
	// LeaderConfirms calls leave the barrier to the leader. That takes a trip more, but all its callers share that trip.
	LeaderConfirms bool
	// CallerConfirms calls never do, however crowded the cluster is.
	CallerConfirms bool
	// Poll is how long a healthy member may hold the call back.
	Poll time.Duration
	// Once calls are not repeated, so to abandon one is to make its outcome unknown.
	Once bool
	// WhileRecovering calls reach even a recovered shard that has yet to learn which slots it owns.
	WhileRecovering bool
}

// The calls that a shard answers.
var (
	// MethodRead reads keys.
	MethodRead = Method{Name: "refs.read", Linearizable: true, WhileRecovering: true}
	// MethodHotRead is MethodRead for a call that very many requests share. To the shard they are the same.
	MethodHotRead = Method{Name: MethodRead.Name, Linearizable: true, CallerConfirms: true}
	// MethodSharedRead is MethodRead for a busy node whose readers can wait.
	MethodSharedRead = Method{Name: "refs.shared_read", Linearizable: true, LeaderConfirms: true, Poll: 200 * time.Millisecond}
	// MethodSwap applies a transaction.
	MethodSwap = Method{Name: "refs.swap", Once: true}
	// MethodMerge changes sets. It may wait to share a log entry.
	MethodMerge = Method{Name: "refs.merge", Poll: 200 * time.Millisecond}
	// MethodRefresh brings a client's list cache up to date.
	MethodRefresh = Method{Name: "refs.refresh", Linearizable: true}
	// MethodChanges reads what has changed since a checkpoint.
	MethodChanges = Method{Name: "refs.changes", Linearizable: true}
	// MethodHistory reads the states that one key has had.
	MethodHistory = Method{Name: "refs.history", Linearizable: true}
	// MethodLabelled finds refs by their labels, and MethodLabelDigest sums up all the labels of a repository.
	MethodLabelled    = Method{Name: "refs.labelled", Linearizable: true, Lengthy: true}
	MethodLabelDigest = Method{Name: "refs.label_digest", Linearizable: true}
	// MethodCensus reads one page of the census.
	MethodCensus = Method{Name: "refs.census", Bulk: true, Linearizable: true, Poll: WatchPoll}
	// MethodRoots looks in the table of commits.
	MethodRoots = Method{Name: "refs.roots", Bulk: true, Linearizable: true, Poll: WatchPoll}
	// MethodRebuildTables has the member that answers derive its tables afresh.
	MethodRebuildTables = Method{Name: "refs.rebuild_tables"}
	// MethodPing shows that a member still runs.
	MethodPing = Method{Name: "refs.ping"}
	// MethodScan reads one page of a listing.
	MethodScan = Method{Name: "refs.scan", Bulk: true, Linearizable: true}
	// MethodWatch is a long poll of the shard's log.
	MethodWatch = Method{Name: "refs.watch", Bulk: true, Poll: WatchPoll}
	// MethodAwaitFeed waits for a consumer of the shard's feed.
	MethodAwaitFeed = Method{Name: "refs.await_feed", Bulk: true, Linearizable: true, Poll: WatchPoll}
	// MethodRaise lifts the watermarks of the shard's slots.
	MethodRaise = Method{Name: "refs.raise"}
	// MethodReport reads the slot table.
	MethodReport = Method{Name: "refs.report"}
	// MethodTouch asks for nothing but the watermarks that come with every reply.
	MethodTouch = Method{Name: "refs.touch"}
	// MethodReceive has a destination start a migration.
	MethodReceive = Method{Name: "refs.receive"}
	// MethodFollow reads a source's swaps since a migration's copy.
	MethodFollow = Method{Name: "refs.follow", Bulk: true}
	// MethodFreeze has a source stop serving the slots of a migration.
	MethodFreeze = Method{Name: "refs.freeze"}
	// MethodAskSource has a follower make one of a migration's calls for its leader.
	MethodAskSource = Method{Name: "refs.ask_source", Bulk: true}
	// MethodRelease asks a destination which frozen slots the source may purge.
	MethodRelease = Method{Name: "refs.release", Poll: EveryMemberTimeout}
	// MethodInquire reads the slot table for a shard that has been recovered.
	MethodInquire = Method{Name: "refs.inquire", WhileRecovering: true}
	// MethodClaim gives a shard some slots after another's recovery.
	MethodClaim = Method{Name: "refs.claim", WhileRecovering: true}
)

var (
	// ErrNotNow means that this member cannot answer and has changed nothing. Another may.
	ErrNotNow = rpc.NewError("refs.not_now", "this member cannot answer for its shard")
	// ErrCompacted means that the history asked for is gone.
	ErrCompacted = rpc.NewError("refs.compacted", "the shard has dropped that part of its history")
)

// WideKeys is the number of keys from which a read counts as wide. A replica answers wide reads from its read
// cache.
const WideKeys = 32

// EveryMemberTimeout is how long the answer to MethodRelease may wait for the shard's slowest member.
const EveryMemberTimeout = 500 * time.Millisecond

// History is how long a shard keeps its changes, at least. A watcher must come back within it.
const History = 3 * time.Minute

// WatchPoll is how long a member holds a watcher's call while nothing changes.
const WatchPoll = 500 * time.Millisecond
