package gateway

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/panics"
)

// recheckInterval is how long a request may outlive its client or its credential. It may be checked up to recheckSlack early,
// together with others.
const recheckInterval, recheckSlack = 250 * time.Millisecond, 50 * time.Millisecond

// job is an admitted call while its work runs. It is also the context by which the stores reach the call's permits.
type job struct {
	context.Context
	call     *Call
	deadline refstore.Deadline

	// The watcher reads these, and never what the work may change.
	conn       net.Conn
	credential string
	issue      auth.Issue
	onlyReads  bool
	spent      *budget.Budget
	cancel     context.CancelCauseFunc
	// confirming is set while the credential is being judged, ended once a check has failed, and returned once the work has.
	confirming, ended, returned atomic.Bool

	// The watcher's lock guards these.
	index    int
	due      time.Time
	watchdog diskWatchdog
}

// Value implements context.Context.
func (j *job) Value(key any) any {
	switch key.(type) {
	case refstore.DeadlineKey:
		return &j.deadline
	case packstore.SlowBucketKey:
		return j.call.permits.awaiting(theBucket)
	case objectdb.IndexerWaitKey:
		return j.call.permits.awaiting(theIndexer)
	}
	return j.Context.Value(key)
}

// check ends the work, on every node, once its credential is revoked. It also looks for a client that has left, which the
// transport may not notice, sheds a read if the node is nearly out of memory, and ends what a failed disk holds up.
func (j *job) check(isHeldUp bool) error {
	switch {
	case HasHungUp(j.conn):
		return context.Canceled
	case j.onlyReads && budget.Memory.Sheds(j.credential):
		return errOverloaded
	case isHeldUp:
		return j.giveUpOnDisk()
	case !j.issue.HasSigner():
		return j.revoked()
	case !j.confirming.Swap(true): // An issuer may be slow to answer.
		panics.Go(func() {
			defer j.confirming.Store(false)
			j.endIf(j.revoked)
		})
	}
	return nil
}

func (j *job) revoked() error {
	issue := j.issue
	if j.call.link == nil {
		issue = issue.Lasting() // The token may have expired since.
	}
	return j.call.permits.gateway.revoked(issue)
}

func (j *job) endIf(fails func() error) {
	if err := panics.Guard(fails); err != nil {
		j.ended.Store(true)
		j.cancel(err)
	}
}

// watcher checks all of a gateway's jobs, with one timer. The usual job ends before its first check.
type watcher struct {
	mu   sync.Mutex
	jobs []*job
	// armed is set while a round is to come.
	armed bool
}

func (w *watcher) add(j *job) {
	now := time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	j.index, j.due, j.watchdog.since = len(w.jobs), now.Add(recheckInterval), now
	w.jobs = append(w.jobs, j)
	if !w.armed {
		w.armed = true
		panics.AfterFunc(recheckInterval, w.round)
	}
}

func (w *watcher) remove(j *job) {
	j.returned.Store(true)
	w.mu.Lock()
	defer w.mu.Unlock()
	last := len(w.jobs) - 1
	w.jobs[last].index = j.index
	w.jobs[j.index], w.jobs[last] = w.jobs[last], nil
	w.jobs = w.jobs[:last]
}

func (w *watcher) round() {
	for j, isHeldUp := range w.takeDue() {
		j.endIf(func() error { return j.check(isHeldUp) })
	}
}

// takeDue returns the jobs to check now, and whether a failed disk holds each up. It sets the time of the next round.
func (w *watcher) takeDue() map[*job]bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	due, now, next := map[*job]bool{}, time.Now(), recheckInterval
	for _, j := range w.jobs {
		if left := j.due.Sub(now); left > recheckSlack {
			next = min(next, left)
		} else if !j.ended.Load() {
			due[j], j.due = j.watchdog.isHeldUp(j.spent.Progress()), now.Add(recheckInterval)
		}
	}
	if w.armed = len(w.jobs) > 0; w.armed {
		panics.AfterFunc(next, w.round)
	}
	return due
}
