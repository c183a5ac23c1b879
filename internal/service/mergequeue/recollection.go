package mergequeue

import (
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/store/refstore"
)

// recollection is what one node's rounds of a queue pass on to each other. To lose it costs only time.
type recollection struct {
	// hasOneVersion is set once no pusher is known to have two versions of a commit waiting.
	hasOneVersion bool
	// searched is when old squashes last were.
	searched time.Time
	// reviewed is the Cursor of the last change in review to have been judged.
	reviewed string
	// watches has one for each run whose statuses the last round to get so far has read.
	watches map[run]watch
}

// recall takes that of a queue, until it is put back. A round that runs beside another has none.
func (l *Lander) recall(branch refstore.Key) (_ *recollection, putBack func()) {
	memory := &recollection{}
	if found, known := l.recollections.LoadAndDelete(branch); known {
		memory = found.(*recollection)
	}
	return memory, func() { l.recollections.Store(branch, memory) }
}

// run identifies one request to CI.
type run struct {
	candidate string
	since     int64
}

func runOf(c *checks.Change) run { return run{c.Candidate.Ref, c.Run.Since.UnixNano()} }

// watch is for how long this node has seen a run go unanswered, and when it last looked.
type watch struct {
	waited time.Duration
	last   time.Time
}

// minGap is several rests between rounds.
const minGap = 4 * maxRest

// after counts the time since the last look. A long gap is an outage or a pause, in which CI may not have been able to report
// either, so it counts for no more than a tenth of the patience.
func (w watch) after(patience time.Duration) watch {
	now := clock.Now()
	if !w.last.IsZero() {
		w.waited += min(max(now.Sub(w.last), 0), max(patience/10, minGap))
	}
	return watch{w.waited, now}
}
