package nodes

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/trace"
)

// bulkBlocks is the size from which a read keeps out of the way of small calls.
const bulkBlocks = 8

// ReadBlocks implements packstore.Store.
func (c *Client) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	if at.Extents != nil {
		return packstore.ReadExtents(ctx, c, at, first, count)
	}
	if _, _, err := at.Span(first, count); err != nil {
		return nil, err
	}
	blocks := make([][]byte, 0, count)
	for len(blocks) < count {
		next, timing := min(chunkBlocks, count-len(blocks)), &c.smallReads
		if next >= bulkBlocks {
			timing = &c.largeReads
		}
		_, chunk, err := c.readChunk(ctx, timing, at, first+int64(len(blocks)), next)
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, chunk...)
	}
	return blocks, nil
}

// readListed returns checked blocks, with and without their checksums, from the first copy that has them.
func (c *Client) readListed(
	ctx context.Context, timing *rpc.Timing, at packstore.Location, first int64, count int,
) (checksummed []byte, blocks [][]byte, _ error) {
	sources, req := c.sources(at, int(first/chunkBlocks)), request{name: at.Name, size: at.Size, first: first, count: uint64(count)}.encode()
	var failures []error
	// hope is whether some node that failed may yet turn out to have the blocks.
	hope, damaged := false, 0
	start := func(i int, answers chan<- answer) { c.startRead(sources[i], req, count, answers) }
	began := time.Now()
	accept := func(a answer) bool {
		trace.Of(ctx).Call(string(methodRead), a.from.Addr, began)
		checked, err := a.check(at, first, count)
		if err != nil {
			readFailovers.Inc()
			failures, hope = append(failures, err), hope || a.mayHave(err)
			if errors.Is(err, packstore.ErrDamaged) {
				damaged++
			}
			return false
		}
		c.calls.Allowance.Earn()
		checksummed, blocks = a.checksummed, checked
		return true
	}
	mayHedge := func(late int) bool { return c.mayHedge(c.catalog.State().Nodes[sources[late]]) }
	found, err := rpc.FirstAnswer(ctx, timing, len(sources), callTimeout, mayHedge, start, accept)
	switch {
	case errors.Is(err, rpc.ErrTooSlow):
		return nil, nil, c.readFailure(at, append(failures, errSlow))
	case found || err != nil:
		return checksummed, blocks, err
	case hope:
		return nil, nil, c.readFailure(at, failures)
	case damaged > 1 && count > 1:
		return c.readHalves(ctx, timing, at, first, count)
	}
	return nil, nil, &packstore.NoCopyError{Name: at.Name, Cause: c.readFailure(at, failures)}
}

// readHalves is for copies that are all damaged, and perhaps in different blocks.
func (c *Client) readHalves(
	ctx context.Context, timing *rpc.Timing, at packstore.Location, first int64, count int,
) (checksummed []byte, blocks [][]byte, _ error) {
	head, headBlocks, err := c.readListed(ctx, timing, at, first, count/2)
	if err != nil {
		return nil, nil, err
	}
	tail, tailBlocks, err := c.readListed(ctx, timing, at, first+int64(count/2), count-count/2)
	if err != nil {
		return nil, nil, err
	}
	return slices.Concat(head, tail), slices.Concat(headBlocks, tailBlocks), nil
}

// mayHave reports whether a node whose answer failed has neither said that it has no sound copy, nor been
// given up on.
func (a answer) mayHave(failure error) bool {
	givenUp := errors.Is(failure, errLeft) || a.from.Dead
	return !givenUp && !errors.Is(failure, packstore.ErrGone) && !errors.Is(failure, packstore.ErrDamaged)
}

type answer struct {
	from        cluster.Node
	checksummed []byte
	err         error
}

func (c *Client) startRead(id cluster.NodeID, req []byte, count int, answers chan<- answer) {
	node, err := c.node(id)
	done := func(body []byte, err error) {
		var reply readReply
		if err == nil {
			err = message.Decode(body, reply.fields)
		}
		answers <- answer{node, reply.checksummed, blame(node, err)}
	}
	switch {
	case err != nil:
		answers <- answer{err: err}
	case count < bulkBlocks:
		c.calls.Start(node.Addr, methodRead, req, done)
	default:
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
			defer cancel()
			done(c.calls.CallBulk(ctx, node.Addr, methodRead, req))
		}()
	}
}

func (a answer) check(at packstore.Location, first int64, count int) ([][]byte, error) {
	if a.err != nil {
		return nil, a.err
	}
	if start, end := checksummedSpan(packstore.ChecksummedSize(at.Size), first, count); int64(len(a.checksummed)) != end-start {
		return nil, blame(a.from, packstore.ErrDamaged)
	}
	blocks, err := packstore.VerifyBlocks(at.Name, first, a.checksummed)
	return blocks, blame(a.from, err)
}

// errSomeSilent goes with ErrGone if that rests on a majority alone.
var errSomeSilent = errors.New("some of its nodes did not answer")

// readFailure takes a majority's word that a pack is gone, if the rest are too few to be the quorum that a committed pack is on.
func (c *Client) readFailure(at packstore.Location, failures []error) error {
	gone := 0
	for _, err := range failures {
		if errors.Is(err, packstore.ErrGone) {
			gone++
		}
	}
	rest := len(at.Nodes) - gone
	switch mayRemain := rest >= gone || rest > c.catalog.State().Replicas/2; {
	case mayRemain || errors.Is(errors.Join(failures...), packstore.ErrDamaged):
		return unavailable(fmt.Sprintf("no copy of pack %s can be read", at.Name), failures)
	case gone < len(at.Nodes):
		return fmt.Errorf("%s: %w (%w)", at.Name, packstore.ErrGone, errSomeSilent)
	default:
		return fmt.Errorf("%s: %w", at.Name, packstore.ErrGone)
	}
}

// sources orders a pack's nodes: this one, the healthy, then the rest. Every gateway reads trunk's
// packs, so among equals each starts with a different one, and so does each chunk of a long read.
func (c *Client) sources(at packstore.Location, chunk int) []cluster.NodeID {
	state := c.catalog.State()
	at, members := at.Resolve(state), state.Nodes
	var healthy, rest []cluster.NodeID
	for i := range at.Nodes {
		id := at.Nodes[(i+chunk+int(c.self))%len(at.Nodes)]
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
