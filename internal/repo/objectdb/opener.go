package objectdb

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/support/panics"
)

// coldOpen is how long it takes, at the least, to open a pack of the bucket that no cache has.
const coldOpen = 5 * time.Millisecond

// parallelOpens is how many lines OpenPacks works on at once.
const parallelOpens = 16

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

// opener opens a span's packs for a search, from the newest back. A node that has just started has none
// of them cached, and would make dozens of trips to the bucket in a row, with every push behind it. So
// a search that goes on past a cold pack opens all the rest at once. A line's packs are bounded (I7).
type opener struct {
	Span
	cold bool
}

// has reports whether a pack, which is not after the span, holds any of it.
func (s Span) has(index int) bool { return index >= 0 && s.Line.Packs[index].Last > s.After }

func (o *opener) open(ctx context.Context, index int) (*pack.Reader, error) {
	l := o.Line
	if l.packs[index] != nil || !l.Packs[index].InBucket() {
		return l.Pack(ctx, index)
	}
	if o.cold {
		var opening panics.WaitGroup
		for i := index - 1; o.has(i); i-- {
			opening.Go(func() {
				_, _ = l.Pack(ctx, i) // The search meets a failure again, if it gets so far.
			})
		}
		defer opening.Wait()
	}
	began := time.Now()
	p, err := l.Pack(ctx, index)
	o.cold = time.Since(began) >= coldOpen
	return p, err
}
