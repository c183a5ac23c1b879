package shards

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/wait"
)

// A partial listing waits out an election, but hardly waits for a shard that has been down for longer.
const (
	partialTimeout = time.Second
	partialGlance  = 25 * time.Millisecond
)

// share is one shard's answer to a question about all slots.
type share struct {
	shard *shard
	page  *page
	err   error
	// slots are those of the page for which no other share answers.
	slots slotSet
}

// cover asks every shard, until their answers account for every slot of a range. ask must not block,
// and must send one share. A slot that moves meanwhile may be in two answers, and either will do, or in
// none, and then all are asked again.
func (c *Client) cover(ctx context.Context, r refstore.Range, ask func(*shard, chan<- share)) ([]share, error) {
	limit := timeout
	if r.Partial {
		limit = partialTimeout
	}
	deadline := time.Now().Add(limit)
	for try := 1; ; try++ {
		shares, whole, err := c.coverOnce(ctx, r, deadline, ask)
		if whole {
			return shares, nil
		}
		if err == nil && time.Now().Before(deadline) && wait.For(ctx, backoff(try+1)) {
			continue
		}
		if r.Partial {
			return shares, nil
		}
		if err == nil {
			err = errBetweenOwners
		}
		return nil, err
	}
}

func (c *Client) coverOnce(
	ctx context.Context, r refstore.Range, deadline time.Time, ask func(*shard, chan<- share),
) (shares []share, whole bool, err error) {
	waiting := map[*shard]bool{}
	for id := range c.catalog.State().Shards {
		waiting[c.shard(id)] = true
	}
	answers := make(chan share, len(waiting))
	for s := range waiting {
		ask(s, answers)
	}
	covered := slotsOutside(r)
	for len(waiting) > 0 && covered.len() < cluster.Slots {
		var timeout <-chan time.Time
		if r.Partial {
			timeout = time.After(partialWait(waiting, deadline))
		}
		select {
		case a := <-answers:
			delete(waiting, a.shard)
			if a.err != nil {
				err = a.err
				continue
			}
			a.slots = covered.claim(&a.page.slots)
			shares = append(shares, a)
		case <-timeout:
			return shares, false, errUnanswered
		case <-ctx.Done():
			return shares, false, unanswered(ctx)
		}
	}
	return shares, covered.len() == cluster.Slots, err
}

// slotsOutside returns the slots that can hold no key of a range, whose shards need not be up.
func slotsOutside(r refstore.Range) (outside slotSet) {
	if only, confined := r.Slot(); confined {
		for slot := range cluster.Slot(cluster.Slots) {
			if slot != only {
				outside.add(slot)
			}
		}
	}
	return outside
}

func partialWait(waiting map[*shard]bool, deadline time.Time) time.Duration {
	wait := partialGlance
	for s := range waiting {
		wait = max(wait, min(time.Until(deadline), partialTimeout-s.downFor()))
	}
	return wait
}

// Raise implements refstore.Store. Floors go with a slot when it moves, so it is enough that each
// slot was raised at the shard that then owned it.
func (c *Client) Raise(ctx context.Context, watermark refstore.Fence) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body := message.Encode((&raiseRequest{watermark}).fields)
	_, err := c.cover(ctx, refstore.Range{}, func(s *shard, answers chan<- share) {
		go s.share(ctx, methodRaise, body, answers)
	})
	c.learn(watermark.Highest(), watermark.Policy)
	return err
}

func (s *shard) share(ctx context.Context, m method, body []byte, answers chan<- share) {
	p, err := s.page(ctx, m, body)
	answers <- share{shard: s, page: p, err: err}
}
