package advertise

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/timeouts"
)

// distantGateway is a gateway whose every read of refs, and every call to the index, takes some time. A write
// takes effect only at the end of that.
func (w *world) distantGateway(refs, indexCalls time.Duration) *Lister {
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

func TestAFetchByNameIsRememberedAfterItsRead(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		w.create("refs/tags/v1")
		v, alice := w.distantGateway(trip, trip), w.user("alice")
		w.awaitSeal(v)
		w.wantTrips(3, "a fetch", func() { w.wantFetch(v, alice, byName("others/1", tags), "others/1", "refs/tags/v1") })

		// A lease through another gateway finds the ref, though the write is slower than the read.
		slow := w.distantGateway(trip, timeouts.Optional/3)
		w.wantFetch(slow, alice, byName("others/2"), "others/2")
		w.wantPush(w.gateway(), alice, "main", "others/1", "others/2")
		w.wantFetch(slow, alice, byName("v1"), "refs/tags/v1")
		w.wantPush(w.gateway(), alice, "main", "others/1", "others/2", "refs/tags/v1")

		stuck := w.distantGateway(trip, timeouts.IndexCall)
		w.wantTrips(1+int((index.MaxHintRest+timeouts.Optional)/trip), "a fetch beside a stuck index", func() { w.wantFetch(stuck, alice, byName("refs/tags/v1"), "refs/tags/v1") })
		alice.Who.Access = auth.Read
		w.wantTrips(1, "a reader's", func() { w.wantFetch(stuck, alice, byName("refs/tags/v1"), "refs/tags/v1") })

		// An unlisted ref stays listed only by its hint, so its fetch waits for that.
		w.wantTrips(3, "a reader's of an unlisted ref", func() { w.wantFetch(v, alice, byName("others/3"), "others/3") })
		w.wantFetch(stuck, alice, byName("others/4"), "others/4")
		w.wantFetch(w.gateway(), alice, []string{branches}, "main", "others/1", "others/2", "others/3", "others/4")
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

func TestNamesThatDoNotExistPushOutNoHint(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, alice := w.gateway(), w.user("alice")
		w.wantFetch(v, alice, byName("others/1"), "others/1")
		time.Sleep(2 * retrySpan)
		for i := range 2 * recentNames {
			w.wantFetch(v, alice, byName(fmt.Sprint("not-yet-", i)))
			time.Sleep(trip)
		}
		for range 3 {
			w.wantPush(v, alice, "main", "others/1")
			w.wantFetch(v, alice, []string{branches}, "main", "others/1")
			time.Sleep(retrySpan)
			w.hint(v, alice, "refs/heads/absent") // with the removals that the advertisement left
		}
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
		w.hint(other, alice, "refs/heads/others/1", "refs/heads/others/2")
		w.wantPush(slow, alice, "main", "others/1", "others/2")
		w.wantHave(slow, alice, 42, true)

		w.fail("refs/heads/others/2")
		w.wantPush(slow, alice, "main", "others/1", "others/2?")
	})
}

// overloadedRef is a store that runs out of time for one ref, for lack of cores.
type overloadedRef struct {
	refstore.Store
	name string
}

func (s overloadedRef) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	results := s.Store.Read(ctx, queries...)
	for i, query := range queries {
		if query.Key.Name == s.name {
			results[i] = refstore.Result{Err: errors.Join(admit.ErrOverloaded, refstore.ErrUnavailable)}
		}
	}
	return results
}

func TestAPushIsToldOfAnOverloadedShardAndNotToFetchFirst(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		alice, hers := w.user("alice"), "refs/heads/others/1"
		w.hint(w.gateway(), alice, hers)
		v := New(w.Gateway(overloadedRef{w.Refs, hers}, w.Packs).Store, w, w.isDown)
		if _, err := v.ForPush(w.t.Context(), alice); !errors.Is(err, admit.ErrOverloaded) {
			t.Errorf("the advertisement ended in %v", err)
		}
	})
}

func TestASlowShardThatSeemsDownNowAndThenIsWaitedFor(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		alice, slow := w.user("alice"), w.distantGateway(4*timeouts.Listing, 0)
		slow.isDown = func(cluster.ShardID) bool { return time.Now().UnixMilli()%400 < 300 }
		w.hint(slow, alice, "refs/heads/others/1")
		w.wantPush(slow, alice, "main", "others/1")
	})
}

func TestWhileReadsAreSlowAPushDoesNotWaitLongForADeadShard(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		alice, slow := w.user("alice"), w.distantGateway(4*timeouts.Listing, 0)
		w.hint(w.gateway(), alice, "refs/heads/others/1")
		for range 16 { // Every read is slow.
			w.wantPush(slow, w.user("bob"), "main")
		}
		w.fail("refs/heads/others/1")
		start := time.Now()
		w.wantPush(slow, alice, "main", "others/1?")
		if took := time.Since(start); took > readTimeout {
			t.Errorf("beside a dead shard it took %v", took)
		}
	})
}

func TestAShardThatIsStarvedAllOfASuddenPassesNoRefOffAsAbsent(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		alice, slow := w.user("alice"), w.distantGateway(4*timeouts.Listing, 0)
		w.hint(slow, alice, "refs/heads/others/1")
		slow.isDown = func(shard cluster.ShardID) bool { return shard == shardOf(w.state, w.Repo.ID, "refs/heads/others/1") }
		w.wantPush(slow, alice, "main", "others/1?")
	})
}

func TestNoNumberOfAbsentNamesPushesOutAHint(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, alice := w.gateway(), w.user("alice")
		w.hint(v, alice, "refs/heads/others/1")
		w.wantFetch(v, alice, byName("others/2"), "others/2")
		for i := range 4 * recentNames {
			time.Sleep(trip)
			w.wantFetch(v, alice, byName(fmt.Sprint("not-yet-", i)))
		}
		w.wantPush(w.gateway(), alice, "main", "others/1", "others/2")
	})
}

func TestAFetchThatFindsNothingLeavesTheHintOfAPushUnderWay(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		alice := w.user("alice")
		w.hint(w.gateway(), alice, "refs/heads/new")
		time.Sleep(trip)
		w.wantFetch(w.gateway(), alice, byName("new"))
		w.create("refs/heads/new")
		w.wantPush(w.gateway(), alice, "main", "new")
	})
}

func TestARefThatWasFetchedAndPushedTakesOnePlace(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		alice, want := w.user("alice"), []string{"main"}
		for i := range recentNames {
			name := fmt.Sprint("others/", 10+i)
			w.wantFetch(w.gateway(), alice, byName(name), name)
			w.hint(w.gateway(), alice, branches+name)
			want = append(want, name)
			time.Sleep(retrySpan)
		}
		w.wantPush(w.gateway(), alice, want...)
	})
}

func TestAFetchGivesUpItsPermitWhileItWaitsOnlyForItsHint(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, start := w.distantGateway(trip, 10*trip), time.Now()
		var idle []time.Duration
		hooks := FetchHooks{Idle: func() { idle = append(idle, time.Since(start)) }}
		v.ForFetch(w.t.Context(), w.user("alice"), byName("others/1"), hooks)
		v.ForFetch(w.t.Context(), w.user("alice"), byName("others/2", "refs/heads/others/"), hooks) // which has yet to scan
		if !slices.Equal(idle, []time.Duration{trip}) {
			t.Errorf("they were idle after %v", idle)
		}
	})
}
