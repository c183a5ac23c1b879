package admit

import (
	"math"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/support/timeouts"
)

// A fixed number of permits bounds how much work is under way, but not how long it takes. On cores that are overloaded,
// admitted work would outlast the timeouts that mean "dead", and fail as if shards were down. So the number follows how
// long permits are held, as a congestion window does, and the backlog waits where it is served fairly or refused cleanly.
const (
	// Queues widen only while a permit is held for less than quickHold, on average over about holdSamples of them. If
	// permits are held for longer, the bottleneck is some shard or disk, and more callers would only add to its
	// backlog. No sample counts as more than longestHold, so that the few requests which wait for a dead shard do not
	// speak for the rest.
	quickHold, longestHold, holdSamples = 250 * time.Millisecond, time.Second, 256

	// While cores are short, a round in which each permit was held for over half of timeouts.Quorum narrows the queues,
	// from the number in use, by about narrowing, and a round of shorter holds widens them by about regrowth.
	// So they settle where one hold in five is slow.
	narrowing, regrowth = 1.0 / 2, 1.0 / 8
	leastShare          = 1.0 / 16
	// Queues begin to narrow only once firstShare of their permits are in use.
	firstShare = 3.0 / 8
	// Other nodes are short of cores if most replies are busyQueueing late, which is more than a network's jitter.
	busyQueueing = 10 * time.Millisecond
)

// width is what a queue has learned from its permits. Its subqueues only read it.
type width struct {
	meanHold atomic.Int64
	// withheld has the bits of a float: the share of the permits that is not given out.
	withheld atomic.Uint64
	// staysWide, if not nil, says that the queues are to have their widest number of permits, less those withheld.
	staysWide func() bool
	// queueing, if not nil, lets permits be withheld. It tells how late most peers' replies are.
	queueing func() time.Duration
}

func (w *width) share() float64 { return 1 - math.Float64frombits(w.withheld.Load()) }

// of returns how many of some permits are given out.
func (w *width) of(permits int) int { return int(math.Ceil(float64(permits) * w.share())) }

// hasSlack reports whether more callers would only overlap their waits.
func (w *width) hasSlack() bool {
	isQuick := w.meanHold.Load() < int64(quickHold) && !coresBusy.Load() && w.share() == 1
	return isQuick || w.staysWide != nil && w.staysWide()
}

// note learns from a permit that has come back, of a queue that has so many permits and had so many of them running.
func (w *width) note(hold time.Duration, running, permits int) {
	w.meanHold.Add((int64(min(hold, longestHold)) - w.meanHold.Load()) / holdSamples)
	isSlow, share := hold > timeouts.Quorum/2, w.share()
	inUse := float64(running) / float64(permits)
	mayChange := share < 1 || isSlow && inUse >= firstShare
	if !mayChange || w.queueing == nil {
		return
	}
	// Fewer callers would not hasten work that waits for a disk or a network, or that has hardly any company.
	isCrowded := inUse >= leastShare && (coresBusy.Load() || w.queueing() >= busyQueueing)
	growth := 1.0
	switch {
	case isCrowded && isSlow:
		share, growth = min(share, inUse), -narrowing
	case isCrowded:
		growth = regrowth
	}
	share *= 1 + growth/float64(max(running, w.of(permits)))
	w.withheld.Store(math.Float64bits(1 - min(max(share, leastShare), 1)))
}

// fresh counts the permits that were taken in this era or the last, which together last timeouts.Commit. An older one waits
// for something other than a core, and a few of those must not fill a queue that has narrowed.
type fresh struct {
	era    int64
	counts [2]int
}

func eraOf(t time.Time) int64 { return t.UnixNano() / int64(timeouts.Commit/2) }

// add notes a permit that is taken, or that is returned after it was held. An error at the edge of an era ages out with that.
func (f *fresh) add(change int, held time.Duration) {
	now := f.advance()
	if age := f.era - eraOf(now.Add(-held)); age < int64(len(f.counts)) {
		f.counts[age] = max(0, f.counts[age]+change)
	}
}

func (f *fresh) count() int {
	f.advance()
	return f.counts[0] + f.counts[1]
}

func (f *fresh) advance() (now time.Time) {
	now = time.Now()
	switch era := eraOf(now); era {
	case f.era:
	case f.era + 1:
		*f = fresh{era, [2]int{0, f.counts[0]}}
	default:
		*f = fresh{era: era}
	}
	return now
}
