package maintain

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// edit is the farm's catalog, of which only the redundancy check can change.
func (f *farm) edit(_ context.Context, edit func(*cluster.State) error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	state := &cluster.State{Revision: f.redundancy.Since + 1, Redundancy: f.redundancy, Shards: map[cluster.ShardID]cluster.Shard{1: {}}}
	err := edit(state)
	f.redundancy = state.Redundancy
	return err
}

// beginCheck does the controller's part.
func (f *farm) beginCheck() {
	f.edit(f.t.Context(), func(s *cluster.State) error {
		s.BeginRedundancyCheck()
		s.Redundancy.Fence = f.Refs.Advance()
		return f.Refs.Raise(f.t.Context(), refstore.Fence{Packs: s.Redundancy.Fence})
	})
}

func (f *farm) checked() bool { return f.State().Redundancy.Done() }

func (f *farm) expectCheckToWait(why string) {
	f.t.Helper()
	for range 3 {
		f.scanUntil("a scan is over", func() bool { return true })
		if f.checked() {
			f.t.Fatal("the redundancy check ended, though " + why)
		}
	}
}

func TestARedundancyCheckEndsOnlyWhenEveryPackIsInEnoughZones(t *testing.T) {
	f := newFarm(t, "aaa")
	f.nodes.Add("bc")
	for _, n := range f.nodes.Nodes[3:] {
		n.Stop()
	}
	f.beginCheck()
	f.expectCheckToWait("the new zones have no copies")
	f.owner.repairers.Store(f.repairer, nil)
	if got := f.owner.CheckProgress(); got != (cluster.CheckProgress{Packs: 4, Short: 4}) {
		t.Errorf("the progress is %+v", got)
	}
	for _, n := range f.nodes.Nodes[3:] {
		n.Start()
	}
	f.scanUntil("the redundancy check is done", f.checked)
	if f.inOneZone() {
		t.Error("a pack is in one zone")
	}
}

func TestARedundancyCheckWaitsForASlowWriteThatBeganBeforeIt(t *testing.T) {
	f := newFarm(t, "aaa")
	ctx, stall := context.WithCancel(t.Context())
	pending := f.Store.RefDB.NewPendingPack(ctx, f.nodes.Packs, f.Repo.ID, "refs/heads/slow")
	defer pending.Close()
	defer stall()
	pending.Write(make([]byte, 2<<20))
	rpctest.Eventually(t, "the write takes a pin", func() bool {
		for pin := range f.Store.RefDB.Pins(t.Context(), f.Repo.ID, "refs/heads/slow") {
			return pin.Kind == refdb.WriteLease
		}
		return false
	})
	f.nodes.Add("bc")
	f.beginCheck()
	f.scanUntil("the other packs are spread", func() bool { return !f.inOneZone() })
	f.expectCheckToWait("a pack of the old topology may yet be named")
	if check := f.State().Redundancy; check.Pending.Len() != 1 {
		t.Errorf("%d slots are pending", check.Pending.Len())
	}
}

// A few slow writes keep their slots pending, and the cluster's health waits for a whole pass after the last has ended.
func TestAPassOverOneSlotDoesNotReadTheRecordsOfTheOthers(t *testing.T) {
	const branches = 40
	f := newFarm(t, "abc")
	for i := range branches {
		f.grow(fmt.Sprint("refs/heads/other-", i), 1)
	}
	f.beginCheck()
	f.edit(t.Context(), func(s *cluster.State) error {
		s.Redundancy.Pending = cluster.SlotSet{}
		s.Redundancy.Pending.Add(f.Record(trunk).Key.Slot())
		return nil
	})
	refs := &countedScans{Memory: f.Refs}
	worker := New(Config{Catalog: f, Edit: f.edit, Refs: refs, ObjectDB: f.Store, Disks: f.nodes.Packs})
	if _, err := newRepairer(worker, 1).pass(t.Context()); err != nil {
		t.Fatal(err)
	}
	if refs.records > branches/2 {
		t.Errorf("it read %d records for the sake of one slot", refs.records)
	}
}

type countedScans struct {
	*refstore.Memory
	records int
}

func (s *countedScans) ScanShard(
	ctx context.Context, shard cluster.ShardID, kind refstore.Kind, visit func(refstore.Entry) error, only ...cluster.Slot,
) (map[cluster.Slot]refstore.Fence, error) {
	return s.Memory.ScanShard(ctx, shard, kind, func(e refstore.Entry) error {
		s.records++
		return visit(e)
	}, only...)
}

func TestAWriteHasNoLeaseWhileItIsAllInMemoryNorOnceItIsGivenUp(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		expectLease := func(want bool, when string) {
			t.Helper()
			time.Sleep(2 * refdb.RenewEvery)
			if got := slices.ContainsFunc(w.records(), func(r *refdb.Record) bool { return r.Kind == refdb.WriteLease }); got != want {
				t.Errorf("%s, that it has a lease is %v", when, got)
			}
		}
		ctx, hangUp := context.WithCancel(t.Context())
		pending := w.Store.RefDB.NewPendingPack(ctx, w.Packs, w.Repo.ID, trunk)
		pending.Write([]byte("a pack"))
		expectLease(false, "before its commit")
		epoch := w.Refs.Advance()
		if at, err := pending.Commit(); err != nil || at.Name.Epoch != epoch {
			t.Errorf("a commit in epoch %d gave %s: %v", epoch, at.Name, err)
		}
		expectLease(true, "after its commit")
		hangUp()
		pending.Close()
		expectLease(false, "after it was closed")
	})
}

func TestAPackThatCannotBeRepairedDisprovesTheRedundancyCheck(t *testing.T) {
	f := newFarm(t, "abc")
	f.nodes.Packs.Delete(t.Context(), f.Record("refs/heads/topic").Line.Packs[1].Location)
	f.scanUntil("a redundancy check begins", func() bool { return !f.checked() })
	f.beginCheck()
	f.expectCheckToWait("a pack is lost")
}
