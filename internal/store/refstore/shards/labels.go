package shards

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/batch"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/cores"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/trace"
)

const (
	// These bound the queries for labels that share a call, the calls in flight to each shard, and the queries that wait (I7).
	labelQueriesPerCall, labelCallsInFlight, maxLabelQueries = 128, 4, 1 << 14
	// minDepth is how many refs of a group each shard is first asked for, beside twice its share of the limit.
	minDepth = 8
	// maxSmallLimit is the highest limit of the queries that share calls. Each longer one has calls of its own, and credentials take
	// turns at those. One may have half of the longQueries that are in flight.
	maxSmallLimit, longQueries, maxLongWaiting = 512, 4, 4096
	// labelledBytes is about the memory that a listing takes for each ref, beside its name and its record.
	labelledBytes = 384
	// Each ref that is listed takes about 4 µs of a core, here and at its shard, in steps that no gate divides. So a credential with a crowd
	// rests after a long query, for restPerRef over the cores. It then takes about a tenth of them, however often it asks.
	restPerRef = 80 * time.Microsecond
)

// labelCall is one caller's query, which waits to share a trip with others.
type labelCall struct {
	query refstore.LabelQuery
	done  chan struct{}
	found []refstore.Labelled
	err   error
	// left is set once the caller waits no more.
	left atomic.Bool
}

func (*labelCall) Weight() int { return 1 }

// labelQueues is where the queries wait that do, or do not, go without a shard that is down. The two kinds share nothing, so that
// none waits for such a shard needlessly.
type labelQueues struct {
	calls batch.Batcher[*labelCall]
	// Long queries wait in own, or in others' if this node is their aggregator.
	own, others *admit.CappedQueue
}

func (c *Client) newLabelQueues() *labelQueues {
	return &labelQueues{
		calls: batch.Batcher[*labelCall]{
			MaxInFlight: labelCallsInFlight, MaxWaiting: maxLabelQueries, MaxWeight: labelQueriesPerCall,
			Start: batch.InBackground(c.answerLabelCalls), Abandoned: func(call *labelCall) bool { return call.left.Load() },
		},
		own:    admit.NewCappedQueue("long_listing", admit.New, longQueries, longQueries/2, maxLongWaiting),
		others: admit.NewCappedQueue("aggregated_listing", admit.New, longQueries, longQueries/2, maxLongWaiting),
	}
}

func (c *Client) labelQueuesFor(q refstore.LabelQuery) *labelQueues {
	if q.Partial {
		return c.partialLabels
	}
	return c.labels
}

// aggregatedQuery is a query as its aggregator gets it.
type aggregatedQuery struct {
	proto.LabelQuery
	// caller is set if it is long.
	caller admit.Caller
}

func (q *aggregatedQuery) fields(c *message.Codec) {
	q.Fields(c)
	message.Text(c, 20, &q.caller.Credential)
	message.Text(c, 21, &q.caller.User)
}

// Labelled implements refstore.Store.
func (c *Client) Labelled(ctx context.Context, q refstore.LabelQuery) ([]refstore.Labelled, error) {
	defer trace.Of(ctx).Stage("owner_tables", time.Now())
	if q.Limit <= maxSmallLimit {
		return c.labelled(ctx, q, admit.Caller{})
	}
	if err := budget.MakeWay(ctx); err != nil {
		return nil, err
	}
	leave, err := awaitTurn(ctx, c.labelQueuesFor(q).own, budget.CallerOf(ctx))
	if err != nil {
		return nil, err
	}
	var rest time.Duration
	defer func() { leave(rest) }()
	found, short := c.labelled(ctx, q, budget.CallerOf(ctx))
	if isUpkeep := budget.CallerOf(ctx).Credential == ""; !isUpkeep {
		rest = time.Duration(len(found)) * restPerRef / time.Duration(cores.Count)
	}
	bytes := 0
	for _, ref := range found {
		bytes += labelledBytes + 2*len(ref.Key.Name) + len(ref.Value)
	}
	if err := budget.CountListing(ctx, bytes); err != nil {
		return nil, err
	}
	return found, short
}

// awaitTurn calls it an overload, and no outage, if a long query's time runs out in the queue.
func awaitTurn(ctx context.Context, queue *admit.CappedQueue, who admit.Caller) (leave func(rest time.Duration), err error) {
	if leave, err = queue.EnterToRest(ctx, who); errors.Is(err, context.DeadlineExceeded) {
		err = admit.ErrOverloaded
	}
	return leave, err
}

func (c *Client) labelled(ctx context.Context, q refstore.LabelQuery, who admit.Caller) ([]refstore.Labelled, error) {
	if q.Partial && c.lacksAShard() {
		return c.labelledAtShards(ctx, q, 0)
	}
	page, err := c.askAggregator(ctx, uint64(q.Repo), methodAllLabelled, (&aggregatedQuery{proto.LabelQuery{LabelQuery: q}, who}).fields)
	switch {
	case err == nil && len(page.Labelled) == 1:
		return page.Labelled[0], nil
	case err == nil, errors.Is(err, errAskShards):
		return c.labelledAtShards(ctx, q, 0)
	}
	return nil, err
}

// labelledAtShards waits out a rest since the last trip, unless a whole call's worth of queries is waiting.
func (c *Client) labelledAtShards(ctx context.Context, q refstore.LabelQuery, rest time.Duration) ([]refstore.Labelled, error) {
	if q.Limit > maxSmallLimit {
		found, err := c.findLabelled(ctx, proto.LabelRequest{c.forShards(q)})
		if found == nil {
			return nil, err
		}
		return found[0], err
	}
	calls := &c.labelQueuesFor(q).calls
	if calls.Backlog()+1 >= labelQueriesPerCall {
		rest = 0
	}
	call := &labelCall{query: q, done: make(chan struct{})}
	defer call.left.Store(true)
	if !calls.AddUnhurried(call, rest) {
		return nil, errTooManyReaders
	}
	select {
	case <-call.done:
		return call.found, call.err
	case <-ctx.Done():
		return nil, c.markIfNoneDown(conn.Unanswered(ctx))
	}
}

func (c *Client) forShards(q refstore.LabelQuery) proto.LabelQuery {
	shards := max(len(c.Catalog.State().Shards), 1)
	return proto.LabelQuery{LabelQuery: q, Depth: min(minDepth+2*q.Limit/shards, q.Limit)}
}

// answerLabelCalls asks once for each distinct query of a batch.
func (c *Client) answerLabelCalls(calls []*labelCall) {
	var req proto.LabelRequest
	places, placeOf := make([]int, len(calls)), map[string]int{}
	for i, call := range calls {
		q := c.forShards(call.query)
		encoded := string(message.Encode(q.Fields))
		if _, asked := placeOf[encoded]; !asked {
			placeOf[encoded], req = len(req), append(req, q)
		}
		places[i] = placeOf[encoded]
	}
	var found [][]refstore.Labelled
	err := panics.Guard(func() (err error) {
		found, err = c.findLabelled(context.Background(), req)
		return err
	})
	for i, call := range calls {
		call.err = err
		if found != nil {
			call.found = found[places[i]]
		}
		close(call.done)
	}
}

// findLabelled asks every shard. It asks once more, to the full depth, if some shard may have held back a ref that belongs
// in an answer.
func (c *Client) findLabelled(ctx context.Context, req proto.LabelRequest) ([][]refstore.Labelled, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m, body := proto.MethodLabelled, message.Encode(req.Fields)
	m.Bulk = req[0].Limit > maxSmallLimit
	results, err := c.gather(ctx, refstore.Range{Partial: req[0].Partial}, func(s *shard, answers chan<- partialResult) {
		s.askForPart(ctx, m, body, answers)
	})
	if err != nil && !errors.Is(err, refstore.ErrPartial) {
		return nil, err
	}
	found, settled := make([][]refstore.Labelled, len(req)), true
	for i, q := range req {
		for _, part := range results {
			for _, ref := range part.page.Labelled[i] {
				if part.slots.Has(ref.Key.Slot()) {
					found[i] = append(found[i], ref)
				}
			}
		}
		found[i] = q.Choose(found[i])
		exhausted := func(part partialResult) bool { return part.exhausted(i, q, found[i]) }
		if q.Depth < q.Limit && slices.ContainsFunc(results, exhausted) {
			req[i].Depth, settled = q.Limit, false
		}
	}
	if !settled {
		return c.findLabelled(ctx, req)
	}
	return found, err
}

// exhausted reports whether the shard gave as many refs of some group as it was allowed, and none was too old to be chosen.
func (part partialResult) exhausted(query int, q proto.LabelQuery, chosen []refstore.Labelled) bool {
	counts := map[uint32]int{}
	for _, ref := range chosen {
		if part.slots.Has(ref.Key.Slot()) {
			counts[ref.Label.Group]++
		}
	}
	for _, ref := range part.page.Labelled[query] {
		if !part.slots.Has(ref.Key.Slot()) { // Its slot has just moved, and another shard has answered for it.
			counts[ref.Label.Group]++
		}
		if counts[ref.Label.Group] >= q.Depth {
			return true
		}
	}
	return false
}

// CheckLabels implements refstore.Store. Each shard gives a digest of its table, and is then scanned at the same revision.
func (c *Client) CheckLabels(ctx context.Context, repo cluster.RepoID, labeler refstore.Labeler) error {
	asked := proto.LabelQuery{LabelQuery: refstore.LabelQuery{Repo: repo}}
	results, err := c.askAll(ctx, proto.MethodLabelDigest, message.Encode(asked.Fields))
	if err != nil {
		return err
	}
	req := firstPage(refstore.Range{Kind: refstore.KindRef, Repo: repo})
	var checks panics.Group
	for _, part := range results {
		part.slots, part.page.Next = part.page.Slots, req.Start
		checks.Go(func() error {
			return (&scan{partialResult: part, req: req}).checkDigest(ctx, part.page.Digest, labeler)
		})
	}
	return checks.Wait()
}

func (s *scan) checkDigest(ctx context.Context, digest uint64, labeler refstore.Labeler) error {
	err := scanHeap{s}.merge(ctx, 0, func(e refstore.Entry) bool {
		for _, label := range labeler(e) {
			digest -= xxhash.Sum64(proto.EncodeRow(e.Key, label))
		}
		return true
	})
	if err == nil && digest != 0 {
		err = s.shard.Call(ctx, proto.MethodRebuildTables, nil, proto.Ignored)
		return errors.Join(fmt.Errorf("shard %d: %w, and is built again", s.shard.ID, refstore.ErrMislabelled), err)
	}
	return err
}
