package push

import (
	"context"
	"fmt"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/timeouts"
)

// commit swaps the ref's record, which is the commit point (I3). No push is acknowledged until its commits
// are in the index too, since that is how a fetch by id finds them.
func (p *push) commit(ctx context.Context, u *update, b *build) error {
	watch := startWatch()
	if b.indexed == nil {
		b.indexed = p.startIndexing(ctx, u, b)
	} else if b.PendingPack.Shortfall() == nil {
		// The entries have had as long as the pack's copies, so waiting for them first costs no trip.
		if err := b.indexed(); err != nil {
			return err
		}
	}
	if u.claimed != nil {
		u.claimed()
	}

	change := b.Update
	change.From, change.Tip, change.Pusher = u.current, u.New, u.current.Pusher
	if u.New != u.current.Tip { // A Rebuild is no update to log.
		change.Pusher = p.author()
		var via []reflog.Entry
		for _, step := range p.Steps {
			via = append(via, reflog.Entry{New: step.Tip, Pusher: author(step.Pusher, step.User)})
		}
		change.Log = reflog.Of(p.Repo, change, via...)
	}
	if p.Recheck != nil {
		change.Permit = func(ctx context.Context, watermark int64) (int64, error) {
			return p.permitAgain(ctx, u, b.Forced, watermark)
		}
	}
	if u.current.Exists() && (b.Line == nil || b.Line.ID != u.current.Line.ID) {
		p.incoming.leave(u.current.Line.Name)
	}
	record, err := p.store.RefDB.Update(ctx, change)
	if err != nil {
		return err
	}
	for _, id := range b.roots {
		p.incoming.place(id, record.Line)
	}

	if err := b.indexed(); err != nil {
		return notIndexed(err)
	}
	if b.PendingPack != nil {
		watch.lap(stageSwap)
		p.store.Tidy(ctx, record)
	}
	return nil
}

// notIndexed is the answer for a ref that has moved, and so has not failed, but cannot be acknowledged.
func notIndexed(cause error) error {
	return fmt.Errorf("%w: the commits are not in the index: %s", refstore.ErrUnknown, cause.Error())
}

// startIndexing begins to write the index entries of a build's roots, and with them the caller's own.
// It returns the function that waits for both, which fails only if there are entries.
func (p *push) startIndexing(ctx context.Context, u *update, b *build) (wait func() error) {
	var entries []index.Entry
	if p.IndexEntries != nil {
		entries = p.IndexEntries(u.Ref)
	}
	needed := len(b.roots) > 0 && u.Ref != p.Repo.Trunk
	if needed {
		now, writtenWith := clock.Now(), objectdb.WrittenWith(b.PendingPack.Location().Name)
		for _, id := range b.roots {
			entry := objectdb.RootEntry(p.Repo.ID, id, b.Line.Name, now)
			entry.Value = writtenWith
			entries = append(entries, entry)
		}
	}
	if len(entries) == 0 {
		return func() error { return nil }
	}
	var saving errgroup.Group
	saving.Go(func() (err error) {
		defer panics.Catch(&err)
		if needed {
			return p.store.Index.Put(ctx, entries...)
		}
		ctx, cancel := context.WithTimeout(ctx, 2*timeouts.Optional)
		defer cancel()
		if err := p.store.Index.Put(ctx, entries...); err != nil {
			slog.DebugContext(ctx, "the view of a push was not saved", "ref", u.Ref, "error", err)
		}
		return nil
	})
	return saving.Wait
}

// indexReplayed writes the entry of a tip that a small push finds in place. The push may be a replay of
// one that moved the ref and did not live to see the index written.
func (p *push) indexReplayed(ctx context.Context, u *update) error {
	r := u.current
	if !p.alone() || !r.Exists() || r.Line.Len() == 0 || u.Ref == p.Repo.Trunk {
		return nil
	}
	if err := p.store.Index.Put(ctx, objectdb.RootEntry(p.Repo.ID, r.Tip, r.Line.Name, clock.Now())); err != nil {
		return notIndexed(err)
	}
	return nil
}
