package mend

import (
	"context"
	"errors"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/panics"
)

// writeOffsAtOnce bounds the swaps that WriteOff has under way.
const writeOffsAtOnce = 16

// WriteOff hides the gaps that salvages have left, so that the cluster is healthy without waiting for their lines to be
// reclaimed. It deletes nothing, and no worker cuts what a ref has borrowed.
//
// It passes over a gap that a ref rests on, or a pin from which a ref may yet be restored, since the pack may come back.
func (m *Mender) WriteOff(ctx context.Context, repo *cluster.Repo) error {
	var swaps panics.Group
	swaps.SetLimit(writeOffsAtOnce)
	var former []*refdb.Record
	kept, grace := map[line.ID]line.Position{}, m.store.RefDB.Grace()
	for r, err := range m.store.RefDB.Scan(ctx, repo.ID) {
		switch {
		case err != nil:
			return errors.Join(err, swaps.Wait())
		case r.Exists(), r.Kind == refdb.FormerLine && r.Discarded && clock.Since(r.Time) < grace:
			for _, base := range r.Line.Bases {
				kept[base.ID] = max(kept[base.ID], base.Position)
			}
		case r.Kind != refdb.FormerLine, r.Discarded && !r.Line.Shared(): // The second is about to be deleted.
		case r.Line.Intact(r.Line.Visible()) == nil:
		case r.Line.Shared():
			former = append(former, r)
		default:
			swaps.Go(func() error { return m.hideGaps(ctx, repo, r, grace) })
		}
	}
	for _, r := range former {
		if r.Line.Intact(kept[r.Line.ID]) == nil {
			swaps.Go(func() error { return m.hideGaps(ctx, repo, r, grace) })
		}
	}
	return swaps.Wait()
}

// hideGaps hides a former line from its first lost pack on. If its record has changed, that is left to the workers.
func (m *Mender) hideGaps(ctx context.Context, repo *cluster.Repo, r *refdb.Record, grace time.Duration) error {
	var needs line.Frontier
	if last := r.Line.FirstLost()[0].After; last > 0 {
		reader := m.store.NewReader(repo)
		root, err := reader.Open(r.Line).Root(ctx, last)
		if reader.NoteUnreadable(ctx, err) {
			return nil
		} else if err != nil {
			return err
		}
		needs = root.Needs
	}
	_, err := m.store.RefDB.Hide(ctx, r, needs, grace)
	if _, changed := errors.AsType[*refstore.ConflictError](err); changed {
		return nil
	}
	return err
}
