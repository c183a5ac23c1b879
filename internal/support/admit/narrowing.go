package admit

import (
	"sync/atomic"
	"time"
)

// In an overload every permit is taken, so their number decides how long requests wait at the shards, where none can be shed at no
// loss. The node then keeps only as many as leave most requests quick. See journal/lateness.md.
const (
	// The permits settle where one request in slowShare takes over slowHold. Each that does takes away narrowingStep of a permit.
	slowShare, slowHold, narrowingStep = 4, 150 * time.Millisecond, 0.25
	// They go no lower than one in narrowestShare of the usual number.
	narrowestShare = 4
	// Requests that are slow even then are slow by nature, as on a slow disk. So natureSamples of them are timed there, and the rest
	// may take natureFactor times as long. That is forgotten over forgetSamples, since it may have been a passing stall.
	natureSamples, natureFactor, forgetSamples = 128, 2, 1 << 16
)

// narrowing is how many of a queue's permits may be taken. The queue's lock guards all but most.
type narrowing struct {
	overload *Overload
	// most is zero unless there is an overload.
	most    atomic.Int64
	permits float64
	// since is when they were last set afresh. A request that began earlier tells nothing of them.
	since  time.Time
	nature time.Duration
	// untimed is how many samples the nature still lacks.
	untimed int
}

// allows reports whether a queue that has so many sixteenths of the permits may give out another.
func (n *narrowing) allows(running, sixteenths int) bool {
	most := int(n.most.Load())
	return most == 0 || running < most*sixteenths/16 || !n.overload.lasts()
}

// learn takes the time of one request, in a queue that has from usual to widest permits when there is no overload.
func (n *narrowing) learn(took time.Duration, usual, widest int) {
	if n.overload == nil || !n.overload.lasts() {
		n.most.Store(0)
		return
	}
	switch {
	case n.most.Load() == 0:
		n.nature, n.untimed = 0, 0
		n.reset(usual)
	case took > time.Since(n.since):
	case n.untimed > 0:
		n.nature += min(took, longestHold) / natureSamples
		if n.untimed--; n.untimed == 0 {
			n.reset(usual)
		}
	case took <= max(slowHold, natureFactor*n.nature):
		n.permits = min(n.permits+narrowingStep/(slowShare-1), float64(widest))
		n.nature -= n.nature / forgetSamples
	case n.permits > float64(usual/narrowestShare):
		n.permits -= narrowingStep
	default:
		n.nature, n.untimed = 0, natureSamples
		n.reset(usual / narrowestShare)
	}
	n.most.Store(int64(n.permits))
}

func (n *narrowing) reset(permits int) { n.permits, n.since = float64(permits), time.Now() }
