package etcdgroup

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
)

var errEcho = errors.New("the leader believes that it has entries which it has lost")

// echoGuard covers what the gate cannot see. An acknowledgement that a member sent before it lost its
// disk may linger in the network, and reach the leader after the admission. That commits nothing, as the
// admission's own write has. But Raft takes a heartbeat's word for what its log holds, and panics if the
// log is shorter, and the leader never sends those entries again. So the guard lets a heartbeat commit only what
// this run has acknowledged, and sends the member back to the gate if the leader stays mistaken (I8).
// Since every message passes it, it also drops those that the watermark forbids.
type echoGuard struct {
	rafthttp.Raft
	mark      watermark
	interrupt func(error)
	// ignored is the seat of a leader that is being replaced for its slowness.
	ignored atomic.Uint64

	mu sync.Mutex
	// In the latest term, this run has acknowledged up to acked, and the leader has said that it holds claimed.
	term, acked, claimed uint64
}

// postGuard must come before the server starts. The transport has begun to dial, and passes what it
// hears to whatever it had then, so it is made to begin again.
func postGuard(
	server *etcdserver.EtcdServer, transport *rafthttp.Transport, mark watermark, interrupt func(error),
) *echoGuard {
	g := &echoGuard{Raft: transport.Raft, mark: mark, interrupt: interrupt}
	transport.RemoveAllPeers()
	transport.Raft = g
	for _, member := range server.Cluster().Members() {
		if member.ID != server.MemberID() {
			transport.AddPeer(member.ID, member.PeerURLs)
		}
	}
	return g
}

// Process implements rafthttp.Raft.
func (g *echoGuard) Process(ctx context.Context, m *raftpb.Message) error {
	if g.mark.forbids(m) || m.GetFrom() == g.ignored.Load() {
		return nil
	}
	if m.GetType() == raftpb.MsgHeartbeat {
		m.Commit = new(g.mayCommit(m))
	}
	return g.Raft.Process(ctx, m)
}

func (g *echoGuard) mayCommit(heartbeat *raftpb.Message) uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.reach(heartbeat.GetTerm()) {
		return 0
	}
	g.claimed = max(g.claimed, heartbeat.GetCommit())
	return min(heartbeat.GetCommit(), g.acked)
}

// noteAnswer is told of each answer to an append, before it is sent.
func (g *echoGuard) noteAnswer(answer *raftpb.Message) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case !g.reach(answer.GetTerm()):
	case !answer.GetReject():
		g.acked = max(g.acked, answer.GetIndex())
	case answer.GetIndex() <= g.claimed:
		g.interrupt(errEcho)
	}
}

// reach moves on to a term, and reports false if that one is past.
func (g *echoGuard) reach(term uint64) bool {
	if term > g.term {
		g.term, g.acked, g.claimed = term, 0, 0
	}
	return term == g.term
}
