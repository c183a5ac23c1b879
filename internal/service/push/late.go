package push

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/refdb"
)

// A request can wait at a paused node, and its client's close never arrive. Git names no state but the old tip, and that of a
// creation or a change is zero whatever has happened since. But no request is meant for a state that arose after it was sent.
// So one that has waited undoes nothing that was done meanwhile. The clock only ever refuses here, and a live client can push again.

// lateAfter is the least wait in which a user gives up, and goes on elsewhere. A request that is quicker pays for no read.
const lateAfter = 2 * time.Second

// followsWithin is room for skew, since a slow push may come straight after the one on which it builds.
const followsWithin = lateAfter / 2

// Wait is the time for which a late request has been at this node. It is zero for any other.
type Wait struct{ from, to time.Time }

// Wait returns the request's Wait until now.
func (r *Request) Wait() Wait {
	if r.Waited == nil {
		return Wait{}
	}
	waited := r.Waited()
	if waited < lateAfter {
		return Wait{}
	}
	now := clock.Now()
	return Wait{now.Add(-waited), now}
}

// Spans reports whether something with a stamp was done during the wait. A stamp from the future tells nothing.
func (w Wait) Spans(stamp time.Time) bool { return stamp.After(w.from) && !stamp.After(w.to) }

// refuseIfOvertaken keeps a late creation from undoing a deletion, and any other late update from taking a ref that was put back.
// Whatever happens to the ref after this makes the swap conflict, and this is then asked again.
func (p *push) refuseIfOvertaken(ctx context.Context, u *update) error {
	exists := u.current != nil && u.current.Exists()           // A push that is to be forwarded has read no record.
	creates := u.Old.IsZero() && !exists && p.forwarded == nil // A leader gives up at any tombstone.
	moves := exists && u.Old == u.current.Tip
	if isOwnWork := p.ByQueue || p.renames(); isOwnWork || !creates && !moves {
		return nil
	}
	wait := p.Wait()
	switch {
	case wait == (Wait{}):
		return nil
	case creates:
		return p.refuseIfDeleted(ctx, u.Ref)
	case u.New.IsZero() && wait.Spans(u.current.Time):
		return refuse(Stale, "it was pushed to while this request waited; delete it again if you still mean to")
	case wait.Spans(u.current.Time) && u.current.Time.Sub(wait.from) > followsWithin:
		return refuse(Stale, "it was moved and put back while this request waited; push again if you still mean to")
	}
	return nil
}

func (p *push) refuseIfDeleted(ctx context.Context, ref string) error {
	for pin, err := range p.store.RefDB.Pins(ctx, p.Repo.ID, ref) {
		if err != nil {
			return err
		}
		tellsOfDeletion := pin.IsTombstone() || pin.Kind == refdb.FormerLine // Release 0.5 leaves only the second.
		if tellsOfDeletion && p.Wait().Spans(pin.Time) {
			return refuse(Stale, "it was deleted or forced while this request waited; push it again if you still want it")
		}
	}
	return nil
}

// sent returns when the caller sent the request, in milliseconds of cluster time, or zero if that is unknown.
func (r *Request) sent() int64 {
	if r.Waited == nil {
		return 0
	}
	return clock.Now().Add(-r.Waited()).UnixMilli()
}

// waitedSince is the Waited of a request that was sent then.
func waitedSince(sent int64) func() time.Duration {
	if sent == 0 {
		return nil
	}
	return func() time.Duration { return clock.Now().Sub(time.UnixMilli(sent)) }
}
