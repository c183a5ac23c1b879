package packstore

import (
	"bytes"
	"context"

	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/stack"
)

// sharedRead is one read of a run of blocks, which any number of callers may be waiting for, as in singleflight.
// It belongs to none of them, so one who gives up fails no other.
type sharedRead struct {
	// at is where the caller who began it knew the pack to be.
	at         Location
	first, end int64
	// done is closed once blocks or err is set.
	done   chan struct{}
	blocks [][]byte
	err    error
}

// fill completes blocks, which begin at block number first.
func (c *Cache) fill(ctx context.Context, at Location, first int64, blocks [][]byte, tier *blockCache) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	reads, begun := c.join(at, first, blocks, tier)
	for _, r := range begun {
		stack.Go(func() { c.run(context.WithoutCancel(ctx), r, at, tier) })
	}
	for i, r := range reads {
		if r == nil {
			continue
		}
		if err := r.await(ctx, at); err != nil && r.failedElsewhere(at) {
			return c.fill(ctx, at, first, blocks, tier)
		} else if err != nil {
			return err
		}
		blocks[i] = r.blocks[first+int64(i)-r.first]
	}
	return nil
}

// failedElsewhere reports whether the read has failed on other nodes than a caller knows of. That says nothing of those.
func (r *sharedRead) failedElsewhere(at Location) bool {
	select {
	case <-r.done:
		return r.err != nil && !r.at.Equal(at)
	default:
		return false
	}
}

// join finds a sharedRead for each missing block, and begins one for each run of them that has none.
func (c *Cache) join(at Location, first int64, blocks [][]byte, tier *blockCache) (reads, begun []*sharedRead) {
	reads = make([]*sharedRead, len(blocks))
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range blocks {
		id := blockID{at.Name, first + int64(i)}
		if blocks[i] != nil {
			continue
		}
		reads[i] = c.inFlight[id]
		if reads[i] != nil {
			continue
		}
		// A read may have ended since the caller looked.
		blocks[i] = c.inMemory(id, tier)
		if blocks[i] != nil {
			continue
		}
		if len(begun) == 0 || begun[len(begun)-1].end != id.n {
			begun = append(begun, &sharedRead{at: at, first: id.n, done: make(chan struct{})})
		}
		reads[i] = begun[len(begun)-1]
		reads[i].end, c.inFlight[id] = id.n+1, reads[i]
	}
	return reads, begun
}

func (c *Cache) run(ctx context.Context, r *sharedRead, at Location, tier *blockCache) {
	r.err = panics.Guard(func() (err error) {
		r.blocks, err = c.load(ctx, at, r.first, int(r.end-r.first))
		return err
	})
	for i, block := range r.blocks {
		if len(r.blocks) > 1 {
			block = bytes.Clone(block) // Or one cached block would keep all its neighbours in memory.
		}
		tier.Put(blockID{at.Name, r.first + int64(i)}, block)
	}
	c.mu.Lock()
	for n := r.first; n < r.end; n++ {
		delete(c.inFlight, blockID{at.Name, n})
	}
	c.mu.Unlock()
	close(r.done)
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
