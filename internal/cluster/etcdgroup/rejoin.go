package etcdgroup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/version"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// A rejoin is tried again quickly at first, since most waits are for a neighbour that is starting too.
	minRejoinPause  = 20 * time.Millisecond
	maxRejoinPause  = 500 * time.Millisecond
	maxInspectPause = 2 * time.Second
	admitTimeout    = 5 * time.Second
	// newsProbes times timeouts.Probe is enough for two rounds of calls by the catalog's leader, or by a member.
	newsProbes = 3
)

var (
	errRemoved   = errors.New("this node is no longer in the group")
	errAwaitNews = errors.New("a member is absent or has no data; waiting a moment for word that the group has moved elsewhere")
)

// rejoin waits until it is safe for this member to take part in Raft, whatever its disk has forgotten (I8).
// Reports.Decide has the rule.
func (m *Member) rejoin(ctx context.Context) (startOptions, error) {
	m.inspectDisk(ctx)
	m.trustedSince = time.Time{}
	defer m.rivalsLeader.Store(false)
	for pause := time.Duration(0); wait.For(ctx, pause); pause = min(max(pause*5/4, minRejoinPause), maxRejoinPause) {
		if next := m.refounding.Swap(nil); next != nil {
			return startOptions{alone: true, lineage: next.Lineage}, m.begin(*next)
		}
		how, err := m.tryRejoin(ctx)
		if err == nil || errors.Is(err, errRemoved) {
			return how, err
		}
		if ctx.Err() != nil { // It may not know what its disk holds.
			break
		}
		m.setPhase(Waiting, err)
	}
	return startOptions{}, ctx.Err()
}

// inspectDisk tries until it can tell what the disk holds, or ctx ends.
func (m *Member) inspectDisk(ctx context.Context) {
	for pause := time.Duration(0); wait.For(ctx, pause); pause = min(2*pause+restartPause, maxInspectPause) {
		report, err := m.readDisk()
		if err == nil {
			m.mu.Lock()
			m.whileStopped = report
			m.mu.Unlock()
			return
		}
		m.setPhase(Hindered, err)
	}
}

// readDisk fails if it cannot tell. Damage is a finding.
func (m *Member) readDisk() (Report, error) {
	m.reached.load()
	progress, damage := inspectDurably(m.dir)
	if isHindrance(damage) && !m.distrusted.Load() {
		return Report{}, damage
	}
	m.resetHolds(progress)
	if progress.termless {
		if err := markUnconfirmed(m.dir); err != nil {
			return Report{}, err
		}
	}
	if err := m.findGaps(&progress); err != nil {
		return Report{}, err
	}
	if damage == nil && m.distrusted.Load() {
		damage = errors.New("its data differs from what was written")
	}
	known, rebuilding := readNote(m.dir)
	report := Report{Phase: Waiting, Progress: progress, Rebuilding: rebuilding, CutFrom: known.CutFrom, Written: lastWrite(m.dir)}
	if damage != nil {
		m.log.Error("this member's files are damaged; it will be copied afresh", "error", damage)
		damaged.Inc()
		report.Progress, report.Damaged = Progress{}, true
		report.DamagedIn, _ = readChecked[Lineage](lineageFile(m.dir))
	}
	report.Membership = latest(report.Membership, known.Membership)
	return report, nil
}

func (m *Member) tryRejoin(ctx context.Context) (how startOptions, err error) {
	if err := m.checkRoomToStart(ctx); err != nil {
		return startOptions{}, cmp.Or(m.leaveIfRemoved(ctx), err)
	}
	reports, verdict := m.decide(ctx, m.host.client)
	if verdict.Step == Start || verdict.Step == Cut {
		// The first round of reports shows that no leader is left to count what this disk once acknowledged.
		// So the second, unlike the first, sees every write that did.
		reports, verdict = m.decide(ctx, m.host.client)
	}
	m.rivalsLeader.Store(reports.rivalsLeader(m.host.addr))
	if verdict.Step != StartOnTrust {
		m.trustedSince = time.Time{}
	}
	switch own := reports[m.host.addr]; verdict.Step {
	case Wait:
		err = verdict.Why
		if members := reports.Members().addrs(); len(members) > 0 && !slices.Contains(members, m.host.addr) {
			err = cmp.Or(m.leaveIfRemoved(ctx), err)
		}
	case AskLeader:
		return m.askAdmission(ctx, m.host.client, reports.Leader())
	case Found:
		if own.empty() { // Otherwise it was stopped while founding the group.
			how, err = startOptions{addrs: own.Plan.Addrs(), found: true}, discard(m.dir)
		}
	case StartOnTrust:
		err = m.awaitNews(reports)
	case Cut:
		m.forgetDisk()
		err = cmp.Or(m.cutGap(own, verdict.At), errAwaitElection)
		m.inspectDisk(ctx)
	case Start:
		how.mark, how.gaps = verdict.Mark, own.Gaps
	}
	leaderless := verdict.Step == Start || verdict.Step == StartOnTrust
	if leaderless && err == nil {
		err = m.spareLostWrites(reports[m.host.addr].Progress, reports.withoutOverruled().bestLog())
	}
	if leaderless && err == nil {
		err = m.noteRestart(ctx, reports, verdict.Jump)
	}
	if verdict.Jump > 0 && err == nil {
		err = raiseTerm(m.dir, verdict.Jump)
	}
	if removal := reports.unappliedRemoval(m.host.addr); err == nil && removal.Index > 0 {
		err = noteCommitted(m.dir, removal)
	}
	if err == nil {
		how.lineage = m.setPhase(Entering, nil).Lineage
	}
	return how, err
}

// leaveIfRemoved is as much of a rejoin as needs neither room nor a link to the leader. It returns errRemoved once the member has left.
func (m *Member) leaveIfRemoved(ctx context.Context) error {
	if m.plan().has(m.host.addr) {
		return nil
	}
	way := rpc.Detour{Client: m.host.client, Relays: slices.Values(m.plan().Addrs())}
	reports, verdict := m.decide(ctx, way)
	if verdict.Step != AskLeader || !reports.Excludes(m.host.addr) {
		return nil
	}
	_, err := m.askAdmission(ctx, way, reports.Leader())
	return err
}

// decide applies the rule to a round of reports, which ends at once if it finds a leader. But a member that has stopped for
// another history hears everyone, since the first leader to answer may be its own successor.
func (m *Member) decide(ctx context.Context, way rpc.Caller) (Reports, Verdict) {
	self := m.host.addr
	enough := func(r Report) bool { return r.Leads && !m.yielded }
	reports := poll(ctx, way, m.group, append(m.plan().Addrs(), self), timeouts.Probe, enough)
	if _, heard := reports[self]; !heard {
		reports[self], _ = m.host.report(ctx, m.group) // It never fails.
	}
	var excused []string
	if given := m.excused.Load(); given != nil {
		excused = *given
	}
	return reports, reports.Decide(self, excused)
}

// awaitNews delays a start on trust without some voter's log. If the group lives on elsewhere and within reach, its members
// or the catalog's leader are calling these nodes, and the call may as well come first.
func (m *Member) awaitNews(reports Reports) error {
	if m.trustedSince.IsZero() {
		m.trustedSince = time.Now()
	}
	lacksLog := func(addr string) bool { return !reports.hasLogAt(addr) }
	if slices.ContainsFunc(reports.witnesses(), lacksLog) && time.Since(m.trustedSince) < newsProbes*timeouts.Probe {
		return errAwaitNews
	}
	return nil
}

func (m *Member) askAdmission(ctx context.Context, way rpc.Caller, leader string) (startOptions, error) {
	own := m.setPhase(Entering, nil)
	ctx, cancel := context.WithTimeout(ctx, admitTimeout)
	defer cancel()
	request := applicant{Addr: m.host.addr, Progress: own.Progress, Doubtful: own.isPartial() || isUnproven(m.dir)}
	request.Reached = own.Reached.with(m.reached.get())
	verdict, err := ask[admission](ctx, way, leader, m.group, methodAdmit, request)
	switch {
	case err != nil:
		return startOptions{}, fmt.Errorf("asking the leader for admission: %w", err)
	case verdict.Members == nil && m.plan().has(m.host.addr):
		return startOptions{}, errors.New("the leader does not expect this node yet")
	case verdict.KeepDisk:
		if err := m.spareLostWrites(own.Progress, verdict.Log); err != nil {
			return startOptions{}, err
		}
		return startOptions{admitted: true, mark: verdict.Mark, lineage: verdict.Lineage}, m.storeHistory(verdict.Membership)
	}
	if err := m.markLostWrites(own.Progress, verdict.Log); err != nil {
		return startOptions{}, err
	}
	if verdict.Members == nil {
		if err := writeNote(m.dir, verdict.Without); err != nil {
			return startOptions{}, err
		}
		return startOptions{}, errors.Join(errRemoved, m.clear(own, verdict.Redundant))
	}
	m.log.Info("taking a fresh copy of the group's data")
	if err := writeNote(m.dir, verdict.Membership); err != nil {
		return startOptions{}, err
	}
	if err := m.clear(own, verdict.Redundant); err != nil {
		return startOptions{}, err
	}
	m.hasServed.Store(false)
	if err := m.storeHistory(verdict.Membership); err != nil {
		return startOptions{}, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.distrusted.Store(false)
	m.whileStopped = Report{Phase: Entering, Progress: Progress{Membership: verdict.Membership}, Rebuilding: true}
	how := startOptions{addrs: verdict.Members.addrs(), admitted: true, mark: verdict.Mark, lineage: verdict.Lineage}
	if verdict.Version == version.Cluster(version.Version) { // Otherwise etcd finds out whether the two go together.
		how.seat = &seat{verdict.GroupID, verdict.Members}
	}
	return how, nil
}

// storeHistory records the history to which a leader has admitted the member.
func (m *Member) storeHistory(joined Membership) error {
	m.reached.load() // The folder may have been cleared.
	return errors.Join(m.reached.add(joined.Reached), joined.Lineage.store(m.dir))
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
