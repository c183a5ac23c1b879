package shards

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/balance"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/watch"
	"coppice.dev/coppice/internal/support/batch"
)

// Client is a refstore.Store and a refstore.Watcher. It runs nothing while nobody is calling it.
type Client struct {
	*conn.Pool
	*watch.Watcher

	routes        atomic.Pointer[routes]
	shards        sync.Map // cluster.ShardID to *shard
	feedRounds    sync.Map // a consumer's name to *batch.Shared[any]
	askedForFetch atomic.Pointer[time.Time]
	relayTiming   rpc.Timing
	gateways      cluster.Memo[[]cluster.Node]
	aggregates    *otter.Cache[string, *aggregate]

	labels, partialLabels *labelQueues
}

var _ interface {
	refstore.Store
	refstore.Watcher
} = (*Client)(nil)

// NewClient returns a client of the shards that the catalog lists.
func NewClient(calls conn.Caller, catalog cluster.Source) *Client {
	pool := conn.NewPool(calls, catalog)
	c := &Client{Pool: pool, Watcher: watch.NewWatcher(pool)}
	c.routes.Store(&routes{state: new(cluster.State)})
	c.aggregates = otter.Must(&otter.Options[string, *aggregate]{MaximumSize: maxAggregates})
	c.labels, c.partialLabels = c.newLabelQueues(), c.newLabelQueues()
	return c
}

func (c *Client) shard(id cluster.ShardID) *shard {
	s, ok := c.shards.Load(id)
	if !ok {
		s, _ = c.shards.LoadOrStore(id, newShard(c, id))
	}
	return s.(*shard)
}

// routes is State's owners, corrected by what shards have said since. It is immutable once stored.
type routes struct {
	state  *cluster.State
	owners [cluster.Slots]cluster.ShardID
}

func (c *Client) currentRoutes() *routes {
	old, state := c.routes.Load(), c.Catalog.State()
	if old.state == state {
		return old
	}
	fresh := &routes{state: state, owners: state.Owners}
	for slot, learned := range &old.owners {
		if learned != state.Owners[slot] && old.state.Owners[slot] == state.Owners[slot] {
			if _, exists := state.Shards[learned]; exists {
				fresh.owners[slot] = learned
			}
		}
	}
	c.routes.CompareAndSwap(old, fresh)
	return fresh
}

// redirect notes that a shard does not own a slot, and believes that peer does.
func (c *Client) redirect(slot cluster.Slot, peer cluster.ShardID) {
	for {
		old := c.currentRoutes()
		if _, exists := old.state.Shards[peer]; !exists {
			peer = old.state.Owners[slot]
		}
		if old.owners[slot] == peer {
			return
		}
		fresh := *old
		fresh.owners[slot] = peer
		if c.routes.CompareAndSwap(old, &fresh) {
			return
		}
	}
}

// backoff is the rest before a try. The first redirect is followed at once; after that the slot is
// between owners, which point at each other.
func backoff(try int) time.Duration {
	const step, most = 2 * time.Millisecond, 20 * time.Millisecond
	return min(time.Duration(max(try-1, 0))*step, most)
}

var errBetweenOwners = fmt.Errorf("%w: a slot is between two shards", refstore.ErrUnavailable)

// shard is what a Client keeps for one shard: the reads that wait to share a trip, and the cached listings.
type shard struct {
	*conn.Shard
	client *Client

	// Reads with attachments are apart, so that no push waits for one.
	reads, attached         batch.Batcher[*readPart]
	merges                  batch.Batcher[*mergePart]
	unhurried, hot, merging leakyBucket
	// While the shard has relays, reads of hot keys go by relayed. The two are apart because a relay's
	// own trip must never queue behind one that waits for another relay.
	relays  atomic.Pointer[relays]
	relayed batch.Batcher[*readPart]
	// peersFailed is when other gateways last failed to read it for this one.
	peersFailed atomic.Pointer[time.Time]

	mu         sync.Mutex
	listCaches map[refstore.Range]*listCache
}

func newShard(c *Client, id cluster.ShardID) *shard {
	s := &shard{Shard: c.Shard(id), client: c, listCaches: map[refstore.Range]*listCache{}}
	s.reads, s.attached, s.relayed = newReadBatcher(s.ask), newReadBatcher(s.ask), newReadBatcher(s.askByRelay)
	s.merges = newMergeBatcher(s)
	return s
}

// Balance takes one step toward spreading the slots evenly over the active shards. See balance.Step.
func (c *Client) Balance(ctx context.Context, active []cluster.ShardID) ([cluster.Slots]cluster.ShardID, bool, error) {
	return balance.Step(ctx, c.Pool, active)
}
