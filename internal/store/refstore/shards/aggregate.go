package shards

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/batch"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/timeouts"
)

// Some questions go to every shard: what has changed in a range, which refs have a label, and a small listing. If each gateway
// asked for itself, the calls would grow with gateways times shards. So in a large cluster each kind of question about a
// repository goes to one gateway, its aggregator. That asks the shards in rounds, each for all who were waiting when it began (I4).
//
// An aggregator only saves calls. If it is silent, or cannot reach some shard, a gateway asks the shards itself. One that is late is
// waited for, since it is most often waiting for a shard that could not bear to be asked by everyone.
const (
	methodAllChanges  rpc.Method = "refs.all_changes"
	methodAllLabelled rpc.Method = "refs.all_labelled"
	methodAllListed   rpc.Method = "refs.all_listed"
)

const (
	// Rounds are restPerShard apart for each shard, so that an aggregator calls the shards about 1,000 times a second at most.
	restPerShard, maxRoundRest = time.Millisecond, 150 * time.Millisecond
	// maxAggregates bounds the ranges that a node aggregates (I7).
	maxAggregates = 256
)

// minAggregatedLinks is the number of gateways times shards from which aggregators are worth their round trip.
var minAggregatedLinks = limit.Of(144, 27)

// aggregators returns the working gateways, or nil in a small cluster. Callers share them.
func (c *Client) aggregators() []cluster.Node {
	return c.gateways.Of(c.Catalog.State(), func(state *cluster.State) []cluster.Node {
		if gateways := state.Working(cluster.RoleGateway); len(gateways)*len(state.Shards) >= minAggregatedLinks {
			return gateways
		}
		return nil
	})
}

// aggregate is what an aggregator keeps for one range.
type aggregate struct {
	listings batch.Shared[*proto.Page]
	rounds   batch.Shared[changeLog]
	prefixes batch.Batcher[*prefixCall]
	// The rest belongs to the round under way. The log has every change up to reached.
	log     changeLog
	reached checkpoint
}

func (c *Client) newAggregate() *aggregate {
	return &aggregate{prefixes: batch.Batcher[*prefixCall]{
		MaxInFlight: 1, MaxWaiting: conn.MaxReaders, MaxWeight: readKeys, Start: batch.InBackground(c.listPrefixes),
	}}
}

// changeLog is the latest changes to a range, from all the shards. Its entries are only ever appended to.
type changeLog struct {
	end     logPlace
	entries []refstore.Entry
}

// logPlace is a refstore.Checkpoint: how many changes a log has had. A log that loses its place begins again with another id.
type logPlace struct {
	id      uint64
	changes int64
}

// rangeRequest is the body of a call about a range.
type rangeRequest struct {
	refstore.Range
	since logPlace
	// below is a prefix within the range.
	below string
}

func (r *rangeRequest) fields(c *message.Codec) {
	message.Nested(c, 1, &r.Range, proto.RangeFields)
	message.Int(c, 2, &r.since.id)
	message.Int(c, 3, &r.since.changes)
	message.Text(c, 4, &r.below)
}

func encodeRange(r refstore.Range) []byte { return message.Encode((&rangeRequest{Range: r}).fields) }

// errAskShards means that no aggregator will answer, and the gateway is to ask the shards itself. A small cluster has none.
var errAskShards = errors.New("no aggregator has answered")

func (c *Client) askAggregator(ctx context.Context, topic uint64, m rpc.Method, request message.Fields) (*proto.Page, error) {
	page := new(proto.Page)
	return page, c.callAggregator(ctx, topic, m, request, page.Fields)
}

// callAggregator asks the first aggregator of a topic that is not silent.
func (c *Client) callAggregator(ctx context.Context, topic uint64, m rpc.Method, request, reply message.Fields) error {
	gateways := c.aggregators()
	if gateways == nil {
		return errAskShards
	}
	ctx, cancel := context.WithTimeout(ctx, conn.LengthyPatience())
	defer cancel()
	for i := range uint64(min(len(gateways), relaysTried)) {
		addr := gateways[(topic+i)%uint64(len(gateways))].Addr
		if !c.Calls.AliveWithin(addr, timeouts.Failover) {
			continue
		}
		err := c.callWhileHeard(ctx, c.Calls.CallBulk, addr, m, message.Encode(request), reply)
		_, hasAnswered := errors.AsType[*rpc.HandlerError](err)
		switch {
		case err == nil:
			return nil
		case errors.Is(ctx.Err(), context.Canceled):
			return conn.Unanswered(ctx)
		case errors.Is(err, admit.ErrOverloaded), ctx.Err() != nil:
			return errLate
		case hasAnswered:
			return errAskShards
		}
	}
	return errAskShards
}

func (c *Client) askAboutRange(ctx context.Context, m rpc.Method, req rangeRequest) (*proto.Page, error) {
	if c.aggregators() == nil {
		return nil, errAskShards
	}
	return c.askAggregator(ctx, xxhash.Sum64(encodeRange(req.Range)), m, req.fields)
}

// aggregating has a handler tell a shard that is out of its reach, as soon as it knows that, from one that is late.
func (c *Client) aggregating(handle rpc.Handler) rpc.Handler {
	return func(ctx context.Context, body []byte) ([]byte, error) {
		ctx, stop := unless(ctx, c.lacksAShard)
		defer stop()
		reply, err := handle(ctx, body)
		if errors.Is(err, refstore.ErrUnavailable) && !c.hasShardDown() {
			err = errLate
		}
		return reply, err
	}
}

func (c *Client) roundRest() time.Duration {
	return min(time.Duration(len(c.Catalog.State().Shards))*restPerShard, maxRoundRest)
}

// aboutRange makes a handler of calls about a range.
func (c *Client) aboutRange(answer func(context.Context, *aggregate, rangeRequest) (*proto.Page, error)) rpc.Handler {
	return func(ctx context.Context, body []byte) ([]byte, error) {
		var req rangeRequest
		if err := message.Decode(slices.Clone(body), req.fields); err != nil { // A round may outlast this call.
			return nil, err
		}
		a, _ := c.aggregates.SetIfAbsent(string(encodeRange(req.Range)), c.newAggregate())
		page, err := answer(ctx, a, req)
		if err != nil {
			return nil, err
		}
		return c.relayReply(page.Fields), nil
	}
}

// allChanges answers with the end of the log. The page is a Delta if the log has all that the caller lacks.
func (c *Client) allChanges(ctx context.Context, a *aggregate, req rangeRequest) (*proto.Page, error) {
	log, err := a.rounds.NextAfter(c.roundRest(), func() (changeLog, error) { return c.extendLog(a, req.Range) }).Wait(ctx)
	page := &proto.Page{Digest: log.end.id, Rev: log.end.changes}
	if lacking := int(log.end.changes - req.since.changes); req.since.id == log.end.id && lacking <= len(log.entries) {
		page.Delta, page.Entries = true, log.entries[len(log.entries)-lacking:]
	}
	return page, err
}

func (c *Client) extendLog(a *aggregate, r refstore.Range) (changeLog, error) {
	changes, reached, err := c.changesAtShards(context.Background(), r, a.reached)
	if errors.Is(err, refstore.ErrTooOld) {
		a.reached = nil
		return c.extendLog(a, r)
	} else if err != nil {
		return changeLog{}, err
	}
	if a.reached == nil {
		a.log, changes = changeLog{end: logPlace{id: rand.Uint64() | 1}}, nil
	}
	a.reached, a.log.entries = reached, append(a.log.entries, changes...)
	a.log.entries = a.log.entries[max(len(a.log.entries)-proto.MaxPageEntries, 0):]
	a.log.end.changes += int64(len(changes))
	return a.log, nil
}

// allListed answers with the whole of a range that can be cached.
func (c *Client) allListed(ctx context.Context, a *aggregate, req rangeRequest) (*proto.Page, error) {
	if !cacheable(req.Range) {
		return nil, message.ErrMalformed
	}
	return a.listings.NextAfter(c.roundRest(), func() (*proto.Page, error) { return c.listWhole(req.Range) }).Wait(ctx)
}

func (c *Client) listWhole(r refstore.Range) (*proto.Page, error) {
	page := new(proto.Page)
	for e, err := range c.listShards(context.Background(), r) {
		if err != nil {
			return nil, err
		}
		page.Entries = append(page.Entries, e)
	}
	return page, nil
}

func (c *Client) serveAllLabelled(ctx context.Context, body []byte) ([]byte, error) {
	var asked aggregatedQuery
	if err := message.Decode(slices.Clone(body), asked.fields); err != nil { // A round may outlast this call.
		return nil, err
	}
	q := asked.LabelQuery.LabelQuery
	if q.Limit > maxSmallLimit {
		leave, err := awaitTurn(ctx, c.labelQueuesFor(q).others, asked.caller)
		if err != nil {
			return nil, err
		}
		defer leave(0)
	}
	found, err := c.labelledAtShards(ctx, q, c.roundRest())
	return c.relayReply((&proto.Page{Labelled: [][]refstore.Labelled{found}}).Fields), err
}
