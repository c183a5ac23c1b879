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
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// A view lists its baseRefs latest refs, and up to maxRefs that were used within recentSpan.
	baseRefs   = 16
	maxRefs    = 128
	recentSpan = 5 * time.Minute
	// A read takes more members than a view lists, since some may be refs that others have deleted.
	maxMembers = 2*maxRefs + 2*servedCells
	// viewTTL is when an unused member is forgotten, so that users who have left take no space.
	viewTTL = 90 * 24 * time.Hour
	// tombstoneTTL outlasts the repair of a node that missed a removal.
	tombstoneTTL = time.Minute

	// Moving a ref again writes nothing if a copy younger than copyTTL shows it as the latest in the
	// view, with a stamp younger than stampTTL.
	copyTTL  = time.Second
	stampTTL = time.Minute

	// A view is hot when hotRequests requests have each added to it within hotSpan: many
	// clients share its name, and it cannot serve them anyway. For pushes each gateway then reads it once per
	// hotInterval and shows few of its refs, so that it overloads no node. Writes that no fetch needs wait as long.
	hotRequests = 120
	hotSpan     = 750 * time.Millisecond
	hotInterval = 250 * time.Millisecond
	hotRefs     = 24
)

// view is a gateway's copy of one caller's view, which is stored as one set in the index. The set has two kinds of
// member: the names of refs that the caller used, and cells that hold the trunk commits that the caller was served.
//
// A view says what a listing covers, and so what `git fetch --prune` deletes. So it is written to a quorum before the
// client is answered, and read from one.
//
// An advertisement reads the set, and so replaces the copy. A push or a fetch by name adds to both. The copy serves
// to skip a write that would change nothing, and to predict which refs the next read will name. Only while the view
// is hot does the copy stand in for a push's read, and are writes batched in pending.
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
	// countedBytes is how much of the copy has been added to generationBytes.
	countedBytes    int64
	generationBytes *atomic.Int64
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

// read returns the view's members as they are now, and whether it is hot. With an error, some may be missing.
func (v *Views) read(ctx context.Context, w *view, width index.Width) (members []index.Entry, hot bool, _ error) {
	if w == nil {
		return nil, false, nil
	}
	w.mu.Lock()
	now := clock.Now()
	if members, hot = w.members, now.Before(w.hotUntil); hot && now.Sub(w.readAt) < hotInterval && width != index.FromAll {
		w.mu.Unlock()
		return members, true, nil
	}
	if hot {
		w.readAt = now // The others carry on with the copy meanwhile.
	}
	w.mu.Unlock()

	stored, err := v.index.GetTagged(ctx, width, maxMembers, w.key, w.named)
	if err != nil && len(stored) == 0 {
		return members, hot, err
	}
	stored = slices.Clone(stored)
	own := 0
	for i, e := range stored {
		stored[i].Member, stored[i].Value = strings.Clone(e.Member), slices.Clone(e.Value) // or they would keep whole replies
		if e.Key.Kind == index.KindView {
			own++
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.members, w.served, w.readAt = stored[:own:own], slices.Clone(stored[own:]), now
	if hot {
		w.add(slices.DeleteFunc(slices.Clone(w.pending), func(e index.Entry) bool { return e.Removed }))
	}
	w.count()
	return w.members, w.checkHot(now), err
}

// readWhole is read for a fetch's listing, which must not lack a member. It waits a while for an index that is catching up.
func (v *Views) readWhole(ctx context.Context, w *view) ([]index.Entry, error) {
	for began := time.Now(); ; {
		members, _, err := v.read(ctx, w, index.FromAll)
		if err == nil {
			return members, nil
		}
		if time.Since(began) > timeouts.ShardCall || !wait.For(ctx, rereadPause(began)) {
			return nil, incomplete(err)
		}
	}
}

// rereadPause is the exponential backoff of a read of a view that is incomplete. Each try asks every node that may have the
// view, and those nodes are busy catching up.
func rereadPause(began time.Time) time.Duration {
	return min(max(time.Since(began), probeInterval), time.Second)
}

// add puts entries among the members, in their place. They are not yet known to be on a quorum.
func (w *view) add(entries []index.Entry) {
	members := slices.DeleteFunc(slices.Clone(w.members), func(old index.Entry) bool {
		return slices.ContainsFunc(entries, func(e index.Entry) bool { return e.Member == old.Member })
	})
	for _, e := range entries {
		if e.Key != w.key {
			continue
		}
		at, _ := slices.BinarySearchFunc(members, e, func(a, b index.Entry) int { return b.Stamp.Compare(a.Stamp) })
		e.Consistency = index.Async
		members = slices.Insert(members, at, e)
	}
	w.members = members[:min(len(members), maxMembers)]
}

func (w *view) checkHot(now time.Time) bool {
	requests := 0
	for i := 0; i < len(w.members) && now.Sub(w.members[i].Stamp) < hotSpan; i++ {
		if stamp := w.members[i].Stamp; stamp.Sub(now) < maxSkew && (i == 0 || w.members[i-1].Stamp.Sub(stamp) > rankStep) {
			requests++
		}
	}
	if requests >= hotRequests {
		w.hotUntil = now.Add(2 * hotInterval)
	}
	return now.Before(w.hotUntil)
}

// has reports whether a fresh copy shows e on a quorum already, with a young stamp, and among the latest few members of
// its kind. There is then no need to write it.
func (w *view) has(e index.Entry, latest int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, old := range w.members {
		if isRef(old) != isRef(e) {
			continue
		}
		if old.Member == e.Member && old.Consistency == index.Quorum && slices.Equal(old.Value, e.Value) &&
			e.Stamp.Sub(old.Stamp) < stampTTL && e.Stamp.Sub(w.readAt) < copyTTL {
			viewWrites.skipped.Inc()
			return true
		}
		if latest--; latest == 0 {
			break
		}
	}
	return false
}

func isRef(member index.Entry) bool { return strings.HasPrefix(member.Member, allRefs) }

// Change is a change to a view that has yet to be saved. A nil Change changes nothing.
type Change struct {
	views   *Views
	entries []index.Entry
	// needed says that it adds an unlisted ref. To lose any other change costs at most a refused push.
	needed bool
	// leaps says that it is needed, and the first to put the view's top in the future.
	leaps bool
}

// Save returns once every gateway can see the Change. It fails only if a fetch's listing could lack a ref without it.
func (c *Change) Save() error {
	if c == nil {
		return nil
	}
	err := c.put(context.Background(), nil)
	if err != nil && !c.needed {
		slog.Debug("a view was not saved", "err", err)
		return nil
	}
	return err
}

// put writes the Change in the same calls as some other entries.
func (c *Change) put(ctx context.Context, others []index.Entry) error {
	err := c.views.index.Put(ctx, slices.Concat(c.entries, others)...)
	if err == nil && c.leaps {
		wait.For(ctx, copyTTL)
	}
	return err
}

// change adds entries to the copy of a view, and returns what has to be saved now, if anything. Entries for
// other sets are saved or put off along with the view's own.
func (v *Views) change(w *view, entries []index.Entry, consistency index.Consistency, needed bool) *Change {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer w.count()
	wasAhead := isAhead(topOf(w.members))
	w.add(entries)
	hot := w.checkHot(clock.Now())
	if hot {
		consistency = index.Unhurried // Many requests then share each call.
	}
	for i := range entries {
		entries[i].Consistency = consistency
	}
	batch := append(w.pending[max(0, len(w.pending)-maxMembers):], entries...)
	if hot && !needed {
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
	return &Change{views: v, entries: batch, needed: needed, leaps: needed && !wasAhead && isAhead(topOf(w.members))}
}

func (v *Views) flush(w *view) {
	defer panics.Catch(nil)
	w.mu.Lock()
	change := Change{views: v, entries: w.pending}
	w.pending, w.flushing = nil, false
	w.mu.Unlock()
	_ = change.Save() // It is not needed, so it cannot fail.
}

// listed returns the refs that a view shows, and those that have dropped out of it.
func listed(members []index.Entry, hot bool) (shown []string, dropped []index.Entry) {
	now, limit := clock.Earliest(), maxRefs
	if hot {
		limit = hotRefs
	}
	shown = make([]string, 0, min(len(members), limit)+1) // with room for trunk
	for _, e := range members {
		switch {
		case !isRef(e):
		case len(shown) < baseRefs, len(shown) < limit && now.Sub(e.Stamp) < recentSpan:
			shown = append(shown, e.Member)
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
		if at, found := search(more, e.Member); found && room > 0 && !absent(more[at]) {
			tips, room = append(tips, more[at]), room-1
		} else {
			dropped = append(dropped, e)
		}
	}
	return tips, dropped, err
}

func refsOf(members []index.Entry) []string {
	refs := make([]string, len(members))
	for i, e := range members {
		refs[i] = e.Member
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
	w.pending = w.removals(members, w.members)
	w.count()
}
