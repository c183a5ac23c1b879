package maintain

import (
	"context"
	"errors"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
)

// A sweep rests sweepRest times as long as it took.
const sweepRest = 10

// released is the extents of packs that this worker has taken out of their last record. Other packs may share them, so
// only a scan can delete them (I5). The shard scan would, but in a large cluster that comes round in hours.
type released struct {
	mu      sync.Mutex
	extents findings[packstore.Location]
}

// deletePacks deletes the whole ones at once, and leaves the extents of the rest to a sweep.
func (w *Worker) deletePacks(ctx context.Context, packs []packstore.Location) error {
	var whole []packstore.Location
	w.released.mu.Lock()
	for _, at := range packs {
		if at.Extents == nil {
			whole = append(whole, at)
			reclaimedBytes.WithLabelValues("pin").Add(float64(at.Size))
			continue
		}
		for x := range at.Parts {
			w.released.extents.add(x)
		}
	}
	w.released.mu.Unlock()
	return w.ObjectDB.Packs.Delete(ctx, whole...)
}

// sweep scans just the slots of the released extents, with those for its inventory.
func (w *Worker) sweep(ctx context.Context) (_ time.Duration, failure error) {
	w.released.mu.Lock()
	extents := w.released.extents.items
	w.released.extents = findings[packstore.Location]{}
	w.released.mu.Unlock()

	began, state, byShard := time.Now(), w.Catalog.State(), map[cluster.ShardID]*inventory{}
	for _, x := range extents {
		shard := state.Owners[x.Name.Slot]
		if byShard[shard] == nil {
			byShard[shard] = w.takeInventory(ctx, nil, nil, false)
		}
		byShard[shard].slots[x.Name.Slot] = true
		byShard[shard].packs[x.Name] = &stock{size: x.Size, sound: x.Resolve(state).Nodes, inBucket: x.InBucket()}
	}
	for shard, inv := range byShard {
		scan, err := w.scanAgainst(ctx, shard, inv, func(*shardScan, *refdb.Record) {})
		failure = errors.Join(failure, err, scan.spareUnreadable())
		if err == nil {
			w.deleteOrphans(ctx, inv, scan.watermarks)
		}
	}
	return max(time.Second, sweepRest*time.Since(began)), failure
}
