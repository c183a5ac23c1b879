package owners

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// firstHomeOf returns the shard of a user name's first home.
func (w *world) firstHomeOf(user string) cluster.ShardID {
	who := Namer{Repo: testRepo, User: user}
	return w.shardOf(who.setAt(refstore.KindNames, who.firstHome()).Family)
}

// hasTwoPlaces reports whether a user name is to be served, if one shard at most is down.
func (w *world) hasTwoPlaces(user string) bool {
	_, isDown := w.down.Load(w.firstHomeOf(user))
	return len(w.shards()) > 2 || !isDown
}

// Each step sees other shards as down, as the sides of a cut do. Workers seldom run, so little is handed on in between.
func TestAListingThatSucceedsHasEveryAcknowledgedRefAndName(t *testing.T) {
	for seed := range uint64(24) {
		random, shards := rand.New(rand.NewPCG(seed, 1)), 2+int(seed%3)
		w, user := newWorld(t, shards), fmt.Sprint("user", seed)
		caller, who := refdb.Owner{Credential: "laptop", Person: user}, Namer{testRepo, user, "laptop"}
		req := request(caller)
		req.Names = NameQuery{Namer: who, Own: 999}
		var made, named []string
		for step := range 80 {
			w.down.Clear()
			for range random.IntN(3) {
				w.down.Store(cluster.ShardID(1+random.IntN(shards)), true)
			}
			ref, outage := fmt.Sprint("b", step), 0
			for range w.down.Range {
				outage++
			}
			if _, err := w.update(w.db, w.notifier, caller, ref, false); err == nil {
				made = append(made, heads+ref)
			}
			_, unnamed := Names{w.db}.Remember(t.Context(), who, []string{ref}, 999)
			if unnamed == nil {
				named = append(named, ref)
			}
			if random.IntN(8) == 0 {
				_ = w.tick()
			}
			listing, err := Shown(t.Context(), w.db, req)
			if mustWork := outage <= 1 && w.hasTwoPlaces(user); mustWork && (err != nil || unnamed != nil) {
				t.Fatalf("seed %d, step %d: the listing ended in %v, and the name in %v", seed, step, err, unnamed)
			}
			shown := slices.Concat(listing.Unread, refsIn(listing.Named))
			for _, tip := range listing.Tips {
				shown = append(shown, tip.Ref)
			}
			for _, want := range slices.Concat(made, named) {
				if err == nil && !slices.Contains(shown, want) {
					t.Fatalf("seed %d, step %d: on %d shards, the listing lacks %s", seed, step, shards, want)
				}
			}
		}
	}
}

// While the first home is out of its reach, a node of release 0.5 writes and reads only in the second home's domain.
func TestWithTwoDomainsNoSpareStandsInBesideANodeOfTheLastRelease(t *testing.T) {
	w := newWorld(t, 2)
	farSide := 3 - w.firstHomeOf("ann")
	served := func() (count int) {
		w.down.Store(farSide, true)
		defer w.down.Clear()
		_, unlisted := Shown(t.Context(), w.db, request(ann))
		_, unmoved := w.update(w.db, NewNotifier(w.db), ann, w.up(numbered("b", 9))[0], false)
		_, unnamed := Names{w.db}.Remember(t.Context(), annsLaptop, []string{"x"}, 9)
		_, unrecalled := Names{w.db}.Recall(t.Context(), NameQuery{Namer: annsLaptop, Own: 9})
		return len(slices.DeleteFunc([]error{unlisted, unmoved, unnamed, unrecalled}, func(err error) bool { return err != nil }))
	}
	w.change(func(s *cluster.State) { s.SetOldestRelease(0) })
	if count := served(); count > 0 {
		t.Errorf("%d calls did without the second home", count)
	}
	layout := w.State().Rows.Newest()
	second := annsLaptop.setAt(refstore.KindNames, annsLaptop.placesIn(&layout).homes[1])
	w.must(w.Merge(t.Context(), refstore.Merge{Set: second, How: refstore.Load, Members: []refstore.Member{{Text: "far", Stamp: 1}}})[0].Err)

	w.change(func(s *cluster.State) { s.SetOldestRelease(cluster.Release) })
	if count := served(); count > 0 {
		t.Errorf("%d calls did without the second home, before the first had what only that has", count)
	}
	if w.build(); served() != 4 {
		t.Error("the spare is not used once the last such node has gone")
	}
	w.down.Store(farSide, true)
	w.wantNamed("x", "far")
}

func TestANameThatIsGivenWhileTheFirstRowsAreBuiltReachesTwoPlaces(t *testing.T) {
	w := newWorld(t, 1)
	w.push(bob, "x")
	w.reshard(3)
	var want []string
	w.beforeSwap.Store(new(func(refstore.Txn) { // The names have been spread by now.
		if w.beforeSwap.Swap(nil) == nil {
			return
		}
		layout := w.State().Rows.Newest()
		second := annsLaptop.setAt(refstore.KindNames, annsLaptop.placesIn(&layout).homes[1])
		w.refusesMerges.Store(&second.Family)
		defer w.refusesMerges.Store(nil)
		if _, err := (Names{w.db}).Remember(t.Context(), annsLaptop, []string{"late"}, 9); err == nil {
			want = []string{"late"}
		}
	}))
	if w.build(); len(want) == 0 {
		t.Fatal("the name was refused")
	}
	w.inEachOutage(func(cluster.ShardID) { w.wantNamed(want...) })
}

// To go round a shard that is only behind would make more work for a cluster that has too much.
func TestTheSpareIsNotAskedForAHomeThatIsOnlyLate(t *testing.T) {
	w := newWorld(t, 3)
	w.down.Store(w.firstHomeOf("ann"), true)
	w.areOnlyLate.Store(true)
	_, unlisted := Shown(t.Context(), w.db, request(ann))
	_, unmoved := w.update(w.db, w.notifier, ann, w.up(numbered("b", 9))[0], false)
	_, unnamed := Names{w.db}.Remember(t.Context(), annsLaptop, []string{"x"}, 9)
	_, unrecalled := Names{w.db}.Recall(t.Context(), NameQuery{Namer: annsLaptop, Own: 9})
	for i, err := range []error{unlisted, unmoved, unnamed, unrecalled} {
		if !isLate(err) {
			t.Errorf("call %d ended in %v", i, err)
		}
	}
	if asked := w.Counts().Labelled; asked > 0 {
		t.Errorf("the tables were asked %d times", asked)
	}
}

func TestTheSpareTakesNoNameForAHomeThatHasNoRoomForIt(t *testing.T) {
	w := newWorld(t, 3)
	w.pastShare.Store(new(annsLaptop.setAt(refstore.KindNames, annsLaptop.firstHome()).Family))
	if _, err := (Names{w.db}).Remember(t.Context(), annsLaptop, []string{"x"}, 9); !errors.Is(err, refstore.ErrPastShare) {
		t.Errorf("it ends in %v", err)
	}
}
