package hint

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/rpc"
	"coppice.dev/coppice/internal/wire"
)

const (
	methodPut     rpc.Method = "hints.put"     // whether the node missed earlier puts, entries
	methodGet     rpc.Method = "hints.get"     // limit, key; the reply is whether the node is current, hints
	methodDigests rpc.Method = "hints.digests" // shelves; the reply is a digest for each
	methodPage    rpc.Method = "hints.page"    // key; the reply is the entries after it on its shelf
)

const (
	callTimeout = 5 * time.Second
	// getHedgeAfter is how long Get waits before asking a further node, and after twice as long it
	// makes do with what it has.
	getHedgeAfter = 50 * time.Millisecond
)

// ErrUnavailable means that too few of a key's nodes, or of their stand-ins, are working.
var ErrUnavailable = errors.New("hints are unavailable")

// Client is the Store of a cluster's pack nodes.
type Client struct {
	calls  *rpc.Client
	placer placer
	self   cluster.NodeID
	debts  sync.Map // cluster.NodeID to *debt
}

// debt is what a node has not yet had from this Client.
type debt struct {
	backlog atomic.Int64
	missed  atomic.Bool
}

// NewClient returns the Client of the node self.
func NewClient(calls *rpc.Client, catalog Catalog, self cluster.NodeID) *Client {
	return &Client{calls: calls, placer: placer{catalog: catalog}, self: self}
}

func (c *Client) call(ctx context.Context, node cluster.Node, m rpc.Method, req []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return c.calls.Call(ctx, node.Addr, m, req)
}

// candidates returns the nodes for a shelf in the order that readers and writers both try them: the
// healthy before the rest. So the two meet, even among stand-ins.
func (c *Client) candidates(p *placement, s shelf) []cluster.Node {
	ranking := p.ranking(s)
	if !slices.ContainsFunc(p.owners(s), c.unhealthy) {
		return ranking
	}
	var healthy, rest []cluster.Node
	for _, node := range ranking {
		if c.unhealthy(node) {
			rest = append(rest, node)
		} else {
			healthy = append(healthy, node)
		}
	}
	return append(healthy, rest...)
}

func (c *Client) unhealthy(node cluster.Node) bool { return !c.calls.Healthy(node.Addr) }

type answer struct {
	// current is false from a node that may lack hints, such as one back with an old disk (I8).
	current bool
	hints   []Hint
	err     error
}

// Get implements Store.
func (c *Client) Get(ctx context.Context, key Key, limit int) ([]Hint, error) {
	p, encoded := c.placer.current(), key.encode()
	var req wire.Writer
	req.Len(max(limit, 0))
	req.Fixed(encoded)

	nodes := c.selfFirst(p, shelfOf(encoded))
	answers := make(chan answer, len(nodes))
	hedge := time.NewTicker(getHedgeAfter)
	defer hedge.Stop()
	var hints []Hint
	var asked, heard, answered, current, hedges int
	failure := errors.New("there are no pack nodes")
	for current < p.quorum() && heard < len(nodes) && (hedges < 2 || answered == 0) {
		for ; asked < len(nodes) && current+asked-heard < p.quorum()+hedges; asked++ {
			go func(node cluster.Node) { answers <- c.getFrom(node, req) }(nodes[asked])
		}
		select {
		case a := <-answers:
			if heard++; a.err != nil {
				failure = a.err
				continue
			}
			hints = append(hints, a.hints...)
			if answered++; a.current {
				current++
			}
		case <-hedge.C:
			hedges++
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if answered == 0 {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, failure)
	}
	hints = live(merge(hints), limit, time.Now())
	for i := range hints {
		hints[i].Key = key
	}
	return hints, nil
}

// selfFirst is candidates, with this node ahead of the other owners.
func (c *Client) selfFirst(p *placement, s shelf) []cluster.Node {
	nodes := c.candidates(p, s)
	if i := slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.ID == c.self }); i > 0 && p.owns(c.self, s) {
		return slices.Concat(nodes[i:i+1], nodes[:i], nodes[i+1:])
	}
	return nodes
}

func (c *Client) getFrom(node cluster.Node, req []byte) answer {
	reply, err := c.call(context.Background(), node, methodGet, req)
	if err != nil {
		return answer{err: err}
	}
	r := wire.NewReader(reply)
	a := answer{current: r.Bool()}
	a.hints, a.err = decodeHints(nil, r.Rest())
	return a
}
