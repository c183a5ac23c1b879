package mergequeue

import (
	"context"
	"sync/atomic"

	"github.com/maypok86/otter/v2"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/budget"
)

const (
	blockPositions = 256
	// A full cache has a quarter of a million commits, in about 30 MB.
	maxCachedBlocks = 1024
	// scanBytes is the work of passing one position.
	scanBytes = 16
)

// positionCache keeps something that is worked out from each stored commit, so that a search of a busy branch is a scan in memory.
// A line and a position name one commit for ever, so nothing goes out of date.
type positionCache[T any] struct {
	blocks *otter.Cache[blockKey, *[blockPositions]atomic.Pointer[T]]
}

// blockKey is where a block begins.
type blockKey struct {
	line  refdb.LineKey
	first line.Position
}

func newPositionCache[T any]() positionCache[T] {
	return positionCache[T]{otter.Must(&otter.Options[blockKey, *[blockPositions]atomic.Pointer[T]]{MaximumSize: maxCachedBlocks})}
}

// each visits the values of a span, and loads those that it lacks.
func (c positionCache[T]) each(
	ctx context.Context, span objectdb.Span, load func(context.Context, *objectdb.Line, line.Position) (*T, error), visit func(*T) error,
) error {
	on := refdb.LineKey{Repo: span.Line.Repo().ID, ID: span.Line.ID}
	for at := span.After + 1; at <= span.Last; {
		key := blockKey{on, at - at%blockPositions}
		block, ok := c.blocks.GetIfPresent(key)
		if !ok {
			block, _ = c.blocks.SetIfAbsent(key, new([blockPositions]atomic.Pointer[T]))
		}
		err := budget.Work(ctx, blockPositions*scanBytes)
		for ; err == nil && at <= min(span.Last, key.first+blockPositions-1); at++ {
			cell := &block[at-key.first]
			if cell.Load() == nil {
				value, err := load(ctx, span.Line, at)
				if err != nil {
					return err
				}
				cell.Store(value)
			}
			err = visit(cell.Load())
		}
		if err != nil {
			return err
		}
	}
	return nil
}
