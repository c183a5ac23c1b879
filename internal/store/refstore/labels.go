package refstore

import (
	"cmp"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/cluster"
)

// Labels are a secondary index: they find refs by something in their values, such as an owner. A label is
// computed from the value, so a swap writes nothing more, and a label is exactly as current as its ref.

// ErrMislabelled means that a shard's table of labels differs from what a scan of the shard finds.
var ErrMislabelled = errors.New("the table of owners disagrees with the records")

// A Labeler returns the labels of a ref's entry, each once. It is a pure function, and the same on every node.
type Labeler func(Entry) []Label

// Label files a ref under a Name. The refs of a name are divided into groups, which share an answer fairly, and the
// refs of a group are ordered by Time.
type Label struct {
	Name  uint64
	Group uint32
	Time  uint64
}

// LabelQuery asks for the refs of a repository that have a label of some name.
type LabelQuery struct {
	Repo cluster.RepoID
	Name uint64
	// Within has the only names that count.
	Within *Intervals
	// Matching, if set, has patterns of which a name must match one too.
	Matching []cluster.Pattern
	// Limit is the most refs to return. The latest Reserved of one Group are sure of a place.
	Limit, Reserved int
	Group           uint32
	// ByAge gives the other places to the latest refs, and not to the groups in equal shares.
	ByAge bool
	// Most, if set, leaves out any other group that has more refs of the name than that in one shard.
	Most int
	// Deepest, if set, is how many of any other group's latest refs a shard looks at, whether or not they count.
	Deepest int
	// Partial is as for a Range: the refs of the shards that answer come with ErrPartial.
	Partial bool
	// HeadBytes, if set, cuts each value to that length.
	HeadBytes int
}

// Labelled is a ref's entry, and one of its labels.
type Labelled struct {
	Entry
	Label Label
}

// LatestFirst orders refs by their labels' times, and breaks every tie.
func LatestFirst(a, b Labelled) int {
	return cmp.Or(cmp.Compare(b.Label.Time, a.Label.Time), cmp.Compare(a.Key.Name, b.Key.Name), cmp.Compare(a.Label.Group, b.Label.Group))
}

// Counts reports whether the query is for a ref's name.
func (q LabelQuery) Counts(ref string) bool {
	return q.Within.Contains(ref) && (len(q.Matching) == 0 || slices.ContainsFunc(q.Matching, func(p cluster.Pattern) bool { return p.Match(ref) }))
}

// Tally returns how many refs an answer has, of the query's Group and in all, and whether the limit may have cut it.
// A member of release 0.5 stops at Limit groups too, though they may have fewer refs.
func (q LabelQuery) Tally(found []Labelled) (own, all int, isCut bool) {
	refs, groups := make(map[string]bool, len(found)), map[uint32]bool{}
	for _, ref := range found {
		if refs[ref.Key.Name], groups[ref.Label.Group] = true, true; ref.Label.Group == q.Group {
			own++
		}
	}
	return own, len(refs), max(len(refs), len(groups)) >= q.Limit
}

// Choose keeps, in place, the refs that answer the query. A ref that is in several groups takes one place.
func (q LabelQuery) Choose(found []Labelled) []Labelled {
	if q.ByAge {
		q.sortByAge(found)
	} else {
		q.sortFairly(found)
	}
	chosen, placed := found[:0], map[string]bool{}
	for _, ref := range found {
		if len(placed) < q.Limit || placed[ref.Key.Name] {
			chosen, placed[ref.Key.Name] = append(chosen, ref), true
		}
	}
	return chosen
}

// sortByAge puts the reserved refs first, and then the latest.
func (q LabelQuery) sortByAge(found []Labelled) {
	slices.SortFunc(found, LatestFirst)
	var reserved, rest []Labelled
	for _, ref := range found {
		if ref.Label.Group == q.Group && len(reserved) < q.Reserved {
			reserved = append(reserved, ref)
		} else {
			rest = append(rest, ref)
		}
	}
	copy(found, append(reserved, rest...))
}

// sortFairly puts last the oldest of the group that has the most, so that no group can push out a smaller one. Of equal groups
// the highest gives way.
func (q LabelQuery) sortFairly(found []Labelled) {
	slices.SortFunc(found, func(a, b Labelled) int {
		return cmp.Or(cmp.Compare(a.Label.Group, b.Label.Group), cmp.Compare(b.Label.Time, a.Label.Time), cmp.Compare(a.Key.Name, b.Key.Name))
	})
	var rounds [][]Labelled // Each group has one ref in each round, but for those that are reserved.
	taken := map[uint32]int{q.Group: -q.Reserved}
	for _, ref := range found {
		taken[ref.Label.Group]++
		round := max(taken[ref.Label.Group], 0)
		for len(rounds) <= round {
			rounds = append(rounds, nil)
		}
		rounds[round] = append(rounds[round], ref)
	}
	copy(found, slices.Concat(rounds...))
}
