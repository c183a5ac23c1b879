package advertise

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/batch"
)

// namesPerRead bounds what one request adds to a batch that others wait for.
const namesPerRead = 1024

// FetchListing is what a fetcher is shown.
type FetchListing struct {
	// Head is trunk, if HEAD was asked for and could be read. Its ID is zero if trunk is unborn.
	Head *refdb.Tip
	// Runs are in name order. They end with an error if a complete listing could not be finished.
	Runs iter.Seq2[Run, error]
	// SharedRefs is about how many refs are in shared runs.
	SharedRefs int
}

// FetchHooks has the gateway's callback for a fetch's listing, which is optional.
type FetchHooks struct {
	// ReadNamed reads the current tips of the few refs that one name may mean, of which likely is most often
	// the one. It lets the gateway prepare for the fetch that will follow.
	ReadNamed func(ctx context.Context, likely string, refs []string) ([]refdb.Tip, error)
}

// ForFetch answers a request for the refs with some prefixes, or for all if there are none. The refs
// that it asks for by name or by a narrow glob are remembered.
func (v *Lister) ForFetch(ctx context.Context, c Caller, prefixes []string, hooks FetchHooks) (FetchListing, error) {
	if c.Branch != "" {
		return v.branchForFetch(ctx, c, prefixes, hooks)
	}
	s, q := v.stateOf(c.Repo), parseQuery(prefixes, c.Scope)
	if q.lastGlob != "" && s.hidesAny(q.lastGlob) && !c.Lists(q.lastGlob) && v.hasUsed(ctx, c, q.lastGlob) {
		q.takeForUpstream(v.isCrowded(ctx, s, q.lastGlob))
	}
	// Nearly every fetch asks for the tags. Only one that asks for nothing else is listed strangers' unlisted ones.
	tagsInPassing := slices.Equal(q.wide, []string{tags}) && len(q.names)+len(q.complete) > 0
	if !tagsInPassing && q.globsTags && s.hidesAny(tags) {
		q.wide, q.complete = nil, q.wide
	}
	var refresh *refresh // Its trip overlaps the reads below.
	switch {
	case tagsInPassing && s.hidesAll(tags):
	case slices.Equal(q.wide, []string{tags}):
		refresh = v.refreshTags(s)
	case len(q.wide) > 0:
		refresh = v.refresh(s)
	}
	unlisted, complete := v.beginUnlisted(ctx, c, s, q), len(q.complete)
	likely := q.likelyRef()
	named, err := namedTips(&q, func(refs []string) ([]refdb.Tip, error) {
		if refresh != nil && likely == "" && !slices.ContainsFunc(refs, func(ref string) bool { return !q.listsWidely(s, ref) }) {
			return listedTips(ctx, refresh, refs)
		}
		return v.readNamed(ctx, c, hooks, likely, refs)
	})
	if err != nil {
		return FetchListing{}, err
	}
	tips := slices.Clone(named)

	if _, found := search(named, q.upstream); q.upstream != "" && !found {
		if !v.hasUsed(ctx, c, q.upstream) {
			q.add(q.upstream)
		} else if !v.isCrowded(ctx, s, q.upstream) {
			q.complete = append(q.complete, q.upstream)
		}
	}
	if q.upstream != "" && !hasAnyPrefix(q.upstream, slices.Concat(q.wide, q.complete)) {
		more, err := v.belowUpstream(ctx, s, q.upstream)
		if err != nil {
			return FetchListing{}, err
		}
		tips = existing(append(tips, more...))
	}

	if len(q.complete) > complete { // What is listed in full is no longer the caller's to read.
		unlisted = v.beginUnlisted(ctx, c, s, q)
	}
	if unlisted != nil {
		own, err := unlisted.Wait(ctx)
		if err == nil {
			err = v.tellOfLoss(ctx, c, own.named)
		}
		if err != nil {
			return FetchListing{}, err
		}
		tips = existing(append(tips, own.tips...))
	}
	if err := v.noteFetched(ctx, c, refsOf(named)); err != nil { // It does not wait for the seal.
		return FetchListing{}, err
	}
	var runs []Run
	var trunk *refdb.Tip
	if refresh != nil {
		listed, err := refresh.Wait(ctx)
		if err != nil {
			return FetchListing{}, err
		}
		runs, trunk = listed.runs(q.wide...), &listed.trunk
		tips = slices.DeleteFunc(tips, func(tip refdb.Tip) bool { return q.listsWidely(s, tip.Ref) })
	}
	answer := FetchListing{Runs: v.notingGlobs(ctx, c, v.merged(ctx, s.ID, interleave(runs, tips), q.complete), q.globs)}
	for _, run := range runs {
		answer.SharedRefs += len(run.Tips)
	}
	if q.head {
		// A client that named what it needs can do without HEAD, so trunk's shard cannot stop it.
		answer.Head, err = v.trunkTip(ctx, s, tips, trunk, len(q.names) > 0)
	}
	return answer, err
}

// endsWithin waits a while for some work.
func endsWithin(done <-chan struct{}, limit time.Duration) bool {
	select {
	case <-done:
		return true
	case <-time.After(limit):
		return false
	}
}

// listsWidely reports whether a ref is among those that the query's refresh lists.
func (q *query) listsWidely(s *repoState, ref string) bool {
	return hasAnyPrefix(ref, q.wide) && !s.unlisted.Contains(ref)
}

// listedTips takes some tips from a refresh. A plain fetch names its upstream, which is most often trunk.
func listedTips(ctx context.Context, refresh *refresh, refs []string) ([]refdb.Tip, error) {
	listed, err := refresh.Wait(ctx)
	if err != nil {
		return nil, err
	}
	tips := make([]refdb.Tip, len(refs))
	for i, ref := range refs {
		tips[i] = listed.tip(ref)
	}
	return tips, nil
}

// readNamed reads refs that a fetch asks for exactly. If it asks for one name, likely is the ref that this most often means.
func (v *Lister) readNamed(ctx context.Context, c Caller, hooks FetchHooks, likely string, refs []string) ([]refdb.Tip, error) {
	if likely != "" && hooks.ReadNamed != nil {
		return hooks.ReadNamed(ctx, likely, refs)
	}
	return v.neededTips(ctx, c.Repo.ID, refs)
}

// namedTips returns the refs that a query asks for exactly, if they exist.
func namedTips(q *query, read func(refs []string) ([]refdb.Tip, error)) ([]refdb.Tip, error) {
	var refs []string
	fallbacks := map[string][]string{}
	for _, name := range q.names {
		first, fallback := candidates(name)
		refs = append(refs, first...)
		if fallback != nil {
			fallbacks[name] = fallback
		}
	}
	if q.upstream != "" && !slices.Contains(refs, q.upstream) {
		refs = append(refs, q.upstream)
	}
	var found []refdb.Tip
	for len(refs) > 0 {
		batch := refs[:min(len(refs), namesPerRead)]
		tips, err := read(batch)
		if err != nil {
			return nil, err
		}
		refs, found = refs[len(batch):], append(found, tips...)
		for _, tip := range tips {
			if exists(tip) {
				continue
			}
			refs = append(refs, fallbacks[tip.Ref]...)
			delete(fallbacks, tip.Ref)
		}
	}
	return existing(found), nil
}

// unlistedRefs are a caller's, and the names by which some were found.
type unlistedRefs struct {
	tips  []refdb.Tip
	named owners.Recalled
}

// beginUnlisted returns nil if the wide prefixes of a query have no unlisted refs.
func (v *Lister) beginUnlisted(ctx context.Context, c Caller, s *repoState, q query) *batch.Call[unlistedRefs] {
	if !slices.ContainsFunc(q.wide, s.hidesAny) {
		return nil
	}
	within := s.unlisted
	for _, prefix := range slices.Concat([]string{branches, tags}, q.complete) {
		if !hasAnyPrefix(prefix, q.wide) || slices.Contains(q.complete, prefix) {
			within = within.Without(refstore.Below(prefix))
		}
	}
	return batch.Go(func() (unlistedRefs, error) { return v.unlistedTips(ctx, c, within) })
}

// unlistedTips reads the refs within some that the caller owns, or has named.
func (v *Lister) unlistedTips(ctx context.Context, c Caller, within refstore.Intervals) (unlistedRefs, error) {
	ahead := readAhead{read: v.neededTips, repo: c.Repo.ID}
	own, err := v.ownRefs(ctx, c, owners.Request{Within: within, Names: c.everyName(), Meanwhile: func(d owners.Draft) {
		ahead.begin(ctx, unowned(d.Named.Names, d.Refs, within))
	}})
	if err != nil {
		return unlistedRefs{}, incomplete(err)
	}
	named, err := ahead.tips(ctx, unowned(own.Named.Names, refsOf(own.Tips), within))
	return unlistedRefs{append(named, own.Tips...), own.Named}, err
}

// trunkTip finds trunk among what is being shown, so that HEAD agrees with it, or else reads it.
func (v *Lister) trunkTip(ctx context.Context, s *repoState, tips []refdb.Tip, known *refdb.Tip, lenient bool) (*refdb.Tip, error) {
	if at, found := search(tips, s.Trunk); found {
		return &tips[at], nil
	}
	if known != nil {
		return known, nil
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

// Tags returns the annotated tags that the caller's URL lists now, ordered by what they point at. Callers share them.
func (v *Lister) Tags(ctx context.Context, c Caller) ([]refdb.Tip, error) {
	if c.Branch != "" {
		return v.branchTags(ctx, c)
	}
	s := v.stateOf(c.Repo)
	annotated, err := v.BeginTags(c.Repo)(ctx)
	if err != nil {
		return nil, err
	}
	prefix := c.Scope
	if prefix != "" && strings.HasPrefix(tags, prefix) {
		prefix = tags
	}
	if !strings.HasPrefix(prefix, tags) || !s.hidesAny(prefix) {
		return annotated, nil
	}
	more, err := v.list(ctx, refstore.Range{Repo: s.ID, Prefix: prefix})
	if err != nil {
		return nil, err
	}
	annotated = slices.Concat(annotated, slices.DeleteFunc(more, func(tip refdb.Tip) bool { return tip.Peeled.IsZero() || !s.unlisted.Contains(tip.Ref) }))
	slices.SortStableFunc(annotated, refdb.ByPeeled)
	return annotated, nil
}

// BeginTags is Tags for a URL that asks for no ref. It begins the read, and returns the function that waits for that.
func (v *Lister) BeginTags(repo *cluster.Repo) func(context.Context) ([]refdb.Tip, error) {
	s := v.stateOf(repo)
	if s.hidesAll(tags) {
		return func(context.Context) ([]refdb.Tip, error) { return nil, nil }
	}
	refresh := v.refreshTags(s)
	return func(ctx context.Context) ([]refdb.Tip, error) {
		listing, err := refresh.Wait(ctx)
		if err != nil {
			return nil, err
		}
		return listing.annotated, nil
	}
}

// Listed yields all that the caller's URL lists, in name order, for a search. Of too many own refs it has the latest.
func (v *Lister) Listed(ctx context.Context, c Caller) iter.Seq2[refdb.Tip, error] {
	return tipsOf(func(yield func(Run, error) bool) {
		c.isSearching = true
		listing, err := v.ForFetch(ctx, c, nil, FetchHooks{})
		if errors.Is(err, owners.ErrTooMany) {
			c.Who.Shared = true
			listing, err = v.ForFetch(ctx, c, nil, FetchHooks{})
		}
		if err != nil {
			yield(Run{}, err)
		} else {
			listing.Runs(yield)
		}
	})
}
