package objectdb

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/index"
)

// ErrAmbiguous means that several roots begin with the same digits.
var ErrAmbiguous = errors.New("that short id is ambiguous; give more of its digits")

// Expand returns the id of every root that an abbreviation matches, and perhaps of some that no line holds any longer.
func (r *Reader) Expand(ctx context.Context, short object.Abbreviation) (ids []object.ID, _ error) {
	// A search that never finds anything tries each of trunk's lines, and ends once the index has all the ids that begin as its own.
	s := Search{IDs: []object.ID{short.First}, Lacks: func(object.ID) bool { return true }}
	s.Try = func(ctx context.Context, records []*refdb.Record) error {
		for _, record := range records {
			more, err := r.Open(record.Line).expand(ctx, short)
			if err != nil {
				return err
			}
			ids = append(ids, more...)
		}
		return nil
	}
	if err := r.Locate(ctx, s); err != nil {
		return nil, err
	}
	key := index.Key{Kind: index.KindRootPrefix, Repo: r.Repo.ID, Name: string(short.First[:short.Digits/2])}
	entries, gaps, err := index.GetWithGaps(ctx, r.Index, key)
	if heard := (lookups{answers: []answer{{topic: topicOf(key), gaps: gaps, err: err}}}); heard.inDoubt(s, r.Awaited) {
		return nil, cmp.Or(err, index.ErrIncomplete)
	}
	for _, e := range entries {
		if id := object.ID([]byte(e.Member)); short.Matches(id) {
			ids = append(ids, id)
		}
	}
	if len(entries) == index.MaxMembers {
		return nil, ErrAmbiguous
	}
	slices.SortFunc(ids, object.ID.Compare)
	return slices.Compact(ids), nil
}

func (l *Line) expand(ctx context.Context, short object.Abbreviation) (ids []object.ID, _ error) {
	opener := opener{Span: l.Whole(), sought: sought{id: short.First, isRoot: true}}
	for i := range slices.Backward(l.Packs) {
		p, err := opener.open(ctx, i)
		if err != nil {
			return nil, err
		}
		more, err := p.Expand(ctx, short)
		if err != nil {
			return nil, err
		}
		ids = append(ids, more...)
	}
	return ids, nil
}
