package etcdgroup

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"coppice.dev/coppice/internal/support/timeouts"
)

// A group that restarts with no leader keeps its history's id, so any absent members rejoin with their disks. But one of them
// may have been recovered meanwhile, and that recovery must not pass for a descendant of what the others go on to write.
//
//	         +-- recovered from A, which had reached term 4 ---- A
//	A, B, C  |
//	         +-- resumed, or started on trust, in term 5 ------- B, C
//
// So a restart notes its first term, and a recovery notes the last that it knew of. One that knew of less is a rival.

// Reached has, for each recovery epoch of a lineage, the latest term that a restart or a recovery has noted.
type Reached map[uint64]uint64

func reaching(term uint64) Reached { return Reached{recoveryEpoch(term): term} }

// with returns the later term of each epoch, and changes neither operand.
func (r Reached) with(other Reached) Reached {
	both := Reached{}
	maps.Copy(both, r)
	for epoch, term := range other {
		both[epoch] = max(both[epoch], term)
	}
	return both
}

// descendsFrom is Lineage.descendsFrom, except that a recovery does not descend from a restart of which it knew nothing.
func (m Membership) descendsFrom(other Membership) bool {
	if m.Lineage.supersedes(other.Lineage) {
		return m.Reached[other.RecoveryEpoch] >= other.Reached[other.RecoveryEpoch]
	}
	return m.Lineage.descendsFrom(other.Lineage)
}

// reached returns what a recovery notes. A log with an entry of a restart's term knows of it, whether or not its member was told.
func (s Reports) reached() (all Reached) {
	for _, report := range s {
		all = all.with(report.Reached).with(reaching(report.Last.Term))
	}
	return all
}

// restartTerm returns what a restart notes. A missing member may have noted an earlier restart that never came to an election.
func (s Reports) restartTerm() uint64 {
	term := s.watermark().Term
	if len(s.Missing()) > 0 {
		term = max(term, s.reached()[recoveryEpoch(term)])
	}
	return term + 1
}

// noteRestart comes before a member starts without a leader. It tells the other voters too, since some may be running already.
func (m *Member) noteRestart(ctx context.Context, reports Reports, jump uint64) error {
	restart := reaching(max(jump, reports.restartTerm()))
	ctx, cancel := context.WithTimeout(ctx, timeouts.LastChance)
	defer cancel()
	var telling sync.WaitGroup
	var told atomic.Int64
	for _, voter := range reports.withLogs() {
		telling.Go(func() {
			if _, err := ask[struct{}](ctx, m.host.client, voter.Addr, m.group, methodReach, restart); err == nil {
				told.Add(1)
			}
		})
	}
	telling.Wait()
	if int(told.Load()) < reports.Members().quorum() {
		return errors.New("too few members have noted that the group restarts")
	}
	return m.reached.add(restart)
}

func (m *Member) reach(_ context.Context, restart Reached) (struct{}, error) {
	return struct{}{}, m.reached.add(restart)
}

// reachedFile keeps a member's Reached in its folder.
type reachedFile struct {
	dir   string
	mu    sync.Mutex
	known Reached
}

func (f *reachedFile) path() string { return filepath.Join(f.dir, "reached") }

// load must follow any change of the folder.
func (f *reachedFile) load() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.known, _ = readChecked[Reached](f.path())
}

func (f *reachedFile) get() Reached {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.known
}

func (f *reachedFile) add(more Reached) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	both := f.known.with(more)
	if maps.Equal(both, f.known) {
		return nil
	}
	if err := errors.Join(os.MkdirAll(f.dir, 0o700), writeChecked(f.path(), both)); err != nil {
		return err
	}
	f.known = both
	return nil
}
