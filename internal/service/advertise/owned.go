package advertise

import (
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/batch"
)

// A mark is one note that hints all of a caller's own refs, for a while. To find those takes a call to every shard, so only a
// caller whose other hints have proved too few gets one.
type mark struct {
	member string
	ttl    time.Duration
}

var (
	// afterFetch is left by a fetch that lists an own ref with no hint. Git refuses a lease on a ref that it is not shown, and
	// sends nothing that could leave a hint. So Jujutsu, whose every push is a lease, could otherwise never push that ref.
	afterFetch = mark{"owned/fetched", 30 * time.Minute}
	// afterRefusal is left by a push to an own ref that it was not shown, so that such a caller is refused once a month at most.
	afterRefusal = mark{"owned/refused", 30 * 24 * time.Hour}
	// afterOverflow is left by a refusal of many refs, and stands for those.
	afterOverflow = mark{"overflow", recentSpan}

	everyRef    = &refstore.Intervals{refstore.Below(allRefs)}
	everyBranch = &refstore.Intervals{refstore.Below(branches)}
)

// A name counts as shared by hundreds of clients if its branches have sharedTips different tips. A gateway remembers that
// for sharedTTL.
const sharedTips, sharedTTL = 200, time.Minute

func (b *notebook) mark(m mark) index.Entry {
	return index.Entry{Key: b.keys[ownPushed], Member: m.member, Stamp: clock.Now(), TTL: m.ttl, Consistency: index.Hint}
}

// marked reports whether the caller was given a mark within some time.
func (n notes) marked(m mark, within time.Duration) bool {
	return slices.ContainsFunc(n.sets[ownPushed], func(e index.Entry) bool { return e.Member == m.member && clock.Since(e.Stamp) < within })
}

func (v *Lister) owned(ctx context.Context, c Caller, within *refstore.Intervals) ([]refdb.Tip, error) {
	return owners.List(ctx, v.refDB, c.Repo.ID, owners.Caller(c.Who), within)
}

// ownedIfUp is owned for a push, which must not wait for a shard that is down.
func (v *Lister) ownedIfUp(ctx context.Context, c Caller, within *refstore.Intervals) ([]refdb.Tip, error) {
	if v.lacksAShard() {
		return nil, refstore.ErrUnavailable
	}
	ctx, stop := whileUp(ctx, v.lacksAShard)
	defer stop()
	return v.owned(ctx, c, within)
}

// reachableOwned names the caller's own refs on the shards that are up, and reports whether that is all of them.
func (v *Lister) reachableOwned(ctx context.Context, c Caller, within *refstore.Intervals) (refs []string, whole bool) {
	tips, err := v.ownedIfUp(ctx, c, within)
	if err != nil {
		tips, err = owners.ListReachable(ctx, v.refDB, c.Repo.ID, owners.Caller(c.Who), within) // No push fails for a hint.
	}
	return refsOf(tips), err == nil
}

// markedRefs returns the refs that the caller's marks hint. Notes that are partial may lack any hint or mark, so they hint
// all of the caller's own refs.
func (v *Lister) markedRefs(ctx context.Context, s *repoState, n *pushNotes) (refs []string) {
	if n.partial && !n.hot {
		own, whole := v.reachableOwned(ctx, n.caller, everyRef)
		n.mayLackOwn = !whole
		return own
	}
	add := func(m mark, within *refstore.Intervals) {
		if !n.hot && n.marked(m, m.ttl) {
			own, _ := v.reachableOwned(ctx, n.caller, within)
			refs = append(refs, own...)
		}
	}
	add(afterFetch, &s.unlisted)
	add(afterRefusal, everyRef)
	return refs
}

// unlistedTips reads the unlisted refs that a fetch of some wide prefixes lists: the caller's own, and others that they
// lately named.
func (v *Lister) unlistedTips(ctx context.Context, c Caller, s *repoState, prefixes []string) ([]refdb.Tip, error) {
	reading := batch.Go(func() ([]refdb.Tip, error) { return v.owned(ctx, c, &s.unlisted) })
	b := v.notebookOf(c)
	known := v.read(ctx, b, index.FromAll, maxNotes)
	if known.partial { // This node may be cut off until the shards answer.
		_, err := reading.Wait(ctx)
		if err == nil {
			known, err = v.readWhole(ctx, c)
		}
		if err != nil {
			return nil, incomplete(err)
		}
	}
	refs := slices.DeleteFunc(known.fetched(), func(ref string) bool { return !s.unlisted.Contains(ref) })
	slices.Sort(refs)
	fetched, err := v.neededTips(ctx, s.ID, slices.Compact(refs))
	var own []refdb.Tip
	if err == nil {
		own, err = reading.Wait(ctx)
	}
	if err != nil {
		return nil, incomplete(err)
	}
	if known.lacksAny(c, own) {
		awaitNote(v.save(c, b, b.mark(afterFetch)).done)
	}
	return slices.DeleteFunc(append(fetched, own...), func(tip refdb.Tip) bool { return !hasAnyPrefix(tip.Ref, prefixes) }), nil
}

// lacksAny reports whether the caller may push one of some refs, and will soon have no hint of it.
func (n notes) lacksAny(c Caller, tips []refdb.Tip) bool {
	if n.hot || n.marked(afterFetch, afterFetch.ttl/2) {
		return false
	}
	own, _ := latest(n.sets[ownPushed], baseHints)
	named, _ := latest(n.sets[namedPushed], baseHints)
	hinted := append(own, named...)
	return slices.ContainsFunc(tips, func(tip refdb.Tip) bool {
		return !slices.Contains(hinted, tip.Ref) && c.Who.MayChange(c.Repo.ID, tip.Ref)
	})
}

// sharesName reports whether hundreds of clients seem to share the caller's name. Each would have a commit of its own, so
// one client that makes many refs at one commit does not count.
func (v *Lister) sharesName(ctx context.Context, c Caller) bool {
	b, ttl := v.notebookOf(c), copyTTL
	if b.sharedName.cached() {
		ttl = sharedTTL
	}
	return v.Hot(c) || b.sharedName.get(ctx, ttl, func(ctx context.Context, _ bool) (bool, error) {
		tips, err := v.ownedIfUp(ctx, c, everyBranch)
		commits := map[object.ID]bool{}
		for _, tip := range tips {
			commits[tip.ID] = true
		}
		return len(commits) >= sharedTips, err
	})
}
