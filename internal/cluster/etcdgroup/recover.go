package etcdgroup

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"path/filepath"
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

// epochAt is the least recovery epoch for a recovery at a time. The clock only keeps a recovery from reusing the numbers of
// an earlier one of which no trace is within reach. It never chooses between two histories: see lineage.go.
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

// ErrNotStuck means that a group is running.
var ErrNotStuck = rpc.NewError("group.not_stuck", "the group is not stuck, so there is nothing to recover")

// Recover restarts a stuck group from the most up-to-date member that can be reached, and returns that member's address.
// Writes that only the unreachable members hold are lost. The other members of the plan then join it afresh. If there are
// Rivals, keep must be the address of a member of the history to go on with.
func Recover(ctx context.Context, client *rpc.Client, g Group, addrs []string, keep string) (string, error) {
	return recoverAt(ctx, client, g, addrs, keep, time.Now())
}

func recoverAt(ctx context.Context, client *rpc.Client, g Group, addrs []string, keep string, now time.Time) (string, error) {
	reports, err := settle(ctx, func() Reports { return Examine(ctx, client, g, addrs) })
	if err != nil {
		return "", err
	}
	survivor, lineage, err := reports.PlanRecovery(keep, epochAt(now))
	if err == nil {
		_, err = ask[struct{}](ctx, client, survivor, g, methodRefound, newHistory{lineage, reports.reached(), reports.HasUnmarkedFork()})
	}
	return survivor, err
}

// PlanRecovery returns the member that Recover starts from, and the lineage of the history that it begins.
func (s Reports) PlanRecovery(keep string, leastEpoch uint64) (survivor string, _ Lineage, _ error) {
	if !s.Stuck() {
		return "", nil, ErrNotStuck
	}
	kept := maps.Clone(s.withoutOverruled())
	if rivals := s.Rivals(); rivals != nil {
		givenUp := s.unplacedFork().facing(keep)
		maps.DeleteFunc(kept, func(addr string, r Report) bool {
			hasParted := r.hasForkedFrom(s[keep].Progress) || r.isStrangerTo(s[keep].Progress)
			return !r.descendsFrom(s[keep].Membership) || hasParted || slices.Contains(givenUp, addr)
		})
		if kept.Rivals() != nil {
			return "", nil, rivals
		}
	}
	candidates := slices.DeleteFunc(kept.Members().Voters(), func(voter MemberInfo) bool {
		return !kept.ownsLog(voter) || kept[voter.Addr].Damaged
	})
	if len(candidates) == 0 {
		return "", nil, ErrNoSurvivor
	}
	// Of equal logs this takes the first, so that two operators at once choose the same.
	best := slices.MaxFunc(candidates, func(a, b MemberInfo) int { return s[a.Addr].whole().compare(s[b.Addr].whole()) })
	return best.Addr, s.nextLineage(best.Addr, leastEpoch), nil
}

// newHistory is what a recovery asks its survivor to begin.
type newHistory struct {
	Lineage Lineage
	Reached Reached
	// Unmarked is Reports.HasUnmarkedFork.
	Unmarked bool `json:",omitempty"`
}

// unmarkedFile has the epoch of the last recovery from this member that ended a fork with no jump.
func unmarkedFile(dir string) string { return filepath.Join(dir, "unmarked-fork") }

// EndedUnmarkedFork reports whether the last recovery began from this member, and gave up the far side of a fork with no jump.
// What was copied from that side then looks like a later state of this one.
func (s *Server) EndedUnmarkedFork() bool {
	epoch, exists := readChecked[uint64](unmarkedFile(s.e.Cfg.DataDir))
	return exists && epoch == s.RecoveryEpoch()
}

// begin is the rejoin's part of a recovery. Nothing is stored before then: a member that had only heard what its rivals reached
// would no longer take them for rivals, and could start as it was.
func (m *Member) begin(next newHistory) error {
	if err := m.reached.add(next.Reached); err != nil {
		return err
	}
	if own := m.setPhase(Entering, nil); len(own.Gaps) > 0 {
		if err := m.cutGap(own, own.Gaps[0]); err != nil {
			return err
		}
	}
	if next.Unmarked {
		if err := writeChecked(unmarkedFile(m.dir), next.Lineage.epoch()); err != nil {
			return err
		}
	}
	return beginRecoveryEpoch(m.dir, next.Lineage)
}

// refound has the member start again as the whole group, and waits until it serves.
func (m *Member) refound(ctx context.Context, next newHistory) (struct{}, error) {
	m.log.Warn("an operator is restarting the group from this member alone")
	m.refounding.Store(&next)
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
