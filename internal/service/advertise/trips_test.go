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
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/timeouts"
)

// distantGateway is a gateway whose every read of refs, and every call about names, takes some time. A write
// takes effect only at the end of that.
func (w *world) distantGateway(refs, names time.Duration) *Lister {
	v := w.gatewayOver(distantRefs{shardedStore{w.Refs, w}, refs})
	v.names.DB = w.Gateway(distantRefs{w.Refs, names}, w.Packs).Store.RefDB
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

func (d distantRefs) Merge(ctx context.Context, merges ...refstore.Merge) []refstore.Merged {
	if err := travel(ctx, d.trip); err != nil {
		return slices.Repeat([]refstore.Merged{{Err: err}}, len(merges))
	}
	return d.Store.Merge(ctx, merges...)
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
		w.wantTrips(2, "a fetch", func() { w.wantFetch(v, alice, byName("others/1", tags), "others/1", "refs/tags/v1") })

		// A lease through another gateway finds the ref, though the write is slower than the read.
		slow := w.distantGateway(trip, timeouts.Optional/3)
		w.wantFetch(slow, alice, byName("others/2"), "others/2")
		w.wantPush(w.gateway(), alice, "main", "others/1", "others/2")
		w.wantFetch(slow, alice, byName("v1"), "refs/tags/v1")
		w.wantPush(w.gateway(), alice, "main", "others/1", "others/2", "refs/tags/v1")

		stuck := w.distantGateway(trip, timeouts.ShardCall)
		alice.Who.Access = auth.Read
		w.wantTrips(1, "a reader's", func() { w.wantFetch(stuck, alice, byName("refs/tags/v1"), "refs/tags/v1") })

		// An unlisted ref stays listed only by its name, so its fetch waits for that.
		w.wantTrips(2, "a reader's of an unlisted ref", func() { w.wantFetch(v, alice, byName("others/3"), "others/3") })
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

func TestASlowMachineChangesNothingThatIsAdvertised(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		w.grow(99)
		alice, slow := w.user("alice"), w.distantGateway(2*timeouts.Listing, 2*timeouts.Listing)
		w.forPush(slow, w.user("bob"))
		time.Sleep(sizeTTL / 2)
		other := w.distantGateway(0, 2*timeouts.Listing)
		w.serve(other, alice, 42, true)
		w.name(other, alice, "refs/heads/others/1", "refs/heads/others/2")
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
		w.name(w.gateway(), alice, hers)
		v := w.gatewayOver(overloadedRef{w.Refs, hers})
		if _, err := v.ForPush(w.t.Context(), alice); !errors.Is(err, admit.ErrOverloaded) {
			t.Errorf("the advertisement ended in %v", err)
		}
	})
}

func TestWhileReadsAreSlowAPushDoesNotWaitLongForADeadShard(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		alice, slow := w.user("alice"), w.distantGateway(4*timeouts.Listing, 0)
		w.name(w.gateway(), alice, "refs/heads/others/1")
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

func TestNoNumberOfAbsentNamesPushesOutAnother(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, alice := w.gateway(), w.user("alice")
		w.name(v, alice, "refs/heads/others/1")
		w.wantFetch(v, alice, byName("others/2"), "others/2")
		for i := range 4 * recentNames {
			time.Sleep(trip)
			w.wantFetch(v, alice, byName(fmt.Sprint("not-yet-", i)))
		}
		w.wantPush(w.gateway(), alice, "main", "others/1", "others/2")
	})
}

func TestASlowShardThatSeemsDownNowAndThenIsWaitedFor(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		alice, slow := w.user("alice"), w.distantGateway(4*timeouts.Listing, 0)
		slow.isDown = func(cluster.ShardID) bool { return time.Now().UnixMilli()%400 < 300 }
		w.name(slow, alice, "refs/heads/others/1")
		w.wantPush(slow, alice, "main", "others/1")
	})
}

func TestAPushReadsTrunkWhileItReadsItsOwnRefs(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, alice := w.distantGateway(trip, 0), w.user("alice")
		v.readOwn = func(ctx context.Context, db *refdb.DB, req owners.Request) (owners.Listing, error) {
			time.Sleep(trip)
			return w.readOwn(ctx, db, req)
		}
		w.wantPush(v, alice, "main")
		w.wantTrips(1, "an advertisement", func() { w.wantPush(v, alice, "main") })
	})
}

// withNotices has a caller's own refs take two trips, as they do once it has pushed. The first gives a draft with some refs.
func (w *world) withNotices(v *Lister, draft ...string) {
	v.readOwn = func(ctx context.Context, db *refdb.DB, req owners.Request) (owners.Listing, error) {
		time.Sleep(trip)
		own, err := w.readOwn(ctx, db, req)
		req.Meanwhile(owners.Draft{Named: own.Named, Refs: slices.Clone(draft), Changing: len(draft)})
		time.Sleep(trip)
		return own, err
	}
}

func TestNamedRefsAreReadBesideTheRecordsThatRowsLeaveInDoubt(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, alice := w.distantGateway(trip, 0), w.user("alice")
		w.name(v, alice, "refs/heads/others/1", "refs/heads/others/2")
		plain, want := []string{branches, trunk, tags}, []string{"main", "others/1", "others/2"}
		w.wantPush(v, alice, want...)
		w.wantFetch(v, alice, plain, want...)

		w.withNotices(v, "refs/heads/deleted")
		w.wantTrips(2, "an advertisement", func() { w.wantPush(v, alice, want...) })
		w.wantTrips(2, "a plain fetch", func() { w.wantFetch(v, alice, plain, want...) })

		w.withNotices(v, "refs/heads/others/2") // It proves not to be hers.
		w.wantTrips(3, "an advertisement after a wrong draft", func() { w.wantPush(v, alice, want...) })
		w.wantTrips(3, "a plain fetch after a wrong draft", func() { w.wantFetch(v, alice, plain, want...) })
	})
}

func TestAPlainFetchTakesAListedUpstreamFromItsRefresh(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		v, alice, plain := w.gateway(), w.user("alice"), []string{branches, trunk, tags}
		w.forFetch(v, alice, plain...)
		w.grow(1)
		var listing FetchListing
		got := w.costOf(func() { listing, _ = v.ForFetch(w.t.Context(), alice, append(plain, head), FetchHooks{}) })
		if got != (cost{refreshes: 1}) || listing.Head.ID != w.commits[1] {
			t.Errorf("it cost %+v, and HEAD is %v", got, listing.Head)
		}
	})
}

// slowSeal is a store whose seals take four trips to read.
type slowSeal struct{ refstore.Store }

func (s slowSeal) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	if queries[0].Key.Kind == refstore.KindSeal {
		time.Sleep(3 * trip)
	}
	return distantRefs{s.Store, trip}.Read(ctx, queries...)
}

func TestANameIsWrittenWhileTheSealIsRead(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, alice := w.gatewayOver(slowSeal{w.Refs}), w.user("alice")
		v.names.DB = w.distantGateway(0, 2*trip).names.DB
		w.wantFetch(v, alice, byName("others/1", tags), "others/1")
		w.wantTrips(4, "a fetch", func() { w.wantFetch(v, alice, byName("others/2", tags), "others/2") })
	})
}
