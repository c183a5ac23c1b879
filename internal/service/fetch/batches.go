package fetch

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
)

// A mirror reads a few small packs for each of its refs. It reads a batch of them at once, so as not to
// wait for each in turn, and lets their blocks go before the next, so as not to hold them all (I7).
var batchPacks, parallelReads = limit.Of(256, 3), limit.Of(16, 2)

// recordsPerRead bounds one read of the ref store.
var recordsPerRead = limit.Of(512, 3)

// packsOf returns the indexes in its line of the packs that a span touches.
func packsOf(span objectdb.Span) (first, end int) {
	return span.Line.PackAt(span.After + 1), span.Line.PackAt(span.Last) + 1
}

// eachSpan visits spans of different lines in order. None may be empty.
func eachSpan(ctx context.Context, spans objectdb.Scope, visit func(objectdb.Span) error) error {
	many := len(spans) > manyLines
	for batch := range slices.Chunk(spans, batchPacks) {
		if many || slices.ContainsFunc(batch, isFar) {
			if err := openPacks(ctx, batch); err != nil {
				return err
			}
		}
		for _, span := range batch {
			if err := visit(span); err != nil {
				return err
			}
			if many {
				span.Line.Release()
			}
		}
	}
	return nil
}

// isFar reports whether a span has several packs, and begins in the bucket.
func isFar(span objectdb.Span) bool {
	first, end := packsOf(span)
	return end-first > 1 && span.Line.Packs[first].InBucket()
}

func openPacks(ctx context.Context, spans objectdb.Scope) error {
	var reads panics.Group
	reads.SetLimit(parallelReads)
	for _, span := range spans {
		for i, end := packsOf(span); i < end; i++ {
			reads.Go(func() error {
				p, err := span.Line.Pack(ctx, i)
				if err == nil {
					_, err = p.Stretch(ctx, span.After, span.Last)
				}
				return err
			})
		}
	}
	return reads.Wait()
}

// readAhead reads the first block that is wanted of each pack of a batch, if they are many.
func (s *sender) readAhead(ctx context.Context, batch []piece) error {
	firsts := make([]piece, 0, len(batch))
	for _, p := range batch {
		if p.pack != nil && !slices.ContainsFunc(firsts, func(q piece) bool { return q.pack == p.pack }) {
			firsts = append(firsts, p)
		}
	}
	if len(firsts) <= manyLines || s.recipe != nil {
		return nil
	}
	var reads panics.Group
	reads.SetLimit(parallelReads)
	for _, p := range firsts {
		reads.Go(func() (err error) {
			from := p.pack
			if s.sequential {
				from = from.Sequential()
			}
			_, err = from.Bytes(ctx, p.from, p.from+1)
			return err
		})
	}
	return reads.Wait()
}
