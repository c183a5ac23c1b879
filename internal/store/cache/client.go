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
	keepers   sync.Map // address to *keeper
}

// keeper is what a Client has for one node.
type keeper struct {
	batch.Batcher[*part]
	// began is when the node began to keep its share, in Unix nanoseconds by this node's clock, or zero if it has not said.
	began atomic.Int64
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

func (p *part) decodeInto(sets [][]Entry) {
	for i, members := range p.sets {
		sets[p.places[i]] = decodeSet(p.gets[i], members)
	}
}

// Get implements Cache.
func (c *Client) Get(ctx context.Context, keys ...Key) [][]Entry {
	asked := c.split(request{gets: keys}, "")
	sets := make([][]Entry, len(keys))
	answered := c.call(ctx, maps.Clone(asked))
	for _, p := range answered {
		p.decodeInto(sets)
	}
	for addr, p := range asked {
		c.readSpares(ctx, addr, p, slices.Contains(answered, p) && p.sets != nil, sets)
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
	c.writeSpares(entries)
	c.call(ctx, c.split(request{puts: entries}, ""))
}

// Post implements Cache.
func (c *Client) Post(entries ...Entry) {
	c.writeSpares(entries)
	c.post(entries, "", min(restPerNode*time.Duration(len(c.current().nodes)), maxRest))
}

func (c *Client) post(entries []Entry, passedOver string, rest time.Duration) {
	for addr, p := range c.split(request{puts: entries}, passedOver) {
		c.keeper(addr).AddUnhurried(p, rest)
	}
}

// split leaves out what has no living node. It takes the one at passedOver for dead.
func (c *Client) split(all request, passedOver string) map[string]*part {
	placement, parts := c.current(), map[string]*part{}
	partOf := func(key Key) *part {
		addr := placement.keeper(key, passedOver, c.calls.Alive)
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
		return !c.keeper(addr).Add(p)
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

func (c *Client) keeper(addr string) *keeper {
	k, ok := c.keepers.Load(addr)
	if !ok {
		k, _ = c.keepers.LoadOrStore(addr, &keeper{Batcher: batch.Batcher[*part]{
			MaxInFlight: batch.PipelineDepth, MaxWaiting: maxWaitingParts, MaxWeight: maxCallItems,
			Start: func(parts []*part, done func()) { c.send(addr, parts, done) },
		}})
	}
	return k.(*keeper)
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
		if answered && r.age > 0 {
			c.keeper(addr).began.Store(time.Now().Add(-r.age).UnixNano())
		}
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
func (p *placement) keeper(key Key, passedOver string, isAlive func(addr string) bool) string {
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
		if node.Addr != passedOver && isAlive(node.Addr) {
			return node.Addr
		}
	}
	return ""
}
