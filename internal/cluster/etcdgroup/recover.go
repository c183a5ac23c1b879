package etcdgroup

import (
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/wait"
)

// electionBits is the part of a Raft term that counts elections. A recovery raises the part above, so
// that its history outranks whatever the lost members hold, should they return.
const electionBits = 32

// recoveryEpoch counts the recoveries that a group has been through by a term.
func recoveryEpoch(term uint64) uint64 { return term >> electionBits }

// ErrNoSurvivor means that no reachable member has any of a group's data.
var ErrNoSurvivor = errors.New("no reachable member has the group's data; restore it from a backup")

// ErrNotStuck means that a group is running, or has all that it needs to resume.
var ErrNotStuck = rpc.NewError("group.not_stuck", "the group is not stuck, so there is nothing to recover")

// Stuck reports whether the group cannot resume unless members that are absent come back, or an
// operator recovers it.
func (s Reports) Stuck() bool {
	for _, report := range s {
		if report.Leads || report.Phase == Inspecting {
			return false
		}
	}
	voters := s.Members().Voters()
	var answered, running int
	for _, member := range voters {
		report, ok := s[member.Addr]
		if ok {
			answered++
		}
		if report.running() || report.Phase == Entering {
			running++
		}
	}
	return running < voters.quorum() && (answered < len(voters) || !s.MajorityHasLogs())
}

// Recover restarts a stuck group from the most up-to-date member that can be reached, and returns
// that member's address. Writes that only the unreachable members hold are lost. The other members
// of the plan then join it afresh.
func Recover(ctx context.Context, client *rpc.Client, g Group, addrs []string) (string, error) {
	reports := Examine(ctx, client, g, addrs)
	candidates := reports.withLogs()
	switch {
	case !reports.Stuck():
		return "", ErrNotStuck
	case len(candidates) == 0:
		return "", ErrNoSurvivor
	}
	// Of equal logs this takes the first, so that two operators at once choose the same.
	best := slices.MaxFunc(candidates, func(a, b MemberInfo) int { return reports[a.Addr].Last.compare(reports[b.Addr].Last) })
	_, err := ask[struct{}](ctx, client, best.Addr, g, methodRefound, struct{}{})
	return best.Addr, err
}

// refound has the member start again as the whole group, and waits until it serves.
func (m *Member) refound(ctx context.Context, _ struct{}) (struct{}, error) {
	m.log.Warn("an operator is restarting the group from this member alone")
	m.refounding.Store(true)
	defer m.refounding.Store(false)
	for m.refounding.Load() && wait.For(ctx, minRejoinPause) {
		switch e := m.engine.Load(); {
		case e == nil || !m.refounding.Load():
		case e.Lead() != 0:
			return struct{}{}, ErrNotStuck
		default:
			m.interrupt(errors.New("an operator is recovering the group"))
		}
	}
	for m.Server() == nil && wait.For(ctx, minRejoinPause) {
	}
	return struct{}{}, ctx.Err()
}
