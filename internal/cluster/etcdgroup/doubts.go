package etcdgroup

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
)

// MayHaveForked reports whether some node may hold committed entries that a group lacks (fork.go). A pack that no record names
// may then be named there. Once after each jump that takes everyone's answer, since a member may have been replaced while it was
// away. If all have answered for the last jump, or there is none, the leader's will do.
//
// Heard is the jump for which all are known to have answered, or zero. If the group has not forked, nowHeard takes its place.
func MayHaveForked(ctx context.Context, client rpc.Caller, g Group, heard uint64, planned, everyone []string) (may bool, nowHeard uint64) {
	isSettled := func(r Report) bool { return r.Leads && !r.awaitsAnswers(heard) }
	reports := poll(ctx, client, g, planned, timeouts.Probe, isSettled)
	if isSettled(reports[reports.Leader()]) {
		return false, heard
	}
	if reports.mayHaveForked(nil) {
		return true, heard
	}
	if reports = Poll(ctx, client, g, slices.Concat(planned, everyone)); reports.mayHaveForked(everyone) {
		return true, heard
	}
	return false, reports[reports.Leader()].lastJump()
}

func (p Progress) awaitsAnswers(heard uint64) bool { return p.hasJumped() && p.lastJump() != heard }

// AwaitsAnswers reports whether the leader's log has a jump since the last recovery, and the last is not the one that was heard.
func (s Reports) AwaitsAnswers(heard uint64) bool { return s[s.Leader()].awaitsAnswers(heard) }

// AwaitsAnswers is that of Reports, if this member leads. It makes no call.
func (m *Member) AwaitsAnswers(heard uint64) bool {
	return m.Leads() && m.report().awaitsAnswers(heard)
}
