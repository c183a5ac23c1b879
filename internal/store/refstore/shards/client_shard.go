package shards

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
)

// stallDelay is how long a call may go unanswered before the other members are asked whether they can
// do better. A false alarm costs three empty reads.
const stallDelay = 100 * time.Millisecond

// shard is a client's dealings with one shard.
type shard struct {
	id     cluster.ShardID
	client *Client
	// local is the shard's replica on this node, if there is one.
	local atomic.Pointer[replica]
	reads batcher[*readPart]
	// firstFollower picks the one that is asked for its term.
	firstFollower atomic.Uint32
	// While the shard has relays, reads of shared lines go by relayed. The two are apart because a relay's
	// own trip must never queue behind one that waits for another relay.
	relays  atomic.Pointer[relays]
	relayed batcher[*readPart]

	mu sync.Mutex
	// target is the address of the member to call, if one is known to answer.
	target      string
	targetLeads bool
	// search is closed when the search for a target ends, and nil if there is none.
	search   chan struct{}
	searched time.Time
	// lost is when a search first failed, if the last one did, and why is that one's reason.
	lost time.Time
	why  error
	// failing is when an unbroken run of failed searches began, and wanted is when a call last waited for one.
	failing, wanted time.Time
	mirrors         map[refstore.Range]*mirror
	feeds           map[refstore.Range]*feed
}

func newShard(c *Client, id cluster.ShardID) *shard {
	s := &shard{id: id, client: c, mirrors: map[refstore.Range]*mirror{}, feeds: map[refstore.Range]*feed{}}
	s.reads, s.relayed = newReadBatcher(s.ask), newReadBatcher(s.askByRelay)
	s.firstFollower.Store(rand.Uint32N(1 << 16))
	return s
}

// call repeats an idempotent call until some member answers it, and decodes the answer into reply.
func (s *shard) call(ctx context.Context, m method, body []byte, reply message.Fields) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		addr, err := s.locate(ctx)
		if err != nil {
			return err
		}
		err = s.try(ctx, addr, m, body, reply)
		if err == nil || !undone(err) && !errors.Is(err, rpc.ErrNoReply) {
			return err
		}
	}
}

// undone reports whether a call certainly had no effect, and might at another member.
func undone(err error) bool { return errors.Is(err, rpc.ErrNotSent) || errors.Is(err, errNotNow) }

// try makes a call once. It gives up on the member as soon as another is found to have taken over.
func (s *shard) try(ctx context.Context, addr string, m method, body []byte, reply message.Fields) error {
	attempt, abandon := context.WithCancel(ctx)
	defer abandon()
	defer time.AfterFunc(m.poll+stallDelay, func() {
		if !s.awaitTakeover(attempt, addr) {
			return
		}
		if m.once {
			s.outwait(attempt, addr)
		}
		abandon()
	}).Stop()
	send := s.send
	if m.linearizable {
		send = s.sendAndConfirm
	}
	leads, err := send(attempt, addr, m, body, reply)
	switch {
	case err == nil && !leads:
		s.seekLeader()
	case ctx.Err() == nil && (undone(err) || errors.Is(err, rpc.ErrNoReply)):
		s.drop(addr, err)
	}
	return err
}

var errDeposed = fmt.Errorf("%w: it no longer leads", errNotNow)

// sendAndConfirm makes a linearizable call in one round trip: it asks followers for their terms while the
// leader answers. If they do not confirm the leader's claim, the answer is never looked at.
func (s *shard) sendAndConfirm(ctx context.Context, addr string, m method, body []byte, reply message.Fields) (bool, error) {
	poll := s.pollFollowers(addr)
	if poll == nil {
		return s.send(ctx, addr, m, body, reply)
	}
	answer, h, err := s.exchange(ctx, addr, m, request{shard: s.id, body: body, confirms: true})
	switch {
	case err != nil:
		return false, err
	case !h.claim.made() || poll.confirms(ctx, h.claim):
		return h.leads, message.Decode(answer, reply)
	case h.claim.outdatedBy(poll.heard):
		return false, errDeposed
	}
	unconfirmedReads.Inc()
	return s.send(ctx, addr, m, body, reply)
}

// send makes a call, and leaves it to the member to pass any barrier that the call needs.
func (s *shard) send(ctx context.Context, addr string, m method, body []byte, reply message.Fields) (leads bool, _ error) {
	answer, h, err := s.exchange(ctx, addr, m, request{shard: s.id, body: body})
	if err != nil {
		return false, err
	}
	return h.leads, message.Decode(answer, reply)
}

// exchange sends a request, and opens the envelope of the reply.
func (s *shard) exchange(ctx context.Context, addr string, m method, req request) (body []byte, h heading, _ error) {
	call := s.client.calls.Call
	if m.bulk {
		call = s.client.calls.CallBulk
	}
	encoded, err := call(ctx, addr, m.name, message.Append(make([]byte, 0, len(req.body)+32), req.fields))
	if err != nil {
		return nil, h, err
	}
	if body, h, err = response(encoded).open(); err == nil {
		s.client.learn(h.epoch, h.policy)
	}
	return body, h, err
}

func (s *shard) page(ctx context.Context, m method, body []byte) (*page, error) {
	p := new(page)
	if err := s.call(ctx, m, body, p.fields); err != nil {
		return nil, err
	}
	return p, nil
}

func (s *shard) report(ctx context.Context) (report, error) {
	return s.askForReport(ctx, methodReport, nil)
}

func (s *shard) askForReport(ctx context.Context, m method, body []byte) (_ report, err error) {
	var reply reportReply
	if err = s.call(ctx, m, body, reply.fields); err == nil {
		reply.table, err = decodeTable(reply.stored)
	}
	return reply.report, err
}

// unanswered is the error for a call whose caller has stopped waiting.
func unanswered(ctx context.Context) error {
	return fmt.Errorf("%w: %w", refstore.ErrUnavailable, ctx.Err())
}

// unavailable is the error for a call that ran out of time.
func (s *shard) unavailable(ctx context.Context) error {
	if errors.Is(ctx.Err(), context.Canceled) {
		return unanswered(ctx)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.why == nil {
		return fmt.Errorf("%w: shard %d did not answer in time", refstore.ErrUnavailable, s.id)
	}
	// The reason is quoted and not wrapped, for it is not about this call.
	return fmt.Errorf("%w: shard %d: %s", refstore.ErrUnavailable, s.id, s.why.Error())
}
