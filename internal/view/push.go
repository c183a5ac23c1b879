package view

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/hint"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/panics"
)

const (
	// maxListedBytes keeps a push advertisement under 64 KiB, with maxHaves, however long its names are.
	maxListedBytes = 46 << 10
	refLineBytes   = 46
	// absentLife is how long a view keeps a ref that does not exist, as its push may still be under way.
	absentLife = time.Minute
)

// PushListing is what a pusher is shown.
type PushListing struct {
	// Refs are in name order. They end with an error if the URL's scope could not be listed in full.
	Refs iter.Seq2[ledger.Tip, error]
	// Haves are commits that the pusher need not send, nor anything that they reach.
	Haves []object.ID
}

// ForPush returns the advertisement for a push. In a large repository it costs one read of the
// view, and then one trip to the shards of the refs in it.
func (v *Views) ForPush(ctx context.Context, c Caller) (PushListing, error) {
	s, seen := v.stateOf(c.Repo), &recollection{views: v, caller: c, view: v.viewOf(c)}
	var tips []ledger.Tip
	var scope []string
	if c.Scope != "" {
		scope = []string{c.Scope}
	}
	err := errLarge
	if c.Scope == allRefs {
		err = nil
	} else if !v.isLarge(ctx, s, sizeLife) {
		seen.read(ctx)
		tips, err = v.allTips(ctx, s, true)
	}
	if errors.Is(err, errLarge) {
		tips, err = v.viewTips(ctx, s, seen)
	} else if err == nil {
		members, _ := seen.read(ctx)
		tips = slices.DeleteFunc(tips, func(tip ledger.Tip) bool {
			return s.unlisted.Contains(tip.Ref) && !slices.ContainsFunc(members, func(h hint.Hint) bool { return h.Member == tip.Ref })
		})
	}
	if err != nil {
		return PushListing{}, err
	}
	refs := tipsOf(v.merged(ctx, s.ID, interleave(nil, tips), scope))
	return PushListing{Refs: refs, Haves: v.haves(ctx, s, seen, tips)}, nil
}

// viewTips reads trunk and the refs of a view, and returns in name order the ones that exist.
func (v *Views) viewTips(ctx context.Context, s *repoState, seen *recollection) ([]ledger.Tip, error) {
	// With one shard all the refs share a trip. With more, trunk's is the longest, so it starts first.
	refs := []string{s.Trunk}
	var early sync.WaitGroup
	var trunk []ledger.Tip
	var trunkErr error
	if len(v.catalog.State().Shards) > 1 {
		refs = nil
		early.Go(func() {
			defer panics.Catch(&trunkErr)
			trunk, trunkErr = v.tips(ctx, s.ID, []string{s.Trunk})
		})
	}
	members, crowded := seen.read(ctx)
	shown, dropped := listed(members, crowded)
	bytes := refLineBytes + len(s.Trunk)
	refs = append(slices.DeleteFunc(shown, func(ref string) bool {
		bytes += refLineBytes + len(ref)
		return bytes > maxListedBytes || ref == s.Trunk
	}), refs...)
	slices.Sort(refs) // Names sort faster than tips do.
	tips, err := v.tips(ctx, s.ID, refs)
	early.Wait()
	tips = append(tips, trunk...)
	old, now := members, clock.Now()
	for len(old) > 0 && now.Sub(old[0].Stamp) <= absentLife {
		old = old[1:]
	}
	for _, tip := range tips {
		if tip.Err != nil {
			leftOut.Inc()
		} else if !exists(tip) {
			if at := slices.IndexFunc(old, func(h hint.Hint) bool { return h.Member == tip.Ref }); at >= 0 {
				dropped = append(dropped, old[at])
			}
		}
	}
	seen.view.discard(dropped)
	return existing(tips), cmp.Or(err, trunkErr)
}

// Nearby names refs that the caller was shown, and so may have left objects out of a push for.
func (v *Views) Nearby(ctx context.Context, c Caller) (refs []string) {
	s := v.stateOf(c.Repo)
	members, _ := v.read(ctx, v.viewOf(c))
	refs, _ = listed(members, false)
	if v.isLarge(ctx, s, sizeLife) {
		return append(refs, s.Trunk)
	}
	tips, _ := v.allTips(ctx, s, true) // The push will say what it could not find.
	for _, tip := range tips {
		refs = append(refs, tip.Ref)
	}
	return refs
}
