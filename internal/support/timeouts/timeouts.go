// Package timeouts derives the timeouts that depend on the network, and on each other, from one figure: the
// longest usual round trip between two nodes, which an operator sets with `coppice node --round-trip`.
//
// Each timeout has two parts. Its value at DefaultRoundTrip is mostly room for disks and pauses, which distance
// does not change. On a longer link it grows by a number of round trips, chosen so that the order in
// timeouts_test.go holds at every distance. A timeout only decides when to try something else, so a wrong
// round trip costs time or availability, and never correctness.
//
// Read these variables where they are used. A copy made while a package initializes misses SetRoundTrip.
package timeouts

import "time"

// The bounds of the round trip. A shorter one than the default changes nothing.
const (
	DefaultRoundTrip = 20 * time.Millisecond
	MaxRoundTrip     = 300 * time.Millisecond
)

// ElectionTicks is the least number of Raft ticks after which a follower replaces a silent leader.
const ElectionTicks = 6

// Calls between any two nodes.
var (
	// A peer that owes an answer and stays silent is pinged after Ping. It counts as down after
	// Silence, and its connection is dropped after Disconnect.
	Ping       time.Duration
	Silence    time.Duration
	Disconnect time.Duration
	// A hedge leaves between MinHedge and MaxHedge after the first try.
	MinHedge time.Duration
	MaxHedge time.Duration
	// Probe is how long a node has to connect and say how it is, before it counts as absent.
	Probe time.Duration
	// LastChance is how long it has before anyone is told that it is missing for good, or an operator goes on without it.
	LastChance time.Duration
)

// Raft groups.
var (
	// Tick is the interval of Raft's heartbeats. Raft replaces a silent leader after Election, or up to twice that.
	Tick     time.Duration
	Election time.Duration
	// LeaderCheck is the interval of the leader failure detector, which acts sooner than Raft does.
	LeaderCheck time.Duration
	// Quorum is how long a member waits for a quorum to confirm a read. It outlasts an election.
	Quorum time.Duration
	// Commit is how long a log entry may take before its outcome is called unknown.
	Commit time.Duration
	// HandOver bounds a transfer of leadership.
	HandOver time.Duration
	// LeftBehind is how long a member goes without a leader before it checks whether the group has moved on without it.
	LeftBehind time.Duration
)

// Changes to the catalog.
var (
	// CatalogCall bounds one call to the catalog group's leader, and CatalogChange all the tries of one change.
	CatalogCall   time.Duration
	CatalogChange time.Duration
)

// Calls to a shard.
var (
	// Stall is how long a call may go unanswered before the other members are asked whether they can do better.
	// The call stays with the leader until Failover, even if a follower could take it.
	Stall    time.Duration
	Failover time.Duration
	// Search bounds the question to all members of who can answer. It leaves time to connect, and for Quorum to pass.
	// The leader is still chosen if it answers within LeaderGrace of a follower.
	Search      time.Duration
	LeaderGrace time.Duration
	// Liveness is how long a member that was replaced has to show that it still runs.
	Liveness time.Duration
	// Partial is how long a read of many shards waits, if its caller can do with a partial result.
	Partial time.Duration
	// Listing is how long a listing waits for a shard before it asks whether that shard is down. It outlasts
	// an election, because a ref that is left out can cost its owner a refused push.
	Listing time.Duration
	// ShardDown is how long its members must be silent, or have no leader, for a shard to seem down. It outlasts a split vote.
	ShardDown time.Duration
	// ShardCall is how long a read or a swap waits for a shard that has no quorum, or a slot that has no owner.
	ShardCall time.Duration
	// Resolve is how long a swap whose outcome is unknown tries to find that out.
	Resolve time.Duration
)

// Work that is handed to another node.
var (
	// A gateway waits for work that it has forwarded for Forward, or for ForwardToSilent if the other node is slow or down.
	// Then it does the work itself.
	Forward         time.Duration
	ForwardToSilent time.Duration
	// Queue and SilentQueue are the same for the node that runs a merge queue. But it must be silent for all of
	// SilentQueue, since a second queue would race with it.
	Queue       time.Duration
	SilentQueue time.Duration
	// Optional is how long a push waits for a read or a write that it can do without.
	Optional time.Duration
)

func init() { SetRoundTrip(DefaultRoundTrip) }

// SetRoundTrip derives every timeout. A process calls it before it starts anything that reads one.
func SetRoundTrip(roundTrip time.Duration) {
	const ms = time.Millisecond
	extra := max(roundTrip-DefaultRoundTrip, 0)

	Ping = 50*ms + extra
	Silence = 150*ms + 4*extra
	Disconnect = 4000*ms + 20*extra
	MinHedge = 20*ms + extra
	MaxHedge = 250*ms + 4*extra
	Probe = 1000*ms + 4*extra
	LastChance = 4 * Probe

	Tick = (50*ms + extra).Truncate(ms)
	Election = ElectionTicks * Tick
	LeaderCheck = Tick * 2 / 5
	Quorum = 1000*ms + 16*extra
	Commit = 3000*ms + 30*extra
	HandOver = 2000*ms + 16*extra
	LeftBehind = 2000*ms + 26*extra

	CatalogCall = 3000*ms + 12*extra
	CatalogChange = 10000*ms + 24*extra

	Stall = 100*ms + 3*extra
	Failover = 400*ms + 8*extra
	Search = Quorum + Probe
	LeaderGrace = 50*ms + extra
	Liveness = 250*ms + 3*extra
	Partial = Quorum
	Listing = 750*ms + 14*extra
	ShardDown = 1500*ms + 26*extra
	ShardCall = 4000*ms + 34*extra
	Resolve = 5000*ms + 38*extra

	Forward = 400*ms + 8*extra
	ForwardToSilent = 100*ms + 3*extra
	Queue = 2000*ms + 20*extra
	SilentQueue = 900*ms + 8*extra
	Optional = 250*ms + 3*extra

}
