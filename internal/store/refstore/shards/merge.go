package shards

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/batch"
)

// mergeBytes closes a batch of merges. One of a single name takes under usualMergeBytes.
const mergeBytes, usualMergeBytes = 64 << 10, 160

// mergePart is one merge on its way to a shard. The shards share nothing else with its caller, who can so leave early.
type mergePart struct {
	refstore.Merge
	place, try int
	answer     proto.MergeAnswer
	err        error
	answered   chan<- *mergePart
	// left is set once the caller waits no more.
	left *atomic.Bool
}

func (p *mergePart) Weight() int { return proto.MergeBytes(p.Merge) }

// Merge implements refstore.Store.
func (c *Client) Merge(ctx context.Context, merges ...refstore.Merge) []refstore.Merged {
	results, answered := slices.Repeat([]refstore.Merged{{Err: errUnanswered}}, len(merges)), make(chan *mergePart, len(merges))
	pending, parts := make(map[int]*shard, len(merges)), make([]mergePart, len(merges))
	send := func(p *mergePart) {
		s := c.shardOf(p.Family.Slot())
		if p.Partial && s.Unreachable() {
			results[p.place].Err = errDown
		} else if pending[p.place] = s; p.try == 0 {
			s.enqueueMerge(p)
		} else {
			time.AfterFunc(backoff(p.try), func() { s.enqueueMerge(p) })
		}
	}
	left := new(atomic.Bool)
	defer left.Store(true)
	for i, m := range merges {
		parts[i] = mergePart{Merge: m, place: i, answered: answered, left: left}
		send(&parts[i])
	}
	began, deadline, recheck := time.Now(), refstore.DeadlineOf(ctx).Begin(), time.NewTicker(recheckEvery)
	defer recheck.Stop()
	for len(pending) > 0 {
		select {
		case p := <-answered:
			s, isAwaited := pending[p.place]
			if !isAwaited {
				continue
			}
			delete(pending, p.place)
			var again bool
			if results[p.place], again = s.outcomeOf(p); again && time.Since(began) < s.Patience() {
				p.try++
				send(p)
			} else if p.err == nil {
				deadline.Answered()
			} else if s.Unreachable() {
				deadline.Failed()
			}
		case <-recheck.C:
			for place, s := range pending {
				if (merges[place].Partial || deadline.Passed()) && s.Unreachable() {
					results[place].Err = errDown
					delete(pending, place)
				}
			}
		case <-ctx.Done():
			for place := range pending {
				results[place].Err = conn.Unanswered(ctx)
			}
			return results
		}
	}
	return results
}

// outcomeOf also reports whether the merge is worth sending again.
func (s *shard) outcomeOf(p *mergePart) (_ refstore.Merged, again bool) {
	switch {
	case p.err != nil:
		return refstore.Merged{Err: s.markIfLate(p.err)}, false
	case p.answer.Verdict == proto.Moved:
		s.client.redirect(p.Family.Slot(), p.answer.Peer)
		return refstore.Merged{Err: errBetweenOwners}, true
	case p.answer.Verdict == proto.Busy:
		return refstore.Merged{Err: errTooManyReaders}, true
	case p.answer.PastShare:
		return refstore.Merged{Err: refstore.ErrPastShare}, false
	case p.answer.Verdict == proto.Conflict:
		return refstore.Merged{Held: p.answer.Held, Err: refstore.ErrSetFull}, false
	}
	return refstore.Merged{Held: p.answer.Held, Err: p.answer.Err(s.ID)}, false
}

func (s *shard) enqueueMerge(p *mergePart) {
	if !s.merges.AddUnhurried(p, s.merging.restOf(s.client.mergeRest(s.merges.Usual()))) {
		p.err = errTooManyReaders
		p.answered <- p
	}
}

func newMergeBatcher(s *shard) batch.Batcher[*mergePart] {
	return batch.Batcher[*mergePart]{
		MaxInFlight: batch.PipelineDepth, MaxWaiting: conn.MaxReaders, MaxWeight: mergeBytes, Start: batch.InBackground(s.merge),
		Abandoned: func(p *mergePart) bool { return p.left.Load() },
	}
}

// merge makes one trip for all the parts.
func (s *shard) merge(parts []*mergePart) {
	request := make(proto.MergeRequest, len(parts))
	for i, p := range parts {
		request[i] = p.Merge
	}
	var reply proto.MergeReply
	body := message.Append(make([]byte, 0, usualMergeBytes*len(parts)), request.Fields)
	err := s.Call(context.Background(), proto.MethodMerge, body, reply.Fields)
	if err == nil && len(reply) != len(parts) {
		err = message.ErrMalformed
	}
	for i, p := range parts {
		if p.err = err; err == nil {
			p.answer = reply[i]
		}
		p.answered <- p
	}
}
