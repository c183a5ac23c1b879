package rpc

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// While replies queue for drumFrom or more, beats are a part of that apart. A packet then costs more than a short wait does.
	drumFrom, queueingPerBeat, maxBeat = 3 * time.Millisecond, 2, 8 * time.Millisecond
	// A node whose frames are further apart than maxFrameGap would save too little, whatever makes its replies late.
	maxFrameGap = time.Millisecond
	// A link that has been quiet for quietAfter waits for no beat, since no other frame is likely to come.
	quietAfter = 25 * time.Millisecond
)

// drum has the busy links of a node that is short of cores write together, at each beat. The frames that a link gathers meanwhile share
// a packet, and all the links share one timer and one waking of the process. See journal/cheaper-messages.md.
//
// Frames say how long they will wait, and that does not count as queueing. Otherwise the drum would keep itself going.
type drum struct {
	// gap is the time.Duration between beats, or zero if links do not wait.
	gap atomic.Int64
	// frames counts those that the node has sent since it last set the gap, at followed.
	frames, followed atomic.Int64

	mu      sync.Mutex
	waiting []*link
	next    time.Duration
	timer   *time.Timer
}

// follow sets the gap for the next round.
func (d *drum) follow(queueing, now time.Duration) {
	frames, round := d.frames.Swap(0), now-time.Duration(d.followed.Swap(int64(now)))
	if queueing < drumFrom || frames < int64(round/maxFrameGap) {
		queueing = 0
	}
	d.gap.Store(int64(min(queueing/queueingPerBeat, maxBeat)))
}

// join returns when a link's queue will be written, or now if it is not to wait.
func (d *drum) join(l *link, now time.Duration) time.Duration {
	gap := time.Duration(d.gap.Load())
	if gap == 0 {
		return now
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.timer == nil {
		d.timer = time.AfterFunc(gap, d.beat)
	}
	if len(d.waiting) == 0 {
		d.next = now + gap
		d.timer.Reset(gap)
	}
	d.waiting = append(d.waiting, l)
	return d.next
}

func (d *drum) beat() {
	d.mu.Lock()
	due := d.waiting
	d.waiting = make([]*link, 0, len(due))
	d.mu.Unlock()
	for _, l := range due {
		l.writeNow()
	}
}
