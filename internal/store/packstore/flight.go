package packstore

import (
	"bytes"
	"context"

	"github.com/maypok86/otter/v2"

	"coppice.dev/coppice/internal/support/stack"
)

// flight is one read of a run of blocks, which any number of callers may be waiting for. It belongs
// to none of them, so one who gives up fails no other.
type flight struct {
	first, end int64
	// done is closed once blocks or err is set.
	done   chan struct{}
	blocks [][]byte
	err    error
}

// fill completes blocks, which begin at block number first.
func (c *Cache) fill(
	ctx context.Context, at Location, first int64, blocks [][]byte, tier *otter.Cache[blockID, []byte],
) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	flights, begun := c.board(at, first, blocks, tier)
	for _, f := range begun {
		go c.fly(context.WithoutCancel(ctx), f, at, tier)
	}
	for i, f := range flights {
		if f == nil {
			continue
		}
		if err := f.await(ctx, at); err != nil {
			return err
		}
		blocks[i] = f.blocks[first+int64(i)-f.first]
	}
	return nil
}

// board finds a flight for each missing block, and begins one for each run of them that has none.
func (c *Cache) board(
	at Location, first int64, blocks [][]byte, tier *otter.Cache[blockID, []byte],
) (flights, begun []*flight) {
	flights = make([]*flight, len(blocks))
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range blocks {
		id := blockID{at.Name, first + int64(i)}
		if blocks[i] != nil {
			continue
		}
		flights[i] = c.flights[id]
		if flights[i] != nil {
			continue
		}
		// A flight may have landed since the caller looked.
		blocks[i] = c.inMemory(id, tier)
		if blocks[i] != nil {
			continue
		}
		if len(begun) == 0 || begun[len(begun)-1].end != id.n {
			begun = append(begun, &flight{first: id.n, done: make(chan struct{})})
		}
		flights[i] = begun[len(begun)-1]
		flights[i].end, c.flights[id] = id.n+1, flights[i]
	}
	return flights, begun
}

func (c *Cache) fly(ctx context.Context, f *flight, at Location, tier *otter.Cache[blockID, []byte]) {
	stack.Grow()
	f.blocks, f.err = c.load(ctx, at, f.first, int(f.end-f.first))
	for i, block := range f.blocks {
		if len(f.blocks) > 1 {
			block = bytes.Clone(block) // Or one cached block would keep all its neighbours in memory.
		}
		tier.Set(blockID{at.Name, f.first + int64(i)}, block)
	}
	c.mu.Lock()
	for n := f.first; n < f.end; n++ {
		delete(c.flights, blockID{at.Name, n})
	}
	c.mu.Unlock()
	close(f.done)
}

// load takes blocks from the disk as far as it has them, and the rest from the store in one read.
func (c *Cache) load(ctx context.Context, at Location, first int64, count int) ([][]byte, error) {
	var blocks [][]byte
	for ; c.worthDisk(at) && count > 0; first, count = first+1, count-1 {
		block := c.disk.get(blockID{at.Name, first})
		if block == nil {
			break
		}
		blocks = append(blocks, block)
	}
	diskHits.Add(float64(len(blocks)))
	if count == 0 {
		return blocks, nil
	}
	misses.Add(float64(count))
	rest, err := c.store.ReadBlocks(ctx, at, first, count)
	if err != nil {
		return nil, err
	}
	if c.worthDisk(at) {
		c.disk.put(at.Name, first, rest)
	}
	return append(blocks, rest...), nil
}
