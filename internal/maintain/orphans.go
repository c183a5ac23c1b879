package maintain

import (
	"context"
	"maps"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/wait"
)

// deleteScannedOrphans is deleteOrphans for the packs that stores have listed. After a fork, those may be of pushes that only a
// missing member remembers.
func (s *shardOwner) deleteScannedOrphans(ctx context.Context, scan *shardScan) {
	holders, found := map[cluster.NodeID]bool{}, false
	for name, stock := range scan.inventory.packs {
		if scan.inventory.isOrphan(name, scan.watermarks) {
			found = true
			for _, id := range slices.Concat(stock.sound, stock.damaged) {
				holders[id] = true
			}
		}
	}
	if found && s.mayHaveForked(ctx, s.shard, slices.Collect(maps.Keys(holders))...) {
		return
	}
	s.deleteOrphans(ctx, scan.inventory, scan.watermarks)
}

func (inv *inventory) isOrphan(name packstore.Name, watermarks map[cluster.Slot]refstore.Fence) bool {
	kept := inv.packs[name].named || inv.leased[name.Family()]
	return !kept && name.Epoch < watermarks[name.Slot].Packs
}

// deleteOrphans deletes the packs that a scan found unnamed and below their slot's watermark. No record
// named such a pack at that moment, and the watermark refuses every later attempt to (I5). The watermarks must
// be the scan's own; a slot that it did not cover has none, and so no orphans.
func (w *Worker) deleteOrphans(ctx context.Context, inv *inventory, watermarks map[cluster.Slot]refstore.Fence) {
	byNode := map[cluster.NodeID][]packstore.Name{}
	var inBucket []packstore.Location
	for name, s := range inv.packs {
		if !inv.isOrphan(name, watermarks) {
			continue
		}
		orphans.Inc()
		reclaimedBytes.WithLabelValues("orphan").Add(float64(s.size))
		for _, id := range slices.Concat(s.sound, s.damaged) {
			byNode[id] = append(byNode[id], name)
		}
		if s.inBucket {
			inBucket = append(inBucket, packstore.Location{Name: name, Size: s.size})
		}
	}
	each(ctx, "delete", slices.Collect(maps.Keys(byNode)), func(ctx context.Context, id cluster.NodeID) error {
		return w.Disks.DeleteOn(ctx, id, byNode[id]...)
	})
	if len(inBucket) > 0 {
		note(ctx, "delete", w.Bucket.Delete(ctx, inBucket...))
	}
	if inv.withBucket {
		_, err := w.Bucket.AbortStale(ctx, func(name packstore.Name) bool {
			return inv.slots[name.Slot] && inv.packs[name] == nil && !inv.unlisted[name] &&
				name.Epoch < watermarks[name.Slot].Packs
		})
		note(ctx, "delete", err)
	}
}

// askToDeleteOrphans picks the disks whose room would grow by a quarter without the packs that no record names.
func (m *roomMaker) askToDeleteOrphans(disks map[cluster.NodeID]cluster.DiskUsage, named map[cluster.NodeID]int64) {
	var littered []cluster.NodeID
	for id, disk := range disks {
		if disk.PackBytes-named[id] > max(trifleBytes, disk.Room()/4) {
			littered = append(littered, id)
		}
	}
	if littered == nil {
		return
	}
	select {
	case m.littered <- littered:
	default: // A later turn will ask again.
	}
}

// deleteOrphansEarly makes good the room that orphans count as. They spare garbage that would otherwise be forfeited, and
// as a rule they stay for the watermark's lag, and then until a shard scan comes round, which may take hours.
func (m *roomMaker) deleteOrphansEarly(ctx context.Context) (time.Duration, error) {
	var ids []cluster.NodeID
	select {
	case ids = <-m.littered:
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	if err := m.fenceStalledWriters(ctx); err != nil {
		return makeRoomEvery, err
	}
	state, scanned := m.Catalog.State(), 0
	for _, shard := range shardsOf(state) {
		s := newShardOwner(m.Worker, shard)
		for scan, err := range s.scanSlots(ctx, ids, s.slots(state), func(*shardScan, *refdb.Record) {}) {
			if err != nil {
				return makeRoomEvery, err
			}
			_ = scan.spareUnreadable() // The shard's own scan reports those.
			s.deleteScannedOrphans(ctx, scan)
			scanned += scan.scanned()
		}
	}
	return eager.rest(scanned, 1), nil
}

// fenceStalledWriters gives the writers of all the packs that have been begun just the time to take their leases.
func (w *Worker) fenceStalledWriters(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, eager.watermarkLag()+callTimeout)
	defer cancel()
	epoch, err := w.Catalog.AdvanceEpoch(ctx)
	if err != nil {
		return err
	}
	if !wait.For(ctx, eager.watermarkLag()) {
		return ctx.Err()
	}
	return w.Refs.Raise(ctx, refstore.Fence{Packs: epoch})
}
