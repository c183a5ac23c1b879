package storetest

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
)

// Follower is a consumer that keeps a copy of a store, and notes every change that came out of turn.
type Follower struct {
	// Stalled has it refuse every batch.
	Stalled atomic.Bool

	mu       sync.Mutex
	versions map[refstore.Key]refstore.Version
	// taken holds the changes so far, by key and the versions before and after.
	taken     map[transition]bool
	missed    cluster.SlotSet
	outOfTurn []refstore.Change
	repeats   int
}

type transition struct {
	key      refstore.Key
	from, to refstore.Version
}

// FollowerName is the name of a Follower's Consumer.
const FollowerName = "follower"

// Consumer returns what the store must be given.
func (w *Follower) Consumer() refstore.Consumer {
	return refstore.Consumer{Name: FollowerName, Take: w.take}
}

func (w *Follower) take(_ context.Context, b refstore.Batch) error {
	if w.Stalled.Load() {
		return errors.New("stalled")
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.taken == nil {
		w.versions, w.taken = map[refstore.Key]refstore.Version{}, map[transition]bool{}
	}
	var missed cluster.SlotSet
	for _, slot := range b.Missed {
		missed.Add(slot)
		w.missed.Add(slot)
	}
	maps.DeleteFunc(w.versions, func(key refstore.Key, _ refstore.Version) bool { return missed.Has(key.Slot()) })
	for _, c := range b.Changes {
		t := transition{c.Key, c.Before.Version, c.Version}
		had, known := w.versions[c.Key]
		switch inDoubt := !known && w.missed.Has(c.Key.Slot()); {
		case had == t.from || inDoubt:
			w.versions[c.Key] = t.to
		case !w.taken[t]:
			w.outOfTurn = append(w.outOfTurn, c)
		}
		if w.taken[t] {
			w.repeats++
		}
		w.taken[t] = true
	}
	return nil
}

// Tally is what a Follower has been through: distinct changes, repeats of them, and slots in which it missed any.
type Tally struct{ Changes, Repeats, MissedSlots int }

// AwaitFollower waits for a follower, and checks that no change came out of turn, and that its copy of the repository's refs is right
// but for what it was told that it had missed.
func (f Fixture) AwaitFollower(w *Follower) Tally {
	f.Helper()
	if err := f.Store.AwaitConsumer(f.Context(), FollowerName); err != nil {
		f.Fatal(err)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.outOfTurn) > 0 {
		f.Errorf("%d changes came before earlier ones of their keys, such as %+v", len(w.outOfTurn), w.outOfTurn[0])
	}
	got, want := maps.Clone(w.versions), map[refstore.Key]refstore.Version{}
	maps.DeleteFunc(got, func(key refstore.Key, v refstore.Version) bool {
		return v == refstore.Absent || !f.Range().Contains(key)
	})
	for e, err := range f.Store.List(f.Context(), f.Range()) {
		if err != nil {
			f.Fatal(err)
		}
		if _, known := got[e.Key]; known || !w.missed.Has(e.Key.Slot()) {
			want[e.Key] = e.Version
		}
	}
	if !maps.Equal(got, want) {
		f.Errorf("the follower's copy of %d keys differs from the store's %d", len(got), len(want))
	}
	return Tally{len(w.taken), w.repeats, w.missed.Len()}
}

// RunFeed checks the feed of an empty store, which has been given a follower's Consumer.
func RunFeed(t *testing.T, store Store, w *Follower) {
	f := Fixture{t, store, 1}
	f.Fill("b", 100)
	for _, value := range []string{"1", "2", "", "3", ""} {
		f.Set(f.Key("busy"), value)
	}
	f.Set(refstore.Key{Kind: refstore.KindNotice, Repo: f.Repo, Name: "left out"}, "1")
	if got := f.AwaitFollower(w); got.Changes != 105 || got.MissedSlots > 0 {
		t.Errorf("a consumer that kept up had %+v", got)
	}

	w.Stalled.Store(true)
	f.Set(f.Key("busy"), "4")
	if err := store.AwaitConsumer(t.Context(), FollowerName); !errors.Is(err, refstore.ErrUnavailable) {
		t.Errorf("the wait for a stalled consumer ended in %v", err)
	}
	w.Stalled.Store(false)
	if got := f.AwaitFollower(w); got.Changes != 106 || got.MissedSlots > 0 {
		t.Errorf("a consumer that had refused a batch had %+v", got)
	}

	if store.AwaitConsumer(t.Context(), "stranger") == nil {
		t.Error("a consumer that does not exist has caught up")
	}
}
