package storetest

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/store/refstore"
)

// Family returns one of the repository's sets, in a family of its own.
func (f Fixture) Family(name string) refstore.Set {
	return refstore.Set{Family: refstore.Key{Kind: refstore.KindNames, Repo: f.Repo, Name: name + "\x00"}, Name: "t"}
}

// Add makes some texts the latest of a set.
func (f Fixture) Add(set refstore.Set, most int, texts ...string) refstore.Merged {
	m := refstore.Merge{Set: set, Most: most}
	for _, text := range texts {
		m.Members = append(m.Members, refstore.Member{Text: text})
	}
	return f.Store.Merge(f.Context(), m)[0]
}

// Members reads the first few tiers of a set.
func (f Fixture) Members(set refstore.Set, tiers int) (members []refstore.Member, _ error) {
	queries := make([]refstore.Query, tiers)
	for tier := range queries {
		queries[tier].Key = set.Tier(tier)
	}
	for _, result := range f.Store.Read(f.Context(), queries...) {
		if result.Err != nil {
			return nil, result.Err
		}
		members = refstore.Union(members, refstore.DecodeMembers(result.Value, len(result.Value)))
	}
	return members, nil
}

func (f Fixture) wantMembers(set refstore.Set, want ...string) []refstore.Member {
	f.Helper()
	got, err := f.Members(set, refstore.Tiers)
	if err != nil || !slices.EqualFunc(got, want, func(m refstore.Member, text string) bool { return m.Text == text }) {
		f.Fatalf("the set has %v, and not %q: %v", got, want, err)
	}
	return got
}

func setsAreKept(f Fixture) {
	set := f.Family("ann")
	merge := func(m refstore.Merge) error { m.Set = set; return f.Store.Merge(f.Context(), m)[0].Err }
	f.Add(set, 3, "c", "b", "a")
	before := f.wantMembers(set, "c", "b", "a")
	if got := f.Add(set, 3, "a"); got != (refstore.Merged{Held: 3}) {
		f.Errorf("a repeated member ends in %+v", got)
	}
	first := f.Store.Read(f.Context(), refstore.Query{Key: set.Tier(0)})[0]
	if got := f.Add(set, 3, "d", "b"); !errors.Is(got.Err, refstore.ErrSetFull) {
		f.Errorf("a member too many ends in %+v", got)
	}
	if got := f.Add(set, 3, "a", "c"); got.Err != nil || f.Store.Read(f.Context(), refstore.Query{Key: set.Tier(0)})[0].Version != first.Version {
		f.Errorf("members that are the latest already are written again: %+v", got)
	}
	err := errors.Join(merge(refstore.Merge{How: refstore.Remove, Members: before}),
		merge(refstore.Merge{How: refstore.Load, Members: []refstore.Member{{Text: "old", Stamp: 1}, {Text: "new", Stamp: 99}}}))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(set, 9, "newer")
	all := f.wantMembers(set, "newer", "new", "a", "old")

	if err := f.Store.Raise(f.Context(), refstore.Fence{Policy: 7}); err != nil {
		f.Fatal(err)
	}
	if _, isFenced := errors.AsType[*refstore.FencedError](merge(refstore.Merge{How: refstore.Remove, Members: all, Policy: 6})); !isFenced {
		f.Error("a merge passes the watermark")
	}
	if err := merge(refstore.Merge{How: refstore.Remove, Members: all}); err != nil {
		f.Fatal(err)
	}
	for e, err := range f.Store.List(f.Context(), refstore.Range{Kind: refstore.KindNames, Repo: f.Repo}) {
		f.Errorf("an empty set leaves %q: %v", e.Key.Name, err)
	}
}

func mergesLoseNothing(f Fixture) {
	const writers, each, sets = 32, 16, 2
	var writing sync.WaitGroup
	for writer := range writers {
		writing.Go(func() {
			for i := range each {
				if got := f.Add(f.Family(fmt.Sprint(writer%sets)), 1000, fmt.Sprint(writer, " ", i)); got.Err != nil {
					f.Error(got.Err)
				}
			}
		})
	}
	writing.Wait()
	for set := range sets {
		if got, err := f.Members(f.Family(fmt.Sprint(set)), refstore.Tiers); len(got) != writers*each/sets {
			f.Errorf("a set has %d members: %v", len(got), err)
		}
	}
}

func raisesNeedNoVersion(f Fixture) {
	key := f.Key("x")
	for _, c := range []struct{ put, want string }{{"2", "2"}, {"3", "3"}, {"1", "3"}} {
		_, err := f.Store.Swap(f.Context(), refstore.Txn{Steps: []refstore.Step{{Key: key, Put: []byte(c.put), Raises: true}}})
		_, isConflict := errors.AsType[*refstore.ConflictError](err)
		if got := f.Store.Read(f.Context(), refstore.Query{Key: key})[0]; string(got.Value) != c.want || isConflict != (c.put != c.want) {
			f.Errorf("to raise it to %s leaves %q: %v", c.put, got.Value, err)
		}
	}
}
