package etcdgroup

import (
	"context"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/raft/v3/raftpb"
)

// Raft's messages.
//
// etcd has no hook for them, so its transport is replaced, and ours is guarded in both directions. This assumes that every vote
// and acknowledgement passes through Send. It also assumes that a message's commit index may be lowered, since Raft never
// moves its own back.
//
// etcd starts its transport before it can be stopped. That one hears nothing meanwhile, since no member grants it a stream.

// interceptMessages must be called before the server starts.
func (e *engine) interceptMessages(m *Member, how startOptions) {
	server, slot := e.EtcdServer, transportOf(e.EtcdServer)
	stopped := (*slot).(*rafthttp.Transport)
	stopped.Stop()
	guard := &staleAckGuard{
		Raft: stepper{server, e}, mark: how.mark, interrupt: m.interrupt, keeper: e.keeper, commits: e.commits, mayTake: e.mayTake,
		hasTail: func() bool { return e.lastEntry().Index > e.public.Sighting().Index },
	}
	if how.admitted {
		guard.admittedIn = how.mark.Term
	}
	guard.changed, _ = (*raftLogOf(server)).LastIndex() // It never fails.
	stopped.Raft = &copyGuard{Raft: guard, e: e, guard: guard}
	stopped.Snapshotter = snap.New(e.Cfg.Logger, arrivals(e.Cfg.DataDir))

	e.transport = &transport{
		Transport: stopped, group: m.group, addr: m.host.addr, client: m.host.client, unremovable: how.alone,
		unhurried: make(chan struct{}, maxUnhurried), peers: map[uint64]*raftPeer{}, cut: map[uint64]bool{},
	}
	e.transport.open, e.transport.shut = context.WithCancel(context.Background())
	for _, member := range server.Cluster().Members() {
		if member.ID != server.MemberID() {
			e.transport.AddPeer(member.ID, member.PeerURLs)
		}
	}
	e.sender = &sender{
		Transporter: &coalescer{Transporter: e.transport, roleOf: e.node.roleOf, held: map[uint64]*raftpb.Message{}},
		guard:       guard, mark: how.mark, keeper: e.keeper, dozer: e.dozer, creds: m.host.creds,
		applied: server.AppliedIndex, distrusted: &m.distrusted, pausable: e.transport,
	}
	*slot = e.sender
}

// stepper hands Raft a member's message without waiting for any lock of etcd's. This assumes that etcd's Process only checks
// that the message is for this member, and that its sender was not removed.
type stepper struct {
	rafthttp.Raft
	e *engine
}

// Process implements rafthttp.Raft.
func (s stepper) Process(ctx context.Context, m *raftpb.Message) error {
	if m.GetTo() == uint64(s.e.MemberID()) && s.e.transport.isMember(m.GetFrom()) {
		return s.e.raft.Step(ctx, m)
	}
	return s.Raft.Process(ctx, m)
}

// interceptElections must be called before interceptMessages. It assumes that Raft stands only at a Tick, in Campaign,
// or at the word of a leader that has brought it up to date.
func (e *engine) interceptElections(mark watermark) {
	slot := raftNodeOf(e.EtcdServer)
	e.dozer = &dozer{Node: *slot, self: uint64(e.MemberID()), leader: e.Lead}
	e.raft = &loneVoterGuard{Node: e.dozer, caughtUp: func() bool { return e.lastEntry().compare(mark.Log) >= 0 }}
	*slot = e.raft

	ticker, ticks := tickerOf(e.EtcdServer), make(chan time.Time, 1)
	(*ticker).Stop()
	*ticker = &time.Ticker{C: ticks}
	var running context.Context
	running, e.stopClock = context.WithCancel(context.Background())
	go e.dozer.keepTime(running, ticks)
}

// Process implements rafthttp.Raft.
func (g *staleAckGuard) Process(ctx context.Context, m *raftpb.Message) error {
	if g.mark.forbids(m) || m.GetFrom() == g.ignored.Load() || !g.accept(m) {
		return nil
	}
	if m.GetType() == raftpb.MsgHeartbeat {
		m.Commit = new(g.mayCommit(m))
	}
	if index := max(lastChangeIn(m.GetEntries()).Index, m.GetSnapshot().GetMetadata().GetIndex()); index > 0 {
		g.noteChange(index)
	}
	g.keeper.extract(m)
	return g.Raft.Process(ctx, m)
}

// Pause implements rafthttp.Pausable, which etcd expects of its transport when a test calls PauseSending.
func (c *sender) Pause() { c.pausable.Pause() }

// Resume implements rafthttp.Pausable.
func (c *sender) Resume() { c.pausable.Resume() }

// The two terms.
//
// etcd's public Term is not Raft's: it is the term of the last entry applied. A follower can elect a new leader
// and still report the old term, so confirming a leader by it would give stale reads.

// Term returns the term of the latest message that this member sent, without waiting for Raft. The member has
// cast no vote and acknowledged no entry in any later term, since those are messages too.
func (s *Server) Term() uint64 { return s.e.sender.term.Load() }

// appliedTerm returns the term of the last entry applied. Leadership relies on its rising no sooner.
// A copy of the leader's data does not count as an entry, so a follower that serves may still have zero.
func (e *engine) appliedTerm() uint64 { return e.Term() }
