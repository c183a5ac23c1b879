package shards

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/trace"
)

const (
	// These bound the queries for labels that share a call, the calls in flight to each shard, and the queries that wait (I7).
	labelQueriesPerCall, labelCallsInFlight, maxLabelQueries = 128, 4, 1 << 14
	// minDepth is how many refs of a group each shard is first asked for, beside twice its share of the limit.
	minDepth = 8
	// maxSmallLimit is the highest limit of the queries that share a call freely.
	maxSmallLimit = 512
)

// labelCall is one caller's query, which waits to share a trip with others.
type labelCall struct {
	query refstore.LabelQuery
	done  chan struct{}
	found []refstore.Labelled
	err   error
}

// Weight has a query for many refs end its batch, so that no answer outgrows a message.
func (c *labelCall) Weight() int {
	if c.query.Limit > maxSmallLimit {
		return labelQueriesPerCall
	}
	return 1
}

// Labelled implements refstore.Store.
func (c *Client) Labelled(ctx context.Context, q refstore.LabelQuery) ([]refstore.Labelled, error) {
	defer trace.Of(ctx).Stage("owner_tables", time.Now())
	if q.Partial && c.lacksAShard() {
		return c.labelledAtShards(ctx, q, 0)
	}
	page, answered := c.askAggregator(ctx, uint64(q.Repo), methodAllLabelled, (&proto.LabelQuery{LabelQuery: q}).Fields)
	if answered && len(page.Labelled) == 1 {
		return page.Labelled[0], nil
	}
	return c.labelledAtShards(ctx, q, 0)
}

// labelledAtShards waits out a rest since the last trip, unless a whole call's worth of queries is waiting.
func (c *Client) labelledAtShards(ctx context.Context, q refstore.LabelQuery, rest time.Duration) ([]refstore.Labelled, error) {
	calls := &c.labelCalls
	if q.Partial {
		calls = &c.partialLabelCalls
	}
	if calls.Backlog()+1 >= labelQueriesPerCall {
		rest = 0
	}
	call := &labelCall{query: q, done: make(chan struct{})}
	if !calls.AddUnhurried(call, rest) {
		return nil, errTooManyReaders
	}
	select {
	case <-call.done:
		return call.found, call.err
	case <-ctx.Done():
		return nil, conn.Unanswered(ctx)
	}
}

// answerLabelCalls asks once for each distinct query of a batch.
func (c *Client) answerLabelCalls(calls []*labelCall) {
	var req proto.LabelRequest
	shards := max(len(c.Catalog.State().Shards), 1)
	places, placeOf := make([]int, len(calls)), map[string]int{}
	for i, call := range calls {
		q := proto.LabelQuery{LabelQuery: call.query, Depth: min(minDepth+2*call.query.Limit/shards, call.query.Limit)}
		encoded := string(message.Encode(q.Fields))
		if _, asked := placeOf[encoded]; !asked {
			placeOf[encoded], req = len(req), append(req, q)
		}
		places[i] = placeOf[encoded]
	}
	var found [][]refstore.Labelled
	err := panics.Guard(func() (err error) {
		found, err = c.findLabelled(req)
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
func (c *Client) findLabelled(req proto.LabelRequest) ([][]refstore.Labelled, error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	body := message.Encode(req.Fields)
	results, err := c.gather(ctx, refstore.Range{Partial: req[0].Partial}, func(s *shard, answers chan<- partialResult) {
		s.askForPart(ctx, proto.MethodLabelled, body, answers)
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
		return c.findLabelled(req)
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
