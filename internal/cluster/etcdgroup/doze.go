package etcdgroup

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// A group that has nothing to do dozes: its members' clocks run slowly, so it sends few heartbeats. Any other message wakes
// its sender and its receiver. Followers doze sooner than their leader, so they never miss the heartbeats that it leaves out.
// A leader that dies meanwhile is replaced later than usual, unless a request comes. Raft is correct at any speed of its clocks.
const (
	followerDozesAfterTicks, leaderDozesAfterTicks = 10, 30
	// The ticks of a member that dozes are dozeFactor times as long.
	dozeFactor = 6
)

// dozer is a Raft node whose clock slows down while it is idle.
type dozer struct {
	raft.Node
	self   uint64
	leader func() uint64
	// idleTicks counts those since it was last woken.
	idleTicks atomic.Int64

	mu sync.Mutex
	// woken, unless it is nil, is closed when a doze ends.
	woken chan struct{}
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

// beat is wait.Beat, but with one period for all the loops of a member that dozes.
func (d *dozer) beat(ctx context.Context, period time.Duration) bool {
	if woken := d.endOfDoze(); woken != nil {
		select {
		case <-time.After(wait.UntilBeat(dozeFactor * timeouts.Tick)):
			return true
		case <-woken:
		case <-ctx.Done():
		}
	}
	return wait.Beat(ctx, period)
}

// endOfDoze returns nil if the member is awake.
func (d *dozer) endOfDoze() <-chan struct{} {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.dozes() {
		return nil
	}
	if d.woken == nil {
		d.woken = make(chan struct{})
	}
	return d.woken
}

func (d *dozer) wake() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.idleTicks.Store(0)
	if d.woken != nil {
		close(d.woken)
		d.woken = nil
	}
}

// keepTime is the member's clock. Like a Ticker, it drops the ticks that are not taken.
func (d *dozer) keepTime(ctx context.Context, ticks chan<- time.Time) {
	for d.beat(ctx, timeouts.Tick) {
		d.idleTicks.Add(1)
		select {
		case ticks <- time.Now():
		default:
		}
	}
}

// notice is told of every message, in and out. A heartbeat with a context is part of a read.
func (d *dozer) notice(m *raftpb.Message) {
	beat := m.GetType() == raftpb.MsgHeartbeat || m.GetType() == raftpb.MsgHeartbeatResp
	if !beat || len(m.Context) > 0 {
		d.wake()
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
