package view

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/hint"
)

// pinSpan is how long a refused ref stays at the top of a crowded view.
const pinSpan = 10 * time.Second

// Use adds refs to the caller's view. The Change must be saved before the client is answered, so that
// its next command finds them listed through any gateway.
func (v *Views) Use(c Caller, refs []string) *Change { return v.use(c, refs, time.Now()) }

func (v *Views) use(c Caller, refs []string, stamp time.Time) *Change {
	var w *view
	var hints []hint.Hint
	for _, ref := range refs {
		if ref == c.Repo.Trunk || len(hints) == maxRefs {
			continue
		}
		if w == nil {
			if w = v.viewOf(c); w == nil {
				break
			}
		}
		hints = append(hints, hint.Hint{Key: w.key, Member: ref, Stamp: stamp, TTL: viewTTL})
	}
	if len(hints) == 0 {
		return nil
	}
	return v.change(w, hints)
}

// Pin keeps refs whose push was refused in a crowded view, long enough for another try. It reports
// whether the view is crowded.
func (v *Views) Pin(c Caller, refs []string) bool {
	w := v.viewOf(c)
	if w == nil {
		return false
	}
	w.mu.Lock()
	crowded := time.Now().Before(w.crowdedUntil)
	w.mu.Unlock()
	if crowded {
		v.use(c, refs, time.Now().Add(pinSpan)).Save()
	}
	return crowded
}

// Moved learns of updates that were made. It costs nothing unless they concern refs that everyone
// is shown.
func (v *Views) Moved(ctx context.Context, c Caller, updates []protocol.Update) {
	s, now := v.stateOf(c.Repo), time.Now()
	for _, r := range [...]*roster{&s.recentTags, &s.shared} {
		var hints []hint.Hint
		for _, u := range slices.Backward(updates) {
			if r.matches(u.Ref) && len(hints) < r.limit {
				hints = append(hints, hint.Hint{Key: r.key(s.ID), Member: u.Ref, Stamp: now, Removed: u.New.IsZero()})
			}
		}
		if len(hints) == 0 {
			continue
		}
		hints = append(hints, hint.Hint{Key: r.key(s.ID), Member: changedMember, Stamp: now.Add(time.Nanosecond)})
		brief, cancel := context.WithTimeout(ctx, patience)
		if err := v.hints.Put(brief, hints...); err != nil {
			slog.DebugContext(ctx, "a tag or shared ref was not noted", "err", err)
		}
		cancel()
		r.current.expire()
	}
	for _, u := range updates {
		if u.Ref == s.Trunk && !u.New.IsZero() {
			v.pushedTrunk(ctx, c, u.New)
		}
	}
}
