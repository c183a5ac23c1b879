package push

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"coppice.dev/coppice/internal/hint"
	"coppice.dev/coppice/internal/history"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/pack"
	"coppice.dev/coppice/internal/reflog"
)

const (
	// hintBatch hints are saved at a time, and a push waits hintPatience for each batch.
	hintBatch    = 1024
	hintPatience = 500 * time.Millisecond
)

// build is a change to one ref that lacks only its swap.
type build struct {
	ledger.Move
	forced bool
	roots  []*node
	// hintsSaved waits for the hints that were sent along with the pack.
	hintsSaved func()
}

func (b *build) close() {
	if b.hintsSaved != nil {
		b.hintsSaved()
	}
	if b.Draft != nil {
		b.Draft.Close()
	}
}

// publish builds one ref's change on its current record, and swaps that record.
func (p *push) publish(ctx context.Context, reader *history.Reader, u *update) error {
	p.saveLog(ctx, u)
	var b build
	defer b.close()
	if u.New.IsZero() {
		b.hintsSaved = p.saveHints(ctx, u, nil)
	} else if err := p.build(ctx, reader, u, &b); err != nil {
		return p.unlessMoved(ctx, u, err)
	}
	record, err := p.swap(ctx, u, &b)
	if err == nil {
		for _, root := range b.roots {
			p.incoming.place(root.ID, record.Line)
		}
	}
	return err
}

// build plans a change, and makes its pack durable (I2).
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
	b.Line, b.Peeled, b.Positions, b.roots = pl.line, pl.peeled, len(pl.roots), pl.roots
	b.forced = pl.forced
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

	b.hintsSaved = p.saveHints(ctx, u, pl)
	if _, err := b.Draft.Commit(); err != nil {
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
	move.Trail = reflog.Extend(p.Repo, move, b.forced, u.log)
	record, err := p.store.Ledger.Move(ctx, move)
	if err == nil && move.Draft != nil {
		watch.lap(stageSwap)
		p.store.Tidy(ctx, record)
	}
	return record, err
}

// saveLog archives a long trail while its ref's change is built. A deletion leaves that to its hold.
func (p *push) saveLog(ctx context.Context, u *update) {
	if !u.New.IsZero() {
		u.log = reflog.SaveIfLong(ctx, p.store.Hints, p.Repo, u.current)
	}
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

// saveHints starts saving the hints of a change, so that they overlap its pack and its swap, and
// returns the function that waits for them. A push does not fail for want of hints.
func (p *push) saveHints(ctx context.Context, u *update, pl *plan) (wait func()) {
	var hints []hint.Hint
	if p.Hints != nil {
		hints = p.Hints(u.Ref)
	}
	if pl != nil && u.Ref != p.Repo.Trunk {
		now := time.Now()
		for _, root := range pl.roots {
			hints = append(hints, history.RootHint(p.Repo.ID, root.ID, pl.line.Name, now))
		}
	}
	if len(hints) == 0 {
		return func() {}
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		for batch := range slices.Chunk(hints, hintBatch) {
			ctx, cancel := context.WithTimeout(ctx, hintPatience)
			if err := p.store.Hints.Put(ctx, batch...); err != nil {
				slog.DebugContext(ctx, "hints of a push were not saved", "ref", u.Ref, "error", err)
			}
			cancel()
		}
	}()
	return func() { <-done }
}
