package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
)

// Before format 3, a mend from a clone could give a gap's commits other positions. It checked every root that named
// them, except those that rested on a second lost pack, or that a recovery had severed. Their needs and covers may go by
// the old order, and the pack may yet come back.
//
// It is always safe to need more and to cover less. So each such line comes to borrow all that was renumbered, and to
// cover none of it. From then on it is as sound as any other.

func settleDoubts(ctx context.Context, stores Stores) error {
	for repo := range stores.Catalog.State().Repos.All() {
		if err := SettleDoubts(ctx, stores.ObjectDB, repo); err != nil {
			return err
		}
	}
	return nil
}

// SettleDoubts migrates the lines of one repository. It writes only to those that rest on a lost pack, or are severed.
func SettleDoubts(ctx context.Context, store *objectdb.Store, repo *cluster.Repo) error {
	s := settling{store, repo, map[line.ID]*line.Line{}}
	for r, err := range store.RefDB.Scan(ctx, repo.ID) {
		if err != nil {
			return err
		}
		if r.Line == nil || s.lenders[r.Line.ID] != nil {
			continue
		}
		if _, err := s.settle(ctx, r); err != nil {
			return fmt.Errorf("%s in %s: %w", r.Ref(), repo.Name, err)
		}
	}
	return nil
}

type settling struct {
	store *objectdb.Store
	repo  *cluster.Repo
	// lenders holds each line that is borrowed, as it has been settled, or nil if it has gone.
	lenders map[line.ID]*line.Line
}

func (s settling) lender(ctx context.Context, name line.Name) (*line.Line, error) {
	if l, known := s.lenders[name.ID]; known {
		return l, nil
	}
	s.lenders[name.ID] = nil
	r, err := s.store.RefDB.Line(ctx, s.repo.ID, name)
	if errors.Is(err, refdb.ErrNoLine) {
		return nil, nil
	} else if err == nil {
		s.lenders[name.ID], err = s.settle(ctx, r)
	}
	return s.lenders[name.ID], err
}

// renumbered returns how much of a lender may not be in the order that a borrower knew. A recovery may have undone a
// mend, and so brought back its lost packs.
func (s settling) renumbered(lender, borrower *line.Line) line.Position {
	last := lender.Renumbered
	for _, k := range lender.Packs {
		if k.Lost && s.store.RefDB.Ended(borrower) {
			last = max(last, k.Last)
		}
	}
	return min(last, lender.Visible())
}

// settle returns a record's line as it leaves it. It settles the line's lenders first.
func (s settling) settle(ctx context.Context, r *refdb.Record) (*line.Line, error) {
	l := r.Line
	unchecked, exposed := l.FirstLost() != nil, l.Renumbered > 0
	for _, base := range l.Bases {
		lender, err := s.lender(ctx, base.Name)
		if err != nil {
			return nil, err
		} else if lender == nil || base.Position == 0 {
			continue
		}
		isUnsound := lender.Intact(base.Position) != nil || !lender.Shared()
		isDoubted := lender.Doubted > 0 && lender.Doubted <= base.Position
		unchecked, exposed = unchecked || isUnsound || isDoubted, exposed || isDoubted || s.renumbered(lender, l) > 0
	}
	inDoubt := unchecked && exposed
	if !inDoubt || l.Doubted > 0 {
		return l, nil
	}
	reader := s.store.NewReader(s.repo)
	from, err := s.firstDoubted(ctx, reader.Open(l))
	bases, failure := s.widen(ctx, reader, l)
	if err := cmp.Or(err, failure); err != nil {
		reader.NoteUnreadable(ctx, err) // so that the next try does without that pack
		return nil, err
	}
	if r, err = s.store.RefDB.Doubt(ctx, r, from, bases); err != nil {
		return nil, err
	}
	return r.Line, nil
}

func (s settling) firstDoubted(ctx context.Context, l *objectdb.Line) (line.Position, error) {
	unsevered, err := l.Unsevered(ctx)
	if err != nil {
		return 0, err
	}
	sound, err := objectdb.Scope{unsevered.Whole()}.Sound(ctx)
	return sound[0].Last + 1, err
}

// widen returns a line's bases with all of each that was renumbered, and with all that this needs.
func (s settling) widen(ctx context.Context, reader *objectdb.Reader, l *line.Line) ([]line.Base, error) {
	wide := &line.Line{Name: l.Name, Bases: slices.Clone(l.Bases)}
	for i, base := range l.Bases {
		if lender := s.lenders[base.ID]; lender != nil && s.renumbered(lender, l) > 0 {
			wide.Bases[i].Covered = 0
		}
	}
	for _, base := range l.Bases {
		lender := s.lenders[base.ID]
		isSevered := lender == nil || lender.Len() < base.Position
		if isSevered || base.Position == 0 {
			continue
		}
		last := max(base.Position, s.renumbered(lender, l))
		needs := (&line.Line{Bases: lender.Bases}).Needs().With(lender.ID, last)
		if !lender.Packs[lender.PackAt(last)].Lost {
			root, err := reader.Open(lender).Root(ctx, last)
			if err != nil {
				return nil, err
			}
			needs = root.Needs
		}
		if next, ok := wide.Borrow(lender.Share(), needs, nil); ok {
			wide = next
		}
	}
	return wide.Bases, nil
}
