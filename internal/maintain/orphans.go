package maintain

import (
	"context"
	"maps"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// deleteOrphans deletes the packs that a scan found unnamed and below their slot's watermark. No record
// named such a pack at that moment, and the watermark refuses every later attempt to (I5). The watermarks must
// be the scan's own; a slot that it did not cover has none, and so no orphans.
func (w *Worker) deleteOrphans(ctx context.Context, inv *inventory, watermarks map[cluster.Slot]refstore.Fence) {
	byNode := map[cluster.NodeID][]packstore.Name{}
	var inBucket []packstore.Location
	for name, s := range inv.packs {
		kept := s.named || inv.leased[name.Family()]
		if kept || name.Epoch >= watermarks[name.Slot].Packs {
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
