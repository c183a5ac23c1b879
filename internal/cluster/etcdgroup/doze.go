package etcdgroup

import (
	"context"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A group that has nothing to do dozes: its members' clocks run slowly, so it sends few heartbeats. Any other message wakes
// its sender and its receiver. Followers doze sooner than their leader, so they never miss the heartbeats that it leaves out.
// A leader that dies meanwhile is replaced later than usual, unless a request comes. Raft is correct at any speed of its clocks.
const (
	followerDozesAfterTicks, leaderDozesAfterTicks = 10, 30
	// A member that dozes counts one tick in dozeFactor.
	dozeFactor = 6
)

// dozer is a Raft node whose clock slows down while it is idle.
type dozer struct {
	raft.Node
	self   uint64
	leader func() uint64
	// idleTicks counts those since it was last woken.
	idleTicks atomic.Int64
}

func (d *dozer) dozes() bool {
	switch d.leader() {
	case raft.None:
		return false
	case d.self:
		return d.idleTicks.Load() > leaderDozesAfterTicks
	}
	return d.idleTicks.Load() > followerDozesAfterTicks
}

// pace is how many ticks the member now takes for one.
func (d *dozer) pace() int {
	if d.dozes() {
		return dozeFactor
	}
	return 1
}

func (d *dozer) wake() { d.idleTicks.Store(0) }

// notice is told of every message, in and out. A heartbeat with a context is part of a read.
func (d *dozer) notice(m *raftpb.Message) {
	if beat := m.GetType() == raftpb.MsgHeartbeat || m.GetType() == raftpb.MsgHeartbeatResp; !beat || len(m.Context) > 0 {
		d.wake()
	}
}

// Tick implements raft.Node.
func (d *dozer) Tick() {
	if d.idleTicks.Add(1)%int64(d.pace()) == 0 {
		d.Node.Tick()
	}
}

// Step implements raft.Node.
func (d *dozer) Step(ctx context.Context, m *raftpb.Message) error {
	d.notice(m)
	return d.Node.Step(ctx, m)
}

// ReportUnreachable implements raft.Node. A leader that has lost its quorum should soon say so.
func (d *dozer) ReportUnreachable(id uint64) {
	d.wake()
	d.Node.ReportUnreachable(id)
}
