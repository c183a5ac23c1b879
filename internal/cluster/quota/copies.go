package quota

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/wait"
)

// copyTimeout bounds a call that carries up to maxReported buckets.
const copyTimeout = 10 * time.Second

// follower is how far a candidate has been told of this node's tally: all that changed before a time, in one of its runs.
type follower struct {
	run  string
	told time.Time
}

// copyToCandidate keeps a candidate's tally as late as this node's, until ctx ends. Every candidate does so for the others,
// so one that has restarted gets the counts back. A copy that a node sends to itself changes nothing.
func (m *Meter) copyToCandidate(ctx context.Context, client *rpc.Client, rank int) {
	var f follower
	for wait.For(ctx, reportInterval) {
		candidates := m.candidates()
		if rank >= len(candidates) {
			continue
		}
		m.copyTo(&f, func(r report) (string, error) {
			ctx, cancel := context.WithTimeout(ctx, copyTimeout)
			defer cancel()
			return rpc.CallJSON[string](ctx, client, candidates[rank].Addr, methodCopy, r)
		})
	}
}

// copyTo sends a follower what it lacks. If that is nothing it still calls, to learn of a restart.
func (m *Meter) copyTo(f *follower, send func(report) (run string, _ error)) {
	began := time.Now()
	for _, part := range m.tally.changedSince(f.told) {
		run, err := send(part)
		if err != nil {
			return
		}
		if run != f.run {
			*f = follower{run: run}
			return
		}
	}
	f.told = began
}

// changedSince returns the buckets that have changed since a time, in at least one part unless the table is empty.
func (t *table) changedSince(since time.Time) (parts []report) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, b := range t.buckets {
		if len(parts) == 0 || len(parts[len(parts)-1]) == maxReported {
			parts = append(parts, report{})
		}
		if !b.changed.Before(since) {
			b.drain()
			parts[len(parts)-1][id] = *b
		}
	}
	return parts
}

// keep takes those of another tally's buckets that are later than this one's, and returns this node's run.
func (m *Meter) keep(copies report) string {
	m.tally.mu.Lock()
	defer m.tally.mu.Unlock()
	for id, theirs := range copies {
		switch own := m.tally.buckets[id]; {
		case own == nil, own.Origin == theirs.Origin && own.Reports < theirs.Reports:
			b := m.tally.current(id, theirs.Quota)
			b.Levels, b.Origin, b.Reports, b.changed = theirs.Levels, theirs.Origin, theirs.Reports, time.Now()
		case own.Origin != theirs.Origin: // A tally began afresh before it had its copy.
			own.drain()
			for r := range resources {
				own.Levels[r] = max(own.Levels[r], theirs.Levels[r])
			}
			own.Origin, own.Reports, own.changed = min(own.Origin, theirs.Origin), max(own.Reports, theirs.Reports)+1, time.Now()
		}
	}
	return m.run
}
