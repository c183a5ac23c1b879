package etcdgroup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/wait"
)

// eraBits is the part of a Raft term that counts elections. A recovery raises the part above, so
// that its history outranks whatever the lost members hold, should they return.
const eraBits = 32

// RecoveryEpoch counts the recoveries that a group has been through by a term.
func RecoveryEpoch(term uint64) uint64 { return term >> eraBits }

// ErrNoSurvivor means that no reachable member has any of a group's data.
var ErrNoSurvivor = errors.New("no reachable member has the group's data; restore it from a backup")

// ErrNotStuck means that a group is running, or has all that it needs to resume.
var ErrNotStuck = rpc.NewError("quorum.not_stuck", "the group is not stuck, so there is nothing to recover")

// Stuck reports whether the group cannot resume unless members that are absent come back, or an
// operator recovers it.
func (s Survey) Stuck() bool {
	for _, report := range s {
		if report.Leads || report.Phase == Inspecting {
			return false
		}
	}
	voters := s.Seats().Voters()
	var answered, running int
	for _, seat := range voters {
		report, ok := s[seat.Addr]
		if ok {
			answered++
		}
		if report.running() || report.Phase == Entering {
			running++
		}
	}
	return running < voters.quorum() && (answered < len(voters) || !s.MajorityHolds())
}

// Recover restarts a stuck group from the most up-to-date member that can be reached, and returns
// that member's address. Writes that only the unreachable members hold are lost. The other members
// of the plan then join it afresh.
func Recover(ctx context.Context, client *rpc.Client, g Group, addrs []string) (string, error) {
	survey := Examine(ctx, client, g, addrs)
	holders := survey.holders()
	switch {
	case !survey.Stuck():
		return "", ErrNotStuck
	case len(holders) == 0:
		return "", ErrNoSurvivor
	}
	// Of equal logs this takes the first, so that two operators at once choose the same.
	best := slices.MaxFunc(holders, func(a, b Seat) int { return survey[a.Addr].Last.compare(survey[b.Addr].Last) })
	_, err := ask[struct{}](ctx, client, best.Addr, g, methodRefound, struct{}{})
	return best.Addr, err
}

// refound has the member start again as the whole group, and waits until it serves.
func (m *Member) refound(ctx context.Context, _ struct{}) (struct{}, error) {
	m.log.Warn("an operator is restarting the group from this member alone")
	m.refounding.Store(true)
	defer m.refounding.Store(false)
	for m.refounding.Load() && wait.For(ctx, minGatePause) {
		switch e := m.engine.Load(); {
		case e == nil || !m.refounding.Load():
		case e.Lead() != 0:
			return struct{}{}, ErrNotStuck
		default:
			m.interrupt(errors.New("an operator is recovering the group"))
		}
	}
	for m.Server() == nil && wait.For(ctx, minGatePause) {
	}
	return struct{}{}, ctx.Err()
}

// beginEra marks all of a stopped member's log as committed, in a new era. etcd would drop the
// entries that this member never heard were committed, and those may have been acknowledged.
func beginEra(dir string) error {
	var p Progress
	if err := p.readLog(dir); err != nil {
		return err
	}
	snapshot, err := lastSnapshot(dir)
	if err != nil {
		return err
	}
	wal.Repair(zap.NewNop(), datadir.ToWALDir(dir)) // A crash may have torn the last write.
	log, err := wal.Open(zap.NewNop(), datadir.ToWALDir(dir), snapshot)
	if err != nil {
		return fmt.Errorf("opening the log: %w", err)
	}
	defer log.Close()
	if _, _, _, err := log.ReadAll(); err != nil {
		return fmt.Errorf("reading the log: %w", err)
	}
	return log.Save(&raftpb.HardState{Term: new((RecoveryEpoch(p.Term) + 1) << eraBits), Commit: &p.Last.Index}, nil)
}
