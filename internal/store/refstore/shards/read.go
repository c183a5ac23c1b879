package shards

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/batch"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/trace"
)

// ReadLocal implements refstore.Store.
func (c *Client) ReadLocal(key refstore.Key) (refstore.Entry, bool) {
	if local := c.Shard(c.currentRoutes().owners[key.Slot()]).Local(); local != nil {
		return local.ReadLocal(key)
	}
	return refstore.Entry{}, false
}

const (
	// readKeys closes a batch of reads.
	readKeys = 1024
	// The reads of fetches are spread over every link from a node to a shard, so they must rest longer to share a call.
	restPerLink, maxFetchRest = 150 * time.Microsecond, 80 * time.Millisecond
	// maxHotRest bounds how far a node backs off from a slow leader.
	maxHotRest = 100 * time.Millisecond
)

var (
	errMoved          = errors.New("the slot has moved")
	errUnanswered     = fmt.Errorf("%w: no answer in time", refstore.ErrUnavailable)
	errTooManyReaders = fmt.Errorf("%w: %w: too many reads are waiting for it", admit.ErrOverloaded, refstore.ErrUnavailable)
)

// readCall is one call of Read. The shards share nothing with it but its parts, so it can leave early.
type readCall struct {
	client   *Client
	queries  []refstore.Query
	began    time.Time
	answered chan *readPart
	pending  int
	// direct is set at a relay, whose own reads must go straight to the shard.
	direct bool
	// left is set once the caller waits no more.
	left atomic.Bool
}

// readPart is the queries of a call that go to one shard.
type readPart struct {
	call    *readCall
	shard   cluster.ShardID
	try     int
	indexes []int
	queries []refstore.Query

	// The answer to each query is at its place in results, which the whole batch shares, unless err is set.
	results []refstore.Result
	places  []int
	err     error
}

func (p *readPart) Weight() int { return len(p.queries) }

// Read implements refstore.Store.
func (c *Client) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	results, answered := c.readAtAggregator(ctx, queries)
	if answered {
		return results
	}
	results = c.read(ctx, queries, false)
	if len(queries) > 0 && queries[0].Partial {
		c.askPeers(ctx, queries, results)
	}
	return results
}

func (c *Client) read(ctx context.Context, queries []refstore.Query, direct bool) []refstore.Result {
	results, all := make([]refstore.Result, len(queries)), make([]int, len(queries))
	for i, q := range queries {
		results[i].Key, results[i].Err, all[i] = q.Key, errUnanswered, i
	}
	call := &readCall{
		client: c, queries: queries, direct: direct,
		began: time.Now(), answered: make(chan *readPart, len(queries)),
	}
	defer call.left.Store(true)
	var recheck <-chan time.Time
	isPartial, deadline := len(queries) > 0 && queries[0].Partial, refstore.DeadlineOf(ctx)
	if isPartial || deadline.Passed() || deadline.Waited() > recheckEvery {
		recheck = time.Tick(recheckEvery)
	}
	if deadline.Begin().Passed() && c.awaitsOnlyDown(results) {
		return results
	}
	for call.send(all, 0); call.pending > 0; {
		select {
		case <-recheck:
			if isDue := isPartial || deadline.Passed(); isDue && c.awaitsOnlyDown(results) {
				return results
			}
		case part := <-call.answered:
			call.pending--
			if isPartial {
				part.err = c.shard(part.shard).markIfLate(part.err)
			}
			if t := trace.Of(ctx); t.Listens() {
				t.Call("read", c.shard(part.shard).Describe(), call.began)
			}
			if again := part.collect(results); len(again) > 0 && time.Since(call.began) < timeouts.Stretched(timeouts.ShardCall) {
				call.send(again, part.try+1)
			}
		case <-ctx.Done():
			for len(call.answered) > 0 {
				(<-call.answered).collect(results)
			}
			unanswered := conn.Unanswered(ctx)
			if time.Since(call.began) > timeouts.ShardDown {
				unanswered = c.markIfNoneDown(unanswered)
			}
			for i := range results {
				if errors.Is(results[i].Err, errUnanswered) {
					results[i].Err = unanswered
				}
			}
			return results
		}
	}
	if failed := slices.IndexFunc(results, func(r refstore.Result) bool { return r.Err != nil }); failed < 0 {
		deadline.Answered()
	} else if c.shardOf(results[failed].Key.Slot()).Unreachable() {
		deadline.Failed()
	}
	return results
}

// send divides some of the call's queries among their shards.
func (call *readCall) send(indexes []int, try int) {
	routes := call.client.currentRoutes()
	var parts []*readPart
	for _, i := range indexes {
		owner := routes.owners[call.queries[i].Key.Slot()]
		at := slices.IndexFunc(parts, func(p *readPart) bool { return p.shard == owner })
		if at < 0 {
			at, parts = len(parts), append(parts, &readPart{call: call, shard: owner, try: try})
		}
		parts[at].indexes = append(parts[at].indexes, i)
	}
	call.pending += len(parts)
	for _, part := range parts {
		part.queries = make([]refstore.Query, len(part.indexes))
		for at, i := range part.indexes {
			part.queries[at] = call.queries[i]
		}
		if rest := backoff(try); rest > 0 {
			time.AfterFunc(rest, part.enqueue)
		} else {
			part.enqueue()
		}
	}
}

func (p *readPart) enqueue() {
	s, state := p.call.client.shard(p.shard), p.call.client.Catalog.State()
	if p.queries[0].Partial && s.Unreachable() {
		p.fail(errDown)
		return
	}
	reads, rest := &s.reads, time.Duration(0)
	if p.queries[0].Unhurried {
		rest = s.unhurried.restOf(conn.Rest(len(state.Nodes)))
	}
	switch {
	case p.call.direct && len(p.call.queries) > len(p.queries): // An aggregator's reads are of many shards.
		rest = max(s.client.roundRest(), s.client.Calls.Queueing())
	case p.call.direct:
		rest = relayRest(len(s.currentRelays().nodes), reads.Usual())
	case slices.ContainsFunc(p.queries, isHot) && len(s.currentRelays().nodes) > 0:
		reads = &s.relayed
	case slices.ContainsFunc(p.queries, func(q refstore.Query) bool { return q.Attach != "" }):
		reads, rest = &s.attached, max(rest, s.client.fetchRest(s.attached.Usual()))
	}
	if !slices.ContainsFunc(p.queries, func(q refstore.Query) bool { return !q.Hot }) {
		rest = max(rest, hotRest(len(state.Nodes), reads.Usual()))
	}
	if !reads.AddUnhurried(p, rest) {
		p.fail(errTooManyReaders)
	}
}

// fetchRest is the least time between the calls that fetches make on one link. It follows their usual trip, so that calls are saved
// when the shards are short of cores, and time when they are not.
func (c *Client) fetchRest(trip time.Duration) time.Duration {
	state := c.Catalog.State()
	return min(time.Duration(len(state.Nodes)*len(state.Shards))*restPerLink, maxFetchRest, 2*trip)
}

// quietReads is how many unhurried reads may follow each other at once, as one fetch's do.
const quietReads = 4

// leakyBucket tells a stream of reads, which can share calls, from a few that would only wait for each other.
type leakyBucket struct {
	mu      sync.Mutex
	emptyAt time.Time
}

// restOf counts a read, and returns its rest: the usual one, or none if reads are few.
func (b *leakyBucket) restOf(usual time.Duration) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	level := max(b.emptyAt.Sub(now), 0)
	b.emptyAt = now.Add(min(level+usual, 2*quietReads*usual))
	if level < quietReads*usual {
		return 0
	}
	return usual
}

// hotRest is the least time between a node's reads of hot keys, which all go to one leader from every node. It is at most a
// trip, so that a push's read of trunk ends no later than its two other reads. A leader that falls behind is called less often.
func hotRest(nodes int, trip time.Duration) time.Duration {
	return max(min(trip, conn.Rest(nodes)), min(trip/3, maxHotRest))
}

// relayRest is the least time between a relay's reads. Nearly every push in the cluster waits for them, so the slower the leader
// answers, the less of its time they take. See journal/scaling-out.md.
func relayRest(relays int, trip time.Duration) time.Duration {
	return max(conn.Rest(relays), min(trip, maxHotRest))
}

func isHot(q refstore.Query) bool { return q.Hot }

func (p *readPart) fail(err error) {
	p.err = err
	p.call.answered <- p
}

// collect copies out a part's results, and returns the queries that went to the wrong shard.
func (p *readPart) collect(results []refstore.Result) (again []int) {
	for at, i := range p.indexes {
		if p.err != nil {
			results[i].Err = p.err
			continue
		}
		results[i] = p.results[p.places[at]]
		if errors.Is(results[i].Err, errMoved) {
			results[i].Err, again = errBetweenOwners, append(again, i)
		}
	}
	return again
}

// asker makes one trip for some queries.
type asker func(context.Context, []refstore.Query) ([]refstore.Result, error)

func newReadBatcher(ask asker) batch.Batcher[*readPart] {
	return batch.Batcher[*readPart]{
		MaxInFlight: batch.PipelineDepth, MaxWaiting: conn.MaxReaders, MaxWeight: readKeys,
		Start: batch.InBackground(ask.read), Abandoned: func(p *readPart) bool { return p.call.left.Load() },
	}
}

// read makes one trip for all the parts.
func (ask asker) read(parts []*readPart) {
	last := slices.MaxFunc(parts, func(a, b *readPart) int { return a.call.began.Compare(b.call.began) })
	waited := time.Since(last.call.began)
	patience := func() time.Duration { return last.call.client.shard(last.shard).Patience() - waited }
	queries, places := combine(parts)
	ctx, cancel := timeouts.WithLimit(context.Background(), timeouts.ShardCall-waited, patience)
	defer cancel()
	results, err := ask(ctx, queries)
	for _, part := range parts {
		if err != nil {
			part.fail(err)
			continue
		}
		part.results, part.places, places = results, places[:len(part.queries)], places[len(part.queries):]
		part.call.answered <- part
	}
}

// combine returns the queries of a batch, and the place among them of each part's queries. It asks once for what
// several parts want. In a wide part it looks only for hot keys, since any other key costs the shard less to read
// again than it costs to look for.
func combine(parts []*readPart) (queries []refstore.Query, places []int) {
	total := 0
	for _, part := range parts {
		total += len(part.queries)
	}
	queries, places = make([]refstore.Query, 0, total), make([]int, 0, total)
	asked := map[refstore.Query]int{}
	for _, part := range parts {
		for _, q := range part.queries {
			at, repeated := len(queries), false
			q.Unhurried, q.Partial = false, false
			if len(part.queries) < proto.WideKeys || q.Hot {
				if earlier, ok := asked[q]; ok {
					at, repeated = earlier, true
				}
				asked[q] = at
			}
			places = append(places, at)
			if !repeated {
				queries = append(queries, q)
			}
		}
	}
	return queries, places
}

func (s *shard) ask(ctx context.Context, queries []refstore.Query) ([]refstore.Result, error) {
	return s.askBy(ctx, proto.MethodRead, queries)
}

// askForFetch is ask for reads with attachments. Those are spread over all shards, so few of one node's could share a call for
// terms. A node that is busy with them leaves that to the leaders, unless it has a term of its own.
func (s *shard) askForFetch(ctx context.Context, queries []refstore.Query) ([]refstore.Result, error) {
	last := s.client.askedForFetch.Swap(new(time.Now()))
	busy := last != nil && time.Since(*last) < conn.Rest(len(s.client.Catalog.State().Nodes))
	if busy && s.Local() == nil {
		return s.askBy(ctx, proto.MethodSharedRead, queries)
	}
	return s.ask(ctx, queries)
}

func (s *shard) askBy(ctx context.Context, m proto.Method, queries []refstore.Query) ([]refstore.Result, error) {
	var reply proto.ReadReply
	if err := s.Repeat(ctx, m, proto.EncodeQueries(queries), reply.Fields); err != nil {
		return nil, err
	}
	return s.results(queries, reply)
}

// results pairs queries with their answers, and notes where slots have moved to.
func (s *shard) results(queries []refstore.Query, reply proto.ReadReply) ([]refstore.Result, error) {
	if len(reply) != len(queries) {
		return nil, message.ErrMalformed
	}
	results := make([]refstore.Result, len(queries))
	for i, answer := range reply {
		results[i] = answer.Result
		results[i].Key = queries[i].Key
		if !answer.Owned {
			results[i].Err = errMoved
			s.client.redirect(queries[i].Key.Slot(), answer.Peer)
		}
	}
	return results, nil
}
