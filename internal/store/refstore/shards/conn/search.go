package conn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// searchGap spaces the searches of one shard, and leaderGap those made while a follower answers.
	searchGap = 20 * time.Millisecond
	leaderGap = 250 * time.Millisecond
	// A search takes from the node's allowance as much as its calls do, once for each nodesPerCost that may be searching too.
	searchCalls, nodesPerCost, maxSearchCost = 3, 24, 15
	// outageTimeout is how long a call waits for a shard whose searches have all failed for longer than
	// proto.Timeout. It is a circuit breaker: a request may ask a shard several times, and holds a permit meanwhile.
	outageTimeout = 250 * time.Millisecond
)

// Locate returns the address of a member that can answer, and waits for one if none is known.
func (s *Shard) Locate(ctx context.Context) (string, error) {
	deadline, began := refstore.DeadlineOf(ctx).Begin(), time.Now()
	for ctx.Err() == nil {
		s.mu.Lock()
		if addr := s.target; addr != "" {
			s.mu.Unlock()
			return addr, nil
		}
		isOutage := !s.failing.IsZero() && time.Since(s.failing) > s.Patience()
		s.wanted = time.Now()
		search := s.startSearch()
		s.mu.Unlock()
		if isDue := isOutage && time.Since(began) >= outageTimeout || deadline.Passed(); isDue && s.Unreachable() {
			deadline.Failed()
			break
		}
		select {
		case <-search:
		case <-time.After(outageTimeout): // A search of silent members takes seconds.
		case <-ctx.Done():
		}
	}
	return "", s.unavailable(ctx)
}

// Leader returns the address of the member that is believed to lead. If there is none it returns "", and looks for one.
func (s *Shard) Leader() string {
	s.mu.Lock()
	addr, leads := s.target, s.targetLeads
	s.mu.Unlock()
	if addr == "" || !leads {
		s.SeekLeader()
		return ""
	}
	return addr
}

// Describe names the shard, and the member that its calls now go to.
func (s *Shard) Describe() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.description == "" || s.described != s.target {
		s.description, s.described = fmt.Sprintf("shard%d/%s", s.ID, s.target), s.target
	}
	return s.description
}

// UntilReplaced returns a context for a call to the member at addr. It ends once another is found to have taken over.
func (s *Shard) UntilReplaced(ctx context.Context, addr string, m proto.Method) (context.Context, context.CancelFunc) {
	return timeouts.Watch(ctx, m.Poll+timeouts.Stall+rpc.SlackPerQueueing*s.Pool.Calls.Queueing(), func(ctx context.Context) bool {
		replaced := s.awaitTakeover(ctx, addr)
		if replaced && m.Once {
			s.outwait(ctx, addr)
		}
		return replaced
	})
}

// awaitTakeover searches until a member other than the one at addr is the target, or ctx ends. A new
// leader takes over at once. A follower does only in time, for the leader may be just slow, and to
// abandon a swap is to make its outcome unknown.
//
// A search costs each member more than the call did, and in a large cluster no two calls share one. So a member that
// answers pings gets until timeouts.Failover, or every gateway would heap searches on whichever shard is busiest.
// Its search then draws on the node's allowance. So does that for one which the last search has only just found, though its pings are late.
func (s *Shard) awaitTakeover(ctx context.Context, addr string) bool {
	for began := time.Now(); ctx.Err() == nil; {
		alive, patience, pause := s.Pool.Calls.Alive(addr), timeouts.Stall, timeouts.Stall/4
		if alive {
			patience, pause = timeouts.Failover, min(pause+time.Since(began)/2, timeouts.Failover/2)
		}
		s.mu.Lock()
		other := s.target != addr && s.target != ""
		if other && (s.targetLeads || time.Since(began) > timeouts.Failover) {
			s.mu.Unlock()
			return true
		}
		unchecked := min(time.Since(s.searched), time.Since(began)+timeouts.Stall)
		needless := unchecked < patience || s.ledWithin(timeouts.Stall) == s.target
		isOnlyLate := alive || time.Since(s.searched) < timeouts.ShardDown && s.Pool.Hears(addr)
		if isOnlyLate && s.search == nil && !needless {
			needless = !s.Pool.maySearch()
		}
		if needless && s.target != "" {
			s.mu.Unlock()
			wait.For(ctx, pause)
			continue
		}
		search := s.startSearch()
		s.mu.Unlock()
		select {
		case <-search:
		case <-ctx.Done():
		}
	}
	return false
}

// maySearch is asked before a search that only lateness has prompted.
func (p *Pool) maySearch() bool {
	return p.Allowance.Spend(min(searchCalls*max(len(p.Catalog.State().Nodes)/nodesPerCost, 1), maxSearchCost))
}

// ledWithin returns the address of a member that has lately answered as the leader, or "". That one is merely busy, and to
// search for another, or to go through a follower, would only give it more to do.
func (s *Shard) ledWithin(span time.Duration) string {
	if led := s.led.Load(); led != nil && time.Since(led.At) < span {
		return led.leader
	}
	return ""
}

// outwait returns once the member at addr has stopped answering, or ctx ends. One that has lost the lead
// but still runs is about to learn what became of its swaps, and nobody else can always tell. One that was
// replaced for its silence has had its time to answer already.
func (s *Shard) outwait(ctx context.Context, addr string) {
	ctx, stop := rpc.WhileHealthy(ctx, s.Pool.Calls.Healthy, addr, 0)
	defer stop()
	for s.Pool.Calls.Healthy(addr) {
		brief, cancel := context.WithTimeout(ctx, timeouts.Liveness)
		_, err := s.Send(brief, addr, proto.MethodPing, nil, proto.Ignored)
		cancel()
		if err != nil || !wait.For(ctx, timeouts.Liveness) {
			return
		}
	}
}

// SeekLeader looks for a better target in the background.
func (s *Shard) SeekLeader() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.search != nil || time.Since(s.searched) <= leaderGap {
		return
	}
	isNews := s.target == "" || s.targetLeads && time.Since(s.searched) > timeouts.ShardDown
	if isNews || s.Pool.maySearch() {
		s.startSearch()
	}
}

// drop stops using a member that has failed a call.
func (s *Shard) drop(addr string, why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.target == addr {
		s.target, s.why = "", why
		s.led.Store(nil)
	}
}

// DownFor is how long the shard has been known not to answer.
func (s *Shard) DownFor() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lost.IsZero() {
		return 0
	}
	return time.Since(s.lost)
}

// startSearch returns the search under way, which it starts if need be. s.mu is held.
func (s *Shard) startSearch() <-chan struct{} {
	if s.search != nil {
		return s.search
	}
	s.search = make(chan struct{})
	time.AfterFunc(searchGap-time.Since(s.searched), func() {
		began := time.Now()
		found := s.probe()
		s.mu.Lock()
		defer s.mu.Unlock()
		if busy := s.busyLeader(found); busy != "" {
			found = finding{addr: busy, leads: true}
		}
		s.target, s.targetLeads, s.why, s.searched = found.addr, found.leads, found.err, time.Now()
		if found.err == nil {
			s.lost = time.Time{}
		} else if s.lost.IsZero() {
			s.lost = began
		}
		searches.WithLabelValues(found.kind()).Inc()
		close(s.search)
		s.search = nil
		// While calls are failing early, the searches go on without a gap, so that none misses the shard's return.
		if found.err == nil || time.Since(s.wanted) > timeouts.ShardCall {
			s.failing, s.leaderless = time.Time{}, time.Time{}
		} else {
			s.noteFailure(found, began)
			s.startSearch()
		}
	})
	return s.search
}

// noteFailure takes a search that found no one. Members that were silent, and are now only late, have not been leaderless.
func (s *Shard) noteFailure(found finding, began time.Time) {
	switch {
	case !found.refused || !s.answersPings():
		s.leaderless = time.Time{}
	case s.failing.IsZero():
		s.leaderless = began
	default:
		s.leaderless = cmp.Or(s.leaderless, time.Now())
	}
	s.failing = cmp.Or(s.failing, began)
}

// busyLeader returns the address of a leader that a search has passed over only because its answer was late, or "". s.mu is held.
func (s *Shard) busyLeader(found finding) string {
	switch found.kind() {
	case "follower":
		return s.ledWithin(timeouts.Failover)
	case "nobody":
		if s.target != "" && s.targetLeads && s.Pool.Hears(s.target) && s.answersPings() {
			return s.target // If it had refused the probe, it would have been dropped.
		}
	}
	return ""
}

// finding is a member's answer to a probe.
type finding struct {
	addr  string
	leads bool
	err   error
	// refused says that the error is not merely that time ran out.
	refused bool
}

func (f finding) kind() string {
	switch {
	case f.err != nil:
		return "nobody"
	case f.leads:
		return "leader"
	}
	return "follower"
}

// graceAfter is how long a leader has to answer once a follower has. Where all are late, its answer may be as late again.
func (s *Shard) graceAfter(took time.Duration, pending []string) time.Duration {
	if took > timeouts.Quorum && !slices.ContainsFunc(pending, func(addr string) bool { return !s.Pool.Hears(addr) }) {
		return took
	}
	return timeouts.LeaderGrace
}

// patienceForProbes waits for members that answer pings. To ask them again would only put the probes at the back of their queues.
func (s *Shard) patienceForProbes() time.Duration {
	if s.answersPings() {
		return s.Patience()
	}
	return timeouts.Search
}

// probe sends an empty read to every member. One that answers has just reached a quorum, and during
// an election the answers come the moment that it ends. A follower is chosen when this node cannot
// reach the leader and the follower can. A member that answers pings may be a busy leader, and is waited for.
func (s *Shard) probe() finding {
	ctx, cancel := timeouts.WithLimit(context.Background(), timeouts.Search, s.patienceForProbes)
	defer cancel()
	state := s.Pool.Catalog.State()
	var pending []string
	findings := make(chan finding, len(state.Shards[s.ID].Members))
	for _, id := range state.Shards[s.ID].Members {
		addr := state.Nodes[id].Addr
		pending = append(pending, addr)
		go func() {
			leads, err := s.Send(ctx, addr, proto.MethodRead, proto.EncodeQueries(nil), proto.Ignored)
			refused := err != nil && ctx.Err() == nil
			if refused {
				s.drop(addr, err)
			}
			findings <- finding{addr, leads, err, refused}
		}()
	}

	best := finding{err: errors.New("this node knows of no members")}
	var limit <-chan time.Time
	for began := time.Now(); len(pending) > 0; {
		select {
		case f := <-findings:
			pending = slices.DeleteFunc(pending, func(addr string) bool { return addr == f.addr })
			switch {
			case f.err == nil && f.leads:
				return f
			case f.err == nil && best.err != nil:
				best, limit = f, time.After(s.graceAfter(time.Since(began), pending))
			case best.err != nil:
				// A member that is silent must not keep the others from being asked again.
				best.err, best.refused = f.err, best.refused || f.refused
				if limit == nil && errors.Is(f.err, proto.ErrNotNow) {
					limit = time.After(timeouts.Stretched(timeouts.Quorum) / 2)
				}
			}
		case <-limit:
			mayBeBusy := best.err == nil && time.Since(began) < timeouts.Failover && slices.ContainsFunc(pending, s.Pool.Calls.Alive)
			if !mayBeBusy {
				return best
			}
			limit = time.After(timeouts.LeaderGrace)
		}
	}
	return best
}
