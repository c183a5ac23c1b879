package replica

import (
	"slices"
	"sync"
	"sync/atomic"

	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

// mergeCall is one request's merges.
type mergeCall struct {
	merges proto.MergeRequest
	reply  proto.MergeReply
	// planned is sent the proposal on which the reply stands, once that has ended.
	planned chan *proposal
	// left is set once the caller waits no more.
	left atomic.Bool
}

func (c *mergeCall) touches(sets map[refstore.Set]bool) bool {
	return len(sets) > 0 && slices.ContainsFunc(c.merges, func(m refstore.Merge) bool { return sets[m.Set] })
}

func (c *mergeCall) addSetsTo(sets map[refstore.Set]bool) {
	for _, m := range c.merges {
		sets[m.Set] = true
	}
}

// mergeQueue has the calls that wait for a log entry. A set is in one entry at a time, since the next merge is planned from what
// that leaves. Calls get each set in the order of their coming, so none waits for ever.
type mergeQueue struct {
	mu      sync.Mutex
	waiting []*mergeCall
	taken   map[refstore.Set]bool
	// isCalled is set from when the queue calls for an entry until that entry takes from it.
	isCalled bool
}

// add reports false if too many wait (I7).
func (q *mergeQueue) add(call *mergeCall) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) >= maxShardWriters {
		return false
	}
	q.waiting = append(q.waiting, call)
	return true
}

// callFor calls ask, unless no call waits or an entry has been asked for already. That reports whether it has got one.
func (q *mergeQueue) callFor(ask func() bool) {
	q.mu.Lock()
	isDue := len(q.waiting) > 0 && !q.isCalled
	q.isCalled = q.isCalled || isDue
	q.mu.Unlock()
	if isDue && !ask() {
		q.take(0, true)
	}
}

// take removes the oldest calls whose sets are free, from among about so many merges. The sets are then taken until release.
func (q *mergeQueue) take(merges int, wasCalled bool) (calls []*mergeCall) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.isCalled = q.isCalled && !wasCalled
	awaited := map[refstore.Set]bool{}
	q.waiting = slices.DeleteFunc(q.waiting, func(call *mergeCall) bool {
		if hasLeft := call.left.Load(); hasLeft || merges <= 0 {
			return hasLeft
		}
		merges -= len(call.merges)
		if call.touches(q.taken) || call.touches(awaited) {
			call.addSetsTo(awaited)
			return false
		}
		calls = append(calls, call)
		return true
	})
	for _, call := range calls {
		call.addSetsTo(q.taken)
	}
	return calls
}

func (q *mergeQueue) release(calls []*mergeCall) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, call := range calls {
		for _, m := range call.merges {
			delete(q.taken, m.Set)
		}
	}
}
