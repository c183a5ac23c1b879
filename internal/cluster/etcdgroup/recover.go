package etcdgroup

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/wait"
)

// electionBits is the part of a Raft term that counts elections. A recovery raises the part above, so
// that its history outranks whatever the lost members hold, should they return.
const electionBits = 32

// recoveryEpoch names the last recovery that a group has been through by a term, and is zero before the first.
func recoveryEpoch(term uint64) uint64 { return term >> electionBits }

// epochAt is the least recovery epoch for a recovery at a time. No disk can order two recoveries that know nothing
// of each other, so the clock does. lineage.go says when that order is believed, and holds sees to it that neither is deleted.
func epochAt(now time.Time) uint64 {
	const latestSecond = 1<<(64-electionBits) - 1<<20 // This leaves room for recoveries that add one.
	if second := now.Unix(); second > 0 && second < latestSecond {
		return uint64(second)
	}
	return 1
}

// newMemberID returns a random ID that shows, as a term does, in which recovery epoch it was given.
func newMemberID(term uint64) types.ID {
	return types.ID(recoveryEpoch(term)<<electionBits | uint64(rand.Uint32()) | 1)
}

// holds reports whether the group has all that was ever committed on an applicant's disk. Two recoveries may
// share an epoch, so after one the disk must also name a member that joined this history since. A disk that names
// a member of whom the group has never heard shows that it is the group which has forgotten.
func (e *engine) holds(a applicant) bool {
	epoch := recoveryEpoch(e.appliedTerm())
	known := func(id uint64) bool { return e.Cluster().Member(types.ID(id)) != nil || e.IsIDRemoved(id) }
	joinedSince := func(member MemberInfo) bool { return known(member.ID) && recoveryEpoch(member.ID) == epoch }
	if slices.ContainsFunc(a.Members, func(member MemberInfo) bool { return !known(member.ID) }) {
		return false
	}
	named := a.Members
	if a.Doubtful { // Its membership may be a rebuild note's, and not the disk's.
		named = Members{{ID: a.MemberID}}
	}
	return known(a.MemberID) && recoveryEpoch(a.Term) == epoch && (epoch == 0 || slices.ContainsFunc(named, joinedSince))
}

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
	var running int
	for _, member := range voters {
		if report := s[member.Addr]; report.running() || report.Phase == Entering {
			running++
		}
	}
	if running >= voters.quorum() {
		return s.needsFormerVoter()
	}
	return s.absent(s.witnesses()) != nil || !s.MajorityHasLogs() || s.Rivals() != nil || s.Outdated()
}

// needsFormerVoter reports whether no voter can be elected without a member that has applied its own removal, and so never
// starts again. A voter that has the entry takes that member's word for it, but the entry may be lost or unreported.
func (s Reports) needsFormerVoter() bool {
	voters := s.withLogs()
	return len(voters) > 0 && !slices.ContainsFunc(voters, func(voter MemberInfo) bool {
		own := s[voter.Addr]
		able := slices.DeleteFunc(own.Members.Voters(), func(member MemberInfo) bool { return !slices.Contains(voters, member) })
		return !own.running() || len(able) >= own.Members.quorum() || slices.Equal(own.Members, s.Members()) ||
			s.unappliedRemoval(voter.Addr).Index > 0
	})
}

// Recover restarts a stuck group from the most up-to-date member that can be reached, and returns
// that member's address. Writes that only the unreachable members hold are lost. The other members
// of the plan then join it afresh.
func Recover(ctx context.Context, client *rpc.Client, g Group, addrs []string) (string, error) {
	return recoverAt(ctx, client, g, addrs, time.Now())
}

func recoverAt(ctx context.Context, client *rpc.Client, g Group, addrs []string, now time.Time) (string, error) {
	reports := Examine(ctx, client, g, addrs)
	candidates := slices.DeleteFunc(reports.Members().Voters(), func(voter MemberInfo) bool {
		return !reports.ownsLog(voter) || reports[voter.Addr].Damaged
	})
	switch rivals := reports.Rivals(); {
	case !reports.Stuck():
		return "", ErrNotStuck
	case rivals != nil:
		return "", rivals
	case len(candidates) == 0:
		return "", ErrNoSurvivor
	}
	// Of equal logs this takes the first, so that two operators at once choose the same.
	best := slices.MaxFunc(candidates, func(a, b MemberInfo) int { return reports[a.Addr].Last.compare(reports[b.Addr].Last) })
	request := refounding{max(epochAt(now), reports.heardOf()+1), reports.met()}
	for _, name := range request.Met {
		request.LeastEpoch = max(request.LeastEpoch, recoveryEpoch(name)+1)
	}
	_, err := ask[struct{}](ctx, client, best.Addr, g, methodRefound, request)
	return best.Addr, err
}

// refounding asks a member to start again as the whole group, in a history that supersedes those that were met.
type refounding struct {
	LeastEpoch uint64
	Met        lineage
}

// refound has the member start again as the whole group, and waits until it serves.
func (m *Member) refound(ctx context.Context, request refounding) (struct{}, error) {
	m.log.Warn("an operator is restarting the group from this member alone")
	m.refounding.Store(&request)
	defer m.refounding.Store(nil)
	for m.refounding.Load() != nil && wait.For(ctx, minRejoinPause) {
		switch e := m.engine.Load(); {
		case e == nil || m.refounding.Load() == nil:
		case e.Lead() == 0:
			m.interrupt(errors.New("an operator is recovering the group"))
		case e.catchUp(ctx) == nil: // Otherwise it has yet to notice that its leader is gone.
			return struct{}{}, ErrNotStuck
		}
	}
	for m.Server() == nil && wait.For(ctx, minRejoinPause) {
	}
	return struct{}{}, ctx.Err()
}
