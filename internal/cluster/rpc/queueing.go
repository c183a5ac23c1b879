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
)

// Queueing is how much later than at their own best most peers' replies have lately been. Neither distance nor a few
// slow peers raise it. A lack of cores does, here or on most nodes.
func (c *Client) Queueing() time.Duration { return c.queueing.at(uptime()) }

// Strain adds to Queueing what most peers have lately said of their disks and cores.
func (c *Client) Strain() timeouts.Strain {
	return timeouts.Strain{Queueing: c.Queueing(), MachineLag: c.machineLag.at(uptime())}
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
