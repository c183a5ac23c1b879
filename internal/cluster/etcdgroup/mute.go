package etcdgroup

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/tracker"

	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// Raft needs only one end of a link to dial, so a node that can be called but cannot call may go on leading. But a leader's
// other work, such as the indexer's, needs calls of its own. So a member that has reached no other voter for muteChecks
// says so, and hands over. It waits twice as long after each time, in case the others are no better off.
const muteChecks, maxMuteChecks = 5, 320

// yieldWhileMute runs for as long as the engine does.
func (m *Member) yieldWhileMute(ctx context.Context, e *engine) {
	isSelf := func(member MemberInfo) bool { return member.Addr == m.host.addr }
	answers := func(member MemberInfo) bool { return m.host.client.AliveWithin(member.Addr, timeouts.Probe) }
	for checks, patience := 0, muteChecks; wait.Beat(ctx, timeouts.Probe); {
		others := slices.DeleteFunc(e.members().Voters(), isSelf)
		checks++
		if len(others) == 0 || slices.ContainsFunc(others, answers) {
			checks, patience = 0, muteChecks
		}
		e.mute.Store(checks >= muteChecks)
		if checks < patience || !e.leads() {
			continue
		}
		progress := e.raft.Status().Progress
		if i := slices.IndexFunc(others, func(member MemberInfo) bool { return progress[member.ID].State == tracker.StateReplicate }); i >= 0 {
			m.log.Warn("this node can call no other member, and hands over the lead; check its network", "member", others[i].Addr)
			e.raft.TransferLeadership(ctx, uint64(e.MemberID()), others[i].ID)
			patience = checks + min(patience, maxMuteChecks)
		}
	}
}
