package storetest

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
)

func byKey(a, b refstore.Entry) int { return a.Key.Compare(b.Key) }

func listsAreOrdered(f Fixture) {
	a, b := f.Fill("a/", 2500), f.Fill("b/", 3)
	f.Set(f.hold("a/000001"), "another kind")
	f.Set(refstore.Key{Kind: refstore.KindRef, Repo: f.Repo + 1000, Name: a[0].Key.Name}, "another repository")
	for _, c := range []struct {
		r    refstore.Range
		want []refstore.Entry
	}{
		{refstore.Range{}, slices.Concat(a, b)},
		{refstore.Range{Partial: true, Prefix: "refs/heads/b/"}, b},
		{refstore.Range{Prefix: "refs/heads/a/", After: a[2400].Key.Name}, a[2401:]},
		{refstore.Range{Prefix: "refs/heads/b/", After: "refs/heads/a"}, b},
		{refstore.Range{Prefix: "refs/heads/a/", After: "refs/heads/b"}, nil},
		{refstore.Range{Prefix: "\xff"}, nil},
		{refstore.Range{Except: &refstore.Intervals{refstore.Below("refs/heads/a/")}}, b},
		{
			refstore.Range{Prefix: "refs/heads/a/", Except: &refstore.Intervals{
				{End: a[1].Key.Name}, {Start: a[1100].Key.Name, End: a[2000].Key.Name}, refstore.Below("refs/heads/b/"),
			}},
			slices.Concat(a[1:1100], a[2000:]),
		},
		{refstore.Range{Limit: 7}, a[:7]},
		{refstore.Range{Limit: 1001, HeadBytes: 3, Cached: true}, a[:1001]},
	} {
		c.r.Kind, c.r.Repo = refstore.KindRef, f.Repo
		f.Same(f.List(c.r), c.want, c.r.HeadBytes)
	}
}

// The refs come to outnumber the limit, and then fall below it again.
func repeatedList(f Fixture) {
	r, model := f.Range(), map[refstore.Key]refstore.Entry{}
	r.HeadBytes, r.Limit, r.Cached = 6, 8, true
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 120 {
		for range random.IntN(4) {
			key, value := f.Key(fmt.Sprint(random.IntN(60))), fmt.Sprintf("%d rounds in", round)
			if round > 60 && len(model) > 0 && random.IntN(4) > 0 {
				key, value = slices.MinFunc(slices.Collect(maps.Values(model)), byKey).Key, ""
			}
			model[key] = f.Set(key, value)
			if value == "" {
				delete(model, key)
			}
		}
		want := slices.SortedFunc(maps.Values(model), byKey)
		f.Same(f.List(r), want[:min(len(want), r.Limit)], r.HeadBytes)
	}
}

func changesKeepACopy(f Fixture) {
	r, kept := f.Range(), map[refstore.Key]refstore.Entry{}
	r.HeadBytes, r.Except = 6, &refstore.Intervals{refstore.Below("refs/heads/2"), refstore.Below("refs/heads/4")}
	random := rand.New(rand.NewPCG(3, 4))
	var at refstore.Checkpoint
	for round := range 40 {
		changes, next, err := f.Store.Changes(f.Context(), r, at)
		at = next
		if err != nil {
			f.Fatal(err)
		}
		for _, e := range changes {
			kept[e.Key] = e
			if e.Version == refstore.Absent {
				delete(kept, e.Key)
			}
		}
		f.Same(slices.SortedFunc(maps.Values(kept), byKey), f.List(r), 0)
		for range random.IntN(6) {
			f.Set(f.Key(fmt.Sprint(random.IntN(6))), []string{"", fmt.Sprintf("%d rounds in", round)}[random.IntN(2)])
		}
	}
}

func shardScans(f Fixture, shards []cluster.ShardID) {
	holds := []refstore.Entry{f.Set(f.hold("x"), "held")}
	all := slices.Concat(holds, f.Fill("b", 50))
	for kind, want := range map[refstore.Kind][]refstore.Entry{refstore.AnyKind: all, refstore.KindPin: holds} {
		var got []refstore.Entry
		slots := 0
		for _, shard := range shards {
			from := len(got)
			watermarks, err := f.Store.ScanShard(f.Context(), shard, kind, func(e refstore.Entry) error {
				if e.Key.Repo == f.Repo {
					got = append(got, e)
				}
				return nil
			})
			slots += len(watermarks)
			if err != nil {
				f.Fatal(err)
			}
			for _, e := range got[from:] {
				if _, ok := watermarks[e.Key.Slot()]; !ok {
					f.Errorf("shard %d has %q but not its slot", shard, e.Key.Name)
				}
			}
		}
		slices.SortFunc(got, byKey)
		f.Same(got, want, 0)
		if slots != cluster.Slots {
			f.Errorf("the scans cover %d slots", slots)
		}
	}
	scansOfOneSlot(f, shards, all)
}

func scansOfOneSlot(f Fixture, shards []cluster.ShardID, all []refstore.Entry) {
	slot := all[len(all)-1].Key.Slot()
	var got []refstore.Entry
	var covered []cluster.Slot
	for _, shard := range shards {
		watermarks, err := f.Store.ScanShard(f.Context(), shard, refstore.AnyKind, func(e refstore.Entry) error {
			if e.Key.Repo == f.Repo {
				got = append(got, e)
			}
			return nil
		}, slot)
		if err != nil {
			f.Fatal(err)
		}
		covered = slices.AppendSeq(covered, maps.Keys(watermarks))
	}
	slices.SortFunc(got, byKey)
	f.Same(got, slices.DeleteFunc(all, func(e refstore.Entry) bool { return e.Key.Slot() != slot }), 0)
	if !slices.Equal(covered, []cluster.Slot{slot}) {
		f.Errorf("the scans of slot %d cover %v", slot, covered)
	}
}

// Take returns the next n changes that are not idle.
func (f Fixture) Take(watch iter.Seq2[refstore.Change, error], n int) (changes []refstore.Change) {
	f.Helper()
	for c, err := range watch {
		if err != nil {
			f.Fatalf("watch: %v", err)
		}
		if !c.Idle() {
			changes = append(changes, c)
		}
		if len(changes) == n {
			break
		}
	}
	return changes
}

// Now returns a cursor for the present.
func (f Fixture) Now() refstore.Cursor {
	for c, err := range f.Store.Watch(f.Context(), f.Range(), "") {
		if err != nil || !c.Idle() {
			f.Fatalf("a watch began with %+v, %v", c, err)
		}
		return c.Cursor
	}
	return ""
}

func watchResumes(f Fixture) {
	r := f.Range()
	r.Prefix, r.HeadBytes = "refs/heads/in/", 3
	state := map[refstore.Key]refstore.Entry{f.Key("in/000000"): f.Set(f.Key("in/000000"), "before the watch")}
	cursor := f.Now()
	f.Set(f.Key("out"), "not watched")
	f.Fill("in/", 30)
	f.Set(f.Key("in/000003"), "")
	f.Set(f.Key("in/000003"), "again")
	// One change to a call, so that it resumes in the middle of swaps that were applied together.
	for range 32 {
		c := f.Take(f.Store.Watch(f.Context(), r, cursor), 1)[0]
		before := state[c.Key]
		before.Key = c.Key
		f.Same([]refstore.Entry{c.Before}, []refstore.Entry{before}, r.HeadBytes)
		state[c.Key], cursor = c.Entry, c.Cursor
	}
	f.Same(slices.SortedFunc(maps.Values(state), byKey), f.List(r), 0)

	for _, err := range f.Store.Watch(f.Context(), r, "no cursor") {
		if !errors.Is(err, refstore.ErrBadCursor) {
			f.Fatalf("a made-up cursor: %v", err)
		}
	}
}
