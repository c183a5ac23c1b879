package replica

import (
	"sync"
	"sync/atomic"
	"time"
)

// A log entry costs two fsyncs on each member and eight packets, however little it has. So a shard that is busy, or whose cluster
// is short of cores, gathers its writes, and gets cheaper as it slows down. Any other writes at once. See journal/cheaper-entries.md.
//
// While it gathers, a write waits for the entry before it to commit, and for a rest since that one left. The rest is longer in a
// larger cluster, whose calls rest too, and while replies queue.
const (
	// A shard is busy once it has had burstEntries more than one for each entryEvery.
	entryEvery, burstEntries = time.Second / 60, 8
	// There is nothing to gather after loneEntries in a row, as when one writer waits for each of its writes.
	loneEntries = 4
	// The rest is at least restPerNode for each node, and restPerQueueing times as long as replies queue.
	restPerNode, restPerQueueing = 1500 * time.Microsecond, 4
	// No write waits longer than minCommitGap, nor once there are plentyOfSwaps.
	minCommitGap, plentyOfSwaps = 20 * time.Millisecond, 8
)

// pace is a leaky bucket of log entries.
type pace struct {
	mu      sync.Mutex
	emptyAt time.Time
	// loneLeft is how many more entries of one writer would end the gathering.
	loneLeft int
	// gathers is set while writes wait for each other.
	gathers atomic.Bool
}

// count takes an entry of so many writers, and reports whether those of the next are to be gathered.
func (p *pace) count(now time.Time, writers int, isCrowded bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	level := min(max(p.emptyAt.Sub(now), 0)+entryEvery, 2*burstEntries*entryEvery)
	p.emptyAt, p.loneLeft = now.Add(level), max(p.loneLeft-1, 0)
	if writers > 1 {
		p.loneLeft = loneEntries
	}
	isBusy := level > burstEntries*entryEvery
	p.gathers.Store(p.loneLeft > 0 && (isBusy || isCrowded))
	return p.gathers.Load()
}

// noteEntry sets the pace of the entries after one that is leaving.
func (r *replica) noteEntry(writers int) {
	var gap time.Duration
	if r.pace.count(time.Now(), writers, r.pool.Crowded()) {
		gap = minCommitGap
	}
	r.commits.SetMinGap(gap)
}

// enqueue puts a proposal in the next entry, unless too many wait.
func (r *replica) enqueue(p *proposal) bool {
	var rest time.Duration
	if r.pace.gathers.Load() && r.commits.Backlog() < plentyOfSwaps-1 {
		forNodes := restPerNode * time.Duration(len(r.pool.Catalog.State().Nodes))
		rest = min(max(forNodes, restPerQueueing*r.pool.Calls.Queueing()), minCommitGap)
	}
	return r.commits.AddUnhurried(p, rest)
}
