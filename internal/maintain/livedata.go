package maintain

import (
	"context"
	"math"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
)

// liveData is what only a scan of every record can say of the disks. No undo is forfeited without it.
type liveData struct {
	// borrowed is how much refs need of the shared lines that have lost their own.
	borrowed lenders
	// named is the bytes of packs that records list on each node. Its other packs are on their way in, or are orphans.
	named map[cluster.NodeID]int64
}

func (w *Worker) findLiveData(ctx context.Context) (liveData, error) {
	live, counted := liveData{lenders{}, map[cluster.NodeID]int64{}}, map[packstore.Name]bool{}
	u, err := (&retirement{Worker: w}).scanAnd(ctx, func(r *refdb.Record) {
		for _, at := range r.Locations() {
			for part := range at.Parts {
				if counted[part.Name] {
					continue
				}
				if at.Extents != nil { // Only an extent can be in two packs.
					counted[part.Name] = true
				}
				for _, id := range part.Nodes {
					live.named[id] += part.Size
				}
			}
		}
	})
	for _, key := range u.shared {
		lines := u.lines[key.repo]
		if needed := max(lines.reached[key.ID], lines.carried[key.ID]); needed < math.MaxUint32 && len(live.borrowed) < maxFindings {
			live.borrowed[lenderKey(key.repo, key.ID)] = needed
		}
	}
	return live, err
}
