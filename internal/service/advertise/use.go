package advertise

import (
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/support/wait"
)

// Use adds refs that exist to the caller's view, the first on top. The Change must be saved before the client is
// answered, so that its next command finds them listed through any gateway.
func (v *Views) Use(c Caller, refs []string) *Change {
	return v.use(c, refs, clock.Now(), index.Quorum)
}

func (v *Views) use(c Caller, refs []string, now time.Time, consistency index.Consistency) *Change {
	return v.addRefs(c, refs, index.Entry{Stamp: now, Consistency: consistency}, 0)
}

// addRefs adds an entry like first for each ref, some time ahead of the view's clock.
func (v *Views) addRefs(c Caller, refs []string, first index.Entry, ahead time.Duration) *Change {
	if refs = viewable(c, refs); len(refs) == 0 {
		return nil
	}
	w := v.viewOf(c)
	if w == nil {
		return nil
	}
	needed := slices.ContainsFunc(refs, v.stateOf(c.Repo).unlisted.Contains)
	if needed {
		v.freshen(context.Background(), w)
	}
	first.Key, first.Stamp, first.TTL = w.key, w.outbid(first.Stamp).Add(ahead), viewTTL
	entries := make([]index.Entry, len(refs))
	for i, ref := range refs {
		entries[i] = first
		entries[i].Member, entries[i].Stamp = ref, first.Stamp.Add(-time.Duration(i)*rankStep)
	}
	return v.change(w, entries, first.Consistency, needed)
}

// viewable returns those of some refs that a view would take.
func viewable(c Caller, refs []string) []string {
	refs = slices.DeleteFunc(slices.Clone(refs[:min(len(refs), maxRefs+1)]), func(ref string) bool { return ref == c.Repo.Trunk })
	return refs[:min(len(refs), maxRefs)]
}

// PayFor charges the caller's quota for those of some refs that their view lacks. It comes before the use of refs that
// no push has paid for. If it fails they must not be added, nor an unlisted one be shown.
func (v *Views) PayFor(ctx context.Context, c Caller, refs []string) error {
	if c.Quota == nil || len(refs) == 0 {
		return nil
	}
	w := v.viewOf(c)
	if w == nil {
		return nil
	}
	var entries []index.Entry
	for _, ref := range viewable(c, refs) {
		entries = append(entries, index.Entry{Key: w.key, Member: ref})
	}
	return v.toll.Pay(ctx, c.Quota, entries...)
}

// UseWith adds the ref of an update that is about to be made to the caller's view, in the same calls as some other
// entries of the index. A zero old id shows that the ref was not in the view, whatever this gateway's copy says.
func (v *Views) UseWith(ctx context.Context, c Caller, u protocol.Update, others []index.Entry) error {
	w := v.viewOf(c)
	if w != nil && (u.Old.IsZero() || !w.has(index.Entry{Member: u.Ref, Stamp: clock.Now()}, 1)) {
		if change := v.Use(c, []string{u.Ref}); change != nil {
			return change.put(ctx, others)
		}
	}
	return v.index.Put(ctx, others...)
}

// Drop takes refs out of the caller's view, so that they take no other's place. The push that deleted them began
// at a given time. A ref that has been used since then may have been made again, and stays.
func (v *Views) Drop(ctx context.Context, c Caller, refs []string, began time.Time) {
	if len(refs) == 0 {
		return
	}
	w := v.viewOf(c)
	members, hot, _ := v.read(ctx, w, index.FromQuorum) // A later listing discards any that this misses.
	if hot {
		return
	}
	slices.Sort(refs)
	began = began.Add(clock.Since(clock.Now())) // at the earliest, if this node is unsure of the time
	gone := slices.DeleteFunc(slices.Clone(members), func(e index.Entry) bool {
		_, deleted := slices.BinarySearch(refs, e.Member)
		return !deleted || !e.Stamp.Before(began)
	})
	change := Change{views: v, entries: w.removals(gone, members)}
	if len(change.entries) == 0 {
		return
	}
	_ = change.Save() // It is not needed, so it cannot fail.
	w.mu.Lock()
	w.readAt = time.Time{} // The copy must not excuse the next write.
	w.mu.Unlock()
	// The client may make the ref again through a node whose clock is behind, and that stamp must still be the later.
	wait.For(ctx, maxSkew-max(0, clock.Now().Sub(change.entries[0].Stamp)))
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
		_ = v.addRefs(c, refs, index.Entry{Stamp: clock.Now(), Value: promoted}, promoteSpan).Save() // The next try would be refused too.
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
