package maintain

import (
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
)

// readLeases returns the leases for one pass. Once it cannot tell whether a leased line was outgrown, such lines wait for the next.
func (w *Worker) readLeases() *refdb.ReadLeases {
	leases := w.ObjectDB.RefDB.ReadLeases()
	var failure error
	leases.Outgrown = func(ctx context.Context, pin *refdb.Record) (outgrown bool) {
		if failure == nil {
			outgrown, failure = w.isOutgrown(ctx, pin)
		}
		return outgrown || failure != nil
	}
	return leases
}

// expireLeases removes those whose readers have gone.
func (s *shardOwner) expireLeases(ctx context.Context) (time.Duration, error) {
	lapsed, err := s.ObjectDB.RefDB.LapsedLeases(ctx, s.shard)
	each(ctx, "remove", groupBySlot(lapsed), func(ctx context.Context, notes []*refdb.Record) error {
		return s.ObjectDB.RefDB.Remove(ctx, notes...)
	})
	return s.pace().tick(), err
}

// isBeingRead reports whether a pin may have to stay for a slow reader.
func isBeingRead(ctx context.Context, leases *refdb.ReadLeases, pin *refdb.Record) bool {
	leased, err := leases.Keep(ctx, pin)
	return leased || err != nil
}

// isOutgrown reports whether a ref still has all that its former line had, surplus included.
func (w *Worker) isOutgrown(ctx context.Context, pin *refdb.Record) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	repo := w.repo(pin.Key.Repo)
	if repo == nil || pin.Line.Len() == 0 {
		return false, nil
	}
	ref, err := w.ObjectDB.RefDB.Read(ctx, repo.ID, pin.Ref())
	if err != nil || !ref.Exists() {
		return false, err
	}
	hasLostSurplus := func(b line.Base) bool { return b.Position > max(b.Covered, ref.Line.Needs().At(b.ID)) }
	if slices.ContainsFunc(pin.Line.Bases, hasLostSurplus) {
		return false, nil
	}
	reader := w.ObjectDB.NewReader(repo)
	defer func() { reader.RestartIfGone(err) }()
	tip, err := reader.Open(pin.Line).Root(ctx, pin.Line.Len()) // A pin loses its Tip when it is hidden.
	if err != nil {
		return false, err
	}
	scope, err := reader.Open(ref.Line).Closure(ctx)
	if err != nil {
		return false, err
	}
	_, found, err := scope.FindRoot(ctx, tip.ID)
	return found, err
}
