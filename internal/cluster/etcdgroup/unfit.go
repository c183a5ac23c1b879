package etcdgroup

import (
	"context"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/tracker"

	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// Raft keeps a leader for as long as its heartbeats go out. Those need no disk, and only one end of a link to dial. But a leader's
// other work needs its database, and calls of its own. So a member is unfit if its disk has failed, or it has reached no other
// voter for muteChecks. It says so, and hands over. It rests twice as long after each time, in case the others are no better off.
const muteChecks, maxRestChecks = 5, 320

// yieldWhileUnfit runs for as long as the engine does.
func (m *Member) yieldWhileUnfit(ctx context.Context, e *engine) {
	isSelf := func(member MemberInfo) bool { return member.Addr == m.host.addr }
	answers := func(member MemberInfo) bool { return m.host.client.AliveWithin(member.Addr, timeouts.Probe) }
	for mute, unfit, due := 0, 0, 0; wait.Beat(ctx, timeouts.Probe); {
		others := slices.DeleteFunc(e.members().Voters(), isSelf)
		mute++
		if len(others) == 0 || slices.ContainsFunc(others, answers) {
			mute = 0
		}
		unfit++
		if mute < muteChecks && !m.host.DiskFailed() {
			unfit, due = 0, 0
		}
		e.unfit.Store(unfit > 0)
		if unfit <= due || !e.leads() {
			continue
		}
		if successor, ok := m.fitterVoter(ctx, e, others); ok {
			m.log.Warn("this node cannot do a leader's work, and hands over; check its disk and network", "member", successor.Addr)
			e.raft.TransferLeadership(ctx, uint64(e.MemberID()), successor.ID)
			due = unfit + min(unfit+muteChecks, maxRestChecks)
		}
	}
}

// fitterVoter returns one that keeps up with the log, and has not said that it is unfit too.
func (m *Member) fitterVoter(ctx context.Context, e *engine, others Members) (MemberInfo, bool) {
	reports := Poll(ctx, m.host.client, m.group, others.addrs())
	progress := e.raft.Status().Progress
	for _, i := range rand.Perm(len(others)) { // One that has died in an idle group still seems to keep up.
		report, answered := reports[others[i].Addr]
		mayBeFit := report.fitToLead() || !answered
		if mayBeFit && progress[others[i].ID].State == tracker.StateReplicate {
			return others[i], true
		}
	}
	return MemberInfo{}, false
}
