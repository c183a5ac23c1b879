package admit

import (
	"container/list"
	"time"
)

// A burst and an overload both make a long queue, but a burst's soon stops growing. So the trend decides, and not the length:
//
//	short           first come, first served
//	long            the newest and the oldest by turns, so that a newcomer need not wait for a herd, and the herd is served whole
//	growing         the newest first, since the oldest may never be served
//	still growing   the queue stands, and New work that has waited for standingWait is refused
//
// Unforeseen work goes before New work. It is refused too, after unforeseenWait, if that has not been enough.
const (
	longQueue = 32
	// A queue grows in a trendSpan if more join it than are served, by over one in growthShare. That leaves out the noise of
	// clients who each wait for their last answer. It stands once it has grown in standingSpans in a row, or has
	// as often grown past its peak by one in peakShare, with pauses in which it did not fall by half.
	trendSpan                             = time.Second
	growthShare, peakShare, standingSpans = 16, 8, 3
	// A queue of fewer than minStanding costs little, however slowly it moves.
	minStanding = 256

	// A first request may cost nothing, so all that wait can be let in at once. What follows them is then the backlog of Begun work.
	standingWait, unforeseenWait, reviewInterval = 50 * time.Millisecond, time.Second, 25 * time.Millisecond
)

// backlog is the waiters of one queue, and their trend.
type backlog struct {
	fairQueue
	trend
	tookNewest bool
}

type trend struct {
	// So many have joined and been served in the span that began then, and it has grown in so many before that.
	began          time.Time
	joined, served int
	grownSpans     int
	// peak is its greatest length, which has risen in so many spans.
	peak, peakSpans int
	// upstream is how many waited in its subqueues at the last review.
	upstream int
	// shedAt is when the queue began to stand, or has last refused someone for that.
	shedAt time.Time
}

func (t *trend) grows() bool { return t.joined-t.served > t.served/growthShare+longQueue }

// lasts reports whether the queue stands, or soon may.
func (t *trend) lasts() bool { return t.grownSpans >= standingSpans-1 || t.stands() }

func (t *trend) stands() bool { return time.Since(t.shedAt) < trendSpan }

func (b *backlog) join(who Caller, stage Stage) *waiter {
	b.joined++
	return b.push(who, stage)
}

// next removes the waiter who is to be served next. There must be one.
func (b *backlog) next() *waiter {
	b.served++
	b.tookNewest = b.len > longQueue && (b.grows() || b.grownSpans > 0 || !b.tookNewest)
	return b.pop(b.tookNewest)
}

// review follows the trend, and refuses whom it must.
func (b *backlog) review(upstream int, refuse func(*waiter)) {
	b.joined += upstream - b.upstream
	b.upstream = upstream
	if now := time.Now(); now.Sub(b.began) >= trendSpan {
		next := trend{began: now, upstream: upstream, shedAt: b.shedAt}
		if b.grows() {
			next.grownSpans = b.grownSpans + 1
		}
		length := b.len + upstream
		isNewPeak := b.grows() && length > b.peak+b.peak/peakShare
		if isNewPeak {
			next.peak, next.peakSpans = length, b.peakSpans+1
		} else if length >= b.peak/2 {
			next.peak, next.peakSpans = b.peak, b.peakSpans
		}
		keepsGrowing := next.grownSpans >= standingSpans || isNewPeak && next.peakSpans >= standingSpans
		if keepsGrowing && length >= minStanding {
			next.shedAt = now
		}
		b.trend = next
	}
	b.shed(&b.sheddable, standingWait, refuse)
	b.shed(&b.unforeseen, unforeseenWait, refuse)
}

func (b *backlog) shed(byAge *list.List, after time.Duration, refuse func(*waiter)) {
	for w := oldestOf(byAge); w != nil && b.stands() && time.Since(w.joined) >= after; w = oldestOf(byAge) {
		b.shedAt = time.Now()
		refuse(w)
	}
}
