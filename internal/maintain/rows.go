package maintain

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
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

// A name goes once it has not been used for idleNameAge, if its ref is gone. A shard looks for those every forgetNamesEvery.
const idleNameAge, forgetNamesEvery = 90 * 24 * time.Hour, 24 * time.Hour

func (s *shardOwner) forgetNames(ctx context.Context) (time.Duration, error) {
	if s.namesDue.IsZero() { // It is no work for a start or a failover.
		s.namesDue = time.Now().Add(forgetNamesEvery / 2)
	}
	if early := time.Until(s.namesDue); early > 0 {
		return early, nil
	}
	s.namesDue = time.Now().Add(forgetNamesEvery)
	return forgetNamesEvery, owners.Names{DB: s.ObjectDB.RefDB}.ForgetIdle(ctx, s.shard, clock.Earliest().Add(-idleNameAge))
}

func (w *Worker) recountFleets(ctx context.Context) (_ time.Duration, err error) {
	if w.RecountFleets != nil {
		err = w.RecountFleets(ctx)
	}
	return time.Minute, err
}
