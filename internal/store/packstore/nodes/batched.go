package nodes

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/batch"
	"coppice.dev/coppice/internal/support/timeouts"
)

// Repair and fsck ask about hundreds of packs at once, and most are a few KiB. So those of up to maxBatchedBytes share
// calls. A shared call says only which packs it has dealt with, and each of the others then gets a call of its own.
const (
	maxBatchedBytes = chunkBytes / 4
	// One call is about batchedPerCall packs at most, and about batchedBytesPerCall.
	batchedPerCall, batchedBytesPerCall = 256, 2 * chunkBytes
	// A node may have batchCalls of each method in flight, which begin at least batchInterval apart.
	batchCalls, batchInterval = 8, 10 * time.Millisecond
	// CopyAll has bulkCalls in flight, and makes each as large as this.
	bulkCalls, bulkPacksPerCall, bulkBytesPerCall = 4, 8 * gatheredPacks, 4 * chunkBytes
)

var errLeftOut = errors.New("the pack needs a call of its own")

// batchedPack is one pack's part in a shared call.
type batchedPack struct {
	at      packstore.Location
	outcome chan batchedOutcome
}

type batchedOutcome struct {
	checksummed []byte
	err         error
}

func (e batchedPack) Weight() int { return max(int(e.at.Size), batchedBytesPerCall/batchedPerCall) }

type batchKey struct {
	addr   string
	method rpc.Method
}

// askWithOthers gives errLeftOut unless a shared call has dealt with a pack, or has failed.
func (c *Client) askWithOthers(ctx context.Context, id cluster.NodeID, m rpc.Method, at packstore.Location) answer {
	node, err := c.node(id)
	if err != nil {
		return answer{err: err}
	}
	e := batchedPack{at, make(chan batchedOutcome, 1)}
	if at.Size > maxBatchedBytes || !c.batcherFor(batchKey{node.Addr, m}).AddUnhurried(e, c.calls.Queueing()) {
		return answer{err: errLeftOut}
	}
	select {
	case outcome := <-e.outcome:
		return answer{node, outcome.checksummed, blame(node, outcome.err)}
	case <-ctx.Done():
		return answer{err: ctx.Err()}
	}
}

// ReadSmall returns all the blocks of a small pack from one of its disks, or nil if that takes more than a shared call.
func (c *Client) ReadSmall(ctx context.Context, at packstore.Location) [][]byte {
	sources := c.sources(at, 0)
	if len(sources) == 0 { // It has extents, or is in the bucket.
		return nil
	}
	blocks, _ := c.askWithOthers(ctx, sources[0], methodGather, at).check(at, 0, int(at.Blocks())) // ReadBlocks can say why not.
	return blocks
}

func (c *Client) batcherFor(key batchKey) *batch.Batcher[batchedPack] {
	b, ok := c.batchers.Load(key)
	if !ok {
		b, _ = c.batchers.LoadOrStore(key, &batch.Batcher[batchedPack]{
			MaxInFlight: batchCalls, MinGap: batchInterval, MaxWaiting: batchCalls * batchedPerCall, MaxWeight: batchedBytesPerCall,
			Start: batch.InBackground(func(batched []batchedPack) { c.runBatch(key, batched) }),
		})
	}
	return b.(*batch.Batcher[batchedPack])
}

func (c *Client) runBatch(key batchKey, batched []batchedPack) {
	ctx, cancel := timeouts.WithStretched(context.Background(), callTimeout)
	defer cancel()
	packs := make([]packstore.Location, len(batched))
	for i, e := range batched {
		packs[i] = e.at
	}
	var done []bool
	var read gatherReply
	var err error
	if key.method == methodGather {
		read, err = c.askToGather(ctx, key.addr, packs[:fitIn(packs, gatheredPacks, chunkBytes)])
	} else {
		done, err = rpc.CallJSON[[]bool](ctx, c.detour, key.addr, key.method, packs)
	}
	for i, e := range batched {
		switch {
		case ctx.Err() == nil && err != nil:
			e.outcome <- batchedOutcome{err: err}
		case i < len(done) && done[i]:
			e.outcome <- batchedOutcome{}
		case i < len(read):
			e.outcome <- batchedOutcome{checksummed: read[i].checksummed}
		default: // On a slow link, one pack may come in time though so many did not.
			e.outcome <- batchedOutcome{err: errLeftOut}
		}
	}
}

// CopyAll is CopyTo for many small packs. It reports which the node now has, and says nothing of why it lacks the others.
func (c *Client) CopyAll(ctx context.Context, id cluster.NodeID, packs []packstore.Location) []bool {
	done := make([]bool, len(packs))
	node, err := c.node(id)
	if err != nil {
		return done
	}
	var calls errgroup.Group
	calls.SetLimit(bulkCalls)
	for first := 0; first < len(packs) && ctx.Err() == nil && c.calls.Alive(node.Addr); {
		end := first + max(fitIn(packs[first:], bulkPacksPerCall, bulkBytesPerCall), 1)
		some, outcomes := packs[first:end], done[first:end]
		first = end
		calls.Go(func() error {
			ctx, cancel := timeouts.WithStretched(ctx, callTimeout)
			defer cancel()
			reply, _ := rpc.CallJSON[[]bool](ctx, c.detour, node.Addr, methodCopyAll, some)
			copy(outcomes, reply)
			return nil
		})
	}
	_ = calls.Wait() // None fails.
	return done
}

func (s server) verifyAll(ctx context.Context, packs []packstore.Location) ([]bool, error) {
	return doEach(packs, nil, func(at packstore.Location) error { return s.verify(ctx, at) }), nil
}

func (s server) copyAll(ctx context.Context, packs []packstore.Location) ([]bool, error) {
	if s.leaving() {
		return nil, nil
	}
	lacking, _ := s.peers.Lacking(packs) // If it cannot tell, each is tried alone.
	got := s.peers.Gather(ctx, lacking, func(packstore.Name) {})
	readNothing := func(context.Context, packstore.Location, int64) ([]byte, error) { return nil, errLeftOut }
	return doEach(packs, got, func(at packstore.Location) error { return s.copy(ctx, at, readNothing) }), nil
}

// doEach works on packs side by side, so that they share their waits for the disk. It passes over those that are done already.
func doEach(packs []packstore.Location, already map[packstore.Name]bool, do func(packstore.Location) error) []bool {
	done := make([]bool, len(packs))
	var working errgroup.Group
	working.SetLimit(batchedPerCall)
	for i, at := range packs {
		if done[i] = already[at.Name]; !done[i] {
			working.Go(func() error { done[i] = do(at) == nil; return nil })
		}
	}
	_ = working.Wait() // None fails.
	return done
}
