package admit

import "context"

// Taking turns is not enough against a caller whose requests are slow to finish: once they hold every slot,
// the others wait for one of those requests to end. So a wide lane keeps a reserve, which opens while one
// caller, the hog, holds over half of its slots, and only to the others. A hog may fill an idle node, and
// still no one else waits for it.
//
// The other users of a hog's credential get only half of the reserve, since the hog can invent user names.
const (
	slotsPerReserveSlot = 4
	// minWideSlots is the fewest slots that a lane with a reserve has.
	minWideSlots = 32
)

// shares knows who holds the slots of a wide lane.
type shares struct {
	credentials holders[string]
	users       holders[Caller]
	// reserved counts those who are in the reserve.
	reserved int
}

// holders counts slots by holder, and knows the one that has over half, if there is one.
type holders[H comparable] struct {
	slots  map[H]int
	hog    H
	hogged bool
}

func (h *holders[H]) add(holder H, change, laneSlots int) {
	if h.slots == nil {
		h.slots = map[H]int{}
	}
	held := h.slots[holder] + change
	if held == 0 {
		delete(h.slots, holder)
	} else {
		h.slots[holder] = held
	}
	if over := held > laneSlots/2; over || h.hog == holder {
		h.hog, h.hogged = holder, over
	}
}

func (h *holders[H]) heldByHog() int {
	if !h.hogged {
		return 0
	}
	return h.slots[h.hog]
}

func (h *holders[H]) crowdsOut(other H) bool { return h.hogged && h.hog != other }

// add notes that a caller has taken or left one of a lane's own slots.
func (s *shares) add(who Caller, change, laneSlots int) {
	if laneSlots >= minWideSlots {
		s.credentials.add(who.Credential, change, laneSlots)
		s.users.add(who, change, laneSlots)
	}
}

// takeReserve reports whether a caller who has found the lane full may enter all the same.
func (s *shares) takeReserve(who Caller, laneSlots int) bool {
	open := 0
	switch {
	case s.credentials.crowdsOut(who.Credential):
		open = laneSlots / slotsPerReserveSlot
	case s.users.crowdsOut(who):
		open = laneSlots / slotsPerReserveSlot / 2
	}
	if s.reserved >= open {
		return false
	}
	s.reserved++
	return true
}

// A Share is a lane for long work that is too narrow for a reserve. Instead, one credential may hold only some of its slots.
type Share struct{ all, each *Lanes[string] }

// NewShare returns a Share whose metrics are labelled name and credential_name.
func NewShare(name string, slots, credentialSlots, maxWaiting int) *Share {
	return &Share{NewLanes[string](name, slots, maxWaiting), NewLanes[string]("credential_"+name, credentialSlots, maxWaiting)}
}

// Enter waits for the caller's turn. Unless it fails, the caller must call leave, once.
func (s *Share) Enter(ctx context.Context, who Caller) (leave func(), _ error) {
	leaveOwn, err := s.each.Enter(ctx, who.Credential, who, Bulk)
	if err != nil {
		return nil, err
	}
	leaveAll, err := s.all.Enter(ctx, "", who, Bulk)
	if err != nil {
		leaveOwn()
		return nil, err
	}
	return func() {
		leaveAll()
		leaveOwn()
	}, nil
}
