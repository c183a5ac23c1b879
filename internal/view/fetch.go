package view

import (
	"context"
	"errors"
	"iter"
	"slices"

	"coppice.dev/coppice/internal/clock"
	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/hint"
	"coppice.dev/coppice/internal/ledger"
)

// FetchListing is what a fetcher is shown.
type FetchListing struct {
	// Head is trunk, if HEAD was asked for and could be read. Its ID is zero if trunk is unborn.
	Head *ledger.Tip
	// Refs are in name order. They end with an error if a complete listing could not be finished.
	Refs iter.Seq2[ledger.Tip, error]
}

// ForFetch answers a request for the refs with some prefixes, or for all if there are none. The refs
// that it asks for by name join the caller's view.
func (v *Views) ForFetch(ctx context.Context, c Caller, prefixes []string) (FetchListing, error) {
	s, q := v.stateOf(c.Repo), parseQuery(prefixes, c.Scope)
	named, err := v.namedTips(ctx, s, &q)
	if err != nil {
		return FetchListing{}, err
	}
	var refs []string
	for _, tip := range named {
		if exists(tip) {
			refs = append(refs, tip.Ref)
		}
	}
	v.use(c, refs, clock.Now(), hint.Visible).Save()

	// A client that named what it needs can do without the rest, so another ref's shard cannot stop it.
	lenient := len(named) > 0
	wide, err := v.wideTips(ctx, c, s, q.wide, lenient)
	if err != nil {
		return FetchListing{}, err
	}
	tips := wide
	if len(named) > 0 {
		tips = existing(append(named, wide...)) // A listed tag may be stale, and a named one is not.
	}
	listing := FetchListing{Refs: v.merged(ctx, s.ID, tips, q.complete)}
	if q.head || !lenient && slices.Contains(q.wide, branches) {
		// Without trunk, a plain clone or fetch would succeed and get nothing that it came for.
		listing.Head, err = v.trunkTip(ctx, s, tips, lenient)
	}
	if !q.head {
		listing.Head = nil
	}
	return listing, err
}

// namedTips returns the refs that a query asks for exactly, whether or not they exist.
func (v *Views) namedTips(ctx context.Context, s *repoState, q *query) ([]ledger.Tip, error) {
	refs := slices.Clone(q.upstreams)
	fallbacks := map[string][]string{}
	for _, name := range q.names {
		first, fallback := candidates(name)
		if refs = append(refs, first...); fallback != nil {
			fallbacks[name] = fallback
		}
	}
	var found []ledger.Tip
	for len(refs) > 0 {
		tips, err := v.neededTips(ctx, s.ID, refs)
		if err != nil {
			return nil, err
		}
		refs, found = nil, append(found, tips...)
		for _, tip := range tips {
			switch {
			case exists(tip):
			case slices.Contains(q.upstreams, tip.Ref):
				q.complete = append(q.complete, tip.Ref)
			default:
				refs = append(refs, fallbacks[tip.Ref]...)
				delete(fallbacks, tip.Ref)
			}
		}
	}
	return found, nil
}

// wideTips answers the prefixes that routine commands send, in name order.
func (v *Views) wideTips(
	ctx context.Context, c Caller, s *repoState, prefixes []string, lenient bool,
) ([]ledger.Tip, error) {
	if len(prefixes) == 0 {
		return nil, nil
	}
	onlyTags := len(prefixes) == 1 && prefixes[0] == tags
	var tips []ledger.Tip
	err := errLarge
	if !v.isLarge(ctx, s, sizeLife) {
		if onlyTags {
			tips, err = v.list(ctx, s, tags, lenient)
		} else {
			tips, err = v.list(ctx, s, allRefs, false)
		}
		if err == nil {
			s.smallTags.set(below(tips, []string{tags}))
		}
	}
	if errors.Is(err, errLarge) {
		tips, err = v.boundedTips(ctx, c, s, onlyTags)
	}
	return below(tips, prefixes), err
}

// boundedTips is what a large repository shows of all its refs, or of its tags.
func (v *Views) boundedTips(ctx context.Context, c Caller, s *repoState, onlyTags bool) (tips []ledger.Tip, err error) {
	if !onlyTags {
		tips, _, err = v.viewTips(ctx, s, v.viewOf(c))
	}
	return existing(append(tips, v.members(ctx, s.ID, &s.recentTags)...)), err
}

// below returns a copy of the tips that have one of the prefixes.
func below(tips []ledger.Tip, prefixes []string) (kept []ledger.Tip) {
	for _, tip := range tips {
		if hasAnyPrefix(tip.Ref, prefixes) {
			kept = append(kept, tip)
		}
	}
	return kept
}

// trunkTip finds trunk among tips, so that HEAD agrees with it, or else reads it.
func (v *Views) trunkTip(ctx context.Context, s *repoState, tips []ledger.Tip, lenient bool) (*ledger.Tip, error) {
	if at := slices.IndexFunc(tips, func(tip ledger.Tip) bool { return tip.Ref == s.Trunk }); at >= 0 {
		return &tips[at], nil
	}
	read := v.neededTips
	if lenient {
		read = v.tips
	}
	tips, err := read(ctx, s.ID, []string{s.Trunk})
	if err != nil || tips[0].Err != nil {
		return nil, err
	}
	return &tips[0], nil
}

// Tags returns the tags that a repository lists, as they were a moment ago.
func (v *Views) Tags(ctx context.Context, repo *cluster.Repo) []ledger.Tip {
	s := v.stateOf(repo)
	if v.isLarge(ctx, s, sizeLife) {
		return existing(slices.Clone(v.members(ctx, s.ID, &s.recentTags)))
	}
	return s.smallTags.get(ctx, strictLife, func(ctx context.Context, _ []ledger.Tip) ([]ledger.Tip, error) {
		return v.list(ctx, s, tags, true)
	})
}

// Listed yields every ref that the caller's URL lists, its scope included.
func (v *Views) Listed(ctx context.Context, c Caller) iter.Seq2[ledger.Tip, error] {
	listing, err := v.ForFetch(ctx, c, nil)
	if err != nil {
		return func(yield func(ledger.Tip, error) bool) { yield(ledger.Tip{}, err) }
	}
	return listing.Refs
}
