package etcdgroup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"golang.org/x/time/rate"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/support/wait"
)

// restartPause separates a failed start from the next.
const restartPause = 200 * time.Millisecond

// Member is one node's part in one group. It rejoins, by itself, whenever its etcd server has to stop.
type Member struct {
	host  *Host
	group Group
	dir   string
	plan  func() Plan
	log   *slog.Logger

	reached *reachedFile

	engine    atomic.Pointer[engine] // from the rejoin to the stop
	serving   atomic.Pointer[engine] // while it may answer
	leader    atomic.Pointer[knownLeader]
	leaving   atomic.Bool
	hasServed atomic.Bool // see Report.HasServed
	// distrusted is set from when the database is found to be wrong until it has been cleared.
	distrusted atomic.Bool
	// retiring is set while a member that must go makes sure that the others can spare it, and then until it has stopped.
	retiring atomic.Bool
	// refounding asks the next rejoin to start this member as the whole group, in a new history.
	refounding atomic.Pointer[newHistory]
	// excused has the addresses without which the member may resume, for as long as an operator's request lasts.
	excused atomic.Pointer[[]string]
	// rivalsLeader is set while the rejoin finds a leader of a rival history.
	rivalsLeader atomic.Bool
	// trustedSince is when the rejoin found that it may start on trust. Only the rejoin uses it.
	trustedSince time.Time
	// holds is replaced only by the rejoin, and is handed to each run.
	holds *holds
	// yielded means that the last run ended on word of another history. Only the rejoin reads it.
	yielded bool
	// steppedOut means that it ended for want of room.
	steppedOut atomic.Bool

	cancel       context.CancelFunc
	done         chan struct{}
	interrupts   chan error
	warnOfDamage rate.Sometimes

	mu           sync.Mutex
	changed      chan struct{}
	whileStopped Report
}

type knownLeader struct {
	id   uint64
	node cluster.NodeID
}

func startMember(h *Host, g Group) *Member {
	ctx, cancel := context.WithCancel(context.Background())
	m := &Member{
		host: h, group: g, dir: h.groupDir(g), plan: func() Plan { return h.plan(g) },
		log:    slog.With("group", Name(g)),
		cancel: cancel, done: make(chan struct{}), changed: make(chan struct{}),
		reached:      &reachedFile{dir: h.groupDir(g)},
		whileStopped: Report{Phase: Inspecting},
		interrupts:   make(chan error, 1),
		warnOfDamage: rate.Sometimes{Interval: time.Minute},
	}
	go m.live(ctx)
	return m
}

// Group returns the group that this is a member of.
func (m *Member) Group() Group { return m.group }

// Server returns the running server, or nil unless it has caught up (I8). Ask again for each request,
// and for each page of a scan: a server that has been withdrawn stops soon after.
func (m *Member) Server() *Server {
	if e := m.serving.Load(); e != nil {
		return e.public
	}
	return nil
}

// Leader returns the node that this member believes to lead, or zero.
func (m *Member) Leader() cluster.NodeID {
	e := m.engine.Load()
	if e == nil {
		return 0
	}
	lead := e.leader()
	if known := m.leader.Load(); known != nil && known.id == lead {
		return known.node
	}
	members := e.members()
	for _, peer := range m.plan().Peers {
		member, ok := members.at(peer.Addr)
		isLeader := ok && member.ID == lead
		if isLeader && peer.ID != 0 {
			m.leader.Store(&knownLeader{lead, peer.ID})
			return peer.ID
		}
	}
	return 0
}

// Leads reports whether this member serves, and believes that it leads.
func (m *Member) Leads() bool {
	e := m.serving.Load()
	return e != nil && e.leads()
}

// LeadingTerm returns the Raft term in which this member serves and believes that it leads, or zero.
func (m *Member) LeadingTerm() uint64 {
	if e := m.serving.Load(); e != nil {
		if status := e.raft.Status(); status.RaftState == raft.StateLeader {
			return status.GetTerm()
		}
	}
	return 0
}

// RivalsLeader reports whether the member cannot join the leader, since their histories are rivals.
func (m *Member) RivalsLeader() bool { return m.rivalsLeader.Load() }

// Changed returns a channel that is closed when there is a new leader or no longer any, or Server changes.
func (m *Member) Changed() <-chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.changed
}

// Done is closed when the member has stopped for good, or has left the group.
func (m *Member) Done() <-chan struct{} { return m.done }

// Distrust reports that the member's database returned something that was never written. The member
// stops answering, and is copied afresh from the others. An only voter has no others, and serves whatever is sound.
func (m *Member) Distrust(why error) {
	if e := m.engine.Load(); e != nil && e.isOnlyVoter() {
		damaged.Inc()
		m.warnOfDamage.Do(func() { m.log.Error("the only copy of a record is damaged; restore a backup", "error", why) })
		return
	}
	m.distrusted.Store(true)
	m.interrupt(fmt.Errorf("%w: %w", errDistrusted, why))
}

// StepDown hands over the lead, if this member has it, and declines it from now on.
func (m *Member) StepDown(ctx context.Context) {
	m.leaving.Store(true)
	if e := m.engine.Load(); e != nil {
		if err := m.handOver(ctx, e); err != nil {
			m.log.Info("stopping as leader", "reason", err)
		}
	}
}

// Stop hands over the lead and stops the member.
func (m *Member) Stop() {
	m.leaving.Store(true)
	m.cancel()
	<-m.done
}

func (m *Member) live(ctx context.Context) {
	defer close(m.done)
	defer m.host.forget(m.group)
	notServing.Inc()
	defer notServing.Dec()
	var calling sync.WaitGroup
	defer calling.Wait()
	defer m.cancel()
	calling.Go(func() { m.callWhileLeaderless(ctx) })
	for ctx.Err() == nil {
		how, err := m.rejoin(ctx)
		if errors.Is(err, errRemoved) {
			m.log.Info("this node has left the group", "reason", err)
			return
		}
		if err == nil {
			err = m.run(ctx, how)
			m.yielded = errors.Is(err, errOtherHistory)
			m.steppedOut.Store(errors.Is(err, errDiskFull))
		}
		if ctx.Err() == nil {
			m.log.Warn("this member stopped, and will rejoin", "reason", err)
			wait.For(ctx, restartPause)
		}
	}
}

func (m *Member) interrupt(why error) {
	select {
	case m.interrupts <- why:
	default:
	}
}

func (m *Member) notify() {
	m.mu.Lock()
	defer m.mu.Unlock()
	close(m.changed)
	m.changed = make(chan struct{})
}

// setPhase records how a member that is not serving stands, and returns its report.
func (m *Member) setPhase(phase Phase, problem error) Report {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.whileStopped.Phase = phase
	if problem != nil && problem.Error() != m.whileStopped.Problem {
		m.whileStopped.Problem = problem.Error()
		m.log.Info("not serving yet", "reason", problem)
	}
	return m.whileStopped
}

// report returns what the member says of itself.
func (m *Member) report() Report {
	e := m.engine.Load()
	m.mu.Lock()
	report := m.whileStopped
	m.mu.Unlock()
	if e == nil {
		report.HasServed, report.Reached = m.hasServed.Load(), report.Reached.with(m.reached.get())
		return report
	}
	known := report.Membership
	report = Report{
		Phase: CatchingUp, Problem: report.Problem, Leads: e.leads(), Unfit: e.unfit.Load(), HasServed: m.hasServed.Load(),
		Building: e.building.Load(), Offloads: m.host.Load != nil && m.host.Load.Offloads(),
		Stopping: m.leaving.Load() || m.retiring.Load(), Damaged: m.distrusted.Load(), CutFrom: report.CutFrom,
		Progress: e.progress(),
	}
	report.Membership = latest(report.Membership, known) // It may have yet to apply what it knew when it rejoined.
	if e.keeper.failed.Load() {                          // Its log may end in entries whose sideloads it could not keep.
		return Report{Phase: Inspecting, HasServed: report.HasServed}
	}
	if e.Lead() == 0 {
		report.Written = lastWrite(m.dir)
	}
	if m.serving.Load() == e {
		report.Phase, report.Problem, report.Bytes = Serving, "", e.Backend().Size()
	}
	return report
}
