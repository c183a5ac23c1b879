package maintain

import (
	"testing"
	"time"

	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/budget"
)

func TestHistoryIsCompressedOnlyOnceTheNodeHasMemoryForThat(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		for range 8 {
			w.growLarge(trunk, w.tips[trunk])
		}
		budget.Memory.Allow(1 << 20)
		defer budget.Memory.Allow(0)
		w.startWorker(&process{})
		time.Sleep(ages)
		if w.Record(trunk).Line.Cold > 0 {
			t.Error("history was compressed with no memory")
		}
		budget.Memory.Allow(0)
		time.Sleep(ages)
		if w.Record(trunk).Line.Cold == 0 {
			t.Error("history was not compressed once there was memory")
		}
	})
}

func TestAScanCountsItsInventoryAndWaitsForNoMemory(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.grow(trunk, 3)
		owner := newShardOwner(New(Config{Catalog: w, Refs: w.Refs, ObjectDB: w.Store, Bucket: new(process).packs(w)}), 1)
		owner.inBucket = true
		budget.Memory.Allow(1)
		defer budget.Memory.Allow(0)
		before, most := budget.Memory.Bytes(), int64(0)
		for _, err := range owner.scanSlots(t.Context(), nil, owner.slots(w.State()), func(*shardScan, *refdb.Record) {}) {
			if most = max(most, budget.Memory.Bytes()-before); err != nil {
				t.Fatal(err)
			}
		}
		if left := budget.Memory.Bytes() - before; most < stockBytes*int64(len(w.Packs.Names())) || left != 0 {
			t.Errorf("a scan of %d packs counted %d bytes, and has left %d", len(w.Packs.Names()), most, left)
		}
	})
}
