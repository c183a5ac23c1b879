package index

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
)

// ErrUnavailable means that too few of a key's nodes, or of their fallback replicas, are working.
var ErrUnavailable = errors.New("the index is unavailable")

// ErrIncomplete comes with a set that may lack members, since too few synced nodes answered.
var ErrIncomplete = fmt.Errorf("%w: too few of its nodes are up to date", ErrUnavailable)

// ErrMinority is ErrIncomplete when some synced owner did answer. The set then has what was written to AllOwners.
var ErrMinority = fmt.Errorf("%w", ErrIncomplete)

var (
	errNoNodes = errors.New("there are no pack nodes")
	errSlow    = fmt.Errorf("%w: its nodes are too slow", ErrUnavailable)
)

// Client is the Store of a cluster's pack nodes.
type Client struct {
	calls    *rpc.Client
	detour   rpc.Detour
	placer   placer
	self     cluster.NodeID
	outboxes sync.Map // cluster.NodeID to *outbox
	// relaying is held for each large call through another node, since those share a connection with small ones.
	relaying sync.Mutex

	gets, puts rpc.Timing
	// slow is calls.Slow, except in tests.
	slow func(addr string) bool
}

// NewClient returns the Client of the node self.
func NewClient(calls *rpc.Client, catalog cluster.Source, self cluster.NodeID) *Client {
	detour := rpc.Detour{Client: calls, Relays: cluster.LiveAddrs(catalog)}
	return &Client{calls: calls, detour: detour, placer: placer{catalog: catalog}, self: self, slow: calls.Slow}
}

// candidates returns the nodes for a key in the order that readers and writers both try them: the healthy
// before the rest. So the two meet, even among fallback replicas. But a fallback replica's answer does not count for
// the reader of a strict kind, who may judge health otherwise than its writer did, so there a slow owner comes first.
func (c *Client) candidates(p *placement, key []byte) []cluster.Node {
	s := partitionOf(key)
	if !slices.ContainsFunc(p.owners(s), c.unhealthy) {
		return p.ranking(s)
	}
	nodes := putLast(p.ranking(s), c.unhealthy)
	if kindOf(key).tagged() {
		nodes = putLast(nodes, func(n cluster.Node) bool { return !p.owns(n.ID, s) || c.down(n) })
	}
	return nodes
}

// putLast returns some nodes in their order, but with those that it selects after the others.
func putLast(nodes []cluster.Node, selects func(cluster.Node) bool) []cluster.Node {
	var first, rest []cluster.Node
	for _, node := range nodes {
		if selects(node) {
			rest = append(rest, node)
		} else {
			first = append(first, node)
		}
	}
	return append(first, rest...)
}

func (c *Client) unhealthy(node cluster.Node) bool { return c.slow(node.Addr) || c.down(node) }

func (c *Client) down(node cluster.Node) bool { return !c.calls.Alive(node.Addr) }

// LacksQuorum implements Store.
func (c *Client) LacksQuorum(key Key) bool {
	p := c.placer.current()
	owners := p.owners(partitionOf(key.encode()))
	return slices.ContainsFunc(owners, c.down) && !p.couldBeQuorum(slices.DeleteFunc(slices.Clone(owners), c.down))
}

// Partition numbers the part of the index that has the set. Sets of one part are on the same nodes.
func (k Key) Partition() uint16 { return uint16(partitionOf(k.encode())) }
