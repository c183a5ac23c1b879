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
	// A ref may be a member twice: by its name, and as a tentative member.
	maxMembers = 2*maxRefs + 2*servedCells
	// viewTTL is when an unused member is forgotten, so that users who have left take no space.
	viewTTL = 90 * 24 * time.Hour
	// tombstoneTTL outlasts the repair of a node that missed a removal.
	tombstoneTTL = time.Minute

	// Using a ref again writes nothing if a copy younger than copyTTL shows it near the top of the
	// view, with a stamp younger than stampTTL.
	copyTTL  = time.Second
	stampTTL = time.Minute

	// A view is hot when hotRequests requests have each added to it within hotSpan: many
	// clients share its name, and it cannot serve them anyway. Each gateway then reads and writes it
	// once per hotInterval, and lists few of its refs, so that it overloads no node.
	hotRequests = 120
	hotSpan     = 750 * time.Millisecond
	hotInterval = 250 * time.Millisecond
	hotRefs     = 24
)

// view is a gateway's copy of one caller's view, which is stored as one set in the index. The set has two kinds of
// member: the names of refs that the caller used, and cells that hold the trunk commits that the caller was served.
//
// An advertisement reads the set, and so replaces the copy. A push or a fetch by name adds to both. The copy serves
// to skip a write that would change nothing, and to predict which refs the next read will name. Only while the view
// is hot does the copy stand in for a read, and are writes batched in pending.
type view struct {
	key index.Key
	// named is the set of what was served under the caller's user name, which is read along with the view.
	named index.Key

	mu sync.Mutex
	// members are latest first, and so are served, the members of named. The slices are replaced, never changed.
	members, served []index.Entry
	readAt          time.Time
	// lastServed is the last entry that this gateway wrote to named.
	lastServed index.Entry
	// pending goes out with the next write.
	pending  []index.Entry
	flushing bool
	hotUntil time.Time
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

// read returns the view's members as they are now, and whether it is hot.
func (v *Views) read(ctx context.Context, w *view) (members []index.Entry, hot bool) {
	if w == nil {
		return nil, false
	}
	w.mu.Lock()
	now := clock.Now()
	if members, hot = w.members, now.Before(w.hotUntil); hot && now.Sub(w.readAt) < hotInterval {
		w.mu.Unlock()
		return members, true
	}
	if hot {
		w.readAt = now // The others carry on with the copy meanwhile.
	}
	w.mu.Unlock()

	stored, err := v.index.GetOne(ctx, w.key, maxMembers, w.named)
	if err != nil {
		return members, hot
	}
	own := 0
	for own < len(stored) && stored[own].Key.Kind == index.KindView {
		own++
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.members, w.served, w.readAt = stored[:own:own], stored[own:], now
	if hot {
		w.add(slices.DeleteFunc(slices.Clone(w.pending), func(e index.Entry) bool { return e.Removed }))
	}
	hot = w.checkHot(now)
	return w.members, hot
}

// add puts entries among the members, in their place.
func (w *view) add(entries []index.Entry) {
	members := slices.DeleteFunc(slices.Clone(w.members), func(old index.Entry) bool {
		return slices.ContainsFunc(entries, func(e index.Entry) bool { return e.Member == old.Member })
	})
	for _, e := range entries {
		if e.Key != w.key {
			continue
		}
		at, _ := slices.BinarySearchFunc(members, e, func(a, b index.Entry) int { return b.Stamp.Compare(a.Stamp) })
		members = slices.Insert(members, at, e)
	}
	w.members = members[:min(len(members), maxMembers)]
}

func (w *view) checkHot(now time.Time) bool {
	requests := 0
	for i := 0; i < len(w.members) && now.Sub(w.members[i].Stamp) < hotSpan; i++ {
		if i == 0 || !w.members[i].Stamp.Equal(w.members[i-1].Stamp) {
			requests++
		}
	}
	if requests >= hotRequests {
		w.hotUntil = now.Add(2 * hotInterval)
	}
	return now.Before(w.hotUntil)
}

// hasNearTop reports whether e is near the top of the view already, with a stamp younger than ttl. What this
// gateway has added since it read the view does not count, as that write may still be on its way.
func (w *view) hasNearTop(e index.Entry, ttl time.Duration) bool {
	return e.Stamp.Sub(w.readAt) < copyTTL &&
		slices.ContainsFunc(w.members[:min(len(w.members), baseRefs/2)], func(old index.Entry) bool {
			return (old.Member == e.Member || old.Member == refOf(e)) && slices.Equal(old.Value, e.Value) &&
				e.Stamp.Sub(old.Stamp) < ttl && !old.Stamp.After(w.readAt)
		})
}

// Change is a change to a view that has yet to be saved. A nil Change changes nothing.
type Change struct {
	views   *Views
	view    *view
	entries atomic.Pointer[[]index.Entry]
}

// Take returns the Change's entries the first time, for a caller who will save them along with its own.
func (c *Change) Take() []index.Entry {
	if c != nil {
		if entries := c.entries.Swap(nil); entries != nil {
			return *entries
		}
	}
	return nil
}

// Save returns once every gateway can see the Change, unless it was taken or the index is unavailable.
func (c *Change) Save() {
	if entries := c.Take(); entries != nil {
		c.views.save(c.view, entries)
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

// change adds entries to the copy of a view, and returns what has to be saved now, if anything. Entries for
// other sets are saved, put off or skipped along with the view's own.
func (v *Views) change(w *view, entries []index.Entry, consistency index.Consistency) *Change {
	w.mu.Lock()
	defer w.mu.Unlock()
	hasAll := func(ttl time.Duration) bool {
		return !slices.ContainsFunc(entries, func(e index.Entry) bool { return e.Key == w.key && !w.hasNearTop(e, ttl) })
	}
	if hasAll(stampTTL) {
		viewWrites.skipped.Inc()
		return nil
	}
	if hasAll(viewTTL) && len(w.pending) == 0 {
		consistency = index.Async // Only the stamps are new.
	}
	for i := range entries {
		entries[i].Consistency = consistency
	}
	w.add(entries)
	batch := append(w.pending[max(0, len(w.pending)-maxMembers):], entries...)
	if w.checkHot(clock.Now()) {
		viewWrites.deferred.Inc()
		w.pending = batch
		if !w.flushing {
			w.flushing = true
			time.AfterFunc(hotInterval, func() { v.flush(w) })
		}
		return nil
	}
	viewWrites.sent.Inc()
	w.pending = nil
	c := &Change{views: v, view: w}
	c.entries.Store(&batch)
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
	if err := v.index.Put(context.Background(), batch...); err != nil {
		slog.Debug("a view was not saved", "err", err)
		w.mu.Lock()
		defer w.mu.Unlock()
		w.readAt = time.Time{} // The copy must not excuse the next write.
	}
}

// listed returns the refs that a view shows, and those that have dropped out of it.
func listed(members []index.Entry, hot bool) (shown []string, dropped []index.Entry) {
	now, limit := clock.Now(), maxRefs
	if hot {
		limit = hotRefs
	}
	shown = make([]string, 0, min(len(members), limit)+1) // with room for trunk
	named := make([]string, 0, baseRefs)                  // the shown refs that are not tentative
	for _, e := range members {
		ref := refOf(e)
		isTentative := ref != e.Member
		switch {
		case !strings.HasPrefix(ref, allRefs):
		case isTentative && slices.Contains(named, ref), !isTentative && slices.Contains(shown, ref):
		case len(shown) < baseRefs, len(shown) < limit && now.Sub(e.Stamp) < recentSpan:
			shown = append(shown, ref)
			if !isTentative {
				named = append(named, ref)
			}
		case !hot:
			dropped = append(dropped, e)
		}
	}
	return shown, dropped
}

// shownTips reads the refs that a view shows, and returns the members that have dropped out of it. A ref
// that does not exist takes no other's place, since it may have been deleted, or its push refused.
func shownTips(
	members []index.Entry, hot bool, read func(refs []string) ([]refdb.Tip, error),
) (tips []refdb.Tip, dropped []index.Entry, err error) {
	shown, older := listed(members, hot)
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
	for _, e := range older {
		switch at, found := search(more, refOf(e)); {
		case slices.ContainsFunc(tips, func(tip refdb.Tip) bool { return tip.Ref == refOf(e) }):
		case found && room > 0 && !absent(more[at]):
			tips, room = append(tips, more[at]), room-1
		default:
			dropped = append(dropped, e)
		}
	}
	return tips, dropped, err
}

func refsOf(members []index.Entry) []string {
	refs := make([]string, len(members))
	for i, e := range members {
		refs[i] = refOf(e)
	}
	return refs
}

// likely returns the refs that the copy shows, if it is younger than ttl.
func (w *view) likely(ttl time.Duration) []string {
	if w == nil {
		return nil
	}
	w.mu.Lock()
	members, now := w.members, clock.Now()
	hot := now.Before(w.hotUntil)
	young := now.Sub(w.readAt) < ttl || len(members) > 0 && now.Sub(members[0].Stamp) < ttl
	w.mu.Unlock()
	if !young {
		return nil
	}
	shown, _ := listed(members, hot)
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
	for i, e := range members {
		w.pending[i] = w.removal(e)
	}
}

// removal is stamped just after what it removes, so that it loses to any later use of the ref, whatever
// the clocks say.
func (w *view) removal(e index.Entry) index.Entry {
	return index.Entry{
		Key: w.key, Member: e.Member, Removed: true, Consistency: index.One,
		Stamp: e.Stamp.Add(time.Nanosecond), TTL: clock.Now().Sub(e.Stamp) + tombstoneTTL,
	}
}
