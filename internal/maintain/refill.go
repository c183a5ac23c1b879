package maintain

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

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
	// After a pass that saw everything, only its failures are looked for again. Most were merged away
	// meanwhile, which only the records can tell; and under churn there would always be new ones.
	var failed *sync.Map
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
				if failed != nil {
					if _, again := failed.Load(k.Name); !again {
						continue
					}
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
		failures := new(sync.Map)
		got := eachAtMost(ctx, repairsSideBySide, "refill", lacking.items,
			func(ctx context.Context, at packstore.Location) error {
				err := disks.CopyTo(ctx, self, at)
				if err != nil {
					failures.Store(at.Name, true)
				}
				return err
			})
		if copied += got; err != nil || ctx.Err() != nil || got == lacking.total {
			return copied, cmp.Or(err, ctx.Err())
		}
		whole := lacking.total == len(lacking.items)
		if got == 0 && (failed != nil || !whole) {
			return copied, fmt.Errorf("%d packs cannot be had from any node", lacking.total)
		}
		if whole {
			failed = failures
		}
	}
}
