package conn

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/timeouts"
)

// Local is a shard's replica on this node, as far as it can be used without a call.
type Local interface {
	Addr() string
	CurrentTerm() proto.MemberTerm
	// ReadLocal returns some state that a key has had, if the replica can tell at once.
	ReadLocal(refstore.Key) (refstore.Entry, bool)
}

// Attach makes a replica the shard's local one, until detach is called.
func (s *Shard) Attach(replica Local) (detach func()) {
	s.local.Store(&replica)
	return func() { s.local.CompareAndSwap(&replica, nil) }
}

// Local returns the shard's replica on this node, or nil.
func (s *Shard) Local() Local {
	if replica := s.local.Load(); replica != nil {
		return *replica
	}
	return nil
}

// Shard is one node's connection to a shard. It keeps a target, which is the member to call.
//
// A call that fails without effect drops the target. A call that is merely slow keeps it, but starts a search in
// the background, which probes all the members at once (search.go). All the calls that are waiting share one
// search. If the search finds that another member has taken over, the slow call is abandoned and, if it is
// idempotent, sent there.
type Shard struct {
	ID    cluster.ShardID
	Pool  *Pool
	local atomic.Pointer[Local]
	// seen is the last sighting, and led the last by a leader.
	seen, led atomic.Pointer[Sighting]
	// firstFollower picks the follower that is asked for its term.
	firstFollower atomic.Uint32
	waits         waits

	mu sync.Mutex
	// target is the address of the member to call, if one is known to answer.
	target      string
	targetLeads bool
	// description is Describe's, for as long as the target is described.
	description, described string
	// search is closed when the search for a target ends, and nil if there is none.
	search   chan struct{}
	searched time.Time
	// lost is when a search first failed, if the last one did, and why is that one's reason.
	lost time.Time
	why  error
	// failing is when an unbroken run of failed searches began, and wanted is when a call last waited for one.
	failing, wanted time.Time
	// leaderless is since when, in that run, the members have answered pings and refused probes.
	leaderless time.Time
}

// A Sighting says that a shard had reached a place by some time.
type Sighting struct {
	Shard cluster.ShardID
	proto.Place
	Committed proto.Entry
	At        time.Time
	// leader is the address of the member that said so, if that leads.
	leader string
}

// LastSeen returns what the shard's last reply said, or nil if there has been none.
func (s *Shard) LastSeen() *Sighting { return s.seen.Load() }

// Call repeats an idempotent call until some member answers it, and decodes the answer into reply.
func (s *Shard) Call(ctx context.Context, m proto.Method, body []byte, reply message.Fields) error {
	ctx, cancel := timeouts.WithLimit(ctx, timeouts.ShardCall, func() time.Duration { return s.patienceFor(m) })
	defer cancel()
	return s.Repeat(ctx, m, body, reply)
}

// Repeat is Call for a caller whose context ends no later than the shard's Patience does.
func (s *Shard) Repeat(ctx context.Context, m proto.Method, body []byte, reply message.Fields) error {
	if !m.Bulk {
		defer s.Await().End()
	}
	for {
		addr, err := s.Locate(ctx)
		if err != nil {
			return err
		}
		err = s.Try(ctx, addr, m, body, reply)
		if err == nil {
			refstore.DeadlineOf(ctx).Answered()
		}
		if mayResend := Undone(err) || errors.Is(err, rpc.ErrNoReply); err == nil || !mayResend {
			return err
		}
	}
}

// Undone reports whether a call certainly had no effect, and might at another member.
func Undone(err error) bool { return errors.Is(err, rpc.ErrNotSent) || errors.Is(err, proto.ErrNotNow) }

// Try makes a call once. It gives up on the member as soon as another is found to have taken over.
func (s *Shard) Try(ctx context.Context, addr string, m proto.Method, body []byte, reply message.Fields) error {
	attempt, stop := s.UntilReplaced(ctx, addr, m)
	defer stop()
	send := s.Send
	if m.Linearizable && !s.leavesTermsToLeader(m) {
		send = s.SendAndConfirm
	}
	leads, err := send(attempt, addr, m, body, reply)
	isUnanswered := Undone(err) || errors.Is(err, rpc.ErrNoReply)
	switch {
	case err == nil && !leads:
		s.SeekLeader()
	case ctx.Err() == nil && isUnanswered:
		s.drop(addr, err)
	}
	return err
}

// leavesTermsToLeader reports whether a call is to take a second trip, which the leader's callers all share, in place of a call for
// terms of its own. A member of the shard has a term for nothing.
func (s *Shard) leavesTermsToLeader(m proto.Method) bool {
	return m.LeaderConfirms || !m.CallerConfirms && s.Local() == nil && s.Pool.Crowded()
}

var errDeposed = fmt.Errorf("%w: it no longer leads", proto.ErrNotNow)

// SendAndConfirm makes a linearizable call in one round trip: it asks followers for their terms while the
// leader answers. If they do not confirm the leader's claim, the answer is never looked at.
func (s *Shard) SendAndConfirm(
	ctx context.Context, addr string, m proto.Method, body []byte, reply message.Fields,
) (bool, error) {
	poll := s.PollFollowers(addr)
	if poll == nil {
		return s.Send(ctx, addr, m, body, reply)
	}
	answer, h, err := s.exchange(ctx, addr, m, proto.Request{Shard: s.ID, Body: body, Confirms: true})
	switch {
	case err != nil:
		return false, err
	case !h.Claim.Made() || poll.Confirms(ctx, h.Claim):
		return h.Leads, message.Decode(answer, reply)
	case h.Claim.OutdatedBy(poll.heard):
		return false, errDeposed
	}
	unconfirmedReads.Inc()
	return s.Send(ctx, addr, m, body, reply)
}

// Send makes a call, and leaves it to the member to pass any barrier that the call needs.
func (s *Shard) Send(ctx context.Context, addr string, m proto.Method, body []byte, reply message.Fields) (leads bool, _ error) {
	answer, h, err := s.exchange(ctx, addr, m, proto.Request{Shard: s.ID, Body: body})
	if err != nil {
		return false, err
	}
	return h.Leads, message.Decode(answer, reply)
}

// exchange sends a request, and opens the envelope of the reply.
func (s *Shard) exchange(
	ctx context.Context, addr string, m proto.Method, req proto.Request,
) (body []byte, h proto.Header, _ error) {
	call := s.Pool.Calls.Call
	if m.Bulk {
		call = s.Pool.Calls.CallBulk
	}
	encoded, err := call(ctx, addr, m.Name, message.Append(make([]byte, 0, len(req.Body)+32), req.Fields))
	if err != nil {
		return nil, h, err
	}
	if body, h, err = proto.Response(encoded).Open(); err == nil {
		s.Pool.Learn(h.Epoch, h.Policy)
		s.Pool.Allowance.Earn()
		seen := &Sighting{Shard: s.ID, Place: h.Reached, Committed: h.Committed, At: time.Now()}
		if h.Leads {
			seen.leader = addr
			s.led.Store(seen)
		}
		s.seen.Store(seen)
	}
	return body, h, err
}

// Page makes a call whose answer is a page.
func (s *Shard) Page(ctx context.Context, m proto.Method, body []byte) (*proto.Page, error) {
	p := new(proto.Page)
	if err := s.Call(ctx, m, body, p.Fields); err != nil {
		return nil, err
	}
	return p, nil
}

// Report reads the shard's slot table, as of now.
func (s *Shard) Report(ctx context.Context) (proto.Report, error) {
	return s.AskForReport(ctx, proto.MethodReport, nil)
}

// AskForReport makes a call whose answer is a slot table.
func (s *Shard) AskForReport(ctx context.Context, m proto.Method, body []byte) (_ proto.Report, err error) {
	var reply proto.ReportReply
	if err = s.Call(ctx, m, body, reply.Fields); err == nil {
		reply.Table, err = proto.DecodeTable(reply.Stored)
	}
	return reply.Report, err
}

// Unanswered is the error for a call whose caller has stopped waiting.
func Unanswered(ctx context.Context) error {
	return fmt.Errorf("%w: %w", refstore.ErrUnavailable, ctx.Err())
}

// overloadedQueueing is how long most peers' replies queue in a cluster that has far more work than cores.
const overloadedQueueing = 40 * time.Millisecond

// overloadedError says that a shard ran out of time in such a cluster, though its members answer.
type overloadedError cluster.ShardID

func (e overloadedError) Error() string {
	return fmt.Sprintf("shard %d is overloaded", cluster.ShardID(e))
}

func (overloadedError) Unwrap() []error { return []error{admit.ErrOverloaded, refstore.ErrUnavailable} }

// unavailable is the error for a call that ran out of time.
func (s *Shard) unavailable(ctx context.Context) error {
	if errors.Is(ctx.Err(), context.Canceled) {
		return Unanswered(ctx)
	}
	if s.Patience() > timeouts.ShardCall && s.Pool.Calls.Queueing() >= overloadedQueueing {
		return overloadedError(s.ID)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.why == nil {
		return fmt.Errorf("%w: shard %d did not answer in time", refstore.ErrUnavailable, s.ID)
	}
	// The reason is quoted and not wrapped, for it is not about this call.
	return fmt.Errorf("%w: shard %d: %s", refstore.ErrUnavailable, s.ID, s.why.Error())
}
