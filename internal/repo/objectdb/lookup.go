package objectdb

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
)

// lookupsAtOnce bounds the calls to the index that one search has under way.
const lookupsAtOnce = 16

// linesPerRead bounds one read of the ref store.
var linesPerRead = limit.Of(256, 2)

// answer is what the index says of one id. A line that it names counts for nothing until its record and packs bear that out (I4).
type answer struct {
	id    object.ID
	lines []line.Name
	// lasting are those of the lines that more than a hint names.
	lasting []line.Name
	// topic stands for its partition, which has gaps.
	topic refstore.Topic
	gaps  index.Gaps
	// overflowed says that the set has been too full for some lines.
	overflowed bool
	err        error
}

func (r *Reader) ask(ctx context.Context, id object.ID) answer {
	key := rootKey(r.Repo.ID, id)
	entries, gaps, err := index.GetWithGaps(ctx, r.Index, key)
	a := answer{id: id, topic: topicOf(key), gaps: gaps, overflowed: len(entries) == index.MaxMembers, err: err}
	for _, e := range entries {
		if e.Member == index.Overflowed {
			a.overflowed = true
			continue
		}
		var name line.Name
		name.Ref = e.Member[copy(name.ID[:], e.Member):]
		a.lines = append(a.lines, name)
		if e.TTL == 0 {
			a.lasting = append(a.lasting, name)
		}
	}
	return a
}

// IndexedLines returns the lines that the index now names for a root, the latest first.
func (r *Reader) IndexedLines(ctx context.Context, id object.ID) ([]line.Name, error) {
	a := r.ask(ctx, id)
	return a.lines, a.err
}

// askWithin is ask, and goes on to the lines of the commits that a search names for what is no root.
func (r *Reader) askWithin(ctx context.Context, s Search, id object.ID) (a answer) {
	defer panics.Catch(&a.err)
	if a = r.ask(ctx, id); len(a.lines) > 0 || s.Within == nil {
		return a
	}
	commits, err := s.Within(ctx, id)
	for _, commit := range commits {
		within := r.ask(ctx, commit)
		a.lines, err = append(a.lines, within.lines...), cmp.Or(err, within.err)
	}
	a.err = cmp.Or(a.err, err)
	return a
}

// lookups is the answers to one round of a search, and why any part of that was left undone.
type lookups struct {
	answers []answer
	failure error
}

// inDoubt reports whether the index may yet name more lines for something that a search lacks.
func (l lookups) inDoubt(s Search, awaited *Awaited) bool {
	settled, _ := awaited.outcome()
	return slices.ContainsFunc(l.answers, func(a answer) bool {
		final := a.err == nil && a.isSettled(settled) && !awaited.owes(a.topic)
		return s.Lacks(a.id) && !final
	})
}

// needSettling reports whether the indexer has yet to be awaited for some answer.
func (l lookups) needSettling(awaited *Awaited) bool {
	settled, _ := awaited.outcome()
	return slices.ContainsFunc(l.answers, func(a answer) bool { return !a.isSettled(settled) })
}

// isSettled reports whether the indexer has been awaited, and only after all the answer's gaps were closed.
func (a answer) isSettled(settled map[index.Gap]bool) bool {
	isUnsettled := func(g index.Gap) bool { return !settled[g] }
	return settled != nil && !slices.ContainsFunc(slices.Concat(a.gaps.Open, a.gaps.Closed), isUnsettled)
}

// lookUp asks the index about all that a search lacks, and has it try the lines that are named. The error is the search's own.
func (r *Reader) lookUp(ctx context.Context, s Search) (heard lookups, _ error) {
	ids := slices.DeleteFunc(slices.Clone(s.IDs), func(id object.ID) bool { return !s.Lacks(id) })
	heard.answers = make([]answer, len(ids))
	var asking panics.Group
	asking.SetLimit(lookupsAtOnce)
	for i, id := range ids {
		asking.Go(func() error {
			heard.answers[i] = r.askWithin(ctx, s, id)
			return heard.answers[i].err
		})
	}
	heard.failure = asking.Wait()
	for names := range InGrowingBatches(heard.untried(s)) {
		records, errs := r.RefDB.Lines(ctx, r.Repo.ID, names)
		for _, err := range errs {
			if err != nil && !errors.Is(err, refdb.ErrNoLine) {
				heard.failure = err
			}
		}
		if err := s.try(ctx, records...); err != nil {
			return heard, err
		}
	}
	return heard, nil
}

// untried yields each line once. An id's first nearly always holds it, so its next comes only if it is still lacking.
func (l lookups) untried(s Search) iter.Seq[line.Name] {
	return func(yield func(line.Name) bool) {
		tried := map[line.Name]bool{}
		for rank, more := 0, true; more; rank++ {
			more = false
			for _, a := range l.answers {
				if rank >= len(a.lines) || !s.Lacks(a.id) {
					continue
				}
				name := a.lines[rank]
				if !tried[name] && !yield(name) {
					return
				}
				more, tried[name] = true, true
			}
		}
	}
}

// InGrowingBatches is for reading records. It makes the first batch of one item, which is often enough, and later ones large.
func InGrowingBatches[T any](items iter.Seq[T]) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		var batch []T
		size := 1
		for item := range items {
			if batch = append(batch, item); len(batch) < size {
				continue
			}
			if !yield(batch) {
				return
			}
			batch, size = nil, min(size*parallelOpens, linesPerRead)
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}
