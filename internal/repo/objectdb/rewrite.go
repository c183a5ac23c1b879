package objectdb

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"time"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/panics"
)

const (
	// rewriteTries is how often a finished pack is offered to a ref that is too busy to take it.
	rewriteTries = 8
	// shortenTimeout is how long a push waits for a compaction that no worker has got round to.
	shortenTimeout = 2 * time.Second
	// shortenWithin bounds that compaction, which carries on without the push.
	shortenWithin = time.Hour
)

// Rewrite replaces a run of packs with one that write makes, in the store to. It is the one
// mechanism of compaction, of recompressing and of moving to the bucket.
func (s *Store) Rewrite(
	ctx context.Context, rewrite refdb.Rewrite, to packstore.Store, write func(io.Writer) error,
) (*refdb.Record, error) {
	pending, err := s.newSuccessor(ctx, rewrite, to)
	if err != nil {
		return nil, err
	}
	defer pending.Close()
	if err := write(pending); err != nil {
		return nil, err
	}
	at, err := pending.Commit()
	if err != nil {
		return nil, err
	}
	r, err := s.publish(ctx, rewrite, pending)
	if err != nil {
		return nil, err
	}
	// The new pack has the mark of a lost run. If that stays on now, a scan tries again.
	if at.Extents != nil {
		return r, nil // Those that it shares have not been read.
	}
	if i := slices.IndexFunc(r.Line.Packs, func(k line.Pack) bool { return k.Name == at.Name && k.Lost }); i >= 0 {
		if unmarked, err := s.unmark(ctx, rewrite.Line, r.Line.Packs[i]); err == nil {
			return unmarked, nil
		}
	}
	return r, nil
}

// newSuccessor returns an empty pack to take the place of a run.
func (s *Store) newSuccessor(ctx context.Context, rewrite refdb.Rewrite, to packstore.Store) (*refdb.PendingPack, error) {
	repo := rewrite.Run[0].Name.Repo
	pending := s.RefDB.NewPendingPack(ctx, to, repo, rewrite.Line.Ref)
	if to != s.Packs {
		return pending.ForBucket(), nil
	}
	if line.Size(rewrite.Run) < packstore.MinExtentBytes/2 {
		return pending, nil
	}
	r, err := s.RefDB.Line(ctx, repo, rewrite.Line)
	if err != nil {
		return nil, err
	}
	return pending.Spread(line.Size(r.Line.Packs), rewrite.Run...), nil
}

// publish is the last step of Rewrite, for a pack that is committed.
func (s *Store) publish(ctx context.Context, rewrite refdb.Rewrite, pending *refdb.PendingPack) (*refdb.Record, error) {
	for try := 1; ; try++ {
		record, err := s.RefDB.Rewrite(ctx, rewrite, pending)
		if try == rewriteTries || !errors.Is(err, refstore.ErrBusy) {
			return record, err
		}
	}
}

// Compact replaces a run of packs with one that holds the same entries, in the store to.
func (s *Store) Compact(
	ctx context.Context, name line.Name, run []line.Pack, to packstore.Store,
) (*refdb.Record, error) {
	return s.Rewrite(ctx, refdb.Rewrite{Line: name, Run: run}, to, func(out io.Writer) (err error) {
		packs := make([]*pack.Reader, len(run))
		for i, k := range run {
			if packs[i], err = pack.Open(ctx, s.inPassing(k.Location), k.Location); err != nil {
				return err
			}
		}
		return pack.Merge(ctx, out, packs)
	})
}

// inPassing returns the view through which background work reads a pack once, and displaces nothing that requests need.
// The leader of a shard has most of its small packs cached.
func (s *Store) inPassing(at packstore.Location) packstore.Store {
	if at.InBucket() || at.Size > packstore.FreshBytes {
		return packstore.Uncached(s.Packs)
	}
	return packstore.Sequential(s.Packs)
}

// Tidy keeps the line of a record that was just written short. As a rule it tells a worker and
// returns at once. If workers are down or behind it compacts some packs itself, and holds its caller
// back meanwhile (I7). It cannot fail: whatever it leaves undone falls to the next push.
func (s *Store) Tidy(ctx context.Context, r *refdb.Record) {
	if !r.Exists() {
		return
	}
	isUntidy := r.Line.SmallCompaction() != nil || r.Line.LargeCompaction() != nil
	mayNeedSnapshot := r.Line.Shared() && r.Line.IsLong()
	hasWork := isUntidy || mayNeedSnapshot
	if s.RequestCompaction != nil && hasWork {
		s.RequestCompaction(r.Key.Repo, r.Line.Name)
	}
	_ = s.Shorten(ctx, r.Line)
}

// Shorten compacts a line that is near its bound, and waits a little for that. It fails only if the disks have no room.
func (s *Store) Shorten(ctx context.Context, l *line.Line) error {
	run := l.Overflow()
	if run == nil {
		return nil
	}
	done := s.shortening.DoChan(run[0].Name.String(), func() (_ any, err error) {
		defer panics.Catch(&err)
		return nil, s.shorten(context.WithoutCancel(ctx), l, run)
	})
	select {
	case outcome := <-done:
		if errors.Is(outcome.Err, packstore.ErrFull) {
			return outcome.Err
		}
	case <-time.After(shortenTimeout):
	case <-ctx.Done():
	}
	return nil
}

func (s *Store) shorten(ctx context.Context, l *line.Line, run []line.Pack) error {
	ctx, cancel := context.WithTimeout(ctx, shortenWithin)
	defer cancel()
	overflows.Inc()
	_, err := s.Compact(ctx, l.Name, run, s.Packs)
	if small := l.Newest(true).LongestRun(packstore.SmallBytes); errors.Is(err, packstore.ErrFull) && small != nil {
		_, err = s.Compact(ctx, l.Name, small, s.Packs)
	}
	if err != nil && !errors.Is(err, refdb.ErrOutdated) {
		slog.WarnContext(ctx, "a line has too many packs, and compacting them failed", "ref", l.Name.Ref, "error", err)
	}
	return err
}
