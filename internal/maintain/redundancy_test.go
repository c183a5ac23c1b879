package maintain

import (
	"context"
	"maps"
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
	state.Redundancy.Former = maps.Clone(state.Redundancy.Former)
	err := edit(state)
	f.redundancy = state.Redundancy
	return err
}

func (f *farm) attest(ctx context.Context, word cluster.Attestation) error {
	return f.edit(ctx, func(s *cluster.State) error { s.Redundancy.StrikeOff(word); return nil })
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

func TestARedundancyCheckAndARebuildReadNoRecord(t *testing.T) {
	f := newFarm(t, "abc")
	refs := &countedScans{Memory: f.Refs}
	rebuild, reads := f.wipe(refs), f.Refs.Counts().Reads
	rpctest.Eventually(t, "the node is rebuilt", func() bool { return rebuild.Run(t.Context()) == nil })
	f.beginCheck()
	r := newRepairer(New(Config{Catalog: f, Attest: f.attest, Refs: refs, ObjectDB: f.Store, Disks: f.nodes.Packs}), 1)
	rpctest.Eventually(t, "the check is done", func() bool { r.pass(t.Context()); return f.checked() })
	if read := refs.records + f.Refs.Counts().Reads - reads; read > 0 {
		t.Errorf("they read %d records", read)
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
