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

var (
	errNoNodes = errors.New("there are no pack nodes")
	errSlow    = fmt.Errorf("%w: its nodes are too slow", ErrUnavailable)
)

// Client is the Store of a cluster's pack nodes.
type Client struct {
	calls    *rpc.Client
	placer   placer
	self     cluster.NodeID
	outboxes sync.Map // cluster.NodeID to *outbox

	gets, puts rpc.Timing
	// slow is calls.Slow, except in tests.
	slow func(addr string) bool
}

// NewClient returns the Client of the node self.
func NewClient(calls *rpc.Client, catalog cluster.Source, self cluster.NodeID) *Client {
	return &Client{calls: calls, placer: placer{catalog: catalog}, self: self, slow: calls.Slow}
}

// candidates returns the nodes for a partition in the order that readers and writers both try them: the
// healthy before the rest. So the two meet, even among fallback replicas.
func (c *Client) candidates(p *placement, s partition) []cluster.Node {
	return ranked(p, s, c.unhealthy)
}

// ranked returns the nodes for a partition, with some of them put last.
func ranked(p *placement, s partition, last func(cluster.Node) bool) []cluster.Node {
	ranking := p.ranking(s)
	if !slices.ContainsFunc(p.owners(s), last) {
		return ranking
	}
	var first, rest []cluster.Node
	for _, node := range ranking {
		if last(node) {
			rest = append(rest, node)
		} else {
			first = append(first, node)
		}
	}
	return append(first, rest...)
}

func (c *Client) unhealthy(node cluster.Node) bool { return c.slow(node.Addr) || c.down(node) }

func (c *Client) down(node cluster.Node) bool { return !c.calls.Alive(node.Addr) }
