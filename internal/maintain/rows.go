package maintain

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/repo/owners"
)

// layoutEvery is how often the cluster's owner asks its copy of the catalog whether the rows should move.
const layoutEvery = time.Second

// buildRows keeps the owners' rows where the catalog wants them.
func (w *Worker) buildRows(ctx context.Context) (time.Duration, error) {
	worked, err := owners.Builder{DB: w.ObjectDB.RefDB, Catalog: w.Catalog, Edit: w.Edit}.Step(ctx)
	if worked && err == nil {
		return 0, nil
	}
	return layoutEvery, err
}

// settleRows turns the shard's notices into rows, and removes the keys of each layout that has been dropped.
func (s *shardOwner) settleRows(ctx context.Context) (time.Duration, error) {
	more, err := owners.Settle(ctx, s.ObjectDB.RefDB, s.shard)
	if layouts := s.Catalog.State().Rows.Layouts; err == nil && len(layouts) > 0 && s.sweptBefore < layouts[0].ID {
		if err = owners.Sweep(ctx, s.ObjectDB.RefDB, s.shard, layouts[0].ID); err == nil {
			s.sweptBefore = layouts[0].ID
		}
	}
	if more { // It still rests, since those that it took on may all have to wait.
		return eager.tick() / 2, err
	}
	return s.pace().tick() / 2, err
}
