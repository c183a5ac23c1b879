package rpc

import (
	"cmp"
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
	lateFactor, lateMargin = 3, 10 * time.Millisecond
	// The median is of the peers that answered in the last comparedRounds.
	comparedRounds = 3
	// A busy machine pauses for a few rounds whenever it collects garbage, so a peer is an outlier only once it
	// is late in most of the last rounds. Its disk and its losses say more, and need only be late in a few.
	lateRounds, ofRounds, reportedRounds = 6, 8, 3
	// It stays one for a probation, which it serves by rounds in which it lags by half as much at most. Any
	// other round sets it back. A relapse within maxProbation makes the next probation longer, so a
	// peer that is slow only under load is seldom given that load again.
	minProbation, maxProbation = 4 * time.Second, 32 * time.Second
	setback, relapseFactor     = 2 * healthRound, 4
	// Only the worst minSlow outliers are slow, or the worst one in peersPerSlow. To avoid a peer makes work for the
	// others, so in a cluster that is merely busy, avoiding many would make outliers of the rest.
	minSlow, peersPerSlow = 2, 10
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

// observe takes the lag of one reply: the wait that was seen, and what its disk and its losses add. Rounds
// end here, so an idle node runs nothing for them.
func (p *peer) observe(waited, reported time.Duration) {
	p.health.heard.Store(int64(uptime()))
	p.health.add(waited, reported)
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
	// With nothing to compare, no node becomes an outlier. One that is can still recover, by the last median.
	compared := len(lags) >= 2
	if compared {
		slices.Sort(lags)
		c.usualLag.Store(int64(lags[(len(lags)-1)/2]))
	}
	usual := time.Duration(c.usualLag.Load())

	type outlier struct {
		*peer
		lag time.Duration
	}
	var outliers []outlier
	for _, p := range c.peers {
		if lag, out := p.health.judge(usual, compared, now); out && !p.down.Load() {
			outliers = append(outliers, outlier{p, lag})
		} else {
			p.health.setSlow(false, p.addr, lag, usual)
		}
	}
	slices.SortFunc(outliers, func(a, b outlier) int { return cmp.Compare(b.lag, a.lag) })
	slow := min(len(outliers), max(minSlow, len(c.peers)/peersPerSlow))
	for i, o := range outliers {
		o.health.setSlow(i < slow, o.addr, o.lag, usual)
	}
	slowPeers.Set(float64(slow))

	if c.local != nil {
		c.own.add(0, c.local.disk.lag())
		c.own.closeRound(now)
		lag, out := c.own.judge(usual, compared, now)
		c.own.setSlow(out, c.self, lag, usual)
	}
}

// record is the evidence on one node, and the verdict.
type record struct {
	slow  atomic.Bool
	heard atomic.Int64

	mu sync.Mutex
	// open sums the replies of the round under way. last is the last round with any, which ended at measured.
	open, last tally
	measured   time.Duration
	// smoothed follows the lag over about ofRounds, and ranks the outliers.
	smoothed time.Duration
	// late has a bit for each of the last rounds, the newest lowest. reportedLate counts rounds in a row.
	late         uint8
	reportedLate int
	// An outlier has served clean of its probation. Any other node ended its last one at recovered.
	outlier                     bool
	probation, clean, recovered time.Duration
}

// tally adds up replies.
type tally struct {
	replies       int
	lag, reported time.Duration
}

func (t tally) mean(sum time.Duration) time.Duration { return sum / time.Duration(max(t.replies, 1)) }

func (r *record) add(waited, reported time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open = tally{r.open.replies + 1, r.open.lag + waited + reported, r.open.reported + reported}
}

// closeRound returns the node's lag, and whether that is recent enough to compare others with.
func (r *record) closeRound(now time.Duration) (lag time.Duration, recent bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.open.replies > 0 {
		r.last, r.open, r.measured = r.open, tally{}, now
	}
	return r.last.mean(r.last.lag), r.measured > 0 && now-r.measured < comparedRounds*healthRound
}

// judge weighs the round that ended at now, if the node answered in it. It returns the node's smoothed lag,
// and whether it is an outlier.
func (r *record) judge(usual time.Duration, compared bool, now time.Duration) (_ time.Duration, outlier bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.measured != now || !compared && !r.outlier {
		return r.smoothed, r.outlier
	}
	lag, limit := r.last.mean(r.last.lag), lateFactor*usual+lateMargin
	r.smoothed += (lag - r.smoothed) / ofRounds
	if r.outlier {
		r.serveProbation(lag <= limit/2, now)
		return r.smoothed, r.outlier
	}
	r.late <<= 1
	if lag > limit {
		r.late |= 1
	}
	r.reportedLate++
	if r.last.mean(r.last.reported) <= limit {
		r.reportedLate = 0
	}
	if bits.OnesCount8(r.late) >= lateRounds || r.reportedLate >= reportedRounds {
		r.beginProbation(now)
	}
	return r.smoothed, r.outlier
}

func (r *record) beginProbation(now time.Duration) {
	if r.probation == 0 || now-r.recovered > maxProbation {
		r.probation = minProbation
	} else {
		r.probation = min(relapseFactor*r.probation, maxProbation)
	}
	r.outlier, r.clean, r.late, r.reportedLate = true, 0, 0, 0
}

func (r *record) serveProbation(clean bool, now time.Duration) {
	if !clean {
		r.clean = max(r.clean-setback, 0)
		return
	}
	r.clean += healthRound
	if r.clean >= r.probation {
		r.outlier, r.recovered = false, now
	}
}

func (r *record) setSlow(slow bool, addr string, lag, usual time.Duration) {
	switch was := r.slow.Swap(slow); {
	case slow && !was:
		slog.Info("a node is slow, and is asked last; check its disk, load and network", "addr", addr, "lag", lag, "usual", usual)
	case was && !slow:
		slog.Info("a node is no longer slow", "addr", addr)
	}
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
