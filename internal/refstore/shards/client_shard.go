package shards

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/message"
	"coppice.dev/coppice/internal/refstore"
	"coppice.dev/coppice/internal/rpc"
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
	// While the shard asks for a gap, reads of shared lines go by paced.
	gap   atomic.Int64
	paced batcher[*readPart]
	// While the shard has relays, they go by relayed. The two are apart because a relay's own trip must
	// never queue behind one that waits for another relay.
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
	s.reads = batcher[*readPart]{
		lanes: readLanes, laneGap: readGap, maxWaiting: maxReaders, maxWeight: readKeys, work: s.read,
	}
	s.relayed = batcher[*readPart]{
		lanes: readLanes, laneGap: readGap, maxWaiting: maxReaders, maxWeight: readKeys, work: s.readByRelay,
	}
	s.paced = batcher[*readPart]{lanes: 1, maxWaiting: maxReaders, maxWeight: maxReaders, work: s.readAndRest}
	return s
}

// call repeats an idempotent call until some member answers it, and decodes the answer into reply.
func (s *shard) call(ctx context.Context, m method, body []byte, reply message.Fields) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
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
	leads, err := s.send(attempt, addr, m, body, reply)
	switch {
	case err == nil && !leads:
		s.seekLeader()
	case ctx.Err() == nil && (undone(err) || errors.Is(err, rpc.ErrNoReply)):
		s.drop(addr, err)
	}
	return err
}

func (s *shard) send(ctx context.Context, addr string, m method, body []byte, reply message.Fields) (leads bool, _ error) {
	req := request{shard: s.id, body: body}
	if r := s.local.Load(); m.witnessed && r != nil && !r.leads() {
		req.witness = r.testify()
	}
	call := s.client.calls.Call
	if m.bulk {
		call = s.client.calls.CallBulk
	}
	encoded, err := call(ctx, addr, m.name, message.Append(make([]byte, 0, len(body)+32), req.fields))
	if err != nil {
		return false, err
	}
	h, err := response(encoded).decode(reply)
	if err != nil {
		return false, err
	}
	s.client.learn(h.epoch, h.policy)
	s.gap.Store(int64(h.gap))
	return h.leads, nil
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
