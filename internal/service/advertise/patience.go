package advertise

import (
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/support/timeouts"
)

// A starved shard is as silent as a dead one, and its members miss their pings too. What tells the two apart is how the
// reads that do succeed have lately gone. So, as with TCP's retransmission timer, the wait grows with their moving average.

const (
	// patienceFactor is how many usual reads a push waits for one that is late, up to maxPatience.
	patienceFactor = 32
	maxPatience    = 30 * time.Second
	// averagedReads is about how many reads the average remembers.
	averagedReads = 16
)

// readTimes is the moving average of a node's successful reads of tips. It is safe for concurrent use.
type readTimes struct{ average atomic.Int64 }

// note may lose to another at the same moment, which an average can bear.
func (r *readTimes) note(began time.Time) {
	average := r.average.Load()
	r.average.Store(average + (int64(time.Since(began))-average)/averagedReads)
}

// patience is how long a push goes on trying to read a ref or its view, whatever seems to be down. It is zero unless reads
// are slow.
func (r *readTimes) patience() time.Duration {
	if patience := patienceFactor * time.Duration(r.average.Load()); patience > timeouts.Listing {
		return min(patience, maxPatience)
	}
	return 0
}
