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
// Slowness is found by outlier detection, on two kinds of lag that every reply shows:
//
//	waited     the round trip, less the time that the handler ran    delay, and pauses of any cause
//	reported   what the peer's machine and TCP say                   a slow disk, a queue for cores, lost packets
//
// Neither rises with the size of the job, nor with a wait for some third node. In each round, a peer is late
// if either is well above the median peer's. A node whose own links or cores are slow finds all its peers
// alike, and blames none.
//
// The judgement is advice. It may cost time, but no right answer may rest on it.
const (
	healthRound = 100 * time.Millisecond
	// A peer is late if its mean lag in a round is over lateFactor times the median, plus lateMargin.
	lateFactor, lateMargin = 3, 10 * time.Millisecond
	// The median is of the peers that answered in the last comparedRounds.
	comparedRounds = 3
	// A busy machine pauses for a few rounds whenever it collects garbage, so a peer is an outlier only once it
	// is late in most of the last rounds. What is reported says more, and need only be late in a few.
	lateRounds, ofRounds, reportedRounds = 6, 8, 3
	// It is very slow for as long as it is late in the same way by these. A machine that is merely the busiest is not.
	veryLateFactor, veryLateMargin = 10, 15 * time.Millisecond
	// A peer that stalls between quick spells has a low mean, since most calls are made while it runs. So it is also very
	// slow if it is late in stalledRounds of the last 32, by a wider margin, with each reply weighed by its wait. No pause
	// to collect garbage lasts that long.
	stalledRounds, stallMargin = 24, 25 * time.Millisecond
	// A peer is far behind if it is late by these in two rounds in a row. That is as long as a leader may be silent, so a pause
	// counts too.
	farFactor, farMargin = 30, 250 * time.Millisecond
	// Evidence that a peer is very slow lapses once there has been none for lapseRounds.
	lapseRounds = 8
	// An outlier stays one for a probation, which it serves by rounds in which it lags by half as much at most. Any
	// other round sets it back. A relapse within maxProbation makes the next probation longer, so a
	// peer that is slow only under load is seldom given that load again.
	minProbation, maxProbation = 4 * time.Second, 32 * time.Second
	setback, relapseFactor     = 2 * healthRound, 4
	// Only the worst minSlow outliers are slow, or the worst one in peersPerSlow. To avoid a peer makes work for the
	// others, so in a cluster that is merely busy, avoiding many would make outliers of the rest.
	minSlow, peersPerSlow = 2, 10
	// Where there are over twice as many outliers, the slow ones must also lag standOutFactor times as much as
	// the next, over about smoothedRounds. Otherwise every busy machine would be avoided in its turn.
	standOutFactor, smoothedRounds = 2, 24
	// probeEvery is how often a slow peer is pinged for want of calls. It must be often enough to meet a few
	// lost packets in a probation. But every node pings it, so they wait probeGapPerPeer for each that they know,
	// and longer if many are slow.
	probeEvery, probeGapPerPeer = 25 * time.Millisecond, time.Millisecond
)

// Alive reports whether the node at addr answers at all, from recent calls alone; one that was never
// called does. Asking about one that does not has it tried again in the background.
func (c *Client) Alive(addr string) bool { return c.AliveWithin(addr, 0) }

// AliveWithin is Alive for a caller who loses more by leaving a busy node than by waiting for a silent one.
func (c *Client) AliveWithin(addr string, patience time.Duration) bool {
	p := c.known(addr)
	return p == nil || p.alive(patience)
}

// Healthy reports whether the node at addr is Alive, and neither Slow nor VerySlow, and so is worth trying first.
func (c *Client) Healthy(addr string) bool {
	return !c.verdict(addr, func(r *record) bool { return r.slow.Load() || r.isVerySlow() }) && c.Alive(addr)
}

// Slow reports whether the node at addr has lately lagged behind the others. This node itself can
// be slow only by its machine. Asking about a slow peer has it probed, so that it can recover.
func (c *Client) Slow(addr string) bool {
	return c.verdict(addr, func(r *record) bool { return r.slow.Load() })
}

// VerySlow reports whether a node lags so far behind the others, at present, that to replace it as a leader is worth an election.
// Unlike Slow, it holds for any number of nodes, and ends as soon as the lag does.
func (c *Client) VerySlow(addr string) bool {
	return c.verdict(addr, (*record).isVerySlow)
}

// FarBehind reports whether a peer's replies take so long, at present, that it might as well be silent. A link that has narrowed
// shows so before it is VerySlow, since its queue grows almost as fast as time passes.
func (c *Client) FarBehind(addr string) bool {
	p := c.known(addr)
	return p != nil && p.health.farRounds.Load() >= 2 && p.health.isFresh(uptime())
}

// Lags reports whether a peer's latest replies have been very late, or are overdue. It may be too soon to call it VerySlow.
func (c *Client) Lags(addr string) bool {
	p := c.known(addr)
	return p != nil && p.health.lags.Load() && p.health.isFresh(uptime())
}

// OnProbation reports whether a node has lately lagged, even if others lag more and so it is not Slow.
func (c *Client) OnProbation(addr string) bool {
	return c.verdict(addr, func(r *record) bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.outlier
	})
}

func (c *Client) verdict(addr string, holds func(*record) bool) bool {
	if c.isSelf(addr) {
		return holds(&c.own)
	}
	p := c.known(addr)
	if p == nil || !holds(&p.health) {
		return false
	}
	c.mu.RLock()
	peers := len(c.peers)
	c.mu.RUnlock()
	p.probe(max(probeEvery, time.Duration(int64(peers)*max(1, c.slowPeers.Load()/minSlow))*probeGapPerPeer))
	return true
}

// UsualLag is how long a reply from the median peer has lately been on its way, or zero if that is not known.
func (c *Client) UsualLag() time.Duration {
	if usual := c.usualLag.Load(); usual != nil {
		return usual.waited
	}
	return 0
}

// Probe pings a peer that has not answered for a round, for a caller that needs it judged and has nothing to ask it.
func (c *Client) Probe(addr string) {
	if !c.isSelf(addr) {
		c.peer(addr).probe(healthRound)
	}
}

// Sample is Probe even for a peer that has just answered. Replies to calls tell little of one that stalls, since each call
// follows another's reply.
func (c *Client) Sample(addr string) {
	if !c.isSelf(addr) {
		c.peer(addr).probe(0)
	}
}

func (p *peer) probe(gap time.Duration) {
	if claim(&p.health.heard, gap) {
		p.connection(quickClass).pingAgain()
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

// lag is that of one reply, or the sum or mean of some.
type lag struct{ waited, reported time.Duration }

// unreported is what a round with no replies has reported.
const unreported = -1

func (l lag) total() time.Duration { return l.waited + l.reported }

func (l lag) scaled(factor int, margin time.Duration) lag {
	return lag{time.Duration(factor)*l.waited + margin, time.Duration(factor)*l.reported + margin}
}

// medianOf takes each kind apart, so that a queue for cores which all peers share hides no delay.
func medianOf(lags []lag) (median lag) {
	middle := (len(lags) - 1) / 2
	slices.SortFunc(lags, func(a, b lag) int { return cmp.Compare(a.waited, b.waited) })
	median.waited = lags[middle].waited
	slices.SortFunc(lags, func(a, b lag) int { return cmp.Compare(a.reported, b.reported) })
	median.reported = lags[middle].reported
	return median
}

// observe takes the lag of one reply. Rounds end here, so an idle node runs nothing for them.
func (p *peer) observe(l lag) {
	p.health.heard.Store(int64(uptime()))
	p.health.pinged.Store(0)
	p.health.add(l)
	if c := p.client; claim(&c.roundBegan, healthRound) {
		c.endRound(uptime())
	}
}

func (c *Client) endRound(now time.Duration) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	c.adjustSlack()
	var lags, excesses []lag
	for _, p := range c.peers {
		if l, least, recent := p.health.closeRound(now); recent {
			lags, excesses = append(lags, l), append(excesses, lag{waited: l.waited - least})
		}
	}
	// With nothing to compare, no node becomes an outlier. One that is can still recover, by the last median.
	compared := len(lags) >= 2
	if compared {
		median := medianOf(lags)
		c.usualLag.Store(&median)
		c.queueing.add(min(medianOf(excesses).waited, maxQueueing), now)
		c.machineLag.add(min(median.reported, maxMachineLag), now)
	}
	c.drum().follow(c.queueing.at(now), now)
	usual := c.usualLag.Load()
	if usual == nil {
		return
	}

	var outliers []outlier
	for _, p := range c.peers {
		if p.down.Load() {
			p.health.pinged.Store(0)
		}
		if l, out := p.health.judge(*usual, compared, now); out && !p.down.Load() {
			outliers = append(outliers, outlier{p, l})
		} else {
			p.health.setSlow(false, p.addr, *usual)
		}
	}
	slices.SortFunc(outliers, func(a, b outlier) int { return cmp.Compare(b.smoothed, a.smoothed) })
	slow := min(len(outliers), max(minSlow, len(c.peers)/peersPerSlow))
	crowded := len(outliers) > 2*slow
	for crowded && slow > 0 && outliers[slow-1].smoothed < standOutFactor*outliers[slow].smoothed {
		slow--
	}
	for i, o := range outliers {
		o.health.setSlow(i < slow, o.addr, *usual)
	}
	c.slowPeers.Store(int64(slow))
	slowPeers.Set(float64(slow))

	if c.local != nil {
		c.own.add(lag{reported: c.local.machine.lag()})
		c.own.closeRound(now)
		_, out := c.own.judge(*usual, compared, now)
		c.own.setSlow(out, c.self, *usual)
	}
}

type outlier struct {
	*peer
	smoothed time.Duration
}

// record is the evidence on one node, and the verdict.
type record struct {
	slow, verySlow, lags atomic.Bool
	// pinged is when the first ping since the last reply was sent, or zero. weighed is when verySlow and lags were last set.
	heard, pinged, weighed atomic.Int64
	// farRounds counts those in a row in which it was far behind.
	farRounds atomic.Int32

	mu sync.Mutex
	// The round under way has had so many replies, with this much lag in all.
	replies time.Duration
	sum     lag
	// squares is the sum of each reply's wait times itself.
	squares float64
	// last is the mean of the last round with any replies, which ended at measured.
	last     lag
	measured time.Duration
	// weighted is the mean wait of that round, with each reply weighed by its wait.
	weighted time.Duration
	distance distance
	// smoothed follows the total lag over about ofRounds, and ranks the outliers.
	smoothed       time.Duration
	late, veryLate lateness
	// stalls has a bit for each of the last rounds, the newest lowest.
	stalls uint32
	// An outlier has served clean of its probation. Any other node ended its last one at recovered.
	outlier                     bool
	probation, clean, recovered time.Duration
}

// lateness is how a node's last rounds have compared with some limit.
type lateness struct {
	// waited has a bit for each of them, the newest lowest. reported counts rounds in a row.
	waited   uint8
	reported int
}

// add takes one more round, and reports whether enough have been late.
func (l *lateness) add(round, limit lag) bool {
	l.waited <<= 1
	if round.waited > limit.waited {
		l.waited |= 1
	}
	if round.reported > limit.reported {
		l.reported++
	} else if round.reported != unreported {
		l.reported = 0
	}
	return bits.OnesCount8(l.waited) >= lateRounds || l.reported >= reportedRounds
}

func (r *record) add(l lag) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.replies++
	r.sum = lag{r.sum.waited + l.waited, r.sum.reported + l.reported}
	r.squares += float64(l.waited) * float64(l.waited)
	r.distance.addReply(l.waited)
}

// closeRound returns the node's lag, the wait that its distance explains, and whether the lag is recent enough to compare others with.
func (r *record) closeRound(now time.Duration) (_ lag, least time.Duration, recent bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.replies > 0 {
		r.last = lag{r.sum.waited / r.replies, r.sum.reported / r.replies}
		r.distance.addRound(r.last.waited, now)
		r.weighted = time.Duration(r.squares / float64(max(r.sum.waited, 1)))
		r.replies, r.sum, r.squares, r.measured = 0, lag{}, 0, now
	}
	return r.last, r.distance.wait, r.measured > 0 && now-r.measured < comparedRounds*healthRound
}

// judge weighs the round that ended at now, if the node answered in it or should have. It returns the node's smoothed lag,
// and whether it is an outlier.
func (r *record) judge(usual lag, compared bool, now time.Duration) (_ time.Duration, outlier bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	// The worse a link is, the fewer replies come. But a node that is only paused is not to serve a probation for this.
	if pinged := time.Duration(r.pinged.Load()); r.measured != now && pinged != 0 && now-pinged >= healthRound {
		r.weigh(lag{now - pinged, unreported}, now-pinged, usual, now)
	}
	if r.measured != now || !compared && !r.outlier {
		return r.smoothed, r.outlier
	}
	r.smoothed += (r.last.total() - r.smoothed) / smoothedRounds
	stalls := r.weigh(r.last, r.weighted, usual, now)
	limit := usual.scaled(lateFactor, lateMargin)
	if r.outlier {
		isQuick := r.last.waited <= limit.waited/2 && r.last.reported <= limit.reported/2
		r.serveProbation(isQuick && !stalls, now)
		return r.smoothed, r.outlier
	}
	if r.late.add(r.last, limit) || stalls {
		r.beginProbation(now)
	}
	return r.smoothed, r.outlier
}

// weigh decides after one more round whether the node is very slow. It reports whether that is for its stalls.
func (r *record) weigh(mean lag, weighted time.Duration, usual lag, now time.Duration) (stalls bool) {
	if !r.isFresh(now) {
		r.veryLate, r.stalls = lateness{}, 0
		r.farRounds.Store(0)
	}
	if mean.waited > usual.scaled(farFactor, farMargin).waited {
		r.farRounds.Add(1)
	} else {
		r.farRounds.Store(0)
	}
	r.stalls <<= 1
	if weighted > usual.scaled(veryLateFactor, stallMargin).waited {
		r.stalls |= 1
	}
	lags := r.stalls&(1<<comparedRounds-1) != 0
	stalls = lags && bits.OnesCount32(r.stalls) >= stalledRounds
	r.verySlow.Store(r.veryLate.add(mean, usual.scaled(veryLateFactor, veryLateMargin)) || stalls)
	r.lags.Store(lags)
	r.weighed.Store(int64(now))
	return stalls
}

func (r *record) isVerySlow() bool { return r.verySlow.Load() && r.isFresh(uptime()) }

func (r *record) isFresh(now time.Duration) bool {
	return now-time.Duration(r.weighed.Load()) <= lapseRounds*healthRound
}

func (r *record) beginProbation(now time.Duration) {
	if r.probation == 0 || now-r.recovered > maxProbation {
		r.probation = minProbation
	} else {
		r.probation = min(relapseFactor*r.probation, maxProbation)
	}
	r.outlier, r.clean, r.late = true, 0, lateness{}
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

func (r *record) setSlow(slow bool, addr string, usual lag) {
	if r.slow.Swap(slow) == slow {
		return
	}
	if !slow {
		slog.Info("a node is no longer slow", "addr", addr)
		return
	}
	r.mu.Lock()
	last := r.last
	r.mu.Unlock()
	slog.Info("a node is slow, and is asked last; check its disk, load and network", "addr", addr,
		"waited", last.waited, "usually", usual.waited, "reported", last.reported, "others_report", usual.reported)
}

// machineLag is what this node reports of its disk and its cores.
type machineLag struct {
	// syncBegan is when the sync under way did, or zero.
	syncBegan, lastSync, coreWait atomic.Int64
}

func (m *machineLag) lag() time.Duration {
	disk := time.Duration(m.lastSync.Load())
	if began := m.syncBegan.Load(); began != 0 {
		disk = max(disk, uptime()-time.Duration(began))
	}
	return disk + time.Duration(m.coreWait.Load())
}

// TimeDisk runs a small synced write. Replies give its time as this node's disk's, until the next.
func (s *Server) TimeDisk(write func()) {
	began := uptime()
	s.machine.syncBegan.Store(int64(began))
	write()
	s.machine.lastSync.Store(int64(uptime() - began))
	s.machine.syncBegan.Store(0)
}

// ReportCoreWait has replies say that a thread on this machine waits so long for a core.
func (s *Server) ReportCoreWait(wait time.Duration) { s.machine.coreWait.Store(int64(wait)) }
