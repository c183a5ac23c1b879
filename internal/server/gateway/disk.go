package gateway

import (
	"net/http"
	"time"

	"coppice.dev/coppice/internal/support/panics"
)

const (
	// diskStallLimit is how long a request may stand still on a node whose disk has failed.
	diskStallLimit = 20 * time.Second
	// minProgressBytes is more than the keepalives of that time come to.
	minProgressBytes = 1 << 10
	// returnLimit is how long its work then has to return, and so to tell its client why.
	returnLimit = 2 * time.Second
)

var (
	errDiskStoppedRead = Problemf(http.StatusServiceUnavailable,
		"this node's disk has stopped taking writes, and nothing was changed; try another node")
	errDiskStoppedChange = Problemf(http.StatusGatewayTimeout,
		"outcome unknown: this node's disk has stopped taking writes; it is safe to try again, on another node")
)

// diskWatchdog finds a request that a failed disk holds up. Any file may be what it waits for, or a lock that is held over
// one, so it is judged by its progress. A request that needs no disk goes on.
type diskWatchdog struct {
	diskFailed func() bool
	progress   int64
	since      time.Time
}

func (w *diskWatchdog) isHeldUp(progress int64) bool {
	failed := w.diskFailed != nil && w.diskFailed()
	if !failed || progress-w.progress >= minProgressBytes {
		w.progress, w.since = progress, time.Now()
	}
	return time.Since(w.since) >= diskStallLimit
}

// giveUpOnDisk returns why a job ends. No system call can be cancelled, so work that does not return loses its connection.
func (j *job) giveUpOnDisk() error {
	panics.AfterFunc(returnLimit, func() {
		switch {
		case j.returned.Load():
		case j.call.hangUp != nil:
			j.call.hangUp()
		case j.conn != nil:
			j.conn.Close()
		}
	})
	if j.onlyReads {
		return errDiskStoppedRead
	}
	return errDiskStoppedChange
}
