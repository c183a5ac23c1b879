package advertise

import (
	"bytes"
	"context"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/store/index"
)

// In a view the later stamp wins, and the latest refs are shown. While nodes disagree on the time, cluster time is the
// latest that it may be, so a view can have stamps that lie far in the future. They must not outrank what is done later.
//
// So a view keeps a hybrid logical clock: a ref is stamped with the time, or just after the view's top if that is later.
// A read returns no removals, so each removal lies either below the top or at a time that has certainly come.
//
// A writer goes by its young copy of the view, unless the top of that is in the future. So whoever first puts it there waits
// until no earlier copy is young, as in Spanner's commit wait.

const (
	// The stamps of one request's refs are rankStep apart, which keeps them in order, and take less than requestStep.
	rankStep, requestStep = time.Nanosecond, time.Microsecond
	// maxSkew is how far apart two nodes' clocks may be, and still count as agreeing.
	maxSkew = 100 * time.Millisecond
	// promoteSpan is how long a refused ref stays at the top of a hot view.
	promoteSpan = 10 * time.Second
)

// promoted is the value of a ref that is stamped ahead on purpose.
var promoted = []byte{1}

// topOf returns the latest stamp of a ref among some members, but for those that are being promoted.
func topOf(members []index.Entry) time.Time {
	for _, e := range members {
		if isRef(e) && (!bytes.Equal(e.Value, promoted) || e.Stamp.Sub(clock.Now()) > promoteSpan+maxSkew) {
			return e.Stamp
		}
	}
	return time.Time{}
}

func isAhead(stamp time.Time) bool { return clock.Since(stamp) < -maxSkew }

// freshen reads a view unless its copy will do, so that outbid knows its top.
func (v *Views) freshen(ctx context.Context, w *view) {
	if w == nil {
		return
	}
	w.mu.Lock()
	old := clock.Now().Sub(w.readAt).Abs() >= copyTTL || isAhead(topOf(w.members))
	w.mu.Unlock()
	if old {
		_, _, _ = v.read(ctx, w, index.FromQuorum) // If there is no quorum, the write will say so.
	}
}

// outbid returns the stamp for refs that are used now.
func (w *view) outbid(now time.Time) time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	if above := topOf(w.members).Add(requestStep); above.After(now) {
		return above
	}
	return now
}

// removals returns the entries that remove some of a view's members. Each is stamped just after what it removes, so that it
// loses to any later use of the ref. A member whose removal might not lose is left for another time.
func (w *view) removals(some, members []index.Entry) (entries []index.Entry) {
	top := topOf(members)
	for _, e := range some {
		if e.Stamp.Before(top) || clock.Since(e.Stamp) >= 0 {
			entries = append(entries, index.Entry{
				Key: w.key, Member: e.Member, Removed: true, Consistency: index.Unhurried,
				Stamp: e.Stamp.Add(rankStep), TTL: max(0, clock.Now().Sub(e.Stamp)) + tombstoneTTL,
			})
		}
	}
	return entries
}
