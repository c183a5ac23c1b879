package index

import (
	"context"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
)

const (
	// maxPutBytes bounds the entries in one round of calls.
	maxPutBytes = 1 << 20
	// A removal is remembered for the grace period, but at least for minRemovalTTL.
	minRemovalTTL = time.Minute
)

// item is some entries of one partition, on their way to its nodes.
type item struct {
	encoded     []byte
	on          partition
	consistency Consistency
	// untried are the nodes left to try, best first.
	untried                    []cluster.Node
	needed, pending, confirmed int
	// zones are those of the confirmations that count, and minZones how many there must be.
	zones    []string
	minZones int
	// owners is set for an entry whose readers count only those, and atOwners is how many of them have confirmed.
	owners   []cluster.Node
	atOwners int
}

// confirm counts a node's copy, unless that would let a quorum be made in too few zones.
func (it *item) confirm(node cluster.Node) {
	if slices.Contains(it.owners, node) {
		it.atOwners++
	}
	if len(it.zones) < it.minZones && !slices.Contains(it.zones, node.Zone) {
		it.zones = append(it.zones, node.Zone)
	} else if missing := it.minZones - len(it.zones); missing > 0 && it.confirmed+missing >= it.needed {
		return
	}
	it.confirmed++
}

func (it *item) lacksNodes() bool { return it.confirmed+it.pending < it.needed }

func (it *item) durable() bool {
	return it.consistency == Quorum || it.consistency == Strict || it.consistency == AllOwners
}

func (it *item) hint() bool { return !it.durable() && it.consistency != Async }

// delivery is one call, with all the items that a round has for one node.
type delivery struct {
	node  cluster.Node
	items []*item
	err   error
	// disputed has the partitions for which the node has another roster.
	disputed partitionList
}

// Put implements Store.
func (c *Client) Put(ctx context.Context, entries ...Entry) error {
	p := c.placer.current()
	for len(entries) > 0 {
		var items []*item
		for size := 0; len(entries) > 0 && size < maxPutBytes; entries = entries[1:] {
			e := c.encodeEntry(entries[0])
			last := len(items) - 1
			if last < 0 || !items[last].takes(e, entries[0].Consistency) {
				items, last = append(items, c.newItem(p, e.key, entries[0].Consistency)), last+1
			}
			items[last].add(putRequest{sets: []encodedSet{e}})
			size += len(e.key) + len(e.entries)
		}
		c.awaitRoom(ctx, p, items)
		if err := c.put(ctx, p, items); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) encodeEntry(entry Entry) encodedSet {
	if entry.Removed && entry.TTL == 0 {
		entry.TTL = max(c.placer.catalog.State().Grace, minRemovalTTL)
	}
	return encodedSet{key: entry.Key.encode(), entries: appendEntries(make([]byte, 0, len(entry.Member)+len(entry.Value)+32), entry)}
}

func (it *item) add(part putRequest) { it.encoded = message.Append(it.encoded, part.fields) }

// takes reports whether an entry goes the same way as the item's others.
func (it *item) takes(e encodedSet, consistency Consistency) bool {
	bothTagged := it.owners != nil && kindOf(e.key).tagged()
	return bothTagged && it.on == partitionOf(e.key) && it.consistency == consistency
}

func (c *Client) newItem(p *placement, key []byte, consistency Consistency) *item {
	it := &item{on: partitionOf(key), consistency: consistency, untried: c.candidates(p, key), encoded: make([]byte, 0, 5*usualEntryBytes)}
	if consistency == Strict {
		it.untried = putLast(p.owners(it.on), c.unhealthy)
		it.add(putRequest{rosters: []claim{{it.on, p.roster(it.on)}}})
	}
	if consistency == OneCopy {
		it.needed = 1
	} else if consistency != Async {
		it.needed, it.minZones = p.quorum(), p.minZones
	}
	if kindOf(key).tagged() || consistency == AllOwners {
		it.owners = p.owners(it.on)
	}
	return it
}

// reachPassedOver sees that an entry reaches the owners that were not chosen for it. One that is merely slow gets the
// entry with a later call, unless so many were passed over that a read might ask those alone.
func (c *Client) reachPassedOver(p *placement, s partition, chosen []cluster.Node, encoded []byte) {
	var passedOver []cluster.Node
	for _, owner := range p.owners(s) {
		if !slices.Contains(chosen, owner) {
			passedOver = append(passedOver, owner)
		}
	}
	for _, owner := range passedOver {
		if c.down(owner) || len(passedOver) >= p.quorum() {
			c.keepForHandoff(owner, encoded)
		} else {
			c.sendWithin(p.postponement(), owner, encoded, nil)
		}
	}
}

// put sends each item to as many nodes as it needs, and to more if those fail or are slow. Calls
// that are left when it returns finish in the background.
//
// An overdue Put first tries all of an entry's owners. After that it adds a fallback replica each time, if an
// awaited node looks unhealthy. It gives a healthy node timeouts.IndexSlow, because readers will ask that node and
// not its fallback.
func (c *Client) put(ctx context.Context, p *placement, items []*item) error {
	replicated := slices.DeleteFunc(slices.Clone(items), func(it *item) bool { return it.consistency == OneCopy })
	for _, it := range replicated {
		c.reachPassedOver(p, it.on, it.untried[:min(len(it.untried), p.replicas)], it.encoded)
	}
	defer c.postpone(p, replicated)
	rest := c.restLeft(p, items)
	tries := rpc.NewTries[*delivery](len(items)*len(p.ranking(0)), rest+c.puts.HedgeAfter(), timeouts.Stretched(timeouts.IndexCall), errSlow)
	defer tries.Stop()
	failure := errNoNodes
	var awaited []*delivery
	for width, start := 0, tries.Began; ; {
		items = slices.DeleteFunc(items, func(it *item) bool { return c.arrived(p, it, awaited, start.Add(rest)) })
		if len(items) == 0 {
			if rest == 0 {
				c.puts.Observe(time.Since(start))
			}
			return nil
		}
		for _, d := range plan(items, width) {
			awaited = append(awaited, d)
			if width == 0 {
				c.deliver(d, rest, tries.Answers)
			} else {
				c.deliver(d, 0, tries.Answers)
			}
		}
		items = slices.DeleteFunc(items, func(it *item) bool { return it.hint() && it.lacksNodes() })
		if len(items) == 0 {
			return nil
		}
		if slices.ContainsFunc(items, (*item).lacksNodes) {
			return fmt.Errorf("%w: %w", ErrUnavailable, failure)
		}
		stuck := func(d *delivery) bool { return c.unhealthy(d.node) }
		switch d, overdue, err := tries.Next(ctx); {
		case err != nil:
			return err
		case !overdue:
			awaited = slices.DeleteFunc(awaited, func(other *delivery) bool { return other == d })
			d.count()
			if d.err != nil {
				failure = d.err
			} else if len(d.disputed) > 0 {
				failure = errOutdated
			}
		case width == 0:
			width = p.replicas
			tries.HedgeAfter(c.puts.HedgeAfter())
		case time.Since(start) >= timeouts.IndexSlow || slices.ContainsFunc(awaited, stuck):
			width++
		}
	}
}

// arrived reports whether an item has got as far as its writer waits for. If its readers count only owners, a
// fallback replica stands in only for one that is down, or has had timeouts.IndexSlow.
func (c *Client) arrived(p *placement, it *item, awaited []*delivery, start time.Time) bool {
	toOwner := func(d *delivery) bool { return slices.Contains(it.owners, d.node) && !c.down(d.node) }
	toHealthyOwner := func(d *delivery) bool { return toOwner(d) && !c.unhealthy(d.node) }
	switch {
	case it.consistency == AllOwners && slices.ContainsFunc(awaited, toHealthyOwner) && time.Since(start) < timeouts.IndexSlow:
		return false
	case len(it.zones) >= it.minZones && it.atOwners >= p.quorum():
		return true
	case it.hint() && time.Since(start) >= timeouts.Optional:
		return true
	case it.confirmed < it.needed:
		return false
	}
	awaitsOwner := slices.ContainsFunc(awaited, toOwner) && time.Since(start) < timeouts.IndexSlow
	return it.needed == 0 || !awaitsOwner
}

// postpone leaves each item to be sent later to the rest of its nodes.
func (c *Client) postpone(p *placement, items []*item) {
	for _, it := range items {
		rest := max(0, p.replicas-it.confirmed-it.pending)
		for _, node := range it.untried[:min(rest, len(it.untried))] {
			c.sendWithin(p.postponement(), node, it.encoded, nil)
		}
	}
}

// deliver makes one call, which it may wait a while to share.
func (c *Client) deliver(d *delivery, within time.Duration, results chan<- *delivery) {
	entries, sync := make([]byte, 0, len(d.items)*len(d.items[0].encoded)), false
	for _, it := range d.items {
		entries, sync = append(entries, it.encoded...), sync || it.durable()
	}
	if d.items[0].consistency != Strict {
		awaitedPuts.Inc()
	}
	done := func(reply []byte, err error) {
		if len(reply) > 0 && err == nil {
			err = message.Decode(reply, d.disputed.fields)
		}
		d.err = err
		results <- d
	}
	if within > 0 && d.node.ID != c.self {
		c.sendWithin(within, d.node, entries, func(err error) { done(nil, err) })
	} else {
		c.send(d.node, entries, sync, done)
	}
}

// plan returns the calls that bring each item up to the nodes that it needs, and at least to width.
func plan(items []*item, width int) []*delivery {
	var deliveries []*delivery
	for _, it := range items {
		copies := max(width, it.needed)
		if it.consistency == AllOwners {
			copies = max(copies, len(it.owners))
		}
		for ; len(it.untried) > 0 && it.confirmed+it.pending < copies; it.untried = it.untried[1:] {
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

// count adds the outcome of the call to its items. A Strict entry does not count at a node that disputes its roster.
func (d *delivery) count() {
	for _, it := range d.items {
		it.pending--
		astray := it.consistency == Strict && slices.Contains(d.disputed, it.on)
		if d.err == nil && !astray {
			it.confirm(d.node)
		}
	}
}
