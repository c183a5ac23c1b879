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
		p := newPanel()
		for _, lag := range c.lags {
			p.rounds(1, lag, lag)
		}
		q, now := &p.queueing, p.now
		if later := q.at(now + 2*queueingMemory); q.at(now) >= 10*ms != c.queues || later > 0 {
			t.Errorf("after %s the queueing is %v, and later %v", name, q.at(now), later)
		}
	}
}

func TestFarPeersAreNoQueueingThoughNearOnesWereHeardFirst(t *testing.T) {
	p := newPanel()
	p.rounds(1, ms, 20*ms)
	p.rounds(3*queueingRounds, ms, 20*ms, 20*ms, 20*ms, 20*ms)
	if got := p.queueing.at(p.now); got > 0 {
		t.Errorf("every peer is as prompt as ever, and the queueing is %v", got)
	}
	p.rounds(3*queueingRounds, 16*ms, 35*ms, 35*ms, 35*ms, 35*ms)
	if got := p.queueing.at(p.now); got < 10*ms || got > 15*ms {
		t.Errorf("every peer is 15 ms late, and the queueing is %v", got)
	}
}

func TestALongerPathIsNoQueueingButALastingQueueIs(t *testing.T) {
	const us = time.Microsecond
	for name, c := range map[string]struct {
		waits       []time.Duration // of the replies in turn, one to a round
		least, most time.Duration
	}{
		"a longer path":                {[]time.Duration{21 * ms, 21200 * us, 22 * ms}, 0, ms},
		"full machines":                {[]time.Duration{4 * ms, 30 * ms, 45 * ms}, 20 * ms, 30 * ms},
		"a queue that is never absent": {[]time.Duration{15 * ms, 30 * ms, 45 * ms}, 24 * ms, 34 * ms},
	} {
		p := newPanel()
		p.rounds(100, ms, ms)
		for range 200 {
			for _, waited := range c.waits {
				p.rounds(1, waited, waited)
			}
		}
		if got := p.queueing.at(p.now); got < c.least || got > c.most {
			t.Errorf("after a minute of %s the queueing is %v", name, got)
		}
		p.rounds(3*queueingRounds, 60*ms, 60*ms)
		if got := p.queueing.at(p.now); got < 30*ms {
			t.Errorf("after %s and then a new queue, the queueing is %v", name, got)
		}
	}
}

func TestSlowDisksAreStrainOnlyIfMostPeersHaveThem(t *testing.T) {
	p := newPanel()
	p.now = uptime() + time.Hour // so that no pause of the test makes the rounds old
	p.reported = map[int]time.Duration{0: time.Minute}
	p.rounds(3*queueingRounds, ms, ms)
	if got := p.Strain().MachineLag; got > 0 {
		t.Errorf("with one slow disk of two, the lag is %v", got)
	}
	p.reported[1] = 300 * ms
	p.rounds(3*queueingRounds, ms, ms)
	if got := p.Strain().MachineLag; got < 250*ms || got > 300*ms {
		t.Errorf("with two slow disks, the lag is %v", got)
	}
}
