package owners

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
)

// NameQuery asks for the latest of a user's names.
type NameQuery struct {
	Namer
	// Own limits those of the caller's credential. The user's other credentials share Others fairly.
	Own, Others int
}

// Recalled answers a NameQuery.
type Recalled struct {
	// Names have the latest first. A ref may come once for each credential.
	Names []Name
	// Crowded says that some names of the other credentials were left out.
	Crowded bool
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
	values  map[string][][]byte
	crowded bool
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
		r.queries = append(r.queries, r.queriesFor(home, r.Others > 0)...)
	}
	return r
}

// queriesFor asks for each tier that is needed, of one set or of its whole family.
func (r *recall) queriesFor(set refstore.Set, wholeFamily bool) []refstore.Query {
	q, tiers := refstore.Query{Partial: r.layout != nil, WithWatermark: true}, refstore.Tiers
	if max(r.Own, r.Others) <= refstore.RecentMembers {
		tiers = refstore.RecentTiers
	}
	if wholeFamily {
		set.Name, q.Below = "", maxReadCredentials
	}
	queries := slices.Repeat([]refstore.Query{q}, tiers)
	for tier := range queries {
		queries[tier].Key = set.Tier(tier)
	}
	return queries
}

// finish takes the results of the queries.
func (r *recall) finish(ctx context.Context, results []refstore.Result) (Recalled, error) {
	var enforced int64
	for _, result := range results {
		enforced = max(enforced, result.Watermark.Policy)
	}
	if enforced > r.state.Revision { // The names may have other homes by now.
		if err := r.awaitCatalog(ctx, enforced); err != nil {
			return Recalled{}, err
		}
		return r.Recall(ctx, r.NameQuery)
	}
	failed := make([]error, len(r.homes))
	for i, some := range slices.Collect(slices.Chunk(results, len(results)/len(r.homes))) {
		failed[i] = r.take(ctx, r.homes[i], some)
	}
	err := cmp.Or(failed...)
	if up := slices.Index(failed, nil); r.layout != nil && up >= 0 && isDown(ctx, err) {
		spare := r.setAt(refstore.KindSpareNames, r.placesIn(r.layout).spare)
		for _, set := range []refstore.Set{spare, r.homes[up]} { // in the order in which names move
			if err = r.take(ctx, set, r.DB.Store().Read(ctx, r.queriesFor(set, r.Others > 0)...)); err != nil {
				break
			}
		}
	}
	if err != nil {
		return Recalled{}, err
	}
	return r.choose(), nil
}

// take adds what one place has. If other credentials have too much for one answer, it reads the caller's own set by itself, and
// an equal part of each of theirs.
func (r *recall) take(ctx context.Context, set refstore.Set, results []refstore.Result) error {
	if slices.ContainsFunc(results, func(result refstore.Result) bool { return result.More }) {
		queries, credentials := r.queriesFor(set, true), len(results[0].Below)
		if results[0].More {
			credentials = maxReadCredentials
		}
		for i := range queries {
			queries[i].HeadBytes = refstore.MaxBelowBytes / (2 * max(credentials, 1))
		}
		results, r.crowded = r.DB.Store().Read(ctx, append(queries, r.queriesFor(set, false)...)...), true
	}
	add := func(credential string, value []byte) {
		if len(value) > 0 && !slices.ContainsFunc(r.values[credential], func(other []byte) bool { return bytes.Equal(value, other) }) {
			r.values[credential] = append(r.values[credential], value)
		}
	}
	for _, result := range results {
		if result.Err != nil {
			return result.Err
		}
		add(r.Credential, result.Value)
		for _, e := range result.Below {
			add(e.Key.Name[len(set.Family.Name)+1:], e.Value)
		}
	}
	return nil
}

// choose returns the latest of each credential, as far as the query has room.
func (r *recall) choose() Recalled {
	sets, counts := make(map[string][]refstore.Member, len(r.values)), []int{}
	for credential, values := range r.values {
		most := r.Own
		if credential != r.Credential {
			most = r.Others + 1
		}
		tiers := make([][]refstore.Member, len(values))
		for i, value := range values {
			tiers[i] = refstore.DecodeMembers(value, most)
		}
		if sets[credential] = refstore.Union(tiers...); credential != r.Credential {
			counts = append(counts, len(sets[credential]))
		}
	}
	slices.Sort(counts)
	found, share := Recalled{Crowded: r.crowded && len(counts) > 0}, fairShare(counts, r.Others)
	for _, credential := range slices.Sorted(maps.Keys(sets)) {
		members, most := sets[credential], r.Own
		if credential != r.Credential {
			most, found.Crowded = share, found.Crowded || len(members) > share
		}
		found.Names = slices.Grow(found.Names, min(len(members), most))
		for _, m := range members[:min(len(members), most)] {
			found.Names = append(found.Names, Name{Namer{r.Repo, r.User, credential}, m.Text, m.Stamp})
		}
	}
	if len(sets) > 1 {
		slices.SortStableFunc(found.Names, func(a, b Name) int { return cmp.Or(cmp.Compare(b.Stamp, a.Stamp), strings.Compare(a.Ref, b.Ref)) })
	}
	return found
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
