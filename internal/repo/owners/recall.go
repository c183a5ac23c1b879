package owners

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
)

// One page of a user name's sets has so many, or refstore.MaxBelowBytes of each tier (I7).
var setsPerPage, maxPages = 4096, 16

// ErrTooManyNamers means that the names under a user name could not all be read. That takes dozens of stored credentials.
var ErrTooManyNamers = errors.New("too many tokens have fetched by name under your user name")

// NameQuery asks for the latest of a user's names.
type NameQuery struct {
	Namer
	// Own limits those of the caller's credential, and Others those of all the user's other credentials together.
	Own, Others int
	// Shares is more room for the other credentials. They share it fairly, so that none can push out another's.
	Shares int
}

// Recalled answers a NameQuery.
type Recalled struct {
	// Names have the latest first. A ref may come more than once.
	Names []Name
	// OwnCut and OthersCut say that the query's limits may have left some out.
	OwnCut, OthersCut bool
	// Notes are the latest few of each set that Namer.Notes has made, if the query asked for Others. The latest are first.
	Notes []Name
}

// Recall returns the names that a user has under any credential.
func (n Names) Recall(ctx context.Context, q NameQuery) (Recalled, error) {
	r := n.beginRecall(n.DB.State(), q)
	return r.finish(ctx, n.DB.Store().Read(ctx, r.queries...))
}

// recall is a Recall whose first read may share its calls with another's.
type recall struct {
	Names
	NameQuery
	state *cluster.State
	// layout is nil unless readers may believe one. Every home must then answer.
	layout  *cluster.RowLayout
	homes   []refstore.Set
	queries []refstore.Query

	// values has the distinct tiers of each credential.
	values map[string][][]byte
	// enforced is the latest revision of the catalog that a shard has heard of.
	enforced int64
}

func (n Names) beginRecall(state *cluster.State, q NameQuery) *recall {
	r := &recall{Names: n, NameQuery: q, state: state, values: map[string][][]byte{}}
	if l := state.Rows.Layout(state.Rows.Read); l != nil && l.Count > 0 {
		at := q.placesIn(l).homes
		r.layout, r.homes = l, []refstore.Set{q.setAt(refstore.KindNames, at[0]), q.setAt(refstore.KindNames, at[1])}
	} else {
		r.homes = q.homesOf(&state.Rows)
	}
	for _, home := range r.homes {
		r.queries = append(r.queries, r.queriesFor(home, nil)...)
	}
	return r
}

func (q NameQuery) needsOnlyRecent() bool {
	return max(q.Own, q.Others, q.Shares) <= refstore.RecentMembers
}

// queriesFor asks for each tier that is needed, of one set or of its whole family. If after is set, that begins past a credential.
func (r *recall) queriesFor(set refstore.Set, after *string) []refstore.Query {
	queries := make([]refstore.Query, refstore.Tiers)
	if r.needsOnlyRecent() {
		queries = queries[:refstore.RecentTiers]
	}
	for tier := range queries {
		q := refstore.Query{Key: set.Tier(tier), Partial: r.layout != nil, WithWatermark: true}
		if r.Others > 0 {
			q.Key, q.Below = refstore.Set{Family: set.Family}.Tier(tier), setsPerPage
		}
		if after != nil {
			q.After = q.Key.Name + *after
		}
		queries[tier] = q
	}
	return queries
}

// finish takes the results of the queries.
func (r *recall) finish(ctx context.Context, results []refstore.Result) (Recalled, error) {
	failed := make([]error, len(r.homes))
	for i, some := range slices.Collect(slices.Chunk(results, len(results)/len(r.homes))) {
		failed[i] = r.take(ctx, r.homes[i], some)
	}
	err := cmp.Or(failed...)
	hasSpare := r.layout != nil && r.layout.HasSpare()
	if up := slices.Index(failed, nil); hasSpare && up >= 0 && isDown(ctx, err) {
		spare := r.setAt(refstore.KindSpareNames, r.placesIn(r.layout).spare)
		for _, set := range []refstore.Set{spare, r.homes[up]} { // in the order in which names move
			if err = r.take(ctx, set, r.DB.Store().Read(ctx, r.queriesFor(set, nil)...)); err != nil {
				break
			}
		}
	}
	if r.enforced > r.state.Revision { // The names may have other homes by now.
		if err := r.awaitCatalog(ctx, r.enforced); err != nil {
			return Recalled{}, err
		}
		return r.Recall(ctx, r.NameQuery)
	} else if err != nil {
		return Recalled{}, err
	}
	return r.choose(), nil
}

// take adds what one place has, of which it is given the first page. Each page ends where its shortest tier does, so all the tiers
// of any one set are read at one moment.
func (r *recall) take(ctx context.Context, set refstore.Set, results []refstore.Result) error {
	credentialOf := func(e refstore.Entry) string { return e.Key.Name[len(set.Family.Name)+1:] }
	for page, after := 1, ""; ; page++ {
		var ends []string
		for _, result := range results {
			if result.Err != nil {
				return result.Err
			}
			r.enforced = max(r.enforced, result.Watermark.Policy)
			r.add(r.Credential, result.Value)
			for _, e := range result.Below {
				r.add(credentialOf(e), e.Value)
			}
			if result.More {
				ends = append(ends, credentialOf(result.Below[len(result.Below)-1]))
			}
		}
		if len(ends) == 0 {
			return nil
		}
		end := slices.Min(ends)
		if isStuck := page > 1 && end == after; isStuck || page == maxPages {
			return ErrTooManyNamers
		}
		after, results = end, r.DB.Store().Read(ctx, r.queriesFor(set, &end)...)
	}
}

func (r *recall) add(credential string, value []byte) {
	if len(value) > 0 && !slices.ContainsFunc(r.values[credential], func(other []byte) bool { return bytes.Equal(value, other) }) {
		r.values[credential] = append(r.values[credential], value)
	}
}

// latestOf returns so many of a credential's names, and whether it may have more.
func (r *recall) latestOf(credential string, most int) (names []Name, isCut bool) {
	tiers := make([][]refstore.Member, len(r.values[credential]))
	for i, value := range r.values[credential] {
		tiers[i] = refstore.DecodeMembers(value, min(most, len(value))+1)
	}
	members := refstore.Union(tiers...)
	names = make([]Name, min(len(members), most))
	for i := range names {
		names[i] = Name{Namer{r.Repo, r.User, credential}, members[i].Text, members[i].Stamp}
	}
	return names, len(members) > most || r.needsOnlyRecent() && len(members) >= refstore.RecentMembers
}

func (r *recall) choose() (found Recalled) {
	var others []Name
	for credential := range r.values {
		switch {
		case credential == r.Credential:
			found.Names, found.OwnCut = r.latestOf(credential, r.Own)
		case refstore.HolderOf(credential) != credential:
			notes, _ := r.latestOf(credential, refstore.RecentMembers)
			found.Notes = append(found.Notes, notes...)
		default:
			names, isCut := r.latestOf(credential, max(r.Others, r.Shares))
			others, found.OthersCut = append(others, names...), found.OthersCut || isCut
			if len(others) > 4*(r.Others+r.Shares) {
				others = r.thin(others, &found.OthersCut)
			}
		}
	}
	found.Names = append(found.Names, r.thin(others, &found.OthersCut)...)
	slices.SortFunc(found.Names, latestFirst)
	slices.SortFunc(found.Notes, latestFirst)
	return found
}

func latestFirst(a, b Name) int {
	return cmp.Or(cmp.Compare(b.Stamp, a.Stamp), strings.Compare(a.Ref, b.Ref), strings.Compare(a.Credential, b.Credential))
}

// thin leaves, of other credentials' names, the latest Others and each one's part of Shares. It sets isCut if a ref is left out.
func (r *recall) thin(names []Name, isCut *bool) []Name {
	slices.SortFunc(names, latestFirst)
	isShared, isKept := inFairShares(names, r.Shares), map[string]bool{}
	return slices.DeleteFunc(names, func(n Name) bool {
		keeps := isShared(n) || !isKept[n.Ref] && len(isKept) < r.Others
		if keeps {
			isKept[n.Ref] = true
		}
		*isCut = *isCut || !isKept[n.Ref]
		return !keeps
	})
}

// ShareFairly returns the first few of each set's names, and so many at most.
func ShareFairly(names []Name, most int) (kept []Name) {
	sets := map[string]bool{}
	for _, n := range names {
		sets[n.Credential] = true
	}
	isShared := inFairShares(names, max(most, len(sets)))
	for _, n := range names {
		if isShared(n) && len(kept) < most {
			kept = append(kept, n)
		}
	}
	return kept
}

// inFairShares returns a function that is given each of some names in turn, and says whether its set's part of a total has room.
func inFairShares(names []Name, total int) func(Name) bool {
	counts := map[string]int{}
	for _, n := range names {
		counts[n.Credential]++
	}
	share := fairShare(slices.Sorted(maps.Values(counts)), total)
	clear(counts)
	return func(n Name) bool {
		counts[n.Credential]++
		return counts[n.Credential] <= share
	}
}

// fairShare returns the most that each of some sorted counts may keep, if together they may keep a total.
func fairShare(counts []int, total int) int {
	left := total
	for i, count := range counts {
		if share := left / (len(counts) - i); count > share {
			return share
		}
		left -= count
	}
	return total
}
