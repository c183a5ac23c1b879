package rpc

import (
	"log/slog"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A node has one judgement of each peer's health, and everything that chooses among peers goes by it.
//
//	down     it cannot be called, or is silent (liveness.go)   neither Alive nor Healthy
//	slow     it answers, but lags behind the other peers       Alive
//	healthy  anything else, or nothing is known                Alive and Healthy
//
// Slowness is found by outlier detection. A peer's lag is the round trip of a call less the time that its
// handler ran, plus the time that its disk takes to sync, plus a charge for lost packets (loss.go). So it
// rises with delay, with loss, with a wait for a core and with a slow disk, but not with the size of the
// job, nor with a wait for some third node. In each round, a peer is late if it lags well behind the
// median peer. A node whose own links or cores are slow finds all its peers alike, and blames none.
//
// The judgement is advice. It may cost time, but no right answer may rest on it.
const (
	healthRound = 100 * time.Millisecond
	// A peer is late if its mean lag in a round is over lateFactor times the median, plus lateMargin.
	lateFactor, lateMargin = 3, 15 * time.Millisecond
	// The median is of the peers that answered in the last comparedRounds.
	comparedRounds = 3
	// A peer is slow once it is late in lateRounds of the last 16. One pause, however long, is not enough.
	lateRounds = 3
	// It is healthy again after a probation, which it serves by rounds in which it lags by half as much at most.
	// Any other round sets it back. A relapse within maxProbation makes the next probation longer, so a
	// peer that is slow only under load is seldom given that load again.
	minProbation, maxProbation = 2 * time.Second, 32 * time.Second
	setback, relapseFactor     = time.Second, 4
	// probeEvery is how often a peer is pinged for want of calls. It must be often enough to meet a few
	// lost packets in a probation.
	probeEvery = 25 * time.Millisecond
)

// Alive reports whether the node at addr answers at all, from recent calls alone; one that was never
// called does. Asking about one that does not has it tried again in the background.
func (c *Client) Alive(addr string) bool {
	p := c.known(addr)
	return p == nil || p.alive()
}

// Healthy reports whether the node at addr is Alive and not Slow, and so is worth trying first.
func (c *Client) Healthy(addr string) bool { return !c.Slow(addr) && c.Alive(addr) }

// Slow reports whether the node at addr has lately lagged behind the others. This node itself can
// be slow only by its disk. Asking about a slow peer has it probed, so that it can recover.
func (c *Client) Slow(addr string) bool {
	if c.isSelf(addr) {
		return c.own.slow.Load()
	}
	p := c.known(addr)
	if p == nil || !p.health.slow.Load() {
		return false
	}
	p.probe()
	return true
}

// Probe pings a peer that has not just answered, for a caller that needs it judged and has nothing to ask it.
func (c *Client) Probe(addr string) {
	if !c.isSelf(addr) {
		c.peer(addr).probe()
	}
}

func (p *peer) probe() {
	if claim(&p.health.heard, probeEvery) {
		p.connection(quickLane).ping()
	}
}

// processStart is the zero of the times that are kept as integers.
var processStart = time.Now()

func uptime() time.Duration { return time.Since(processStart) }

// claim reports whether the time in last is at least gap ago. If so, it makes it now, for one caller only.
func claim(last *atomic.Int64, gap time.Duration) bool {
	was, now := last.Load(), uptime()
	return now-time.Duration(was) >= gap && last.CompareAndSwap(was, int64(now))
}

// observe takes the lag of one reply. Rounds end here, so an idle node runs nothing for them.
func (p *peer) observe(lag time.Duration) {
	p.health.heard.Store(int64(uptime()))
	p.health.add(lag)
	if c := p.client; claim(&c.roundBegan, healthRound) {
		c.endRound(uptime())
	}
}

func (c *Client) endRound(now time.Duration) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	var lags []time.Duration
	for _, p := range c.peers {
		if lag, recent := p.health.closeRound(now); recent {
			lags = append(lags, lag)
		}
	}
	if len(lags) < 2 {
		return // There is nothing to compare.
	}
	slices.Sort(lags)
	usual := lags[(len(lags)-1)/2]
	slow := 0
	for _, p := range c.peers {
		if p.health.judge(p.addr, usual, now) && !p.down.Load() {
			slow++
		}
	}
	slowPeers.Set(float64(slow))
	if c.local != nil {
		c.own.add(c.local.disk.lag())
		c.own.closeRound(now)
		c.own.judge(c.self, usual, now)
	}
}

// record is the evidence on one node, and the verdict.
type record struct {
	slow  atomic.Bool
	heard atomic.Int64

	mu sync.Mutex
	// The round that is open has so many replies, with this much lag in all.
	replies, total time.Duration
	// lag is the mean of the last round with any replies, which ended at measured.
	lag, measured time.Duration
	// late has a bit for each of the last rounds, the newest lowest.
	late uint16
	// A slow node has served clean of its probation. One that is not slow ended its last at recovered.
	probation, clean, recovered time.Duration
}

func (r *record) add(lag time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.replies++
	r.total += lag
}

// closeRound returns the node's lag, and whether that is recent enough to compare others with.
func (r *record) closeRound(now time.Duration) (lag time.Duration, recent bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.replies > 0 {
		r.lag, r.measured = r.total/r.replies, now
		r.replies, r.total = 0, 0
	}
	return r.lag, r.measured > 0 && now-r.measured < comparedRounds*healthRound
}

// judge weighs the round that ended at now, and reports whether the node is slow.
func (r *record) judge(addr string, usual, now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.late <<= 1
	switch limit := lateFactor*usual + lateMargin; {
	case r.measured != now:
	case !r.slow.Load():
		if r.lag > limit {
			r.late |= 1
		}
	case r.lag > limit/2:
		r.clean = max(r.clean-setback, 0)
	default:
		r.clean += healthRound
	}
	switch slow := r.slow.Load(); {
	case !slow && bits.OnesCount16(r.late) >= lateRounds:
		if r.probation == 0 || now-r.recovered > maxProbation {
			r.probation = minProbation
		} else {
			r.probation = min(relapseFactor*r.probation, maxProbation)
		}
		r.slow.Store(true)
		slog.Info("a node is slow, and is asked last; check its disk, load and network",
			"addr", addr, "lag", r.lag, "usual", usual)
	case slow && r.clean >= r.probation:
		r.recovered, r.clean = now, 0
		r.slow.Store(false)
		slog.Info("a node is no longer slow", "addr", addr)
	}
	return r.slow.Load()
}

// diskTimer knows how long this node's disk takes to sync.
type diskTimer struct {
	// began is when the sync under way did, or zero.
	began, last atomic.Int64
}

func (d *diskTimer) lag() time.Duration {
	lag := time.Duration(d.last.Load())
	if began := d.began.Load(); began != 0 {
		lag = max(lag, uptime()-time.Duration(began))
	}
	return lag
}

// TimeDisk runs a small synced write. Replies give its time as this node's disk's, until the next.
func (s *Server) TimeDisk(write func()) {
	began := uptime()
	s.disk.began.Store(int64(began))
	write()
	s.disk.last.Store(int64(uptime() - began))
	s.disk.began.Store(0)
}
