package quorum

import (
	"context"
	"runtime"
	"slices"
	"time"

	"coppice.dev/coppice/internal/wait"
)

// Raft replaces a leader that is silent, but keeps one that is only slow, and every write of the group
// then takes as long as that leader's worst link. So a leader compares itself with the others.
const (
	reachEvery, reachTimeout = 250 * time.Millisecond, 200 * time.Millisecond
	// unreached is what a measurement that timed out counts as.
	unreached = 2 * reachTimeout
	// A leader gives way if it needs slowReach to hear from a quorum, every time for slowFor, and the
	// others need a small part of that.
	slowReach, slowFactor, slowFor = 50 * time.Millisecond, 8, 500 * time.Millisecond
	// giveWayFor outlasts an election, and giveWayRest bounds the harm if slowness follows the lead.
	giveWayFor  = 3 * electionTicks * tickMs * time.Millisecond
	giveWayRest = 5 * time.Second
)

// giveWayIfSlow runs for as long as the engine does.
func (m *Member) giveWayIfSlow(ctx context.Context, e *engine) {
	for wait.For(ctx, reachEvery) {
		if e.leads() && m.outpaced(ctx, e) && e.leads() {
			m.log.Warn("this leader is slow to hear from its group, and gives way; check this node's network and load")
			// A hand-over needs two quick round trips, which is what is lacking. Silence needs none.
			e.PauseSending()
			wait.For(ctx, giveWayFor)
			e.ResumeSending()
			wait.For(ctx, giveWayRest)
		}
	}
}

// outpaced reports whether this member's links are slow, and a quorum without it is quick. It measures
// itself before, while and after the others do, or a busy spell that ended meanwhile would look like that.
func (m *Member) outpaced(ctx context.Context, e *engine) bool {
	began := time.Now()
	best, _ := m.reach(ctx, 0)
	if best < slowReach {
		return false
	}
	theirs := make(chan time.Duration, 1)
	go func(limit time.Duration) { theirs <- m.quickOther(ctx, e, limit) }(best / slowFactor)
	var waitForCPU time.Duration
	for last := false; !last; {
		last = len(theirs) > 0 && time.Since(began) >= slowFor
		took, _ := m.reach(ctx, 0)
		if best = min(best, took); best < slowReach || ctx.Err() != nil {
			return false
		}
		yielded := time.Now()
		runtime.Gosched()
		waitForCPU = max(waitForCPU, time.Since(yielded))
	}
	// A shortage of CPU would follow the lead, and an election add to it.
	return max(<-theirs, waitForCPU) < best/slowFactor
}

// quickOther returns the reach, without this member, of the first other voter whose reach is below limit.
// If there is none it returns unreached.
func (m *Member) quickOther(ctx context.Context, e *engine, limit time.Duration) time.Duration {
	// The answers come over the slow links too.
	ctx, cancel := context.WithTimeout(ctx, lastChanceTimeout)
	defer cancel()
	self := uint64(e.MemberID())
	others := slices.DeleteFunc(e.seats().Voters(), func(seat Seat) bool { return seat.ID == self })
	reaches := make(chan time.Duration, len(others))
	for _, seat := range others {
		go func() {
			theirs, err := ask[time.Duration](ctx, m.host.client, seat.Addr, m.group, methodReach, self)
			if err != nil {
				theirs = unreached
			}
			reaches <- theirs
		}()
	}
	for range others {
		if theirs := <-reaches; theirs < limit {
			return theirs
		}
	}
	return unreached
}

// reach is how long this member takes to hear from a quorum that serves, not counting one seat.
func (m *Member) reach(ctx context.Context, without uint64) (time.Duration, error) {
	e := m.engine.Load()
	if e == nil {
		return 0, errNotRunning
	}
	voters, began := e.seats().Voters(), time.Now()
	missing := voters.quorum()
	var addrs []string
	for _, seat := range voters {
		addrs = append(addrs, seat.Addr)
	}
	poll(ctx, m.host.client, m.group, addrs, reachTimeout, func(r Report) bool {
		votes := slices.ContainsFunc(voters, func(seat Seat) bool { return seat.ID == r.Seat })
		if votes && r.Seat != without && r.Phase == Serving && !r.Stopping {
			missing--
		}
		return missing == 0
	})
	if missing > 0 {
		return unreached, nil
	}
	return time.Since(began), nil
}
