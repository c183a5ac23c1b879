package push

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/clock"
	"coppice.dev/coppice/internal/hint"
	"coppice.dev/coppice/internal/history"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/pack"
	"coppice.dev/coppice/internal/panics"
	"coppice.dev/coppice/internal/reflog"
)

// viewPatience is how long a push waits for hints that it can do without.
const viewPatience = 500 * time.Millisecond

// build is a change to one ref that lacks only its swap.
type build struct {
	ledger.Move
	roots []*node
	// hintsSaved waits for the hints that were sent along with the pack.
	hintsSaved func() error
}

func (b *build) close() {
	if b.hintsSaved != nil {
		_ = b.hintsSaved() // The build has waited for those that matter.
	}
	if b.Draft != nil {
		b.Draft.Close()
	}
}

// publish builds one ref's change on its current record, and swaps that record.
func (p *push) publish(ctx context.Context, reader *history.Reader, u *update) error {
	if u.current.Retiring && !u.New.IsZero() && p.helpRebuild(ctx, u.current) {
		return ledger.ErrMoved
	}
	var b build
	defer b.close()
	if u.New.IsZero() {
		b.hintsSaved = p.saveHints(ctx, u, nil)
	} else if err := p.build(ctx, reader, u, &b); err != nil {
		return p.unlessMoved(ctx, u, err)
	}
	if u.current.Exists() && (b.Line == nil || b.Line.ID != u.current.Line.ID) {
		p.incoming.leave(u.current.Line.Name)
	}
	record, err := p.swap(ctx, u, &b)
	if err == nil {
		for _, root := range b.roots {
			p.incoming.place(root.ID, record.Line)
		}
	}
	return err
}

// build plans a change, and makes its pack and its index entries durable (I2).
func (p *push) build(ctx context.Context, reader *history.Reader, u *update, b *build) error {
	watch := startWatch()
	s, err := p.openStored(ctx, reader, u.current.Line)
	if err != nil {
		return err
	}
	pl, err := p.plan(ctx, s, u)
	if err != nil {
		return err
	}
	// No one could clone a ref that rests on a lost pack, so no push may be told that it is saved.
	restsOn, err := reader.Draft(pl.line).Closure(ctx)
	if err := cmp.Or(err, restsOn.Intact()); err != nil {
		return err
	}
	b.Line, b.Peeled, b.Positions, b.roots = pl.line, pl.peeled, len(pl.roots), pl.roots
	b.Forced = pl.forced
	if len(pl.roots) == 0 {
		b.hintsSaved = p.saveHints(ctx, u, nil)
		return nil
	}

	b.Draft = p.store.Ledger.NewDraft(ctx, p.store.Packs, p.Repo.ID, u.Ref)
	out := pack.NewWriter(b.Draft, pl.line.Len(), p.config.ScratchDir)
	defer out.Discard()
	kept, err := pl.encode(ctx, out)
	if err != nil {
		return err
	}
	watch.lap(stageCheck)

	b.hintsSaved = p.saveHints(ctx, u, b)
	if _, err := b.Draft.Commit(); err != nil {
		return err
	}
	// A fetch by id finds a commit through its entry in the index.
	if err := b.hintsSaved(); err != nil {
		return err
	}
	watch.lap(stageStore)
	for id, o := range kept {
		reader.Cache(id, o)
	}
	return nil
}

// swap is the commit point (I3).
func (p *push) swap(ctx context.Context, u *update, b *build) (*ledger.Record, error) {
	watch, move := startWatch(), b.Move
	if u.claimed != nil {
		u.claimed()
	}
	move.From, move.Tip, move.Pusher = u.current, u.New, p.author()
	move.Log = reflog.Of(p.Repo, move, p.via()...)
	if p.Recheck != nil {
		move.Permit = func(ctx context.Context, floor int64) (int64, error) { return p.permitAgain(ctx, u, b.Forced, floor) }
	}
	record, err := p.store.Ledger.Move(ctx, move)
	if err == nil && move.Draft != nil {
		watch.lap(stageSwap)
		p.store.Tidy(ctx, record)
	}
	return record, err
}

// via returns the log's entries for the request's steps.
func (p *push) via() (entries []reflog.Entry) {
	for _, step := range p.Steps {
		entries = append(entries, reflog.Entry{New: step.Tip, Pusher: author(step.Pusher, step.User)})
	}
	return entries
}

// unlessMoved returns ErrMoved in place of a complaint about missing objects if the ref has moved,
// as the objects may be in the part of its line that came after the record that the push saw.
func (p *push) unlessMoved(ctx context.Context, u *update, err error) error {
	if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.Reason == Incomplete {
		if now, _ := p.store.Ledger.Read(ctx, p.Repo.ID, u.Ref); now != nil && now.Tip != u.current.Tip {
			return ledger.ErrMoved
		}
	}
	return err
}

// saveHints starts saving the hints of a change, so that they overlap its pack, and returns the function
// that waits for them. Among them are the index entries of the build's commits, if a build is given.
func (p *push) saveHints(ctx context.Context, u *update, b *build) (wait func() error) {
	var hints []hint.Hint
	if p.Hints != nil {
		hints = p.Hints(u.Ref)
	}
	indexed := b != nil && u.Ref != p.Repo.Trunk
	if indexed {
		now, writtenWith := clock.Now(), history.WrittenWith(b.Draft.Location().Name)
		for _, root := range b.roots {
			entry := history.RootHint(p.Repo.ID, root.ID, b.Line.Name, now)
			entry.Value = writtenWith
			hints = append(hints, entry)
		}
	}
	if len(hints) == 0 {
		return func() error { return nil }
	}
	var saving errgroup.Group
	saving.Go(func() (err error) {
		defer panics.Catch(&err)
		if indexed {
			return p.store.Hints.Put(ctx, hints...)
		}
		ctx, cancel := context.WithTimeout(ctx, viewPatience)
		defer cancel()
		if err := p.store.Hints.Put(ctx, hints...); err != nil {
			slog.DebugContext(ctx, "the view of a push was not saved", "ref", u.Ref, "error", err)
		}
		return nil
	})
	return saving.Wait
}
