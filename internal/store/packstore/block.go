package packstore

import (
	"context"
	"fmt"
	"slices"
)

// Blocks returns the number of blocks in the pack.
func (at Location) Blocks() int64 { return (at.Size + BlockBytes - 1) / BlockBytes }

// Span returns the bytes of the pack that some blocks hold, and fails if it has no such blocks.
func (at Location) Span(first int64, count int) (start, end int64, err error) {
	if isWithin := first >= 0 && count >= 0 && first <= at.Blocks()-int64(count); !isWithin {
		return 0, 0, fmt.Errorf("pack %s has %d blocks, and not %d from %d", at.Name, at.Blocks(), count, first)
	}
	return min(first*BlockBytes, at.Size), min((first+int64(count))*BlockBytes, at.Size), nil
}

// Split cuts data into blocks, without copying it.
func Split(data []byte) [][]byte {
	blocks := make([][]byte, 0, (len(data)+BlockBytes-1)/BlockBytes)
	return slices.AppendSeq(blocks, slices.Chunk(data, BlockBytes))
}

// readBackBlocks is how much of a pack ReadBack asks for at a time.
const readBackBlocks = 32

// ReadBack reads all of a pack from storage itself, which checks it, and passes the blocks to visit.
func ReadBack(ctx context.Context, store Store, at Location, visit func(blocks [][]byte)) error {
	store = Uncached(store)
	start, probed := int64(0), int64(readBackBlocks-1)
	for _, x := range at.Extents { // An extent that is gone shows at once, however far in it is.
		if block := start / BlockBytes; block > probed {
			if _, err := store.ReadBlocks(ctx, at, block, 1); err != nil {
				return err
			}
			probed = block
		}
		start += x.Size
	}
	for first := int64(0); first < at.Blocks(); first += readBackBlocks {
		blocks, err := store.ReadBlocks(ctx, at, first, int(min(readBackBlocks, at.Blocks()-first)))
		if err != nil {
			return err
		}
		visit(blocks)
	}
	return nil
}
