package advertise

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/panics"
)

const (
	// maxListedBytes keeps the advertisement of a view under 64 KiB, with its haves and uncut canaries, however long its names are.
	maxListedBytes = 46<<10 - 2*maxCanaryBytes
	refLineBytes   = 46
	// absentTTL is how long a view keeps a ref that does not exist, as its push may still be under way.
	absentTTL = time.Minute
	// likelyTTL is how long a copy of a view is worth calls to other shards, which a wrong prediction wastes.
	likelyTTL = 2 * time.Second
)

// PushListing is what a pusher is shown.
type PushListing struct {
	// Refs are in name order, with the canaries, whose ids are zero; but the cut canaries come last. They end with an error if
	// the URL's scope could not be listed in full.
	Refs iter.Seq2[refdb.Tip, error]
	// CutRefs is how many of the refs have cut canaries.
	CutRefs int
	// Haves are commits that the pusher need not send, nor anything that they reach.
	Haves []object.ID
}

// ForPush returns the advertisement for a push. In a large repository it costs one read of the
// view, and one trip to the shards of the refs in it, or to every shard if they are few.
func (v *Views) ForPush(ctx context.Context, c Caller) (PushListing, error) {
	if c.Branch != "" {
		return v.branchForPush(ctx, c)
	}
	s, seen := v.stateOf(c.Repo), &servedSets{views: v, caller: c, view: v.viewOf(c)}
	var got sight
	var scope []string
	if c.Scope != "" {
		scope = []string{c.Scope}
	}
	if c.Scope != allRefs {
		var err error
		if got, err = v.pushSight(ctx, s, seen); err == nil && v.reachesNoShard() {
			// Shards are left out so that pushes to the others can go on. If there are no others, wait as any read does.
			if _, err = v.refDB.Read(ctx, s.ID, s.Trunk); err == nil {
				got, err = v.pushSight(ctx, s, seen)
			}
		}
		if err != nil {
			return PushListing{}, err
		}
	}
	refs := tipsOf(v.merged(ctx, s.ID, interleave(nil, got.shown), scope))
	cut := s.refsToCut(got.shown, c.Scope)
	refs = thenCuts(withCanaries(refs, s.canaries(got, c.Scope)), cut)
	return PushListing{Refs: refs, CutRefs: len(cut), Haves: v.haves(ctx, s, seen, got.shown)}, nil
}

func (v *Views) reachesNoShard() bool {
	shards := v.catalog.State().Shards
	for shard := range shards {
		if !v.isDown(shard) {
			return false
		}
	}
	return len(shards) > 0
}

// pushSight reads the refs that a push is shown whatever its URL's scope.
func (v *Views) pushSight(ctx context.Context, s *repoState, seen *servedSets) (sight, error) {
	if v.isLarge(ctx, s, sizeTTL) {
		return v.largeSight(ctx, s, seen)
	}
	members, _ := seen.read(ctx)
	tips, err := v.allTips(ctx, s, true)
	got := sight{known: tips}
	switch {
	case errors.Is(err, errLarge):
		return v.largeSight(ctx, s, seen)
	case errors.Is(err, refstore.ErrPartial):
		if tips, err = v.withView(ctx, s, tips, members); err != nil {
			return sight{}, err
		}
		last := v.lastSurvey(ctx, s)
		got.known, got.doubtful = slices.Concat(tips, last.refs), s.doubtfulFolders(tips, last.folders)
	case err != nil:
		return sight{}, err
	default:
		got.doubtful = s.unlistedFolders(tips, seen.caller.Scope)
	}
	got.shown = slices.DeleteFunc(slices.Clone(tips), func(tip refdb.Tip) bool {
		return s.unlisted.Contains(tip.Ref) && !slices.ContainsFunc(members, func(e index.Entry) bool { return e.Member == tip.Ref })
	})
	return got, nil
}

// withView adds to a partial listing the refs of a view whose shards were only slow.
func (v *Views) withView(ctx context.Context, s *repoState, partial []refdb.Tip, members []index.Entry) ([]refdb.Tip, error) {
	var missing []string
	refs, _ := listed(members, false)
	for _, ref := range refs {
		if _, read := search(partial, ref); !read && !v.isDown(shardOf(v.catalog.State(), s.ID, ref)) {
			missing = append(missing, ref)
		}
	}
	more, err := v.tips(ctx, s.ID, missing)
	return existing(slices.Concat(partial, more)), err
}

// viewTips reads trunk and the refs of a view, and returns in name order the ones that exist. It starts on
// trunk, and on the refs that the node's copy of the view makes likely, while the view is being read. So a good
// prediction saves a trip, and a bad one shows nothing that the view does not.
func (v *Views) viewTips(ctx context.Context, s *repoState, seen *servedSets) ([]refdb.Tip, error) {
	var predicted, trunk earlyRead
	var later []string
	read := func(refs []string) ([]refdb.Tip, error) { return v.tips(ctx, s.ID, refs) }
	if len(v.catalog.State().Shards) > 1 {
		trunk.start([]string{s.Trunk}, read)
		predicted.start(seen.view.likely(likelyTTL), read)
	} else if likely := seen.view.likely(2 * generationTTL); len(likely) > 0 {
		// With one shard, all refs share trunk's call, and even an old copy is worth a try.
		predicted.start(append(likely, s.Trunk), read)
	} else {
		later = []string{s.Trunk}
	}
	members, hot := seen.read(ctx)
	bytes := refLineBytes + len(s.Trunk)
	tips, dropped, err := shownTips(members, hot, func(refs []string) ([]refdb.Tip, error) {
		refs = append(slices.DeleteFunc(refs, func(ref string) bool {
			bytes += s.shownBytes(ref)
			return bytes > maxListedBytes || ref == s.Trunk
		}), later...)
		later = nil
		slices.Sort(refs) // Names sort faster than tips do.
		tips, err := read(slices.DeleteFunc(slices.Clone(refs), predicted.has))
		if err != nil {
			return nil, err
		}
		return predicted.appendTips(tips, refs)
	})
	for _, early := range []*earlyRead{&predicted, &trunk} {
		if err == nil {
			tips, err = early.appendTips(tips, []string{s.Trunk})
		}
	}
	if err != nil {
		return nil, err
	}
	old, now := members, clock.Earliest()
	for len(old) > 0 && now.Sub(old[0].Stamp) <= absentTTL {
		old = old[1:]
	}
	for _, tip := range tips {
		if tip.Err != nil {
			leftOut.Inc()
		} else if !exists(tip) {
			if at := slices.IndexFunc(old, func(e index.Entry) bool { return e.Member == tip.Ref }); at >= 0 {
				dropped = append(dropped, old[at])
			}
		}
	}
	seen.view.discard(dropped)
	return existing(tips), nil
}

// earlyRead is a read of tips that goes on beside the read of a view. The zero earlyRead has none.
type earlyRead struct {
	// refs are sorted.
	refs    []string
	reading sync.WaitGroup
	tips    []refdb.Tip
	err     error
}

func (r *earlyRead) start(refs []string, read func([]string) ([]refdb.Tip, error)) {
	if len(refs) == 0 {
		return
	}
	slices.Sort(refs)
	r.refs = refs
	r.reading.Go(func() {
		defer panics.Catch(&r.err)
		r.tips, r.err = read(refs)
		slices.SortFunc(r.tips, byRef)
	})
}

func (r *earlyRead) has(ref string) bool {
	_, found := slices.BinarySearch(r.refs, ref)
	return found
}

// appendTips appends the tips of those refs that it has. It waits only if there are some.
func (r *earlyRead) appendTips(tips []refdb.Tip, refs []string) ([]refdb.Tip, error) {
	if !slices.ContainsFunc(refs, r.has) {
		return tips, nil
	}
	r.reading.Wait()
	for _, ref := range refs {
		if at, found := search(r.tips, ref); found {
			tips = append(tips, r.tips[at])
		}
	}
	return tips, r.err
}

// Nearby names refs that the caller was shown, and so may have left objects out of a push for.
func (v *Views) Nearby(ctx context.Context, c Caller) (refs []string) {
	if c.Branch != "" {
		return c.branchRefs()
	}
	s := v.stateOf(c.Repo)
	members, _, _ := v.read(ctx, v.viewOf(c), index.FromQuorum) // The push will say what it could not find.
	refs, older := listed(members, false)
	refs = append(refs, refsOf(older)...)
	var tips []refdb.Tip
	if v.isLarge(ctx, s, sizeTTL) {
		refs = append(refs, s.Trunk)
		_, tips = v.awaitSmallPart(ctx, s, v.refreshForPush(s))
	} else {
		tips, _ = v.allTips(ctx, s, true)
	}
	for _, tip := range tips {
		refs = append(refs, tip.Ref)
	}
	return refs
}

// Shown reports whether a push is sure to be shown a ref that exists. The small part of the listing does not count, since
// whether it is shown depends on the node and the moment.
func (v *Views) Shown(ctx context.Context, c Caller, ref string) bool {
	if v.Strict(ctx, c, []string{ref}) {
		return true
	}
	members, hot, _ := v.read(ctx, v.viewOf(c), index.FromQuorum) // If it fails, the ref counts as unshown.
	refs, _ := listed(members, hot)
	return slices.Contains(refs, ref)
}
