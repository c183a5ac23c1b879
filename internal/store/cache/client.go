package cache

import (
	"context"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/batch"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/trace"
)

const (
	// A key hashes to one of so many buckets, each of which ranks a few pack nodes. The first that is alive keeps it.
	buckets, ranked = 4096, 3

	// At most maxWaitingParts wait for one node, and a call takes no more once it has maxCallItems (I7).
	maxWaitingParts, maxCallItems = 4096, 1024

	// A Post waits until its node has not been called for restPerNode for each node, and at most maxRest.
	restPerNode, maxRest = 25 * time.Millisecond, time.Second
)

// Client is the Cache of a cluster's pack nodes.
type Client struct {
	calls     *rpc.Client
	catalog   cluster.Source
	placement atomic.Pointer[placement]
	batchers  sync.Map // address to *batch.Batcher[*part]
}

// NewClient returns one node's Client.
func NewClient(calls *rpc.Client, catalog cluster.Source) *Client {
	return &Client{calls: calls, catalog: catalog}
}

// part is what one call of the Cache has for one node.
type part struct {
	request
	// places says where in the caller's answer each set goes.
	places []int
	// sets is the node's answer, if it gave one. It is set before the part is sent to done.
	sets [][]byte
	done chan<- *part
}

func (p *part) Weight() int { return len(p.puts) + len(p.gets) }

// Get implements Cache.
func (c *Client) Get(ctx context.Context, keys ...Key) [][]Entry {
	sets := make([][]Entry, len(keys))
	for _, p := range c.call(ctx, c.split(request{gets: keys})) {
		for i, members := range p.sets {
			sets[p.places[i]] = decodeSet(p.gets[i], members)
		}
	}
	for _, set := range sets {
		if len(set) > 0 {
			hits.Inc()
		} else {
			misses.Inc()
		}
	}
	return sets
}

// Put implements Cache.
func (c *Client) Put(ctx context.Context, entries ...Entry) {
	c.call(ctx, c.split(request{puts: entries}))
}

// Post implements Cache.
func (c *Client) Post(entries ...Entry) {
	rest := min(restPerNode*time.Duration(len(c.current().nodes)), maxRest)
	for addr, p := range c.split(request{puts: entries}) {
		c.batcher(addr).AddUnhurried(p, rest)
	}
}

// split leaves out what has no living node.
func (c *Client) split(all request) map[string]*part {
	placement, parts := c.current(), map[string]*part{}
	partOf := func(key Key) *part {
		addr := placement.keeper(key, c.calls.Alive)
		if parts[addr] == nil {
			parts[addr] = new(part)
		}
		return parts[addr]
	}
	for _, e := range all.puts {
		p := partOf(e.Key)
		p.puts = append(p.puts, e)
	}
	for i, key := range all.gets {
		p := partOf(key)
		p.gets, p.places = append(p.gets, key), append(p.places, i)
	}
	delete(parts, "")
	return parts
}

// call returns the parts whose calls ended. It outwaits a node that is only busy, since a miss can cost far more than that wait,
// but not one that is very slow. The keys stay with that node, since gateways that disagreed about it would miss each other's.
func (c *Client) call(ctx context.Context, parts map[string]*part) (ended []*part) {
	defer trace.Of(ctx).Stage("cache", time.Now())
	done := make(chan *part, len(parts))
	maps.DeleteFunc(parts, func(addr string, p *part) bool {
		p.done = done
		return !c.batcher(addr).Add(p)
	})
	ctx, cancel := context.WithTimeout(ctx, timeouts.ShardCall)
	defer cancel()
	for recheck := time.Tick(timeouts.Optional); len(parts) > 0; {
		select {
		case p := <-done:
			ended = append(ended, p)
			maps.DeleteFunc(parts, func(_ string, other *part) bool { return other == p })
		case <-recheck:
			maps.DeleteFunc(parts, func(addr string, _ *part) bool {
				return c.calls.VerySlow(addr) || !c.calls.AliveWithin(addr, timeouts.Stretched(timeouts.Silence))
			})
		case <-ctx.Done():
			return ended
		}
	}
	return ended
}

func (c *Client) batcher(addr string) *batch.Batcher[*part] {
	b, ok := c.batchers.Load(addr)
	if !ok {
		b, _ = c.batchers.LoadOrStore(addr, &batch.Batcher[*part]{
			MaxInFlight: batch.PipelineDepth, MaxWaiting: maxWaitingParts, MaxWeight: maxCallItems,
			Start: func(parts []*part, done func()) { c.send(addr, parts, done) },
		})
	}
	return b.(*batch.Batcher[*part])
}

func (c *Client) send(addr string, parts []*part, done func()) {
	var body []byte
	gets := 0
	for _, p := range parts {
		body, gets = message.Append(body, p.fields), gets+len(p.gets)
	}
	c.calls.Start(addr, method, body, func(body []byte, err error) {
		var r reply
		answered := err == nil && message.Decode(body, r.fields) == nil && len(r.sets) == gets
		for _, p := range parts {
			if answered {
				p.sets, r.sets = r.sets[:len(p.gets)], r.sets[len(p.gets):]
			}
			if p.done != nil {
				p.done <- p
			}
		}
		done()
	})
}

// placement ranks the pack nodes of one state of the catalog, by rendezvous hashing.
type placement struct {
	state    *cluster.State
	nodes    []cluster.Node
	rankings *[buckets]atomic.Pointer[[]cluster.Node]
}

func (c *Client) current() *placement {
	last, state := c.placement.Load(), c.catalog.State()
	if last != nil && last.state == state {
		return last
	}
	next := &placement{state, state.PackNodes(), new([buckets]atomic.Pointer[[]cluster.Node])}
	if last != nil && slices.Equal(last.nodes, next.nodes) {
		next.rankings = last.rankings
	}
	c.placement.Store(next)
	return next
}

// keeper returns the address of the node that has a key, or "" if there is none.
func (p *placement) keeper(key Key, isAlive func(addr string) bool) string {
	if tag, _, isTagged := strings.Cut(key.Name, TagEnd); isTagged {
		key = Key{Repo: key.Repo, Name: tag}
	}
	bucket := crc32.ChecksumIEEE([]byte(key.encode())) % buckets
	ranking := p.rankings[bucket].Load()
	if ranking == nil {
		ranking = new(cluster.Rendezvous(p.nodes, uint64(bucket), ranked))
		p.rankings[bucket].Store(ranking)
	}
	for _, node := range *ranking {
		if isAlive(node.Addr) {
			return node.Addr
		}
	}
	return ""
}
