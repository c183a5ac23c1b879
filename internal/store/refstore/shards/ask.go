package shards

import (
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/batch"
	"coppice.dev/coppice/internal/support/timeouts"
)

// asker makes one trip for the queries of so many readers.
type asker func(ctx context.Context, queries []refstore.Query, readers int) (proto.ReadReply, error)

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
	answers, err := ask(ctx, queries, len(parts))
	for _, part := range parts {
		if err != nil {
			part.fail(err)
			continue
		}
		part.answers, part.places, places = answers, places[:len(part.queries)], places[len(part.queries):]
		part.call.answered <- part
	}
}

// fewQueries are quicker to compare than to hash.
const fewQueries = 24

// combine returns the queries of a batch, and the place among them of each part's queries. It asks once for what
// several parts want. In a wide part it looks only for hot keys, since any other key costs the shard less to read
// again than it costs to look for. The queries are Unhurried if all the parts' are.
func combine(parts []*readPart) (queries []refstore.Query, places []int) {
	total, unhurried := 0, true
	for _, part := range parts {
		total, unhurried = total+len(part.queries), unhurried && part.queries[0].Unhurried
	}
	queries, places = make([]refstore.Query, 0, total), make([]int, 0, total)
	var asked map[refstore.Query]int
	if total > fewQueries {
		asked = map[refstore.Query]int{}
	}
	for _, part := range parts {
		for _, q := range part.queries {
			q.Unhurried, q.Partial = unhurried, false
			at := -1
			if asked == nil {
				at = slices.Index(queries, q)
			} else if len(part.queries) < proto.WideKeys || q.Hot {
				if earlier, ok := asked[q]; ok {
					at = earlier
				} else {
					asked[q] = len(queries)
				}
			}
			if at < 0 {
				at, queries = len(queries), append(queries, q)
			}
			places = append(places, at)
		}
	}
	return queries, places
}

func (s *shard) ask(ctx context.Context, queries []refstore.Query, readers int) (proto.ReadReply, error) {
	var reply proto.ReadReply
	if err := s.Repeat(ctx, s.methodFor(queries, readers), proto.EncodeQueries(queries), reply.Fields); err != nil {
		return nil, err
	}
	return reply, s.pair(queries, reply)
}

// manyReaders of a hot key are worth a call for terms. Each may stand for several requests.
const manyReaders = 4

// methodFor chooses who collects the terms. A call for them saves a trip and the leader's rest, which is worth it even on full machines
// if many wait for a hot key. Fetches' other reads are spread over all shards, so few of one node's could share such a call. A node
// that is busy with those leaves the terms to the leaders, unless it has a term of its own.
func (s *shard) methodFor(queries []refstore.Query, readers int) proto.Method {
	switch hasHot := slices.ContainsFunc(queries, isHot); {
	case hasHot && readers >= manyReaders:
		return proto.MethodHotRead
	case hasHot, !queries[0].Unhurried && !slices.ContainsFunc(queries, hasAttachment):
		return proto.MethodRead
	}
	last := s.client.askedForFetch.Swap(new(time.Now()))
	if busy := last != nil && time.Since(*last) < conn.Rest(len(s.client.Catalog.State().Nodes)); busy && s.Local() == nil {
		return proto.MethodSharedRead
	}
	return proto.MethodRead
}

// pair gives each answer its query's key, and notes where slots have moved to.
func (s *shard) pair(queries []refstore.Query, reply proto.ReadReply) error {
	if len(reply) != len(queries) {
		return message.ErrMalformed
	}
	for i := range reply {
		a := &reply[i]
		if a.Key = queries[i].Key; !a.Owned {
			a.Err = errMoved
			s.client.redirect(a.Key.Slot(), a.Peer)
		}
	}
	return nil
}
