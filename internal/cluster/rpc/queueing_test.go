package rpc

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyALastingRiseInLagIsQueueing(t *testing.T) {
	const ms = time.Millisecond
	rounds := func(lag time.Duration) []time.Duration { return slices.Repeat([]time.Duration{lag}, 2*queueingRounds) }
	for name, c := range map[string]struct {
		lags   []time.Duration
		queues bool
	}{
		"distant peers": {rounds(200 * ms), false},
		"one pause":     {append(rounds(ms), 5*time.Second), false},
		"full machines": {append(rounds(ms), rounds(30*ms)...), true},
		"a recovery":    {slices.Concat(rounds(ms), rounds(30*ms), rounds(ms)), false},
	} {
		var q queueing
		var now time.Duration
		for _, lag := range c.lags {
			now += healthRound
			q.add(lag, now)
		}
		if later := q.at(now + 2*queueingMemory); q.at(now) >= 10*ms != c.queues || later > 0 {
			t.Errorf("after %s the queueing is %v, and later %v", name, q.at(now), later)
		}
	}
}
