package advertise

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/support/panics"
)

const (
	// A view lists its baseRefs latest refs, and up to maxRefs that were used within recentSpan.
	baseRefs   = 16
	maxRefs    = 128
	recentSpan = 5 * time.Minute
	// A ref may be a member twice: by its name, and as a guess.
	maxMembers = 2*maxRefs + 2*servedSlots
	// viewTTL is when an unused member is forgotten, so that users who have left take no space.
	viewTTL = 90 * 24 * time.Hour
	// tombstoneTTL outlasts the repair of a node that missed a removal.
	tombstoneTTL = time.Minute

	// Using a ref again writes nothing if a copy younger than copyLife shows it near the top of the
	// view, with a stamp younger than stampLife.
	copyLife  = time.Second
	stampLife = time.Minute

	// A view is crowded when crowdRequests requests have each added to it within crowdSpan: many
	// clients share its name, and it cannot serve them anyway. Each gateway then reads and writes it
	// once per crowdInterval, and lists few of its refs, so that it is no hot spot.
	crowdRequests = 120
	crowdSpan     = 750 * time.Millisecond
	crowdInterval = 250 * time.Millisecond
	crowdRefs     = 24
)

// view is a gateway's copy of one caller's set of hints. Its members are refs, and slots that hold
// the trunk commits that the caller was served.
type view struct {
	key index.Key
	// named is the set of what was served under the caller's user name, which is read along with the view.
	named index.Key

	mu sync.Mutex
	// members are latest first, and so are served, the members of named. The slices are replaced, never changed.
	members, served []index.Entry
	readAt          time.Time
	// lastServed is the last hint that this gateway wrote to named.
	lastServed index.Entry
	// pending goes out with the next write.
	pending      []index.Entry
	flushing     bool
	crowdedUntil time.Time
}

// viewOf returns nil for a caller who cannot push, and so needs no view.
func (v *Views) viewOf(c Caller) *view {
	if !c.Who.Allows(c.Repo.ID, auth.Write) {
		return nil
	}
	return v.copyOf(c)
}

// copyOf is viewOf for any caller. The view's hash tag is the user name. Callers who give none have nothing in
// common, and are tagged by their credentials so that they do not all fall to one node.
func (v *Views) copyOf(c Caller) *view {
	const idBytes = 16
	credential := c.Who.ID[:min(len(c.Who.ID), idBytes)]
	name := cmp.Or(c.Who.User, "\n"+credential) + index.TagEnd + credential // No user name has a control character.
	named := index.Key{Kind: index.KindServed, Repo: c.Repo.ID, Name: name[:len(name)-len(credential)]}
	return v.copies.of(index.Key{Kind: index.KindView, Repo: c.Repo.ID, Name: name}, named)
}

// read returns the view's members as they are now, and whether it is crowded.
func (v *Views) read(ctx context.Context, w *view) (members []index.Entry, crowded bool) {
	if w == nil {
		return nil, false
	}
	w.mu.Lock()
	now := clock.Now()
	if members, crowded = w.members, now.Before(w.crowdedUntil); crowded && now.Sub(w.readAt) < crowdInterval {
		w.mu.Unlock()
		return members, true
	}
	if crowded {
		w.readAt = now // The others carry on with the copy meanwhile.
	}
	w.mu.Unlock()

	stored, err := v.hints.GetOne(ctx, w.key, maxMembers, w.named)
	if err != nil {
		return members, crowded
	}
	own := 0
	for own < len(stored) && stored[own].Key.Kind == index.KindView {
		own++
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.members, w.served, w.readAt = stored[:own:own], stored[own:], now
	if crowded {
		w.add(slices.DeleteFunc(slices.Clone(w.pending), func(h index.Entry) bool { return h.Removed }))
	}
	crowded = w.checkCrowd(now)
	return w.members, crowded
}

// add puts hints among the members, in their place.
func (w *view) add(hints []index.Entry) {
	members := slices.DeleteFunc(slices.Clone(w.members), func(old index.Entry) bool {
		return slices.ContainsFunc(hints, func(h index.Entry) bool { return h.Member == old.Member })
	})
	for _, h := range hints {
		if h.Key != w.key {
			continue
		}
		at, _ := slices.BinarySearchFunc(members, h, func(a, b index.Entry) int { return b.Stamp.Compare(a.Stamp) })
		members = slices.Insert(members, at, h)
	}
	w.members = members[:min(len(members), maxMembers)]
}

func (w *view) checkCrowd(now time.Time) bool {
	requests := 0
	for i := 0; i < len(w.members) && now.Sub(w.members[i].Stamp) < crowdSpan; i++ {
		if i == 0 || !w.members[i].Stamp.Equal(w.members[i-1].Stamp) {
			requests++
		}
	}
	if requests >= crowdRequests {
		w.crowdedUntil = now.Add(2 * crowdInterval)
	}
	return now.Before(w.crowdedUntil)
}

// holds reports whether h is near the top of the view already, with a stamp younger than life. What this
// gateway has added since it read the view does not count, as that write may still be on its way.
func (w *view) holds(h index.Entry, life time.Duration) bool {
	return h.Stamp.Sub(w.readAt) < copyLife &&
		slices.ContainsFunc(w.members[:min(len(w.members), baseRefs/2)], func(old index.Entry) bool {
			return (old.Member == h.Member || old.Member == refOf(h)) && slices.Equal(old.Value, h.Value) &&
				h.Stamp.Sub(old.Stamp) < life && !old.Stamp.After(w.readAt)
		})
}

// Change is a change to a view that has yet to be saved. A nil Change changes nothing.
type Change struct {
	views *Views
	view  *view
	hints atomic.Pointer[[]index.Entry]
}

// Take returns the Change's hints the first time, for a caller who will save them along with its own.
func (c *Change) Take() []index.Entry {
	if c != nil {
		if hints := c.hints.Swap(nil); hints != nil {
			return *hints
		}
	}
	return nil
}

// Save returns once every gateway can see the Change, unless it was taken or the hints are unavailable.
func (c *Change) Save() {
	if hints := c.Take(); hints != nil {
		c.views.save(c.view, hints)
	}
}

// saveBeside starts Save, and returns a function that waits for it.
func (c *Change) saveBeside() (wait func()) {
	if c == nil {
		return func() {}
	}
	var saving sync.WaitGroup
	saving.Go(func() {
		defer panics.Catch(nil)
		c.Save()
	})
	return saving.Wait
}

// change adds hints to the copy of a view, and returns what has to be saved now, if anything. Hints for
// other sets are saved, put off or skipped along with the view's own.
func (v *Views) change(w *view, hints []index.Entry, urgency index.Consistency) *Change {
	w.mu.Lock()
	defer w.mu.Unlock()
	holdsAll := func(life time.Duration) bool {
		return !slices.ContainsFunc(hints, func(h index.Entry) bool { return h.Key == w.key && !w.holds(h, life) })
	}
	if holdsAll(stampLife) {
		viewWrites.skipped.Inc()
		return nil
	}
	if holdsAll(viewTTL) && len(w.pending) == 0 {
		urgency = index.Async // Only the stamps are new.
	}
	for i := range hints {
		hints[i].Consistency = urgency
	}
	w.add(hints)
	batch := append(w.pending[max(0, len(w.pending)-maxMembers):], hints...)
	if w.checkCrowd(clock.Now()) {
		viewWrites.deferred.Inc()
		w.pending = batch
		if !w.flushing {
			w.flushing = true
			time.AfterFunc(crowdInterval, func() { v.flush(w) })
		}
		return nil
	}
	viewWrites.sent.Inc()
	w.pending = nil
	c := &Change{views: v, view: w}
	c.hints.Store(&batch)
	return c
}

func (v *Views) flush(w *view) {
	w.mu.Lock()
	batch := w.pending
	w.pending, w.flushing = nil, false
	w.mu.Unlock()
	v.save(w, batch)
}

func (v *Views) save(w *view, batch []index.Entry) {
	if err := v.hints.Put(context.Background(), batch...); err != nil {
		slog.Debug("a view was not saved", "err", err)
		w.mu.Lock()
		defer w.mu.Unlock()
		w.readAt = time.Time{} // The copy must not excuse the next write.
	}
}

// listed returns the refs that a view shows, and those that have dropped out of it.
func listed(members []index.Entry, crowded bool) (shown []string, dropped []index.Entry) {
	now, limit := clock.Now(), maxRefs
	if crowded {
		limit = crowdRefs
	}
	shown = make([]string, 0, min(len(members), limit)+1) // with room for trunk
	named := make([]string, 0, baseRefs)                  // the shown refs that are not guesses
	for _, h := range members {
		ref := refOf(h)
		guessed := ref != h.Member
		switch {
		case !strings.HasPrefix(ref, allRefs):
		case guessed && slices.Contains(named, ref), !guessed && slices.Contains(shown, ref):
		case len(shown) < baseRefs, len(shown) < limit && now.Sub(h.Stamp) < recentSpan:
			shown = append(shown, ref)
			if !guessed {
				named = append(named, ref)
			}
		case !crowded:
			dropped = append(dropped, h)
		}
	}
	return shown, dropped
}

// shownTips reads the refs that a view shows, and returns the members that have dropped out of it. A ref
// that does not exist takes no other's place, since it may have been deleted, or its push refused.
func shownTips(
	members []index.Entry, crowded bool, read func(refs []string) ([]refdb.Tip, error),
) (tips []refdb.Tip, dropped []index.Entry, err error) {
	shown, older := listed(members, crowded)
	room := baseRefs - len(shown)
	if tips, err = read(shown); err != nil {
		return nil, nil, err
	}
	for _, tip := range tips {
		if absent(tip) {
			room++
		}
	}
	if room <= 0 || len(older) == 0 {
		return tips, older, nil
	}
	more, err := read(refsOf(older))
	slices.SortFunc(more, byRef)
	for _, h := range older {
		switch at, found := search(more, refOf(h)); {
		case slices.ContainsFunc(tips, func(tip refdb.Tip) bool { return tip.Ref == refOf(h) }):
		case found && room > 0 && !absent(more[at]):
			tips, room = append(tips, more[at]), room-1
		default:
			dropped = append(dropped, h)
		}
	}
	return tips, dropped, err
}

func refsOf(members []index.Entry) []string {
	refs := make([]string, len(members))
	for i, h := range members {
		refs[i] = refOf(h)
	}
	return refs
}

// likely returns the refs that the copy shows, if it is younger than life.
func (w *view) likely(life time.Duration) []string {
	if w == nil {
		return nil
	}
	w.mu.Lock()
	members, now := w.members, clock.Now()
	crowded := now.Before(w.crowdedUntil)
	young := now.Sub(w.readAt) < life || len(members) > 0 && now.Sub(members[0].Stamp) < life
	w.mu.Unlock()
	if !young {
		return nil
	}
	shown, _ := listed(members, crowded)
	return shown
}

// discard has the view's next write remove some members.
func (w *view) discard(members []index.Entry) {
	if len(members) == 0 {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.flushing {
		return
	}
	w.pending = make([]index.Entry, len(members))
	for i, h := range members {
		w.pending[i] = w.removal(h)
	}
}

// removal is stamped just after what it removes, so that it loses to any later use of the ref, whatever
// the clocks say.
func (w *view) removal(h index.Entry) index.Entry {
	return index.Entry{
		Key: w.key, Member: h.Member, Removed: true, Consistency: index.One,
		Stamp: h.Stamp.Add(time.Nanosecond), TTL: clock.Now().Sub(h.Stamp) + tombstoneTTL,
	}
}
