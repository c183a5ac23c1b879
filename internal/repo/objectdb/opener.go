package objectdb

import (
	"context"
	"iter"
	"slices"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/support/panics"
)

// coldSearch is how long it takes, at the least, to search a pack of the bucket that no cache has.
const coldSearch = 5 * time.Millisecond

// parallelOpens is how many lines OpenPacks works on at once.
const parallelOpens = 16

// parallelWarmings is how many entries Warm works on at once.
const parallelWarmings = 24

// OpenPacks opens the packs of many lines side by side, ahead of a search that would wait for each in turn. The scope
// must name each line once.
func (s Scope) OpenPacks(ctx context.Context) {
	var opening panics.Group
	opening.SetLimit(parallelOpens)
	for _, span := range s {
		opening.Go(func() error {
			for i := span.Line.PackAt(span.Last); span.After < span.Last && span.has(i) && ctx.Err() == nil; i-- {
				if !span.Line.skips(i) {
					_, _ = span.Line.Pack(ctx, i) // The search meets a failure again, if it gets so far.
				}
			}
			return nil
		})
	}
	_ = opening.Wait()
}

// sought is what a search is for.
type sought struct {
	id     object.ID
	isRoot bool
}

// opener opens a span's packs for a search, from the newest back. The indexes of a long history fit no cache, and
// to search them in turn would take dozens of trips to the bucket. So a search that goes on past a cold pack has all
// the rest searched at once, and then finds their blocks at hand. A line's packs are bounded (I7).
type opener struct {
	Span
	sought
	// began is when the search came to the bucket.
	began  time.Time
	warmed bool
}

// has reports whether a pack, which is not after the span, holds any of it.
func (s Span) has(index int) bool { return index >= 0 && s.Line.Packs[index].Last > s.After }

func (o *opener) open(ctx context.Context, index int) (*pack.Reader, error) {
	switch {
	case o.warmed || !o.Line.Packs[index].InBucket():
	case o.began.IsZero():
		o.began = time.Now()
	case time.Since(o.began) >= coldSearch:
		o.warmed = true
		o.warm(ctx, o.sought, index)
	}
	return o.Line.Pack(ctx, index)
}

// warm searches the span's packs up to one, side by side. The search proper meets a failure again, if it gets so far.
func (s Span) warm(ctx context.Context, what sought, last int) {
	var searches panics.WaitGroup
	defer searches.Wait()
	for i := last; s.has(i); i-- {
		searches.Go(func() {
			switch p, err := s.Line.Pack(ctx, i); {
			case err != nil:
			case what.isRoot:
				_, _, _ = p.FindRoot(ctx, what.id)
			default:
				_, _, _ = p.FindEntry(ctx, what.id)
			}
		})
	}
}

// Warm has read visit, side by side, those of some entries that are in the bucket. That is ahead of a caller who would wait
// for each in turn, and who meets any failure again.
func Warm(ctx context.Context, entries iter.Seq[Entry], read func(Entry) error) {
	reads, ctx := panics.WithContext(ctx)
	reads.SetLimit(parallelWarmings)
	for e := range entries {
		if r := e.Line.reader; e.Line.Packs[e.Line.PackAt(e.Position)].InBucket() && ctx.Err() == nil {
			reads.Go(func() error {
				own, err := e.On(ctx, r.NewReader(r.Repo))
				if err != nil {
					return err
				}
				return read(own)
			})
		}
	}
	_ = reads.Wait()
}

// WarmRoots is Warm for the roots at some positions of the line.
func (l *Line) WarmRoots(ctx context.Context, positions []line.Position) {
	places := make([]Entry, len(positions))
	for i, at := range positions {
		places[i].Line, places[i].Position = l, at
	}
	Warm(ctx, slices.Values(places), func(e Entry) error {
		_, err := e.Pack.Root(ctx, e.Position)
		return err
	})
}
