package advertise

import (
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/store/index"
)

// promoteSpan is how long a refused ref stays at the top of a hot view.
const promoteSpan = 10 * time.Second

// Use adds refs to the caller's view. The Change must be saved before the client is answered, so that
// its next command finds them listed through any gateway.
func (v *Views) Use(c Caller, refs []string) *Change {
	return v.use(c, refs, clock.Now(), index.Quorum)
}

func (v *Views) use(c Caller, refs []string, stamp time.Time, consistency index.Consistency) *Change {
	var w *view
	var entries []index.Entry
	for _, ref := range refs {
		if ref == c.Repo.Trunk || len(entries) == maxRefs {
			continue
		}
		if w == nil {
			if w = v.viewOf(c); w == nil {
				break
			}
		}
		entries = append(entries, index.Entry{Key: w.key, Member: ref, Stamp: stamp, TTL: viewTTL})
	}
	if len(entries) == 0 {
		return nil
	}
	return v.change(w, entries, consistency)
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
	isRef := func(e index.Entry) bool { return refOf(e) == ref }
	var removals []index.Entry
	for _, e := range w.members {
		if isRef(e) {
			removals = append(removals, w.removal(e))
		}
	}
	if removals == nil || clock.Now().Before(w.hotUntil) {
		return nil // A later listing will find it absent, and discard it.
	}
	change := &Change{views: v, view: w}
	change.entries.Store(&removals)
	w.members = slices.DeleteFunc(slices.Clone(w.members), isRef)
	return change
}

// Promote keeps refs whose push was refused at the top of a hot view, long enough for another try. It reports whether
// the view is hot.
func (v *Views) Promote(c Caller, refs []string) bool {
	w := v.viewOf(c)
	if w == nil {
		return false
	}
	w.mu.Lock()
	hot := clock.Now().Before(w.hotUntil)
	w.mu.Unlock()
	if hot {
		v.use(c, refs, clock.Now().Add(promoteSpan), index.Quorum).Save()
	}
	return hot
}

// NotePushed is told of the updates that the caller has made. It counts new refs toward the listing's limit, and
// remembers that the caller has a commit which they pushed to trunk.
func (v *Views) NotePushed(ctx context.Context, c Caller, updates []protocol.Update) {
	if slices.ContainsFunc(updates, func(u protocol.Update) bool { return u.Old.IsZero() }) {
		v.created(ctx, v.stateOf(c.Repo), updates)
	}
	for _, u := range updates {
		if u.Ref == c.Repo.Trunk && !u.New.IsZero() {
			v.pushedTrunk(ctx, c, u.New)
		}
	}
}
