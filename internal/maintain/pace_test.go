package maintain

import (
	"context"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
)

// multiplied is a store whose scans meet each entry many times.
type multiplied struct {
	*refstore.Memory
	// perSecond counts the entries that were visited, by the second.
	perSecond map[int64]int
}

func (m multiplied) ScanShard(
	ctx context.Context, shard cluster.ShardID, kind refstore.Kind, visit func(refstore.Entry) error, only ...cluster.Slot,
) (map[cluster.Slot]refstore.Fence, error) {
	return m.Memory.ScanShard(ctx, shard, kind, func(e refstore.Entry) (err error) {
		for i := 0; i < 30*recordsPerYield && err == nil && e.Key.Name == "refs/heads/topic"; i++ {
			m.perSecond[time.Now().Unix()]++
			err = visit(e)
		}
		return err
	}, only...)
}

func TestALongScanTakesPartOfItsRestAlongTheWay(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.commit("refs/heads/topic", w.root)
		refs := multiplied{w.Refs, map[int64]int{}}
		worker := New(Config{Catalog: w, Refs: refs, ObjectDB: w.Store})
		began := time.Now()
		rest, err := (&retirement{Worker: worker}).round(t.Context())
		if period, usual := time.Since(began)+rest, 30*recordsPerYield*time.Second/scannedPerSecond; err != nil || period.Round(time.Second) != usual.Round(time.Second) {
			t.Errorf("rounds are %v apart, and not %v: %v", period, usual, err)
		}
		for _, records := range refs.perSecond {
			if records > 2*scannedPerSecond+recordsPerYield {
				t.Errorf("it read %d records in one second", records)
			}
		}
	})
}
