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
)

const (
	// hintBatch hints are saved at a time, and a push waits hintPatience for each batch.
	hintBatch    = 1024
	hintPatience = 500 * time.Millisecond
)

// publish builds one ref's change on its current record, and swaps that record.
func (p *push) publish(ctx context.Context, reader *history.Reader, u *update) error {
	refs := p.store.Ledger
	move := ledger.Move{From: u.current, Tip: u.New, Pusher: p.author()}
	if u.New.IsZero() {
		defer p.saveHints(ctx, u, nil)()
		_, err := refs.Move(ctx, move)
		return err
	}

	watch := startWatch()
	s, err := p.openStored(ctx, reader, u.current.Line)
	if err != nil {
		return err
	}
	pl, err := p.plan(ctx, s, u)
	if err != nil {
		return p.unlessMoved(ctx, u, err)
	}
	move.Line, move.Peeled, move.Positions = pl.line, pl.peeled, len(pl.roots)
	if len(pl.roots) == 0 {
		defer p.saveHints(ctx, u, nil)()
		_, err := refs.Move(ctx, move)
		return err
	}

	move.Draft = refs.NewDraft(ctx, p.store.Packs, p.Repo.ID, u.Ref)
	defer move.Draft.Close()
	kept, err := pl.encode(ctx, pack.NewWriter(move.Draft, pl.line.Len()))
	if err != nil {
		return p.unlessMoved(ctx, u, err)
	}
	watch.lap(stageCheck)

	defer p.saveHints(ctx, u, pl)()
	if _, err := move.Draft.Commit(); err != nil {
		return err
	}
	watch.lap(stageStore)

	record, err := refs.Move(ctx, move)
	if err != nil {
		return err
	}
	watch.lap(stageSwap)

	for id, o := range kept {
		reader.Cache(id, o)
	}
	for _, root := range pl.roots {
		p.incoming.place(root.ID, record.Line)
	}
	p.store.Tidy(ctx, record)
	return nil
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
