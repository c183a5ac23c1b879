package rpc

import (
	"sync"
	"time"

	"coppice.dev/coppice/internal/support/timeouts"
)

const (
	// Queueing is averaged over about queueingRounds. None counts for more than maxQueueing, so one pause is no overload.
	queueingRounds, maxQueueing = 8, 60 * time.Millisecond
	queueingMemory              = 2 * time.Second
	// maxMachineLag is the most that a round counts for in Strain.
	maxMachineLag = time.Second

	// A window lasts at least distanceWindow, and until it has distanceReplies.
	distanceWindow, distanceReplies = 3 * time.Second, 8
	// A path has grown if a window's quickest reply is late by risePerSpread times as much as its mean reply is later still.
	risePerSpread = 3
)

// Queueing is how much later than at their own best most peers' replies have lately been. Neither distance nor a few
// slow peers raise it. A lack of cores does, here or on most nodes.
func (c *Client) Queueing() time.Duration { return c.queueing.at(uptime()) }

// Strain adds to Queueing what most peers have lately said of their disks and cores.
func (c *Client) Strain() timeouts.Strain {
	return timeouts.Strain{Queueing: c.Queueing(), MachineLag: c.machineLag.at(uptime())}
}

// distance estimates how long a peer's replies wait when nothing queues. That is the least mean of any round, until the
// path grows longer, as when a route changes. A longer path delays every reply alike, and a queue some far more than others.
type distance struct {
	wait  time.Duration
	known bool

	// The window under way has had so many replies, which waited so long in all. bestRound is its least mean.
	began, replies, sum, quickest, bestRound time.Duration
}

func (d *distance) addReply(waited time.Duration) {
	if d.replies == 0 || waited < d.quickest {
		d.quickest = waited
	}
	d.replies++
	d.sum += waited
}

// addRound takes the mean wait of the replies since the last round.
func (d *distance) addRound(mean, now time.Duration) {
	if !d.known || mean < d.wait {
		d.wait, d.known = mean, true
	}
	if d.began == 0 {
		d.began, d.bestRound = now, mean
	}
	d.bestRound = min(d.bestRound, mean)
	if now-d.began < distanceWindow || d.replies < distanceReplies {
		return
	}
	rise, spread := d.quickest-d.wait, d.sum/d.replies-d.quickest
	if rise > risePerSpread*spread {
		d.wait = d.bestRound
	}
	*d = distance{wait: d.wait, known: true}
}

type queueing struct {
	mu             sync.Mutex
	mean, measured time.Duration
}

func (q *queueing) add(late, now time.Duration) {
	mean := q.at(now)
	q.mu.Lock()
	defer q.mu.Unlock()
	q.mean, q.measured = mean+(late-mean)/queueingRounds, now
}

func (q *queueing) at(now time.Duration) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if now-q.measured > queueingMemory {
		return 0
	}
	return q.mean
}
