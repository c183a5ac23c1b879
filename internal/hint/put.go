package hint

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/wire"
)

const (
	// Every putHedgeAfter, Put tries a further node if one that it awaits looks unhealthy. It is
	// patient with one that is only slow, because readers will ask that node and not its stand-in.
	putHedgeAfter = 150 * time.Millisecond
	standInAfter  = 2 * time.Second
	// maxPutBytes bounds the hints in one round of calls.
	maxPutBytes = 1 << 20
	// maxBacklogBytes bounds the hints that one node may be behind by (I7), counting
	// putOverheadBytes for each call.
	maxBacklogBytes  = 16 << 20
	putOverheadBytes = 8 << 10
	// A removal is remembered for the grace period, but at least for minRemovalTTL.
	minRemovalTTL = time.Minute
)

var errBacklog = errors.New("a node is too far behind")

// item is one hint on its way to its nodes.
type item struct {
	entry []byte
	// untried are the nodes left to try, best first.
	untried            []cluster.Node
	pending, confirmed int
}

// delivery is one call, with all the items that a round has for one node.
type delivery struct {
	node  cluster.Node
	items []*item
	err   error
}

// Put implements Store.
func (c *Client) Put(ctx context.Context, hints ...Hint) error {
	p := c.placer.current()
	for len(hints) > 0 {
		var items []*item
		for size := 0; len(hints) > 0 && size < maxPutBytes; hints = hints[1:] {
			it := c.newItem(p, hints[0])
			items, size = append(items, it), size+len(it.entry)
		}
		if err := c.put(ctx, p, items); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) newItem(p *placement, h Hint) *item {
	if h.Removed && h.TTL == 0 {
		h.TTL = max(c.placer.catalog.State().Grace, minRemovalTTL)
	}
	e := entry{key: h.Key.encode(), hints: appendHints(make([]byte, 0, len(h.Member)+len(h.Value)+32), h)}
	s := shelfOf(e.key)
	it := &item{entry: e.appendTo(make([]byte, 0, len(e.key)+len(e.hints)+8)), untried: c.candidates(p, s)}
	for _, owner := range p.owners(s) {
		if !slices.Contains(it.untried[:min(len(it.untried), p.replicas)], owner) {
			c.debt(owner.ID).missed.Store(true)
		}
	}
	return it
}

// put sends each item to as many nodes as there are replicas, and to more if those fail or are slow.
// Calls that are left when every item has its quorum finish in the background.
func (c *Client) put(ctx context.Context, p *placement, items []*item) error {
	results := make(chan *delivery, len(items)*len(items[0].untried)) // There is room for every call.
	hedge := time.NewTicker(putHedgeAfter)
	defer hedge.Stop()
	failure := errNoNodes
	var awaited []*delivery
	for width, start := p.replicas, time.Now(); ; {
		items = slices.DeleteFunc(items, func(it *item) bool { return it.confirmed >= p.quorum() })
		if len(items) == 0 {
			return nil
		}
		for _, d := range plan(items, width) {
			awaited = append(awaited, d)
			c.deliver(d, results)
		}
		if slices.ContainsFunc(items, func(it *item) bool { return it.confirmed+it.pending < p.quorum() }) {
			return fmt.Errorf("%w: %w", ErrUnavailable, failure)
		}
		select {
		case d := <-results:
			awaited = slices.DeleteFunc(awaited, func(other *delivery) bool { return other == d })
			if d.settle(); d.err != nil {
				failure = d.err
			}
		case <-hedge.C:
			if time.Since(start) >= patience {
				return fmt.Errorf("%w: %w", ErrUnavailable, errSlow)
			}
			stuck := func(d *delivery) bool { return c.unhealthy(d.node) }
			if time.Since(start) >= standInAfter || slices.ContainsFunc(awaited, stuck) {
				width++
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// plan returns the calls that bring each item up to width nodes.
func plan(items []*item, width int) []*delivery {
	var deliveries []*delivery
	for _, it := range items {
		for ; it.confirmed+it.pending < width && len(it.untried) > 0; it.untried = it.untried[1:] {
			node := it.untried[0]
			i := slices.IndexFunc(deliveries, func(d *delivery) bool { return d.node.ID == node.ID })
			if i < 0 {
				i, deliveries = len(deliveries), append(deliveries, &delivery{node: node})
			}
			deliveries[i].items = append(deliveries[i].items, it)
			it.pending++
		}
	}
	return deliveries
}

func (d *delivery) settle() {
	for _, it := range d.items {
		if it.pending--; d.err == nil {
			it.confirmed++
		}
	}
}

// deliver makes one call. The first to reach a node after a failure tells it to catch up.
func (c *Client) deliver(d *delivery, results chan<- *delivery) {
	debt := c.debt(d.node.ID)
	req := make(wire.Writer, 0, 1+len(d.items)*len(d.items[0].entry))
	req.Bool(debt.missed.Load() && debt.missed.Swap(false))
	for _, it := range d.items {
		req.Fixed(it.entry)
	}
	cost := int64(len(req) + putOverheadBytes)
	done := func(_ []byte, err error) {
		debt.backlog.Add(-cost)
		if d.err = err; err != nil {
			missedPuts.Inc()
			debt.missed.Store(true)
		}
		results <- d
	}
	if debt.backlog.Add(cost) > maxBacklogBytes {
		done(nil, errBacklog)
		return
	}
	c.calls.Start(d.node.Addr, methodPut, req, done)
}

func (c *Client) debt(id cluster.NodeID) *debt {
	d, ok := c.debts.Load(id)
	if !ok {
		d, _ = c.debts.LoadOrStore(id, new(debt))
	}
	return d.(*debt)
}
