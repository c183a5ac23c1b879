package maintain

import (
	"context"
	"math"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
)

// This file finds what only a scan of every record can say of the disks.

// borrowed finds how much refs need of the shared lines that have lost their own.
func (w *Worker) borrowed(ctx context.Context) (lenders, error) {
	found := lenders{}
	u, err := (&retirement{Worker: w}).scan(ctx)
	for _, key := range u.shared {
		lines := u.lines[key.repo]
		if needed := max(lines.reached[key.ID], lines.carried[key.ID]); needed < math.MaxUint32 && len(found) < maxFindings {
			found[lenderKey(key.repo, key.ID)] = needed
		}
	}
	return found, err
}

// namedBytes sums the packs that records list on each node. Its other packs are on their way in or out, or are orphans.
func (w *Worker) namedBytes(ctx context.Context, state *cluster.State) (map[cluster.NodeID]int64, error) {
	named := newNamedPacks(state)
	_, err := scanAllShards(ctx, w.Refs, state, func(r *refdb.Record) error {
		named.add(r)
		return nil
	})
	return named.bytes, err
}

type namedPacks struct {
	state   *cluster.State
	bytes   map[cluster.NodeID]int64
	counted map[packstore.Name]bool
}

func newNamedPacks(state *cluster.State) namedPacks {
	return namedPacks{state, map[cluster.NodeID]int64{}, map[packstore.Name]bool{}}
}

func (n namedPacks) add(r *refdb.Record) {
	for _, at := range r.Locations() {
		for part := range at.Resolve(n.state).Parts {
			if n.counted[part.Name] {
				continue
			}
			if at.Extents != nil { // Only an extent can be in two packs.
				n.counted[part.Name] = true
			}
			for _, id := range part.Nodes {
				n.bytes[id] += part.Size
			}
		}
	}
}
