package etcdgroup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/version"

	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// A rejoin is tried again quickly at first, since most waits are for a neighbour that is starting too.
	minRejoinPause = 20 * time.Millisecond
	maxRejoinPause = 500 * time.Millisecond
	admitTimeout   = 5 * time.Second
	// newsProbes times timeouts.Probe is enough for two rounds of calls by the catalog's leader, or by a member.
	newsProbes = 3
)

var (
	errRemoved       = errors.New("this node is no longer in the group")
	errLost          = errors.New("too few members have the group's data")
	errAwaitNews     = errors.New("a member is absent or has no data; waiting a moment for word that the group has moved elsewhere")
	errAwaitElection = errors.New("waiting for the members that have the group's data to elect a leader")
)

// rejoin waits until it is safe for this member to take part in Raft, whatever its disk has forgotten
// (I8). There are three ways, and the first two end in a vote watermark, which the member then
// obeys as if it were its own term and log. test/model searches them.
//
// If the group has a leader, that leader admits the member: it commits a write without it, which
// leaves every earlier write on a quorum of the others. The watermark is that write.
//
// If not, some acknowledged write may be on one sound disk only, and that may be any disk. So the
// member waits to hear from every voter, and from those that may have become voters, and the watermark
// is the best of their logs. If the operator trusts disks, an intact member waits only for a majority.
//
// If no member has ever been in an election, and the plan allows it, they found the group.
func (m *Member) rejoin(ctx context.Context) (startOptions, error) {
	m.inspectDisk()
	m.resumable = time.Time{}
	for pause := time.Duration(0); wait.For(ctx, pause); pause = min(max(pause*5/4, minRejoinPause), maxRejoinPause) {
		if request := m.refounding.Swap(nil); request != nil {
			m.setPhase(Entering, nil)
			err := beginRecoveryEpoch(m.dir, *request)
			return startOptions{alone: true, lineage: readLineage(m.dir, math.MaxUint64)}, err
		}
		how, err := m.tryRejoin(ctx)
		if err == nil || errors.Is(err, errRemoved) {
			return how, err
		}
		m.setPhase(Waiting, err)
	}
	return startOptions{}, ctx.Err()
}

func (m *Member) inspectDisk() {
	progress, err := inspect(m.dir)
	m.mu.Lock()
	defer m.mu.Unlock()
	if err == nil && m.distrusted.Load() {
		err = errors.New("its data differs from what was written")
	}
	if err != nil {
		m.log.Error("this member's files are damaged; it will be copied afresh", "error", err)
		damaged.Inc()
		progress = Progress{}
	}
	known, rebuilding := readNote(m.dir)
	progress.Membership = latest(progress.Membership, known)
	m.whileStopped = Report{Phase: Waiting, Progress: progress, Damaged: err != nil, Rebuilding: rebuilding}
}

func (m *Member) tryRejoin(ctx context.Context) (how startOptions, err error) {
	if err := checkRoom(m.host.dir); err != nil {
		return startOptions{}, err
	}
	plan, self := m.plan(), m.host.addr
	reports := m.collectReports(ctx)
	m.noteRecoveries(reports)
	founding := reports.unborn() && reports.absent(plan.Addrs()) == nil && plan.has(self) && plan.MayFound
	switch leader := reports.Leader(); {
	case leader != "":
		m.resumable = time.Time{}
		if rivals := m.withOwn(leader, reports[leader]).rivalOf(leader, self); rivals != nil {
			return startOptions{}, rivals
		}
		if err := reports.mustYield(leader); m.yielded && err != nil {
			return startOptions{}, err
		}
		return m.askAdmission(ctx, leader)
	case founding && reports[self].empty():
		how, err = startOptions{addrs: plan.Addrs(), found: true}, discard(m.dir)
	case founding:
		// This member was stopped while founding the group.
	case reports.unborn():
		err = cmp.Or(reports.absent(plan.Addrs()), errLost)
	case reports.trusted() && !reports[self].Rebuilding && reports.hasLogAt(self):
		err = m.awaitNews(reports, nil) // Then it starts as in plain Raft.
	default:
		// The first round of reports shows that no leader is left to count what this disk once acknowledged.
		// So the second, unlike the first, sees every write that did.
		if err = m.awaitNews(reports, reports.mayResume(self)); err == nil {
			reports = m.collectReports(ctx)
			how.mark, err = reports.watermark(), reports.mayResume(self)
		}
	}
	if removal := reports.unappliedRemoval(self); err == nil && removal.Index > 0 {
		err = noteCommitted(m.dir, removal)
	}
	if err == nil {
		how.lineage = m.setPhase(Entering, nil).Lineage
	}
	return how, err
}

// awaitNews passes on why a member may not resume, and adds one reason. A node that reports no log may have had the only word
// within reach of a recovery or a replacement. If the group lives on elsewhere, then its members or the catalog's leader are
// calling these nodes. So they give that call time to come.
func (m *Member) awaitNews(reports Reports, refusal error) error {
	if refusal != nil {
		m.resumable = time.Time{}
		return refusal
	}
	if m.resumable.IsZero() {
		m.resumable = time.Now()
	}
	lacksLog := func(addr string) bool { return !reports.hasLogAt(addr) }
	if slices.ContainsFunc(reports.witnesses(), lacksLog) && time.Since(m.resumable) < newsProbes*timeouts.Probe {
		return errAwaitNews
	}
	return nil
}

// collectReports ends at once if it finds a leader. A member that has stopped for another recovery hears everyone, since
// the first leader to answer may be its own successor in the old group.
func (m *Member) collectReports(ctx context.Context) Reports {
	enough := func(r Report) bool { return r.Leads && !m.yielded }
	return poll(ctx, m.host.client, m.group, append(m.plan().Addrs(), m.host.addr), timeouts.Probe, enough)
}

func (m *Member) askAdmission(ctx context.Context, leader string) (startOptions, error) {
	own := m.setPhase(Entering, nil)
	ctx, cancel := context.WithTimeout(ctx, admitTimeout)
	defer cancel()
	request := applicant{Addr: m.host.addr, Progress: own.Progress, Doubtful: own.Rebuilding || isUnproven(m.dir)}
	verdict, err := ask[admission](ctx, m.host.client, leader, m.group, methodAdmit, request)
	switch {
	case err != nil:
		return startOptions{}, fmt.Errorf("asking the leader for admission: %w", err)
	case verdict.Members == nil && m.plan().has(m.host.addr):
		return startOptions{}, errors.New("the leader does not expect this node yet")
	case verdict.Members == nil:
		if err := writeNote(m.dir, verdict.Without); err != nil {
			return startOptions{}, err
		}
		return startOptions{}, errors.Join(errRemoved, m.clear(own, verdict.Redundant))
	case verdict.KeepDisk:
		return startOptions{mark: verdict.Mark, lineage: own.Lineage}, nil
	}
	m.log.Info("taking a fresh copy of the group's data")
	if err := writeNote(m.dir, verdict.Membership); err != nil {
		return startOptions{}, err
	}
	if err := m.clear(own, verdict.Redundant); err != nil {
		return startOptions{}, err
	}
	m.inUse.Store(false)
	if err := verdict.Lineage.store(m.dir); err != nil {
		return startOptions{}, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.distrusted.Store(false)
	m.whileStopped = Report{Phase: Entering, Progress: Progress{Membership: verdict.Membership}, Rebuilding: true}
	how := startOptions{addrs: verdict.Members.addrs(), mark: verdict.Mark, lineage: verdict.Lineage}
	if verdict.Version == version.Cluster(version.Version) { // Otherwise etcd finds out whether the two go together.
		how.seat = &seat{verdict.GroupID, verdict.Members}
	}
	return how, nil
}

// unborn reports whether no node that answered knows of an election. Founding is term 1.
func (s Reports) unborn() bool {
	for _, report := range s {
		if report.Term > 1 || report.Rebuilding || report.Damaged || report.Founded {
			return false
		}
	}
	return true
}

// trusted reports whether the operator trusts disks. An old disk brings back the old setting, so that is taken from the
// latest plan, and only once so many members have reported that one of their disks is sound.
func (s Reports) trusted() bool {
	plan, logs := s.plan(), len(s.withLogs())
	return plan.TrustDisks && logs >= s.Members().quorum() && logs > len(plan.Peers)/2 && s.Rivals() == nil && !s.Outdated()
}

// mayResume says whether a member may start with no leader to admit it.
func (s Reports) mayResume(self string) error {
	switch rivals, err := s.Rivals(), s.absent(s.witnesses()); {
	case rivals != nil:
		return rivals
	case err != nil:
		return err
	case s.Outdated():
		return errRecovered
	case !s.MajorityHasLogs():
		return errLost
	case s.Leader() != "" || !s.hasLogAt(self) || s.runsWithout(self):
		return errAwaitElection
	}
	return nil
}

// runsWithout reports whether a quorum from another recovery is running, and so is only between leaders. Whichever
// recovery the clock called the later, that quorum's is the one in use.
func (s Reports) runsWithout(self string) bool {
	for _, report := range s {
		running := slices.DeleteFunc(report.Members.Voters(), func(member MemberInfo) bool {
			return member.Addr == self || !s.ownsLog(member) || !s[member.Addr].running() || s[member.Addr].RecoveryEpoch != report.RecoveryEpoch
		})
		if report.RecoveryEpoch != s[self].RecoveryEpoch && len(running) >= report.Members.quorum() {
			return true
		}
	}
	return false
}

// unappliedRemoval returns the latest entry by which another member has removed itself, if a member's log seems to hold
// that and it still counts the other. That one never starts again, so the member must take its word that the entry is committed.
func (s Reports) unappliedRemoval(addr string) (latest entryID) {
	own := s[addr]
	for _, report := range s {
		held := own.Last.Index >= report.Removal.Index && own.Last.Term >= report.Removal.Term
		if own.Members.has(report.MemberID) && held && report.Removal.Index > latest.Index {
			latest = report.Removal
		}
	}
	return latest
}

func (s Reports) absent(addrs []string) error {
	absent := slices.DeleteFunc(addrs, func(addr string) bool {
		return s[addr].Phase != "" && s[addr].Phase != Inspecting
	})
	if len(absent) > 0 {
		return fmt.Errorf("the group has no leader; waiting to hear from %s", strings.Join(absent, ", "))
	}
	return nil
}
