package shards

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/admit"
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

// readKeys closes a batch of reads.
const readKeys = 1024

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

	// The answer to each query is at its place in answers, which the whole batch shares, unless err is set.
	answers proto.ReadReply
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
		client: c, queries: slices.Clone(queries), direct: direct,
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

// send divides some of the call's queries among their shards. Those of one shard are most often together, and then need no copy.
func (call *readCall) send(indexes []int, try int) {
	routes := call.client.currentRoutes()
	parts := make([]*readPart, 0, 8)
	ownerOf := func(i int) cluster.ShardID { return routes.owners[call.queries[i].Key.Slot()] }
	for len(indexes) > 0 {
		first, owner, n := indexes[0], ownerOf(indexes[0]), 1
		for n < len(indexes) && indexes[n] == first+n && ownerOf(first+n) == owner {
			n++
		}
		run, queries := slices.Clip(indexes[:n]), slices.Clip(call.queries[first:first+n])
		indexes = indexes[n:]
		if at := slices.IndexFunc(parts, func(p *readPart) bool { return p.shard == owner }); at >= 0 {
			parts[at].indexes, parts[at].queries = append(parts[at].indexes, run...), append(parts[at].queries, queries...)
		} else {
			parts = append(parts, &readPart{call: call, shard: owner, try: try, indexes: run, queries: queries})
		}
	}
	call.pending += len(parts)
	for _, part := range parts {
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
	case slices.ContainsFunc(p.queries, hasAttachment):
		reads, rest = &s.attached, max(rest, s.client.fetchRest(s.attached.Usual()))
	}
	if !slices.ContainsFunc(p.queries, func(q refstore.Query) bool { return !q.Hot }) {
		rest = max(rest, s.hot.restOf(hotRest(len(state.Nodes), reads.Usual())))
	}
	if !reads.AddUnhurried(p, rest) {
		p.fail(errTooManyReaders)
	}
}

func isHot(q refstore.Query) bool { return q.Hot }

func hasAttachment(q refstore.Query) bool { return q.Attach != "" }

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
		results[i] = p.answers[p.places[at]].Result
		if errors.Is(results[i].Err, errMoved) {
			results[i].Err, again = errBetweenOwners, append(again, i)
		}
	}
	return again
}
