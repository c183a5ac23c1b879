package nodes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/packstore"
)

const (
	// readHedgeAfter is how long a read waits for one copy before asking for the next as well.
	readHedgeAfter = 50 * time.Millisecond
	// bulkBlocks is the size from which a read keeps out of the way of small calls.
	bulkBlocks = 8
)

// ReadBlocks implements packstore.Store.
func (c *Client) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	if _, _, err := at.Span(first, count); err != nil {
		return nil, err
	}
	blocks := make([][]byte, 0, count)
	for len(blocks) < count {
		_, chunk, err := c.readChunk(ctx, at, first+int64(len(blocks)), min(chunkBlocks, count-len(blocks)))
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, chunk...)
	}
	return blocks, nil
}

type answer struct {
	sealed []byte
	blocks [][]byte
	err    error
}

// readChunk returns checked blocks, sealed and unsealed, from the first copy that has them.
func (c *Client) readChunk(
	ctx context.Context, at packstore.Location, first int64, count int,
) ([]byte, [][]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sources := c.sources(at)
	answers := make(chan answer, len(sources))
	var failures []error
	for asked := 0; len(failures) < len(sources); {
		var hedge <-chan time.Time
		if asked < len(sources) {
			go func(id cluster.NodeID) { answers <- c.readFrom(ctx, id, at, first, count) }(sources[asked])
			asked++
			hedge = time.After(readHedgeAfter)
		}
		select {
		case a := <-answers:
			if a.err == nil {
				return a.sealed, a.blocks, nil
			}
			readFailovers.Inc()
			failures = append(failures, a.err)
		case <-hedge:
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		}
	}
	return nil, nil, cmp.Or(ctx.Err(), readFailure(at, failures))
}

func readFailure(at packstore.Location, failures []error) error {
	notGone := func(err error) bool { return !errors.Is(err, packstore.ErrGone) }
	if len(failures) > 0 && !slices.ContainsFunc(failures, notGone) {
		return fmt.Errorf("%s: %w", at.Name, packstore.ErrGone)
	}
	return unavailable(fmt.Sprintf("no copy of pack %s can be read", at.Name), failures)
}

// sources orders a pack's nodes: this one, the healthy, then the rest. Among equals, those that
// confirmed the pack soonest come first.
func (c *Client) sources(at packstore.Location) []cluster.NodeID {
	members := c.catalog.State().Nodes
	var healthy, rest []cluster.NodeID
	for _, id := range at.Nodes {
		switch node, known := members[id]; {
		case id == c.self:
			healthy = slices.Insert(healthy, 0, id)
		case known && !node.Dead && c.calls.Healthy(node.Addr):
			healthy = append(healthy, id)
		default:
			rest = append(rest, id)
		}
	}
	return append(healthy, rest...)
}

func (c *Client) readFrom(
	ctx context.Context, id cluster.NodeID, at packstore.Location, first int64, count int,
) answer {
	node, err := c.node(id)
	if err != nil {
		return answer{err: err}
	}
	call := c.calls.Call
	if count >= bulkBlocks {
		call = c.calls.CallBulk
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	sealed, err := call(ctx, node.Addr, methodRead, request(at.Name, uint64(first), uint64(count)))
	if err != nil {
		return answer{err: blame(node, err)}
	}
	if start, end := sealedSpan(packstore.SealedSize(at.Size), first, count); int64(len(sealed)) != end-start {
		return answer{err: blame(node, packstore.ErrDamaged)}
	}
	blocks, err := packstore.Unseal(at.Name, first, sealed)
	return answer{sealed: sealed, blocks: blocks, err: blame(node, err)}
}
