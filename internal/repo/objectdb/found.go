package objectdb

import (
	"context"
	"errors"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
)

// The mark on a lost pack keeps in doubt every root that rests on it, on its own line and on its borrowers (order.go).
// So before the mark comes off a pack that has come back, those roots are checked against every mended line that they
// name. A borrower that does not fit has a pack of its own marked, which keeps it in doubt and lets the others go on.
//
// A mend that is under way may have passed over the same roots. Package refdb says how the two are kept apart.

// unmark takes the mark off a lost pack that can be read again, and returns the new record. It fails with
// ErrReordered if the mark must stay.
func (s *Store) unmark(ctx context.Context, name line.Name, k line.Pack) (*refdb.Record, error) {
	r, err := s.RefDB.Line(ctx, k.Name.Repo, name)
	if err != nil {
		return nil, err
	}
	found, named := r.Line.Replace([]line.Pack{k}, k.Location)
	if !named {
		return nil, refdb.ErrOutdated
	}
	if r.Kind == refdb.LFSFile { // Nothing rests on it.
		return s.RefDB.MarkFound(ctx, r, k)
	}
	if cut, err := s.cutToSize(ctx, name, k); cut != nil || err != nil {
		return cut, err
	}
	if err := s.checkUndoneMend(ctx, r); err != nil {
		return nil, err
	}
	trial := *r
	trial.Line = found
	// The first check spares a mend of the damaged lines from being interrupted for nothing, scan after scan.
	damaged, err := s.checkFound(ctx, &trial, k.After)
	if err == nil && len(damaged) > 0 {
		if err = s.interruptMends(ctx, damaged); err == nil {
			_, err = s.checkFound(ctx, &trial, k.After)
		}
	}
	if err != nil {
		return nil, err
	}
	return s.RefDB.MarkFound(ctx, r, k)
}

// interruptMends raises the counts of some damaged lines, unless that would hide that a recovery has undone a mend.
func (s *Store) interruptMends(ctx context.Context, damaged []*refdb.Record) error {
	for _, r := range damaged {
		if err := s.checkUndoneMend(ctx, r); err != nil {
			return err
		}
	}
	return s.RefDB.InterruptMends(ctx, damaged)
}

// checkFound checks all that rests on a record's line after some position, and that may not fit a mended line. It
// returns the records of the other lines on whose lost packs any of that rests.
func (s *Store) checkFound(ctx context.Context, r *refdb.Record, after line.Position) (damaged []*refdb.Record, _ error) {
	bases, err := s.readBases(ctx, r, after)
	if err != nil {
		return nil, err
	}
	mended := map[line.ID]*line.Line{}
	for _, base := range append(bases, r) {
		if base.Line.Mended > 0 {
			mended[base.Line.ID] = base.Line
		}
	}
	damaged = slices.DeleteFunc(bases, func(base *refdb.Record) bool { return base.Line.FirstLost() == nil })
	if len(mended) == 0 {
		return damaged, nil
	}
	outdated := func(b line.Base) bool { return mended[b.ID] != nil && mended[b.ID].Mends != b.Mends }
	check := func(ctx context.Context, record *refdb.Record, after line.Position) (line.Position, error) {
		if record.Line.Mended == 0 && !slices.ContainsFunc(record.Line.Bases, outdated) {
			return 0, nil
		}
		reader := s.NewReader(&cluster.Repo{ID: r.Key.Repo})
		reader.Open(r.Line)
		return reader.checkOrder(ctx, record, after)
	}
	if _, err := check(ctx, r, after); err != nil {
		return nil, err
	}
	return damaged, s.EachBorrower(ctx, r, after, func(ctx context.Context, borrower *refdb.Record) error {
		l := borrower.Line
		misfit, err := check(ctx, borrower, 0)
		if errors.Is(err, ErrReordered) && misfit > 0 {
			return s.RefDB.MarkLost(ctx, l.Name, l.Packs[l.PackAt(misfit)])
		}
		return err
	})
}

// readBases returns the current records of the bases of a record's line, and of the other bases of the lines that
// borrow it past some position. This node then uses no older copy of them.
func (s *Store) readBases(ctx context.Context, r *refdb.Record, after line.Position) ([]*refdb.Record, error) {
	var mu sync.Mutex
	var names []line.Name
	known := map[line.ID]bool{r.Line.ID: true}
	note := func(_ context.Context, borrower *refdb.Record) error {
		mu.Lock()
		defer mu.Unlock()
		for _, base := range borrower.Line.Bases {
			if base.Position > 0 && !known[base.ID] {
				names, known[base.ID] = append(names, base.Name), true
			}
		}
		return nil
	}
	if err := errors.Join(note(ctx, r), s.EachBorrower(ctx, r, after, note)); err != nil {
		return nil, err
	}
	return s.RefDB.RemainingLines(ctx, r.Key.Repo, names)
}
