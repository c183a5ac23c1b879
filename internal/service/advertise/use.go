package advertise

import (
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/store/index"
)

// pinSpan is how long a refused ref stays at the top of a crowded view.
const pinSpan = 10 * time.Second

// Use adds refs to the caller's view. The Change must be saved before the client is answered, so that
// its next command finds them listed through any gateway.
func (v *Views) Use(c Caller, refs []string) *Change {
	return v.use(c, refs, clock.Now(), index.Quorum)
}

func (v *Views) use(c Caller, refs []string, stamp time.Time, urgency index.Consistency) *Change {
	var w *view
	var hints []index.Entry
	for _, ref := range refs {
		if ref == c.Repo.Trunk || len(hints) == maxRefs {
			continue
		}
		if w == nil {
			if w = v.viewOf(c); w == nil {
				break
			}
		}
		hints = append(hints, index.Entry{Key: w.key, Member: ref, Stamp: stamp, TTL: viewTTL})
	}
	if len(hints) == 0 {
		return nil
	}
	return v.change(w, hints, urgency)
}

// Drop takes a ref that is being deleted out of the caller's view, so that their listings stop asking
// its shard about it. If the ref turns out to stay, the caller must Use it again.
func (v *Views) Drop(c Caller, ref string) *Change {
	w := v.viewOf(c)
	if w == nil {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	isRef := func(h index.Entry) bool { return refOf(h) == ref }
	var removals []index.Entry
	for _, h := range w.members {
		if isRef(h) {
			removals = append(removals, w.removal(h))
		}
	}
	if removals == nil || clock.Now().Before(w.crowdedUntil) {
		return nil // A later listing will find it absent, and discard it.
	}
	change := &Change{views: v, view: w}
	change.hints.Store(&removals)
	w.members = slices.DeleteFunc(slices.Clone(w.members), isRef)
	return change
}

// Pin keeps refs whose push was refused in a crowded view, long enough for another try. It reports
// whether the view is crowded.
func (v *Views) Pin(c Caller, refs []string) bool {
	w := v.viewOf(c)
	if w == nil {
		return false
	}
	w.mu.Lock()
	crowded := clock.Now().Before(w.crowdedUntil)
	w.mu.Unlock()
	if crowded {
		v.use(c, refs, clock.Now().Add(pinSpan), index.Quorum).Save()
	}
	return crowded
}

// Moved learns of updates that the caller pushed.
func (v *Views) Moved(ctx context.Context, c Caller, updates []protocol.Update) {
	if slices.ContainsFunc(updates, func(u protocol.Update) bool { return u.Old.IsZero() }) {
		v.created(ctx, v.stateOf(c.Repo), updates)
	}
	for _, u := range updates {
		if u.Ref == c.Repo.Trunk && !u.New.IsZero() {
			v.pushedTrunk(ctx, c, u.New)
		}
	}
}
