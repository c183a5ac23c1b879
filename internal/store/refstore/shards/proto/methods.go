package proto

import (
	"time"

	"coppice.dev/coppice/internal/cluster/rpc"
)

// Timeout is how long a call waits for a shard that has no quorum, or a slot that has no owner,
// before it fails with ErrUnavailable.
const Timeout = 4 * time.Second

// MethodTerms asks a node for the term of each shard that it serves. replica_barrier.go says why.
const MethodTerms rpc.Method = "refs.terms"

// Method is a kind of call to a shard. Its own messages are the bodies of a request and a reply.
type Method struct {
	Name rpc.Method
	// Bulk replies may be large, and must not delay small ones.
	Bulk bool
	// Linearizable calls see every write that was acknowledged before they began.
	Linearizable bool
	// Poll is how long a healthy member may hold the call back.
	Poll time.Duration
	// Once calls are not repeated, so to abandon one is to make its outcome unknown.
	Once bool
	// WhileRecovering calls reach even a recovered shard that has yet to learn which slots it owns.
	WhileRecovering bool
}

// The calls that a shard answers.
var (
	MethodRead    = Method{Name: "refs.read", Linearizable: true, WhileRecovering: true}
	MethodSwap    = Method{Name: "refs.swap", Once: true}
	MethodRefresh = Method{Name: "refs.mirror", Linearizable: true}
	MethodChanges = Method{Name: "refs.changes", Linearizable: true}
	MethodPing    = Method{Name: "refs.ping"}
	MethodScan    = Method{Name: "refs.scan", Bulk: true, Linearizable: true}
	MethodWatch   = Method{Name: "refs.watch", Bulk: true, Poll: WatchPoll}
	MethodRaise   = Method{Name: "refs.raise"}
	MethodReport  = Method{Name: "refs.report"}
	MethodStats   = Method{Name: "refs.stats", Poll: time.Second}
	MethodReceive = Method{Name: "refs.receive"}
	MethodFollow  = Method{Name: "refs.follow", Bulk: true}
	MethodFreeze  = Method{Name: "refs.freeze"}
	MethodRelease = Method{Name: "refs.release", Poll: EveryMemberTimeout}
	MethodInquire = Method{Name: "refs.inquire", WhileRecovering: true}
	MethodClaim   = Method{Name: "refs.claim", WhileRecovering: true}
)

var (
	// ErrNotNow means that this member cannot answer and has changed nothing. Another may.
	ErrNotNow = rpc.NewError("refs.not_now", "this member cannot answer for its shard")
	// ErrCompacted means that the history asked for is gone.
	ErrCompacted = rpc.NewError("refs.compacted", "the shard has dropped that part of its history")
)

// A read is linearizable if the member that answers has every write that was acknowledged before the
// read began (I4).
//
// Raft's own proof is ReadIndex: the leader notes its commit index, and then checks by a round of
// heartbeats that it has not been replaced. That round follows the call to the leader, and waits behind
// every member's fsync. But it shows only this: a majority of the voters was in the leader's term at
// moments after the read began. Then no later leader had been elected when it began, and all that had
// been acknowledged is at or below this leader's commit index. No clock is involved, nor does it matter
// who hears from that majority, or whether before or after the leader reads. So a gateway asks both at once:
//
//	gateway --- read x ----> leader     "x is 7. I lead A, B and C in term 5."
//	        --- terms? ----> follower   "I am B, in term 5."
//
// The leader's statement is a claim, and the gateway uses the answer only once the terms confirm it. A
// gateway that shares a node with a follower has that term for nothing. One that cannot confirm a claim
// asks again, and has the member pass a barrier: a leader then collects the terms itself. Whatever goes
// wrong with that, and on a member that does not lead, ReadIndex decides.
//
// Each condition below is needed, and barrier_test.go has the stale read that follows without it.
//   - The leader has committed an entry in its term, and has applied its commit index.
//   - The majority is of the leader's voters, and not of the catalog's members.
//   - Each term was asked for after the read began, and comes from a member that has caught up (I8).
//   - It is Raft's term, which rises before a member votes. etcd's is that of the last entry applied.

// BarrierTimeout is how long a member waits for a quorum before it says that it has none. It
// outlasts an election.
const BarrierTimeout = time.Second

// WideKeys is the number of keys from which a read is worth keeping a recall up to date for.
const WideKeys = 32

// EveryMemberTimeout is how long the answer to MethodRelease may wait for the shard's slowest member.
const EveryMemberTimeout = 500 * time.Millisecond

// History is how long a shard keeps its changes, at least. A watcher must come back within it.
const History = 3 * time.Minute

// WatchPoll is how long a member holds a watcher's call while nothing changes.
const WatchPoll = 500 * time.Millisecond
