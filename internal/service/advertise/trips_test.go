package advertise

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/test/knownbug"
)

// distantGateway is a gateway whose every read of refs, and every call to the index, takes some time. A write
// takes effect only at the end of that.
func (w *world) distantGateway(refs, indexCalls time.Duration) *Views {
	v := New(w.Gateway(distantRefs{shardedStore{w.Refs, w}, refs}, w.Packs).Store, w, w.isDown)
	v.index = distantIndex{w.Index, indexCalls}
	return v
}

type distantRefs struct {
	refstore.Store
	trip time.Duration
}

func travel(ctx context.Context, trip time.Duration) error {
	select {
	case <-time.After(trip):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (d distantRefs) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	if err := travel(ctx, d.trip); err != nil {
		return slices.Repeat([]refstore.Result{{Err: err}}, len(queries))
	}
	return d.Store.Read(ctx, queries...)
}

type distantIndex struct {
	index.Store
	trip time.Duration
}

func (d distantIndex) Put(ctx context.Context, entries ...index.Entry) error {
	if err := travel(ctx, d.trip); err != nil {
		return err
	}
	return d.Store.Put(ctx, entries...)
}

func (d distantIndex) GetTagged(ctx context.Context, width index.Width, limit int, keys ...index.Key) ([]index.Entry, error) {
	if err := travel(ctx, d.trip); err != nil {
		return nil, err
	}
	return d.Store.GetTagged(ctx, width, limit, keys...)
}

const trip = 10 * time.Millisecond

func (w *world) wantTrips(want int, what string, work func()) {
	w.t.Helper()
	start := time.Now()
	work()
	if time.Since(start) != time.Duration(want)*trip {
		w.t.Errorf("%s took %v, which is not %d trips", what, time.Since(start), want)
	}
}

func TestAFetchByNameWaitsForItsWriteToTheView(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		w.create("refs/tags/v1")
		v, alice := w.distantGateway(trip, trip), w.user("alice")
		w.awaitSeal(v)
		w.wantTrips(2, "a fetch", func() { w.wantFetch(v, alice, byName("others/1", tags), "others/1", "refs/tags/v1") })

		// However late the write is, a lease through another gateway finds the ref.
		slow := w.distantGateway(trip, 3*timeouts.Listing)
		w.wantFetch(slow, alice, byName("others/2"), "others/2")
		w.wantPush(w.gateway(), alice, "main", "others/1", "others/2")
		w.wantFetch(slow, alice, byName("v1"), "refs/tags/v1")
		w.wantPush(w.gateway(), alice, "main", "others/1", "others/2", "refs/tags/v1")
	})
}

func TestAFetchDoesNotRelyOnAWriteThatIsStillOnItsWay(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, alice := w.distantGateway(0, 10*trip), w.user("alice")
		w.forPush(v, alice)
		time.Sleep(trip)
		go w.forFetch(v, alice, byName("others/1")...)
		time.Sleep(trip)
		w.wantFetch(v, alice, byName("others/1"), "others/1")
		w.wantPush(w.gateway(), alice, "main", "others/1")
	})
}

func TestNamesThatDoNotExistPushNothingOutOfTheView(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, alice := w.gateway(), w.user("alice")
		v.Use(alice, []string{"refs/heads/others/1"}).Save()
		time.Sleep(2 * recentSpan)
		for i := range 2 * baseRefs {
			w.wantFetch(v, alice, byName(fmt.Sprint("not-yet-", i)))
		}
		for range 3 {
			w.wantPush(v, alice, "main", "others/1")
			w.wantFetch(v, alice, []string{branches}, "main", "others/1")
			time.Sleep(recentSpan)
			v.Use(alice, []string{"refs/heads/absent"}).Save() // with the removals that the advertisement left
		}
	})
}

func TestAnAdvertisementTakesOneTripIfTheNodeKnowsTheView(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, alice := w.distantGateway(trip, trip), w.user("alice")
		w.forPush(v, w.user("bob"))
		w.gateway().Use(alice, []string{"refs/heads/others/1"}).Save()
		w.wantTrips(2, "the first advertisement", func() { w.wantPush(v, alice, "main", "others/1") })
		w.wantTrips(1, "the second", func() { w.wantPush(v, alice, "main", "others/1") })

		// The copy says only what to read first: the view decides what is shown.
		other := w.gateway()
		other.Use(alice, []string{"refs/heads/others/2"}).Save()
		w.forPush(other, alice)
		other.Drop(w.t.Context(), alice, []string{"refs/heads/others/1"}, time.Now())
		w.wantTrips(2, "one from an outdated copy", func() { w.wantPush(v, alice, "main", "others/2") })
	})
}

func TestASlowMachineChangesNothingThatIsAdvertised(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		w.grow(99)
		alice, slow := w.user("alice"), w.distantGateway(2*timeouts.Listing, 2*timeouts.Listing)
		w.forPush(slow, w.user("bob"))
		time.Sleep(sizeTTL / 2)
		other := w.distantGateway(0, 2*timeouts.Listing)
		w.serve(other, alice, 42, true)
		other.Use(alice, []string{"refs/heads/others/1", "refs/heads/others/2"}).Save()
		w.wantPush(slow, alice, "main", "others/1", "others/2")
		w.wantHave(slow, alice, 42, true)

		w.fail("refs/heads/others/2")
		w.wantPush(slow, alice, "main", "others/1")
	})
}

func TestASlowShardThatSeemsDownNowAndThenIsWaitedFor(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		alice, slow := w.user("alice"), w.distantGateway(4*timeouts.Listing, 0)
		slow.isDown = func(cluster.ShardID) bool { return time.Now().UnixMilli()%400 < 300 }
		slow.Use(alice, []string{"refs/heads/others/1"}).Save()
		w.wantPush(slow, alice, "main", "others/1")
	})
}

func TestASlowShardThatSeemsDownForSecondsHidesNoRefOfAView(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		alice, slow := w.user("alice"), w.distantGateway(4*timeouts.Listing, 0)
		slow.Use(alice, []string{"refs/heads/others/1"}).Save()
		w.wantPush(slow, alice, "main", "others/1")
		slow.isDown = func(shard cluster.ShardID) bool { return shard == shardOf(w.state, w.Repo.ID, "refs/heads/others/1") }
		w.wantPush(slow, alice, "main", "others/1")
	})
}

// lapsingIndex has no quorum until some time.
type lapsingIndex struct {
	index.Store
	until time.Time
}

func (l lapsingIndex) GetTagged(ctx context.Context, width index.Width, limit int, keys ...index.Key) ([]index.Entry, error) {
	if time.Now().Before(l.until) {
		return nil, index.ErrIncomplete
	}
	return l.Store.GetTagged(ctx, width, limit, keys...)
}

func TestWhileReadsAreSlowAPushWaitsForItsViewButNotForEver(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		alice, slow := w.user("alice"), w.distantGateway(4*timeouts.Listing, 0)
		w.gateway().Use(alice, []string{"refs/heads/others/1"}).Save()
		for range averagedReads {
			w.wantPush(slow, w.user("bob"), "main")
		}
		slow.index = lapsingIndex{w.Index, time.Now().Add(2 * timeouts.IndexCall)}
		w.wantPush(slow, alice, "main", "others/1")

		w.fail("refs/heads/others/1")
		for _, allowed := range []time.Duration{2 * maxPatience, 8 * timeouts.Listing} {
			start := time.Now()
			if w.wantPush(slow, alice, "main"); time.Since(start) > allowed {
				t.Errorf("beside a shard that is down it took %v, not %v", time.Since(start), allowed)
			}
		}
	})
}

func TestWhileReadsAreSlowAPushDoesNotWaitLongForADeadShard(t *testing.T) {
	knownbug.Expect(t, "slow-shard-taken-for-down", "beside a dead shard it took 3")
	inWorld(t, 30, func(w *world) {
		alice, slow := w.user("alice"), w.distantGateway(4*timeouts.Listing, 0)
		w.gateway().Use(alice, []string{"refs/heads/others/1"}).Save()
		for range averagedReads {
			w.wantPush(slow, w.user("bob"), "main")
		}
		w.fail("refs/heads/others/1")
		start := time.Now()
		w.wantPush(slow, alice, "main")
		if took := time.Since(start); took > readTimeout {
			t.Errorf("beside a dead shard it took %v", took)
		}
	})
}

// countedIndex counts the reads of views.
type countedIndex struct {
	index.Store
	reads *atomic.Int64
}

func (c countedIndex) GetTagged(ctx context.Context, width index.Width, limit int, keys ...index.Key) ([]index.Entry, error) {
	c.reads.Add(1)
	return c.Store.GetTagged(ctx, width, limit, keys...)
}

func TestAPushDoesNotFloodAnIndexThatIsCatchingUp(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		const seconds = 10
		alice, slow := w.user("alice"), w.distantGateway(4*timeouts.Listing, 0)
		w.gateway().Use(alice, []string{"refs/heads/others/1"}).Save()
		for range averagedReads {
			w.wantPush(slow, w.user("bob"), "main")
		}
		var reads atomic.Int64
		slow.index = countedIndex{lapsingIndex{w.Index, time.Now().Add(seconds * time.Second)}, &reads}
		if w.wantPush(slow, alice, "main", "others/1"); reads.Load() > 2*seconds {
			t.Errorf("it read the view %d times in %d s", reads.Load(), seconds)
		}
	})
}

// Git takes any name that it is shown for a branch that matches, and would make it again.
func TestARefThatWasDeletedIsNotNamedToAPushWhileItsShardIsDown(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		const ref = "refs/heads/others/1"
		v, alice := w.gateway(), w.user("alice")
		v.Use(alice, []string{ref}).Save()
		w.Push(ref, object.ID{}, nil)
		w.fail(ref)
		if names, _ := w.advertised(v, alice); slices.Contains(names, "others/1") {
			t.Errorf("a deleted ref is among %v", names)
		}
	})
}

func TestAShardThatIsStarvedAllOfASuddenHidesNoTipOfAView(t *testing.T) {
	knownbug.Expect(t, "slow-shard-taken-for-down", `alice is shown \[main\]; want`)
	inWorld(t, 30, func(w *world) {
		alice, slow := w.user("alice"), w.distantGateway(4*timeouts.Listing, 0)
		slow.Use(alice, []string{"refs/heads/others/1"}).Save()
		slow.isDown = func(shard cluster.ShardID) bool { return shard == shardOf(w.state, w.Repo.ID, "refs/heads/others/1") }
		w.wantPush(slow, alice, "main", "others/1")
	})
}

func TestNoNumberOfAbsentNamesFillsTheView(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, alice := w.gateway(), w.user("alice")
		v.Use(alice, []string{"refs/heads/others/1"}).Save()
		w.wantFetch(v, alice, byName("others/2"), "others/2")
		puts := w.Index.Counts().Puts
		for i := range 2 * maxMembers {
			time.Sleep(trip)
			w.wantFetch(v, alice, byName(fmt.Sprint("not-yet-", i)))
		}
		if w.Index.Counts().Puts > puts {
			t.Error("names that do not exist were stored")
		}
		w.wantPush(w.gateway(), alice, "main", "others/1", "others/2")
	})
}

func TestAFetchThatFindsNothingLeavesAPushUnderWayInTheView(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		alice := w.user("alice")
		w.gateway().Use(alice, []string{"refs/heads/new"}).Save()
		time.Sleep(trip)
		w.wantFetch(w.gateway(), alice, byName("new"))
		w.create("refs/heads/new")
		w.wantPush(w.gateway(), alice, "main", "new")
	})
}

func TestARefThatWasFetchedAndPushedTakesOnePlace(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		alice, want := w.user("alice"), []string{"main"}
		for i := range baseRefs {
			name := fmt.Sprint("others/", 10+i)
			w.wantFetch(w.gateway(), alice, byName(name), name)
			w.gateway().Use(alice, []string{branches + name}).Save()
			want = append(want, name)
			time.Sleep(recentSpan)
		}
		w.wantPush(w.gateway(), alice, want...)
	})
}
