package maintain

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/packstore"
	"coppice.dev/coppice/internal/packstore/nodes"
	"coppice.dev/coppice/internal/refstore"
)

// Refill has a pack node that has just started fetch the packs that records expect of it and that it
// lacks, and returns how many it got. Workers would get to them too; but whoever is about to stop the
// next node needs to know that it has been done.
func Refill(
	ctx context.Context, refs refstore.Store, state *cluster.State, disks *nodes.Client, self cluster.NodeID,
) (copied int, err error) {
	for {
		var lacking findings[packstore.Location]
		_, err := surveyAll(ctx, refs, state, func(r *ledger.Record) error {
			if r.Line == nil {
				return nil
			}
			for _, k := range r.Line.Packs {
				if !slices.Contains(k.Nodes, self) {
					continue
				}
				held, err := disks.Stat(ctx, self, k.Name) // A call to oneself stays in the process.
				if err != nil {
					return err
				}
				if len(held) == 0 || held[0].Damaged {
					lacking.add(k.Location)
				}
			}
			return nil
		})
		got := eachAtMost(ctx, repairsSideBySide, "refill", lacking.items,
			func(ctx context.Context, at packstore.Location) error { return disks.CopyTo(ctx, self, at) })
		if copied += got; err != nil || got == lacking.total {
			return copied, cmp.Or(err, ctx.Err())
		}
		if got == 0 {
			return copied, fmt.Errorf("%d packs cannot be had from any node", lacking.total)
		}
	}
}
