package objectdb

import (
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// ErrAmbiguous means that several roots begin with the same digits.
var ErrAmbiguous = errors.New("that short id is ambiguous; give more of its digits")

// Expand returns the id of every root that an abbreviation matches, and perhaps of some that no line holds any longer.
func (r *Reader) Expand(ctx context.Context, short object.Abbreviation) (ids []object.ID, _ error) {
	var unread []line.Name
	q := refstore.RootQuery{Repo: r.Repo.ID, Prefixes: [][]byte{short.First[:short.Digits/2]}, OneEach: true}
	err := r.patiently(ctx, func(partial bool) error {
		ids, unread, q.Partial = nil, nil, partial
		for answer, err := range r.RefDB.FindRoots(ctx, q) {
			if err != nil {
				return err
			}
			for _, m := range answer.Matches {
				ids = append(ids, idOf(m.ID))
			}
			for _, name := range answer.Unread {
				unread = append(unread, nameOf(name))
			}
		}
		return nil
	})
	if errors.Is(err, refstore.ErrCrowded) {
		return nil, ErrAmbiguous
	} else if err != nil {
		return nil, err
	}
	records, err := r.RefDB.RemainingLines(ctx, r.Repo.ID, unread)
	if err != nil {
		return nil, err
	}
	trunk, err := r.RefDB.Read(ctx, r.Repo.ID, r.Repo.Trunk)
	if err != nil {
		return nil, err
	}
	if trunk.Exists() && trunk.Line.FirstLost() != nil { // No table need have what trunk has lost.
		records = append(records, trunk)
	}
	more, err := r.expandOn(ctx, records, short)
	ids = slices.DeleteFunc(append(ids, more...), func(id object.ID) bool { return !short.Matches(id) })
	slices.SortFunc(ids, object.ID.Compare)
	if err != nil {
		return nil, err
	}
	return slices.Compact(ids), nil
}

// expandOn is Expand for the lines of some records.
func (r *Reader) expandOn(ctx context.Context, records []*refdb.Record, short object.Abbreviation) (ids []object.ID, _ error) {
	for _, record := range records {
		parts, err := r.SoundParts(ctx, record)
		if err != nil {
			return nil, err
		}
		for _, span := range parts {
			more, err := span.expand(ctx, short)
			if err != nil && (record.Exists() || !errors.Is(err, line.ErrLost)) { // What a ref has left must not hide what it has.
				return nil, err
			}
			ids = append(ids, more...)
		}
	}
	return ids, nil
}

// expand goes on past a pack that is known to be lost, and then returns that failure with the rest.
func (s Span) expand(ctx context.Context, short object.Abbreviation) (ids []object.ID, unread error) {
	opener := opener{Span: s, sought: sought{id: short.First, isRoot: true}}
	for i := s.Line.PackAt(s.Last); s.After < s.Last && s.has(i); i-- {
		var more []object.ID
		p, err := opener.open(ctx, i)
		if err == nil {
			more, err = p.Expand(ctx, short)
		}
		if errors.Is(err, line.ErrLost) {
			unread = err
		} else if err != nil {
			return nil, err
		}
		ids = append(ids, more...)
	}
	return ids, unread
}
