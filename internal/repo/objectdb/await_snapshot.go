package objectdb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// snapshotTimeout is how long a request that needs a snapshot waits for one to be made.
	snapshotTimeout = 15 * time.Minute
	// snapshotPatience is how long it waits with no sign of that, before its own node makes one.
	snapshotPatience = 10 * time.Second
	// snapshotWithin bounds that work, which carries on without the request.
	snapshotWithin = time.Hour
)

// AwaitSnapshot is for a request that is too large without one. It reports whether the scope lacked one, and has one now.
// It fails if none can be made.
func (s Scope) AwaitSnapshot(ctx context.Context) (bool, error) {
	i := slices.IndexFunc(s, func(span Span) bool { return span.Line.isLongTrunk() })
	if i < 0 || s[i].Line.reader.shunned == nil || s.snapshot(ctx) != nil {
		return false, nil
	}
	if err := s[i].Line.awaitSnapshot(ctx); err != nil {
		return false, fmt.Errorf("so large a checkout needs trunk's snapshot, which could not be made: %w", err)
	}
	return true, nil
}

func (l *Line) awaitSnapshot(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	r := l.reader
	for since := time.Now(); wait.For(ctx, refdb.CopyTTL); {
		switch trunk := r.trunkLine(ctx); {
		case trunk != nil && r.mayUse(trunk):
			l.openSnapshotOf(trunk)
			return nil
		case time.Since(since) < snapshotPatience:
			continue
		}
		made := r.snapshotting.DoChan(fmt.Sprint(r.Repo.ID), func() (any, error) {
			return nil, panics.Guard(func() error { return r.standInForWorker(r.Repo) })
		})
		select {
		case outcome := <-made:
			if outcome.Err != nil && !errors.Is(outcome.Err, refdb.ErrOutdated) {
				return outcome.Err
			}
		case <-ctx.Done():
		}
		since = time.Now()
	}
	return ctx.Err()
}

// standInForWorker makes trunk's first snapshot, unless someone is writing a pack of trunk, which may be that.
func (s *Store) standInForWorker(repo *cluster.Repo) error {
	ctx, cancel := context.WithTimeout(context.Background(), snapshotWithin)
	defer cancel()
	for pin, err := range s.RefDB.Pins(ctx, repo.ID, repo.Trunk) {
		if err != nil {
			return err
		}
		if pin.Kind == refdb.WriteLease && clock.Since(pin.Time) < snapshotPatience {
			return nil
		}
	}
	r, err := s.RefDB.Read(ctx, repo.ID, repo.Trunk)
	if err != nil || !r.Exists() {
		return cmp.Or(err, errors.New("the repository has no trunk"))
	}
	scope, err := s.NewReader(repo).Open(r.Line).Closure(ctx)
	if err := cmp.Or(err, scope.Intact()); err != nil || len(r.Line.Snapshot.Layers) > 0 {
		return err
	}
	return s.RenewSnapshot(ctx, repo, r, 0, s.Encoded.Dir())
}
