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

// refuseIfOvertaken keeps a late creation from undoing a deletion, and a late deletion from taking a ref that was put back.
func (p *push) refuseIfOvertaken(ctx context.Context, u *update) error {
	exists := u.current != nil && u.current.Exists() // A push that is forwarded has read no record.
	creates, deletes := u.Old.IsZero() && !exists, u.New.IsZero() && exists
	if isOwnWork := p.ByQueue || p.renames(); isOwnWork || !creates && !deletes {
		return nil
	}
	wait := p.Wait()
	if wait == (Wait{}) {
		return nil
	}
	if deletes {
		if wait.Spans(u.current.Time) {
			return refuse(Stale, "it was pushed to while this request waited; delete it again if you still mean to")
		}
		return nil
	}
	for pin, err := range p.store.RefDB.Pins(ctx, p.Repo.ID, u.Ref) {
		if err != nil {
			return err
		}
		if pin.Kind == refdb.FormerLine && p.Wait().Spans(pin.Time) {
			return refuse(Stale, "it was deleted or forced while this request waited; push it again if you still want it")
		}
	}
	return nil
}
