package admit

import (
	"context"
	"time"
)

// Fair queueing is not enough against a caller whose requests are slow to finish: once they hold every permit, the
// others wait for one of those requests to end. So a wide queue keeps a reserve of permits. It opens while one
// caller, the hog, holds over half of the ordinary permits, and only to the others. A hog may fill an idle node, and
// still no one else waits for it.
//
// The other users of a hog's credential get only half of the reserve, since the hog can invent user names.
const (
	permitsPerReservePermit = 4
	// minWidePermits is the fewest permits that a queue with a reserve has.
	minWidePermits = 32
)

// reserve knows who holds the permits of a wide queue, and so to whom its extra permits are open.
type reserve struct {
	credentials holders[string]
	users       holders[Caller]
	// inUse counts the permits that have been taken from the reserve.
	inUse int
}

// holders counts permits by holder, and knows the one that has over half, if there is one.
type holders[H comparable] struct {
	permits map[H]int
	hog     H
	hogged  bool
}

func (h *holders[H]) add(holder H, change, queuePermits int) {
	if h.permits == nil {
		h.permits = map[H]int{}
	}
	held := h.permits[holder] + change
	if held == 0 {
		delete(h.permits, holder)
	} else {
		h.permits[holder] = held
	}
	if over := held > queuePermits/2; over || h.hog == holder {
		h.hog, h.hogged = holder, over
	}
}

func (h *holders[H]) heldByHog() int {
	if !h.hogged {
		return 0
	}
	return h.permits[h.hog]
}

func (h *holders[H]) crowdsOut(other H) bool { return h.hogged && h.hog != other }

// add notes that a caller has taken or returned one of a queue's own permits.
func (s *reserve) add(who Caller, change, queuePermits int) {
	if queuePermits >= minWidePermits {
		s.credentials.add(who.Credential, change, queuePermits)
		s.users.add(who, change, queuePermits)
	}
}

// isOpenTo reports whether a caller who has found the queue full may enter all the same.
func (s *reserve) isOpenTo(who Caller, queuePermits int) bool {
	open := 0
	switch {
	case s.credentials.crowdsOut(who.Credential):
		open = queuePermits / permitsPerReservePermit
	case s.users.crowdsOut(who):
		open = queuePermits / permitsPerReservePermit / 2
	}
	return s.inUse < open
}

const restingCrowd = 8

// A CappedQueue is for long work, and has too few permits to keep a reserve. Instead it caps how many of them one
// credential may hold.
type CappedQueue struct {
	all, each *Queues[string]
	stage     Stage
}

// NewCappedQueue returns a CappedQueue whose metrics are labelled name and credential_name. The stage says how long
// its callers wait.
func NewCappedQueue(name string, stage Stage, permits, credentialPermits, maxWaiting int) *CappedQueue {
	all, each := NewQueues[string](name, permits, maxWaiting), NewQueues[string]("credential_"+name, credentialPermits, maxWaiting)
	return &CappedQueue{all, each, stage}
}

// Enter waits for a permit. Unless it fails, the caller must call leave, once.
func (s *CappedQueue) Enter(ctx context.Context, who Caller) (leave func(), _ error) {
	leaveToRest, err := s.EnterToRest(ctx, who)
	if err != nil {
		return nil, err
	}
	return func() { leaveToRest(0) }, nil
}

// EnterToRest is Enter, but the credential gets its permit back only after a rest. Others may have it meanwhile.
// The rest is for a crowd: it is shorter if fewer than restingCrowd of the credential wait, and none if no one does.
func (s *CappedQueue) EnterToRest(ctx context.Context, who Caller) (leave func(rest time.Duration), _ error) {
	leaveOwn, err := s.each.Enter(ctx, who.Credential, who, s.stage)
	if err != nil {
		return nil, err
	}
	leaveAll, err := s.all.Enter(ctx, "", who, s.stage)
	if err != nil {
		leaveOwn()
		return nil, err
	}
	return func(rest time.Duration) {
		leaveAll()
		if rest = rest * time.Duration(min(s.each.Waiting(who.Credential), restingCrowd)) / restingCrowd; rest > 0 {
			time.AfterFunc(rest, leaveOwn)
		} else {
			leaveOwn()
		}
	}, nil
}
