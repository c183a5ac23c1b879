package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/store/refstore/shards/conn"
)

// A log entry costs two fsyncs on each member and eight packets, however little it has. So a shard that is busy, or whose cluster
// is short of cores, gathers its writes, and gets cheaper as it slows down. Any other writes at once. See journal/group-commit.md.
//
// While it gathers, a write waits for the entry before it to commit, and for a rest since that one left. The rest is longer in a
// larger cluster, whose calls rest too, and while replies queue.
const (
	// A shard is busy once it has had burstEntries more than one for each entryEvery.
	entryEvery, burstEntries = time.Second / 60, 8
	// No write waits longer than minCommitGap, nor once there are plentyOfSwaps.
	minCommitGap, plentyOfSwaps = 20 * time.Millisecond, 8
)

// pace is a leaky bucket of log entries.
type pace struct {
	mu      sync.Mutex
	emptyAt time.Time
	// gathers is set while writes wait for each other.
	gathers atomic.Bool
}

// count takes an entry, and reports whether the shard is busy.
func (p *pace) count(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	level := min(max(p.emptyAt.Sub(now), 0)+entryEvery, 2*burstEntries*entryEvery)
	p.emptyAt = now.Add(level)
	return level > burstEntries*entryEvery
}

// noteEntry sets the pace of the entries after one that is leaving.
func (r *replica) noteEntry(now time.Time) {
	gap, gathers := time.Duration(0), r.pace.count(now) || r.pool.Crowded()
	if gathers {
		gap = minCommitGap
	}
	r.pace.gathers.Store(gathers)
	r.commits.SetMinGap(gap)
}

// enqueue puts a proposal in the next entry, unless too many wait.
func (r *replica) enqueue(p *proposal) bool {
	var rest time.Duration
	if r.pace.gathers.Load() && r.commits.Backlog() < plentyOfSwaps-1 {
		rest = min(max(conn.Rest(len(r.pool.Catalog.State().Nodes)), 2*r.pool.Calls.Queueing()), minCommitGap)
	}
	return r.commits.AddUnhurried(p, rest)
}
