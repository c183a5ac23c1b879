package objectdb

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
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
	var lost error
	s.Try = func(ctx context.Context, records []*refdb.Record) error {
		for _, record := range records {
			parts, err := r.SoundParts(ctx, record)
			if err != nil {
				return err
			}
			for _, span := range parts {
				more, err := span.expand(ctx, short)
				if errors.Is(err, line.ErrLost) && !record.Exists() { // What the ref has left must not hide what it has.
					lost, err = err, nil
				}
				if err != nil {
					return err
				}
				ids = append(ids, more...)
			}
		}
		return nil
	}
	key := index.Key{Kind: index.KindRootPrefix, Repo: r.Repo.ID, Name: string(short.First[:short.Digits/2])}
	entries, err := r.readAfter(ctx, s, key)
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		if id := object.SHA1.ID([]byte(e.Member)); short.Matches(id) {
			ids = append(ids, id)
		}
	}
	if len(entries) == index.MaxMembers {
		return nil, ErrAmbiguous
	}
	if len(ids) == 0 {
		return nil, lost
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
