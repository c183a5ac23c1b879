package conn

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
)

// Caller makes calls to other nodes. *rpc.Client is one.
type Caller interface {
	Call(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error)
	CallBulk(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error)
	Start(addr string, m rpc.Method, req []byte, done func(reply []byte, err error))
	Alive(addr string) bool
	AliveWithin(addr string, patience time.Duration) bool
	Healthy(addr string) bool
	Queueing() time.Duration
}

// Pool holds one node's connection to each shard, and what the shards' replies have taught the node.
type Pool struct {
	Calls   Caller
	Catalog cluster.Source
	// Allowance may be replaced, before the first call, by one that the whole node shares.
	Allowance *rpc.Allowance

	// watermark is the highest epoch that any shard has reported, and policy the highest policy watermark.
	watermark, policy atomic.Uint64
	shards            sync.Map // cluster.ShardID to *Shard
	termCalls         sync.Map // a node's address to the batcher of calls for its terms
	termTiming        rpc.Timing
	touches           touches
}

// NewPool returns a pool for the shards that the catalog lists.
func NewPool(calls Caller, catalog cluster.Source) *Pool {
	return &Pool{Calls: calls, Catalog: catalog, Allowance: new(rpc.Allowance)}
}

// Shard returns the connection to a shard.
func (p *Pool) Shard(id cluster.ShardID) *Shard {
	s, ok := p.shards.Load(id)
	if !ok {
		fresh := &Shard{ID: id, Pool: p}
		fresh.firstFollower.Store(rand.Uint32N(1 << 16))
		s, _ = p.shards.LoadOrStore(id, fresh)
	}
	return s.(*Shard)
}

// crowdedQueueing is how long replies queue when the cluster is short of cores.
const crowdedQueueing = 2 * time.Millisecond

// Crowded reports whether the cluster is short of cores. It is then calls that cost time, and not trips.
func (p *Pool) Crowded() bool { return p.Calls.Queueing() >= crowdedQueueing }

// Epoch is the highest epoch that this node has heard of, from the catalog or from any shard.
func (p *Pool) Epoch() cluster.Epoch {
	return max(p.Catalog.State().Epoch, cluster.Epoch(p.watermark.Load()))
}

// PolicyWatermark is a revision of the catalog that a shard has been told to enforce. A node whose copy is older
// has missed a change of rules or a revocation.
func (p *Pool) PolicyWatermark() int64 { return int64(p.policy.Load()) }

// Learn notes an epoch and a revision that are, or are about to be, watermarks.
func (p *Pool) Learn(epoch cluster.Epoch, policy int64) {
	raise(&p.watermark, uint64(epoch))
	raise(&p.policy, uint64(policy))
}

func raise(highest *atomic.Uint64, to uint64) {
	for old := highest.Load(); old < to && !highest.CompareAndSwap(old, to); {
		old = highest.Load()
	}
}
