package objectdb

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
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
	key := index.Key{Kind: index.KindRootPrefix, Repo: r.Repo.ID, Name: string(short.First[:short.Digits/2])}
	entries, err := r.readAfter(ctx, s, key)
	if err != nil {
		return nil, err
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

// readAfter returns the whole of a set, on the partition that a search settles. It is as patient as the search.
func (r *Reader) readAfter(ctx context.Context, s Search, key index.Key) ([]index.Entry, error) {
	var deadline time.Time
	for {
		if err := r.Locate(ctx, s); err != nil {
			return nil, err
		}
		deadline = cmp.Or(deadline, time.Now().Add(timeouts.IndexCall))
		entries, gaps, err := index.GetWithGaps(ctx, r.Index, key)
		heard := lookups{answers: []answer{{topic: topicOf(key), gaps: gaps, err: err}}}
		if !heard.inDoubt(s, r.Awaited) {
			return entries, nil
		}
		if time.Now().After(deadline) || !wait.For(ctx, quorumPause) {
			return nil, cmp.Or(err, index.ErrIncomplete)
		}
	}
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
