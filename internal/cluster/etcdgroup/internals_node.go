package etcdgroup

import (
	"cmp"
	"context"
	"fmt"
	"runtime/debug"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Raft's node, behind a lock.
//
// The library's Node is a goroutine, so each message, proposal and read waits twice for the scheduler, and its Status
// copies 16 KiB. This one has the same contract, and does the work on its caller's goroutine. It assumes that the
// library's keeps all of its state in a RawNode, and has handed out no Ready before the server starts.
type lockedNode struct {
	// ready holds the one Ready that is out, until etcd takes it.
	ready chan raft.Ready
	// reconfigured is started as each change of members is applied.
	reconfigured func()
	// patience is how many ticks count as one towards replacing a leader.
	patience func() int
	commits  *commits

	mu                 sync.Mutex
	raw                *raft.RawNode
	advancing, stopped bool
	// ticks counts them all, and electionTicks is Raft's own count of those towards an election, or a leader's check of its quorum.
	ticks         int
	electionTicks *int
	// config is Raft's, which changes only in ApplyConfChange and with a snapshot.
	config tracker.Config
	// led, unless it is nil, is closed when there is a leader or the node stops.
	led chan struct{}
}

var (
	electionTicksOf = field[raft.RawNode, int]("raft", "electionElapsed")
	// Raft's log ends in the entries that have yet to be stored, which begin at an offset.
	unstoredOf, offsetOf = field[raft.RawNode, []*raftpb.Entry]("raft", "raftLog", "unstable", "entries"),
		field[raft.RawNode, uint64]("raft", "raftLog", "unstable", "offset")
)

// lockNode stops the library's node, and takes over from it.
func lockNode(node raft.Node, reconfigured func(), patience func() int, known *commits) *lockedNode {
	node.Stop()
	raw := *hiddenField[*raft.RawNode](node, "rn")
	return &lockedNode{
		ready: make(chan raft.Ready, 1), reconfigured: reconfigured, patience: patience, commits: known,
		raw: raw, electionTicks: electionTicksOf(raw), config: raw.Status().Config,
	}
}

// do makes one change, and hands etcd whatever comes of it.
func (n *lockedNode) do(change func()) error {
	n.mu.Lock()
	defer n.unlock()
	if n.stopped {
		return raft.ErrStopped
	}
	change()
	if n.led != nil && (n.stopped || n.hasLeader()) {
		close(n.led)
		n.led = nil
	}
	if !n.advancing && n.raw.HasReady() {
		n.advancing = true
		ready := n.raw.Ready()
		n.commits.note(ready)
		ready.CommittedEntries = sealed(ready.CommittedEntries)
		n.ready <- ready
	}
	return nil
}

// unlock ends the process if one of Raft's assertions has failed. The caller might recover, and go on with a broken log.
func (n *lockedNode) unlock() {
	if cause := recover(); cause != nil {
		go panic(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
		return
	}
	n.mu.Unlock()
}

func (n *lockedNode) hasLeader() bool { return n.raw.BasicStatus().Lead != raft.None }

// lastIndex includes the entries that have yet to be stored.
func (n *lockedNode) lastIndex() uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return *offsetOf(n.raw) + uint64(len(*unstoredOf(n.raw))) - 1
}

// propose waits until there is a leader, and returns what Raft says to a proposal.
func (n *lockedNode) propose(ctx context.Context, m *raftpb.Message) (dropped, err error) {
	for {
		var led chan struct{}
		err := n.do(func() {
			if status := n.raw.BasicStatus(); status.Lead != raft.None {
				m.From = new(status.ID)
				dropped = n.raw.Step(m)
				return
			}
			if n.led == nil {
				n.led = make(chan struct{})
			}
			led = n.led
		})
		if led == nil {
			return dropped, err
		}
		select {
		case <-led:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (n *lockedNode) Propose(ctx context.Context, data []byte) error {
	dropped, err := n.propose(ctx, &raftpb.Message{Type: raftpb.MsgProp.Enum(), Entries: []*raftpb.Entry{{Data: data}}})
	return cmp.Or(err, dropped)
}

func (n *lockedNode) ProposeConfChange(ctx context.Context, change raftpb.ConfChangeI) error {
	kind, data, err := raftpb.MarshalConfChange(change)
	if err != nil {
		return err
	}
	return n.Step(ctx, &raftpb.Message{Type: raftpb.MsgProp.Enum(), Entries: []*raftpb.Entry{{Type: &kind, Data: data}}})
}

// Step does not say whether Raft took the message.
func (n *lockedNode) Step(ctx context.Context, m *raftpb.Message) error {
	if m.GetType() == raftpb.MsgProp {
		_, err := n.propose(ctx, m)
		return err
	}
	return n.do(func() {
		_ = n.raw.Step(m)
		if m.GetType() == raftpb.MsgSnap {
			n.config = n.raw.Status().Config
		}
	})
}

func (n *lockedNode) ApplyConfChange(change raftpb.ConfChangeI) (state *raftpb.ConfState) {
	_ = n.do(func() {
		state = n.raw.ApplyConfChange(change)
		n.config = n.raw.Status().Config
	})
	go n.reconfigured()
	return state
}

// Status leaves out the messages in flight. Its Config is shared.
func (n *lockedNode) Status() raft.Status {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.stopped {
		return raft.Status{}
	}
	status := raft.Status{BasicStatus: n.raw.BasicStatus(), Config: n.config}
	if status.RaftState == raft.StateLeader {
		status.Progress = map[uint64]tracker.Progress{}
		n.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) { status.Progress[id] = progress })
	}
	return status
}

func (n *lockedNode) roleOf(follower uint64) role {
	n.mu.Lock()
	defer n.mu.Unlock()
	status := n.raw.BasicStatus()
	if status.RaftState != raft.StateLeader || status.LeadTransferee != raft.None {
		return outOfStep
	}
	inStep := make([]standing, 0, 8)
	n.raw.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id != status.ID && !p.IsLearner && p.State == tracker.StateReplicate {
			inStep = append(inStep, standing{id, p.Match})
		}
	})
	return roleAmong(inStep, len(n.config.Voters[0]), follower)
}

// brief is Status without the followers' progress. It is for each read, which has no use for that.
func (n *lockedNode) brief() raft.Status {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.stopped {
		return raft.Status{}
	}
	return raft.Status{BasicStatus: n.raw.BasicStatus(), Config: n.config}
}

func (n *lockedNode) Ready() <-chan raft.Ready {
	_ = n.do(func() {}) // The first is what the node has started with.
	return n.ready
}

func (n *lockedNode) Advance() {
	_ = n.do(func() {
		n.raw.Advance(raft.Ready{})
		n.advancing = false
	})
}

// Tick slows neither heartbeats, nor elections and hand-overs that are under way.
func (n *lockedNode) Tick() {
	patience := n.patience()
	_ = n.do(func() {
		status := n.raw.BasicStatus()
		settled := status.Lead != raft.None && status.LeadTransferee == raft.None
		if n.ticks++; settled && n.ticks%patience != 0 {
			*n.electionTicks--
		}
		n.raw.Tick()
	})
}

func (n *lockedNode) Stop() { _ = n.do(func() { n.stopped, n.advancing = true, true }) }

func (n *lockedNode) Campaign(context.Context) error { return n.do(func() { _ = n.raw.Campaign() }) }

func (n *lockedNode) ForgetLeader(context.Context) error {
	return n.do(func() { _ = n.raw.ForgetLeader() })
}

func (n *lockedNode) ReadIndex(_ context.Context, id []byte) error {
	return n.do(func() { n.raw.ReadIndex(id) })
}

func (n *lockedNode) TransferLeadership(ctx context.Context, leader, transferee uint64) {
	_ = n.Step(ctx, &raftpb.Message{Type: raftpb.MsgTransferLeader.Enum(), From: &transferee, To: &leader})
}

func (n *lockedNode) ReportUnreachable(id uint64) { _ = n.do(func() { n.raw.ReportUnreachable(id) }) }

func (n *lockedNode) ReportSnapshot(id uint64, status raft.SnapshotStatus) {
	_ = n.do(func() { n.raw.ReportSnapshot(id, status) })
}
