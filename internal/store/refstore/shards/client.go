package shards

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
)

// timeout is how long a call waits for a shard that has no quorum, or a slot that has no owner,
// before it fails with ErrUnavailable.
const timeout = 4 * time.Second

// Caller makes calls to other nodes. *rpc.Client is one.
type Caller interface {
	Call(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error)
	CallBulk(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error)
	Start(addr string, m rpc.Method, req []byte, done func(reply []byte, err error))
	Alive(addr string) bool
	Healthy(addr string) bool
}

// Client is a refstore.Store and a refstore.Watcher. It runs nothing while nobody is calling it.
type Client struct {
	// precondition is for the replicas on this node.
	precondition refstore.Precondition

	calls   Caller
	catalog cluster.Source

	routes atomic.Pointer[routes]
	// watermark is the highest epoch that any shard has reported, and policy the highest floor of policy.
	watermark, policy atomic.Uint64
	shards            sync.Map // cluster.ShardID to *shard
	termCalls         sync.Map // a node's address to *batcher[termsWaiter]

	termTiming, relayTiming rpc.Timing
}

var _ interface {
	refstore.Store
	refstore.Watcher
} = (*Client)(nil)

// NewClient returns a client of the shards that the catalog lists.
func NewClient(calls Caller, catalog cluster.Source) *Client {
	c := &Client{calls: calls, catalog: catalog}
	c.routes.Store(&routes{state: new(cluster.State)})
	return c
}

// Epoch implements refstore.Store.
func (c *Client) Epoch() cluster.Epoch {
	return max(c.catalog.State().Epoch, cluster.Epoch(c.watermark.Load()))
}

// PolicyWatermark is a revision of the catalog that a shard has been told to enforce. A node whose copy is older
// has missed a change of rules or a revocation.
func (c *Client) PolicyWatermark() int64 { return int64(c.policy.Load()) }

// learn notes an epoch and a revision that are, or are about to be, floors.
func (c *Client) learn(epoch cluster.Epoch, policy int64) {
	raise(&c.watermark, uint64(epoch))
	raise(&c.policy, uint64(policy))
}

func raise(highest *atomic.Uint64, to uint64) {
	for old := highest.Load(); old < to && !highest.CompareAndSwap(old, to); {
		old = highest.Load()
	}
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
	old, state := c.routes.Load(), c.catalog.State()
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
