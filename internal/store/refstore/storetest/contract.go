// Package storetest is the contract that every refstore.Store keeps.
package storetest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
)

// Store is what the contract covers.
type Store interface {
	refstore.Store
	refstore.Watcher
}

// Run checks an empty store that has the given shards. Each case has a repository of its own.
func Run(t *testing.T, store Store, shards ...cluster.ShardID) {
	for i, c := range []struct {
		name string
		run  func(Fixture)
	}{
		{"VersionsRiseAndNeverRecur", versionsRise},
		{"AStaleSwapChangesNothing", staleSwap},
		{"OneContenderWins", oneContenderWins},
		{"ReadsAreCutAndSpared", readsAreCut},
		{"AReadTakesTheKeysBelowAName", readsBelow},
		{"MalformedSwapsAreRefused", malformedSwaps},
		{"ListsAreOrderedAndBounded", listsAreOrdered},
		{"ARepeatedListFollowsEveryChange", repeatedList},
		{"ChangesKeepACopy", changesKeepACopy},
		{"LabelsFollowEveryChange", labelsFollow},
		{"NoGroupPushesOutASmallerOne", groupsShare},
		{"ShardScansAccountForEverySlot", func(f Fixture) { shardScans(f, shards) }},
		{"TheCensusFollowsEveryChange", func(f Fixture) { censusFollows(f, shards) }},
		{"RootsFollowEveryChange", rootsFollow},
		{"AWatchResumesFromAnyCursor", watchResumes},
		{"AStepThatRaisesNeedsNoVersion", raisesNeedNoVersion},
		{"ASetIsKeptInOrderAndBounded", setsAreKept},
		{"ConcurrentMergesLoseNoMember", mergesLoseNothing},
		{"WatermarksFenceOldEpochs", watermarksFence},
	} {
		t.Run(c.name, func(t *testing.T) { c.run(Fixture{t, store, cluster.RepoID(i + 1)}) })
	}
}

// Fixture is one repository of a store, with calls that fail the test if they fail.
type Fixture struct {
	*testing.T
	Store Store
	Repo  cluster.RepoID
}

// Key is the key of a branch.
func (f Fixture) Key(branch string) refstore.Key {
	return refstore.Key{Kind: refstore.KindRef, Repo: f.Repo, Name: "refs/heads/" + branch}
}

// Range is all the repository's refs.
func (f Fixture) Range() refstore.Range { return refstore.Range{Kind: refstore.KindRef, Repo: f.Repo} }

func (f Fixture) hold(branch string) refstore.Key {
	return refstore.Key{Kind: refstore.KindPin, Repo: f.Repo, Name: f.Key(branch).Name + "\x00\xff"}
}

func (f Fixture) swap(steps ...refstore.Step) (refstore.Version, error) {
	return f.Store.Swap(f.Context(), refstore.Txn{Steps: steps})
}

// Get reads a key.
func (f Fixture) Get(key refstore.Key) refstore.Entry {
	f.Helper()
	result := f.Store.Read(f.Context(), refstore.Query{Key: key})[0]
	if result.Err != nil {
		f.Fatalf("read %q: %v", key.Name, result.Err)
	}
	return result.Entry
}

// Set writes a key that nobody else is writing, or deletes it if value is empty.
func (f Fixture) Set(key refstore.Key, value string) refstore.Entry {
	f.Helper()
	step := refstore.Step{Key: key, Expect: f.Get(key).Version, Delete: value == ""}
	if value != "" {
		step.Put = []byte(value)
	}
	for {
		// A busy machine can cause an election, and the repeat then finds out.
		_, err := f.swap(step)
		if e := f.Get(key); string(e.Value) == value && (err == nil || e.Version != step.Expect) {
			return e
		}
		if _, lost := errors.AsType[*refstore.ConflictError](err); !lost && !errors.Is(err, refstore.ErrUnknown) {
			f.Fatalf("set %q: %v", key.Name, err)
		}
	}
}

// Fill creates n branches, and returns them in name order.
func (f Fixture) Fill(prefix string, n int) []refstore.Entry {
	entries := make([]refstore.Entry, n)
	var writers sync.WaitGroup
	for w := range 64 {
		writers.Go(func() {
			for i := w; i < n; i += 64 {
				entries[i] = f.Set(f.Key(fmt.Sprintf("%s%06d", prefix, i)), fmt.Sprintf("value of %d", i))
			}
		})
	}
	writers.Wait()
	if f.Failed() {
		f.FailNow() // A writer's Fatal has ended only that writer.
	}
	return entries
}

// List returns a whole listing.
func (f Fixture) List(r refstore.Range) (entries []refstore.Entry) {
	f.Helper()
	for e, err := range f.Store.List(f.Context(), r) {
		if err != nil {
			f.Fatalf("list: %v", err)
		}
		entries = append(entries, e)
	}
	return entries
}

// Same fails the test unless got is want, with each value cut to headBytes.
func (f Fixture) Same(got, want []refstore.Entry, headBytes int) {
	f.Helper()
	for i := range min(len(got), len(want)) {
		g, w := got[i], want[i].Head(headBytes)
		if g.Key != w.Key || g.Version != w.Version || !bytes.Equal(g.Value, w.Value) {
			f.Fatalf("entry %d is %q %d %q, want %q %d %q", i, g.Key.Name, g.Version, g.Value, w.Key.Name, w.Version, w.Value)
		}
	}
	if len(got) != len(want) {
		f.Fatalf("got %d entries, want %d", len(got), len(want))
	}
}

func versionsRise(f Fixture) {
	key, last := f.Key("x"), refstore.Absent
	for _, value := range []string{"one", "two", "", "one"} {
		e := f.Set(key, value)
		if value == "" && e.Version != refstore.Absent || value != "" && e.Version <= last {
			f.Fatalf("%q has version %d after %d", value, e.Version, last)
		}
		last = max(last, e.Version)
	}
	version, err := f.swap(
		refstore.Step{Key: key, Expect: last, Put: []byte{}}, refstore.Step{Key: f.hold("x"), Put: []byte("held")})
	if err != nil || f.Get(key).Version != version || f.Get(f.hold("x")).Version != version {
		f.Fatalf("swap returned %d, %v; the keys have %d and %d", version, err, f.Get(key).Version, f.Get(f.hold("x")).Version)
	}
}

func staleSwap(f Fixture) {
	old := f.Set(f.Key("x"), "old")
	now := f.Set(f.Key("x"), "new")
	for _, expect := range []refstore.Version{refstore.Absent, old.Version, now.Version + 1} {
		_, err := f.swap(refstore.Step{Key: f.hold("x"), Put: []byte("held")}, refstore.Step{Key: now.Key, Expect: expect})
		conflict, ok := errors.AsType[*refstore.ConflictError](err)
		if !ok {
			f.Fatalf("expecting %d: got %v, want a conflict", expect, err)
		}
		want := []refstore.Entry{{Key: f.hold("x")}, now}
		f.Same(conflict.Current, want, 0)
		f.Same([]refstore.Entry{f.Get(f.hold("x")), f.Get(now.Key)}, want, 0)
	}
}

func oneContenderWins(f Fixture) {
	start := f.Set(f.Key("x"), "start")
	var contenders sync.WaitGroup
	var won, unsure atomic.Int32
	for i := range 50 {
		contenders.Go(func() {
			value := []byte{byte(i)}
			_, err := f.swap(refstore.Step{Key: start.Key, Expect: start.Version, Put: value})
			switch _, lost := errors.AsType[*refstore.ConflictError](err); {
			case errors.Is(err, refstore.ErrUnknown):
				unsure.Add(1)
			case err == nil && bytes.Equal(f.Get(start.Key).Value, value):
				won.Add(1)
			case !lost:
				f.Errorf("contender %d: %v", i, err)
			}
		})
	}
	contenders.Wait()
	if won.Load() > 1 || won.Load()+unsure.Load() == 0 {
		f.Fatalf("%d contenders won", won.Load())
	}
}

func readsAreCut(f Fixture) {
	all := f.Fill("b", 20)
	queries := []refstore.Query{{Key: f.Key("none")}, {Key: all[0].Key, Known: all[0].Version}, {Key: all[0].Key, Known: 1 << 60}}
	want := []refstore.Entry{{Key: f.Key("none")}, {Key: all[0].Key, Version: all[0].Version}, all[0]}
	for _, e := range all {
		queries, want = append(queries, refstore.Query{Key: e.Key, HeadBytes: 4}), append(want, e.Head(4))
	}
	var got []refstore.Entry
	for _, result := range f.Store.Read(f.Context(), queries...) {
		got = append(got, result.Entry)
		if result.Err != nil {
			f.Fatal(result.Err)
		}
	}
	f.Same(got, want, 0)
}

func malformedSwaps(f Fixture) {
	x := refstore.Step{Key: f.Key("x"), Put: []byte("x")}
	for name, steps := range map[string][]refstore.Step{
		"no steps":  nil,
		"twice":     {x, x},
		"two slots": {x, {Key: f.Key("y")}},
		"too large": {{Key: x.Key, Put: make([]byte, refstore.MaxTxnBytes)}},
	} {
		if _, err := f.swap(steps...); err == nil || errors.Is(err, refstore.ErrUnknown) {
			f.Errorf("%s: got %v", name, err)
		}
	}
	f.Same(f.List(f.Range()), nil, 0)
	f.Set(x.Key, string(bytes.Repeat([]byte("v"), refstore.MaxTxnBytes-len(x.Key.Name))))
}

func readsBelow(f Fixture) {
	var want []refstore.Entry
	for i := range 40 {
		key := f.Key(fmt.Sprintf("x\x00%02d", i))
		f.Set(key, fmt.Sprint(i))
		want = append(want, f.Get(key))
	}
	f.Set(f.Key("x"), "before")
	f.Set(f.Key("x1"), "after")
	for limit, more := range map[int]bool{1: true, 39: true, 40: false, 41: false} {
		got := f.Store.Read(f.Context(), refstore.Query{Key: f.Key("x\x00"), Below: limit})[0]
		if got.Err != nil || got.More != more {
			f.Errorf("with a limit of %d, More is %v (%v)", limit, got.More, got.Err)
		}
		f.Same(got.Below, want[:min(limit, len(want))], 0)
	}
	f.Same(f.Store.Read(f.Context(), refstore.Query{Key: f.Key("x\x00"), Below: 40, After: want[9].Key.Name})[0].Below, want[10:], 0)
}

func watermarksFence(f Fixture) {
	watermark := refstore.Fence{Packs: 5, Lines: 6, Names: 7, Clock: 3, Tags: 4, Rows: 2, Policy: 20}
	for _, raise := range []refstore.Fence{{Packs: 5, Lines: 2, Policy: 20}, {Lines: 6, Names: 7, Clock: 3, Tags: 4, Rows: 2}} {
		if err := f.Store.Raise(f.Context(), raise); err != nil {
			f.Fatal(err)
		}
	}
	if epoch := f.Store.Epoch(); epoch < 7 {
		f.Errorf("the epoch is %d, below a watermark", epoch)
	}
	if got := f.Store.Read(f.Context(), refstore.Query{Key: f.Key("x"), WithWatermark: true})[0]; got.Watermark != watermark {
		f.Errorf("a read was given the watermark %+v (%v)", got.Watermark, got.Err)
	}
	cases := []refstore.Fence{
		{Packs: 4}, {Lines: 5}, {Packs: 9, Names: 6}, {Clock: 2}, {Tags: 3}, {Rows: 1}, {Policy: 19}, {}, watermark,
	}
	for i, relies := range slices.Repeat(cases, 4) {
		step := refstore.Step{Key: f.Key(fmt.Sprint(i)), Put: []byte("x")}
		_, err := f.Store.Swap(f.Context(), refstore.Txn{Relies: relies, Steps: []refstore.Step{step}})
		fenced, refused := errors.AsType[*refstore.FencedError](err)
		if want := i%len(cases) < 7; refused != want || refused && (fenced.Watermark != watermark || f.Get(step.Key).Value != nil) {
			f.Errorf("relying on %+v: %v", relies, err)
		}
	}
}
