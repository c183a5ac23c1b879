package nodes

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/timeouts"
)

const (
	// callTimeout bounds a call to a node that answers pings but whose disk hangs.
	callTimeout = 10 * time.Second
	// A node that is full is chosen last for a while.
	fullFor = 2 * time.Second
	// deleteGrace is how long a deletion waits for a node that falls silent meanwhile.
	deleteGrace   = time.Second
	maxMovedPacks = 4096
)

var errLeft = errors.New("has left the cluster")

// Client is the packstore.Store of a cluster's pack nodes.
type Client struct {
	calls *rpc.Client
	// detour is for upkeep, which only a shard's owner does. A push or a read has other nodes to turn to.
	detour  rpc.Detour
	catalog cluster.Source
	self    cluster.NodeID
	// own is set by Serve.
	own server

	layout   atomic.Pointer[layout]
	loads    sync.Map // cluster.NodeID to *load
	batchers sync.Map // batchKey to *batch.Batcher[batchedPack]
	keepers  cluster.Memo[map[cluster.ShardID][]cluster.Node]
	// moved has the nodes on which packs were found that had left those of their Location.
	moved *otter.Cache[packstore.Name, []cluster.NodeID]
	// measured has how full nodes lately were, since a drain places thousands of extents at once.
	measured *otter.Cache[cluster.NodeID, cluster.DiskUsage]

	puts, smallReads, largeReads rpc.Timing
}

// load is what a Client has lately asked of a node, and how that went.
type load struct {
	// backlog is the bytes of small packs that the node has yet to confirm, and whose writers no longer wait.
	backlog atomic.Int64
	// askedAt is when it was last asked whether it is full, and fullAt when it last was.
	askedAt, fullAt atomic.Pointer[time.Time]
}

func (l *load) noteFull() { l.fullAt.Store(new(time.Now())) }

func (l *load) full() bool {
	at := l.fullAt.Load()
	return at != nil && time.Since(*at) < fullFor
}

// NewClient returns the Client of the node self.
func NewClient(calls *rpc.Client, catalog cluster.Source, self cluster.NodeID) *Client {
	moved := otter.Must(&otter.Options[packstore.Name, []cluster.NodeID]{MaximumSize: maxMovedPacks})
	measured := otter.Must(&otter.Options[cluster.NodeID, cluster.DiskUsage]{
		ExpiryCalculator: otter.ExpiryWriting[cluster.NodeID, cluster.DiskUsage](sampleTTL),
	})
	detour := rpc.Detour{Client: calls, Relays: cluster.LiveAddrs(catalog)}
	return &Client{calls: calls, detour: detour, catalog: catalog, self: self, moved: moved, measured: measured}
}

func (c *Client) load(id cluster.NodeID) *load {
	l, ok := c.loads.Load(id)
	if !ok {
		l, _ = c.loads.LoadOrStore(id, new(load))
	}
	return l.(*load)
}

func (c *Client) node(id cluster.NodeID) (cluster.Node, error) {
	state := c.catalog.State()
	switch node, known := state.Nodes[id]; {
	case known:
		return node, nil
	case state.Unheard(id):
		return node, fmt.Errorf("node %d is newer than this node's copy of the catalog", id)
	default:
		return node, fmt.Errorf("node %d %w", id, errLeft)
	}
}

// mayHedge reports whether a further node may be given the work for which some are late.
func (c *Client) mayHedge(late ...cluster.Node) bool {
	isAtFault := func(node cluster.Node) bool { return !c.calls.Healthy(node.Addr) }
	return slices.ContainsFunc(late, isAtFault) || c.calls.Allowance.Spend(1)
}

// call makes a call that should be quick, and is safe to repeat.
func (c *Client) call(ctx context.Context, node cluster.Node, m rpc.Method, req []byte) ([]byte, error) {
	ctx, cancel := timeouts.WithStretched(ctx, callTimeout)
	defer cancel()
	reply, err := c.detour.Call(ctx, node.Addr, m, req)
	return reply, c.learn(ctx, node, err)
}

// learn is blame, and remembers a node that is full.
func (c *Client) learn(ctx context.Context, node cluster.Node, err error) error {
	if errors.Is(err, packstore.ErrFull) && !packstore.IsRestore(ctx) { // One that refuses a restore may have room for others.
		c.load(node.ID).noteFull()
	}
	return blame(node, err)
}

func blame(node cluster.Node, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("node %s: %w", node.Name, err)
}

// Delete implements packstore.Store. It fails only if a node that it reached could not delete.
func (c *Client) Delete(ctx context.Context, packs ...packstore.Location) error {
	state, byNode := c.catalog.State(), map[cluster.NodeID][]packstore.Name{}
	for _, at := range packs {
		for _, id := range at.Resolve(state).Nodes {
			byNode[id] = append(byNode[id], at.Name)
		}
	}
	results := make(chan error, len(byNode))
	for id, names := range byNode {
		go func() { results <- c.deleteUnlessAway(ctx, id, names) }()
	}
	var failures error
	for range byNode {
		if err, reached := errors.AsType[*rpc.HandlerError](<-results); reached {
			failures = errors.Join(failures, err)
		}
	}
	return errors.Join(failures, ctx.Err())
}

// deleteUnlessAway asks a node to delete, and waits for its answer only while it seems to be up. A worker
// deletes one batch after another, so to wait out every call would stop it. What a node misses is an orphan.
func (c *Client) deleteUnlessAway(ctx context.Context, id cluster.NodeID, names []packstore.Name) error {
	node, err := c.node(id)
	if err != nil {
		return err
	}
	done := make(chan error, 1)
	go func() { done <- c.DeleteOn(context.WithoutCancel(ctx), id, names...) }()
	if !c.calls.Alive(node.Addr) {
		return nil
	}
	waiting, stop := rpc.WhileHealthy(ctx, c.calls.Alive, node.Addr, deleteGrace)
	defer stop()
	select {
	case err := <-done:
		return err
	case <-waiting.Done():
		return nil
	}
}
