package shards

import (
	"cmp"
	"context"
	"errors"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/stack"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// A partial listing waits out an election, but hardly waits for a shard that has been down for longer.
const minPartialWait = 25 * time.Millisecond

// partialResult is one shard's answer to a question about all slots.
type partialResult struct {
	shard *shard
	page  *proto.Page
	err   error
	// slots are those of the page that no other shard's result accounts for.
	slots cluster.SlotSet
}

// gather is scatter-gather: it asks every shard, until their answers account for every slot of a range. ask must
// not block, and must send one result. A slot that migrates meanwhile may be in two answers, and then either will
// do. If it is in none, all the shards are asked again.
func (c *Client) gather(ctx context.Context, r refstore.Range, ask func(*shard, chan<- partialResult)) ([]partialResult, error) {
	limit := timeouts.Stretched(timeouts.ShardCall)
	if leavesOutSlow(r) {
		limit = timeouts.Partial
	}
	deadline := time.Now().Add(limit)
	for try := 1; ; try++ {
		results, complete, err := c.gatherOnce(ctx, r, c.shardsToAsk(r, try), deadline, ask)
		if complete {
			return results, nil
		}
		if err == nil && time.Now().Before(deadline) && wait.For(ctx, backoff(try+1)) {
			continue
		}
		if leavesOutSlow(r) || r.Partial && !errors.Is(err, admit.ErrOverloaded) {
			return results, refstore.ErrPartial
		}
		if err == nil {
			err = errBetweenOwners
		}
		return nil, err
	}
}

// leavesOutSlow is false of a range that is asked for all the time. Each of its many callers would ask the slow shard by other means.
func leavesOutSlow(r refstore.Range) bool { return r.Partial && !r.Cached }

// shardsToAsk are all of them, except at the first try for a range that lies in one slot.
func (c *Client) shardsToAsk(r refstore.Range, try int) map[*shard]bool {
	if slot, confined := r.Slot(); confined && try == 1 {
		return map[*shard]bool{c.shardOf(slot): true}
	}
	all := map[*shard]bool{}
	for id := range c.Catalog.State().Shards {
		all[c.shard(id)] = true
	}
	return all
}

func (c *Client) gatherOnce(
	ctx context.Context, r refstore.Range, waiting map[*shard]bool, deadline time.Time, ask func(*shard, chan<- partialResult),
) (results []partialResult, complete bool, err error) {
	answers := make(chan partialResult, len(waiting))
	for s := range waiting {
		if r.Partial && c.Down(s.ID) { // It would get the calls of every gateway just as it came back.
			answers <- partialResult{shard: s, err: errDown}
		} else {
			ask(s, answers)
		}
	}
	covered, recheck := slotsOutside(r), minPartialWait
	for len(waiting) > 0 && covered.Len() < cluster.Slots {
		var timeout <-chan time.Time
		if leavesOutSlow(r) {
			timeout = time.After(partialWait(waiting, deadline))
		} else if r.Partial {
			timeout = time.After(recheck)
		}
		select {
		case a := <-answers:
			delete(waiting, a.shard)
			if a.err != nil {
				if !errors.Is(err, admit.ErrOverloaded) {
					err = a.err
				}
				if r.Partial {
					err = a.shard.markIfLate(err)
				}
				continue
			}
			a.slots = covered.AddAll(&a.page.Slots)
			results = append(results, a)
		case <-timeout:
			if leavesOutSlow(r) || c.areAllDown(waiting) {
				return results, false, cmp.Or(err, errUnanswered)
			}
			recheck = min(2*recheck, timeouts.Failover/2)
		case <-ctx.Done():
			return results, false, c.markIfNoneDown(conn.Unanswered(ctx))
		}
	}
	return results, covered.Len() == cluster.Slots, err
}

func (c *Client) areAllDown(shards map[*shard]bool) bool {
	for s := range shards {
		if !c.Down(s.ID) {
			return false
		}
	}
	return true
}

// slotsOutside returns the slots that can hold no key of a range, whose shards need not be up.
func slotsOutside(r refstore.Range) (outside cluster.SlotSet) {
	if only, confined := r.Slot(); confined {
		for slot := range cluster.Slot(cluster.Slots) {
			if slot != only {
				outside.Add(slot)
			}
		}
	}
	return outside
}

func partialWait(waiting map[*shard]bool, deadline time.Time) time.Duration {
	wait := minPartialWait
	for s := range waiting {
		wait = max(wait, min(time.Until(deadline), timeouts.Partial-s.DownFor()))
	}
	return wait
}

// Raise implements refstore.Store. Watermarks go with a slot when it migrates, so it is enough that each
// slot was raised at the shard that then owned it.
func (c *Client) Raise(ctx context.Context, watermark refstore.Fence) error {
	_, err := c.askAll(ctx, proto.MethodRaise, message.Encode((&proto.RaiseRequest{Watermark: watermark}).Fields))
	c.Learn(watermark.Highest(), watermark.Policy)
	return err
}

// askAll makes the same call to every shard, until their answers account for every slot.
func (c *Client) askAll(ctx context.Context, m proto.Method, body []byte) ([]partialResult, error) {
	return c.askEach(ctx, func(ctx context.Context, s *shard) (*proto.Page, error) { return s.Page(ctx, m, body) })
}

// askEach is askAll for a question that may take several calls.
func (c *Client) askEach(ctx context.Context, ask func(context.Context, *shard) (*proto.Page, error)) ([]partialResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return c.gather(ctx, refstore.Range{}, func(s *shard, answers chan<- partialResult) {
		s.answerPart(answers, func() (*proto.Page, error) { return ask(ctx, s) })
	})
}

func (s *shard) askForPart(ctx context.Context, m proto.Method, body []byte, answers chan<- partialResult) {
	s.answerPart(answers, func() (*proto.Page, error) { return s.Page(ctx, m, body) })
}

// answerPart asks in the background.
func (s *shard) answerPart(answers chan<- partialResult, ask func() (*proto.Page, error)) {
	stack.Go(func() {
		answer := partialResult{shard: s}
		defer func() { answers <- answer }()
		defer panics.Catch(&answer.err)
		answer.page, answer.err = ask()
	})
}
