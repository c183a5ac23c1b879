package etcdgroup

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	catchUpPause = 10 * time.Millisecond
	// A serving member compares its data with another's again within maxScrubPause.
	maxScrubPause = 5 * time.Minute
	maintainEvery = 250 * time.Millisecond
	// withdrawPause lets the requests that hold the server finish before it stops.
	withdrawPause = 150 * time.Millisecond
)

// run takes part in Raft until ctx ends or the member must rejoin, and returns why.
func (m *Member) run(ctx context.Context, how startOptions) error {
	select {
	case <-m.interrupts: //nolint:errcheck // It was meant for the last run.
	default:
	}
	defer m.forgetDisk()
	defer m.retiring.Store(false)
	keepsDisk := len(how.addrs) == 0 && !how.alone
	wasProven := keepsDisk && !isUnproven(m.dir)
	if err := reserveForStart(m.dir); err != nil {
		return err
	}
	if err := markUnproven(m.dir); err != nil {
		return err
	}
	e, err := m.startEngine(ctx, how)
	if err != nil {
		m.abandonStart(err)
		return err
	}
	starts.Inc()
	m.engine.Store(e)

	tasks, endTasks := context.WithCancel(ctx)
	var running sync.WaitGroup
	for _, task := range []func(context.Context, *engine){
		m.serve, m.maintainMembership, m.detectLeaderFailure, m.replaceSlowLeaders, m.yieldToPreferred, m.yieldWhileOverfull,
		m.yieldToRecovery, m.leaveDamagedDisk, m.leaveFullDisk, m.reportDamagedCopies, m.noticeLostLeader, m.yieldWhileUnfit,
	} {
		running.Go(func() { task(tasks, e) })
	}
	err = m.watch(ctx, e)
	endTasks()
	if e.keeper.failed.Load() { // The tasks may be behind a commit that waits for room.
		m.stopServing()
	}
	running.Wait()
	if errors.Is(err, errDistrusted) {
		m.voteWhileNeeded(ctx, e)
	}
	m.withdraw(e, ctx.Err() != nil)
	if onlyLackedRoom := errors.Is(err, errDiskFull) && !m.distrusted.Load(); onlyLackedRoom && wasProven {
		_ = os.Remove(unprovenMark(m.dir)) // A mark that stays costs only a copy.
	}
	return err
}

func (m *Member) watch(ctx context.Context, e *engine) error {
	for {
		newLeader := e.LeaderChangedNotify()
		m.notify()
		select {
		case <-newLeader:
			leaderChanges.Inc()
		case err := <-m.interrupts:
			return err
		case <-e.StoppingNotify():
			return errors.New("it was removed from the group")
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// noticeLostLeader tells those who wait on Changed that there is no leader any more. etcd tells only of a new one, and a
// leader that is cut off never hears of its successor.
func (m *Member) noticeLostLeader(ctx context.Context, e *engine) {
	var told <-chan struct{} // etcd makes another for each leader.
	for e.dozer.beat(ctx, maintainEvery) {
		lost := e.Lead() == 0 || e.leader() != e.Lead()
		if next := e.LeaderChangedNotify(); lost && next != told {
			told = next
			m.notify()
		}
	}
}

func (m *Member) stopServing() {
	if m.serving.Swap(nil) != nil {
		notServing.Inc()
	}
	m.notify()
}

// withdraw stops a run. A member that is shutting down serves until it has handed over the lead.
func (m *Member) withdraw(e *engine, shuttingDown bool) {
	if m.serving.Load() != nil {
		notServing.Inc()
	}
	if !shuttingDown {
		m.serving.Store(nil)
	}
	select {
	case <-e.StoppingNotify():
	default:
		_ = m.handOver(context.Background(), e) // If it fails, there is an election.
	}
	m.serving.Store(nil)
	m.notify()
	time.Sleep(withdrawPause)
	e.stop()
	m.forgetDisk()
	m.engine.Store(nil)
}

// forgetDisk drops what the rejoin knew of the disk, which a run has made out of date.
func (m *Member) forgetDisk() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.whileStopped = Report{Phase: Inspecting}
}

// serve starts answering once the member has caught up and its data is sound, and keeps checking it.
func (m *Member) serve(ctx context.Context, e *engine) {
	var retry time.Duration
	for pause := time.Duration(0); wait.For(ctx, pause); {
		err := m.verify(ctx, e)
		switch {
		case errors.Is(err, errDiffers):
			m.Distrust(err)
			return
		case m.serving.Load() == e && errors.Is(err, errUndecided):
			m.interrupt(err)
			return
		case m.serving.Load() == e && err != nil: // It could not tell, so it has yet to be compared.
			retry = min(2*retry+time.Second, scrubPause())
			pause = retry
		case m.serving.Load() == e:
			pause, retry = scrubPause(), 0
		case err != nil:
			m.setPhase(CatchingUp, err)
			pause = min(pause+catchUpPause, maxRejoinPause)
		default:
			e.syncDatabase()
			_ = os.Remove(unprovenMark(m.dir))    // A mark that stays costs only a copy.
			_ = os.Remove(unconfirmedMark(m.dir)) // And this one only a warning.
			removeNote(m.dir)
			e.public.recoveryEpoch = e.membership().RecoveryEpoch
			m.hasServed.Store(true)
			m.serving.Store(e)
			notServing.Dec()
			m.notify()
			m.log.Info("caught up, and serving")
			pause = scrubPause()
		}
	}
}

// scrubPause is partly random, or members that started together would all read their keys at once.
func scrubPause() time.Duration { return maxScrubPause - rand.N(maxScrubPause/2) }

// maintainMembership does a leader's work on the membership, and has the member rejoin if the group has dropped it.
func (m *Member) maintainMembership(ctx context.Context, e *engine) {
	led := time.Now()
	for e.dozer.beat(ctx, maintainEvery) {
		switch {
		case e.leads():
			led = time.Now()
			step, cancel := context.WithTimeout(ctx, admitTimeout)
			if err := m.reconcile(step, e); err != nil && ctx.Err() == nil {
				m.log.Warn("cannot change the membership yet", "error", err)
			}
			cancel()
		case e.Lead() != 0:
			led = time.Now()
		case time.Since(led) > timeouts.LeftBehind:
			led = time.Now()
			if m.isLeftBehind(ctx, e) {
				m.interrupt(errors.New("the group has moved on without it"))
			}
		}
	}
}

// yieldToRecovery has a leader stop if a planned node knows of a history from which its own does not descend. Members that a
// recovery left behind may be running beyond a partition, and would otherwise go on beside the real group for ever.
// It stops too if the history has forked, since it then lacks acknowledged writes.
func (m *Member) yieldToRecovery(ctx context.Context, e *engine) {
	for wait.For(ctx, timeouts.LeftBehind) {
		if !e.leads() {
			continue
		}
		members, progress := e.members(), e.raft.Status().Progress
		strangers := slices.DeleteFunc(m.plan().Addrs(), func(addr string) bool {
			member, _ := members.at(addr)
			return addr == m.host.addr || progress[member.ID].State == tracker.StateReplicate
		})
		planned := Poll(ctx, m.host.client, m.group, strangers)
		callers := Poll(ctx, m.host.client, m.group, m.host.callers(m.group)) // One that was replaced while it was away may have forked.
		own := e.progress()
		if len(planned.outside(e.membership()))+len(planned.forkedFrom(own))+len(callers.forkedFrom(own)) > 0 {
			m.interrupt(errOtherHistory)
		}
	}
}

// isLeftBehind reports whether the group has a leader that does not count this member, which etcd notices only
// if it can still reach one of the members it used to know. It is also so if those whom the watermark was
// taken from are gone, since the member could then vote for no one, or if it waits for the vote of one that has left.
// And it is so if the group is in a lane of terms that the member cannot enter while it runs, or if the member's log is overruled.
func (m *Member) isLeftBehind(ctx context.Context, e *engine) bool {
	reports := Poll(ctx, m.host.client, m.group, append(m.plan().Addrs(), m.host.addr))
	leader := reports.Leader()
	member, _ := reports[leader].Members.at(m.host.addr)
	isRemoved := member.ID != uint64(e.MemberID())
	isInAnotherLane := isJump(reports[leader].Term, e.raft.Status().GetTerm())
	if leader == "" {
		isRemoved = reports.unappliedRemoval(m.host.addr).Index > e.public.CommitIndex() || reports.isOverruled(m.host.addr)
		isInAnotherLane = !e.mayTake(reports.watermark().Term)
	}
	return isRemoved || isInAnotherLane || !reports.watermark().reaches(e.sender.mark)
}
