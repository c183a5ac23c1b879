package etcdgroup

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
)

var (
	errStaleAck   = errors.New("the leader believes that it has entries which it has lost")
	errPassedOver = errors.New("the group was resumed without it, and may lack the end of its log")
)

// staleAckGuard covers what a rejoin cannot see. An acknowledgement that a member sent before it lost its
// disk may linger in the network, and reach the leader after the admission. That commits nothing, as the
// admission's own write has. But Raft takes a heartbeat's word for what its log holds, and panics if the
// log is shorter, and the leader never sends those entries again. So the guard lets a heartbeat commit only what
// this run has acknowledged, and has the member rejoin if the leader stays mistaken (I8).
// Since every message passes it, it also drops those that the watermark forbids or that would splice two histories, and notes
// changes of membership.
type staleAckGuard struct {
	rafthttp.Raft
	mark      watermark
	interrupt func(error)
	keeper    *keeper
	commits   *commits
	mayTake   func(term uint64) bool
	// hasTail reports whether the log goes on past the last entry that is known to be committed.
	hasTail func() bool
	// admittedIn is the term of the leader that admitted this run, if one did.
	admittedIn uint64
	// ignored is the ID of a leader that is being replaced for its slowness.
	ignored atomic.Uint64
	// heard is a copy of term, for readers that take no lock.
	heard atomic.Uint64

	mu sync.Mutex
	// In the latest term, this run has acknowledged up to acked, and the leader has said that it holds claimed.
	term, acked, claimed uint64
	// changed is an index after which no leader has sent a change of membership.
	changed uint64
}

// isSettled reports whether a message needs no check for a fork: its term is past, or that term's leader has been shown to
// have all that this member had committed.
func (g *staleAckGuard) isSettled(m *raftpb.Message) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	term := m.GetTerm()
	return term < g.term || term == g.term && g.acked > 0 || term == g.admittedIn
}

// accept has the member rejoin, and not follow, if the group may have forked while it ran (fork.go).
func (g *staleAckGuard) accept(m *raftpb.Message) bool {
	isLeaders := slices.Contains([]raftpb.MessageType{raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap}, m.GetType())
	switch {
	case !isLeaders && !g.mayTake(m.GetTerm()):
		return false
	case g.isSettled(m):
	case m.GetType() == raftpb.MsgReadIndexResp: // It would answer from its own side.
		return false
	case isLeaders && !g.mayTake(m.GetTerm()) && g.hasTail(): // The rejoin spares what the jump has passed over (lost_writes.go).
		g.interrupt(errPassedOver)
		return false
	case g.commits.wouldSplice(m):
		g.interrupt(errForked)
		return false
	}
	return true
}

// acceptCopy is accept for a copy of the leader's database.
func (g *staleAckGuard) acceptCopy(m *raftpb.Message, copied Progress) bool {
	if _, last := g.commits.get(); !g.isSettled(m) && !copied.holds(last) {
		g.interrupt(errForked)
		return false
	}
	g.commits.adopt(copied)
	return true
}

func (g *staleAckGuard) noteChange(index uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.changed = max(g.changed, index)
}

func (g *staleAckGuard) lastChange() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.changed
}

func (g *staleAckGuard) mayCommit(heartbeat *raftpb.Message) uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.advance(heartbeat.GetTerm()) {
		return 0
	}
	g.claimed = max(g.claimed, heartbeat.GetCommit())
	return min(heartbeat.GetCommit(), g.acked)
}

// noteAnswer is told of each answer to an append, before it is sent.
func (g *staleAckGuard) noteAnswer(answer *raftpb.Message) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case !g.advance(answer.GetTerm()):
	case !answer.GetReject():
		g.acked = max(g.acked, answer.GetIndex())
	case answer.GetIndex() <= g.claimed:
		g.interrupt(errStaleAck)
	}
}

// advance moves on to a term, and reports false if that one is past.
func (g *staleAckGuard) advance(term uint64) bool {
	if term > g.term {
		g.term, g.acked, g.claimed = term, 0, 0
		g.heard.Store(term)
	}
	return term == g.term
}
