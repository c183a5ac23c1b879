package conn

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/timeouts"
)

// A node judges a shard that keeps it waiting in one of three ways:
//
//	late          its members answer, though not yet this call     wait for it, and admit less; to give up is "overloaded"
//	down          they are silent, or have had no leader           a caller that has waited in vain may do without it
//	unreachable   it is down, and a search has found no one        do not even wait
//
// Lateness alone never makes it down. All that callers do without a shard costs the others more than asking it would have.

// Down reports whether most of a shard's members are dead or long silent, or have for a while said that they cannot answer.
func (p *Pool) Down(id cluster.ShardID) bool {
	s := p.Shard(id)
	lives := s.answersPings()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wanted = time.Now()
	return !lives || !s.leaderless.IsZero() && time.Since(s.leaderless) > timeouts.Stretched(timeouts.ShardDown)
}

// Unreachable reports whether a shard is not worth waiting for. Searches keep failing, and either most of its members are dead or
// long silent, or they have refused for as long as a call may wait. On slow machines one search can fail, and pings be late.
func (s *Shard) Unreachable() bool {
	s.mu.Lock()
	failing, leaderless := s.failing, s.leaderless
	if !failing.IsZero() {
		s.wanted = time.Now()
	}
	s.mu.Unlock()
	return !failing.IsZero() && (!s.answersPings() || !leaderless.IsZero() && time.Since(leaderless) > s.Patience())
}

// answersPings is false once most of the shard's members are dead or long silent.
func (s *Shard) answersPings() bool {
	state, living := s.Pool.Catalog.State(), 0
	members := state.Shards[s.ID].Members
	for _, member := range members {
		if s.Pool.Hears(state.Nodes[member].Addr) {
			living++
		}
	}
	return living > len(members)/2
}

// Hears is false once the node at addr is dead or long silent. A full link or a full machine is enough to make its pings late.
func (p *Pool) Hears(addr string) bool {
	return p.Calls.AliveWithin(addr, min(timeouts.Stretched(timeouts.ShardDown), timeouts.ShardCall))
}

// Patience is how long a call waits for the shard. That stretches under strain, unless most of its members are dead or long silent.
func (s *Shard) Patience() time.Duration {
	if stretched := timeouts.Stretched(timeouts.ShardCall); stretched > timeouts.ShardCall && s.answersPings() {
		return stretched
	}
	return timeouts.ShardCall
}

// patienceFor is Patience for one kind of call. A lengthy one has longer, for as long as the shard is up.
func (s *Shard) patienceFor(m proto.Method) time.Duration {
	if m.Lengthy && s.answersPings() && !s.Unreachable() {
		return LengthyPatience()
	}
	return s.Patience()
}

// LengthyPatience is the longest that any call waits for a shard.
func LengthyPatience() time.Duration { return 6 * timeouts.ShardCall }

// LateShards returns those for which some call of this node's has waited over timeouts.Stall, the latest first.
func (p *Pool) LateShards() (ids []cluster.ShardID) {
	var since map[cluster.ShardID]time.Time
	limit := time.Now().Add(-timeouts.Stall)
	for _, s := range p.shards.Range {
		if began := s.(*Shard).waits.oldest.Load(); began != nil && began.Before(limit) {
			if since == nil {
				since = map[cluster.ShardID]time.Time{}
			}
			since[s.(*Shard).ID], ids = *began, append(ids, s.(*Shard).ID)
		}
	}
	slices.SortFunc(ids, func(a, b cluster.ShardID) int { return cmp.Or(since[a].Compare(since[b]), cmp.Compare(a, b)) })
	return ids
}

// waits has a node's unanswered calls to a shard, in the order in which they began.
type waits struct {
	mu     sync.Mutex
	last   *Wait
	oldest atomic.Pointer[time.Time]
}

// Wait is one of those calls.
type Wait struct {
	among      *waits
	began      time.Time
	prev, next *Wait
	ended      bool
}

// Await counts a call that should be quick as unanswered, until its Wait ends.
func (s *Shard) Await() *Wait {
	all := &s.waits
	w := &Wait{among: all, began: time.Now()}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.link(all.last, w)
	all.link(w, nil)
	return w
}

// End may be called more than once.
func (w *Wait) End() {
	w.among.mu.Lock()
	defer w.among.mu.Unlock()
	if !w.ended {
		w.among.link(w.prev, w.next)
		w.prev, w.next, w.ended = nil, nil, true
	}
}

// link makes two neighbours, of which either may be an end of the list.
func (all *waits) link(prev, next *Wait) {
	if next != nil {
		next.prev = prev
	} else {
		all.last = prev
	}
	switch {
	case prev != nil:
		prev.next = next
	case next != nil:
		all.oldest.Store(&next.began)
	default:
		all.oldest.Store(nil)
	}
}
