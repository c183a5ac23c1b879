package gateway_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

// fullShards is a ref store that merges for one caller at a time, and whose answers then take a trip.
type fullShards struct {
	refstore.Store
	each, trip time.Duration

	mu     sync.Mutex
	freeAt time.Time
}

func (s *fullShards) Merge(ctx context.Context, merges ...refstore.Merge) []refstore.Merged {
	s.mu.Lock()
	wait := max(time.Until(s.freeAt), 0) + s.each
	s.freeAt = time.Now().Add(wait)
	s.mu.Unlock()
	time.Sleep(wait + s.trip)
	return s.Store.Merge(ctx, merges...)
}

// fetches is what became of those that began in some seconds.
type fetches struct {
	shed, refusedLater int
	waits              []time.Duration
}

func (f *fetches) longest() time.Duration { return slices.Max(append(f.waits, 0)) }

func (f *fetches) String() string {
	return fmt.Sprintf("%d served within %v, %d shed, %d refused later", len(f.waits), f.longest(), f.shed, f.refusedLater)
}

// offer begins so many fetches in each of some seconds: evenly, or in batches.
type offer func(rate, seconds int, batch ...int) *fetches

// onFullShards gives a test a way to offer fetches, of which the shards can serve peak in a second. It checks them when all have ended.
func onFullShards(t *testing.T, peak int, trip time.Duration, play func(offer offer) (check func())) {
	shards := new(fullShards)
	onSiteOf(t, func(c *pushtest.Cluster) *pushtest.Cluster {
		shards.Store = c.Refs
		return c.Gateway(shards, c.Packs)
	}, func(_ *testing.T, s *site) {
		tip := s.withUnlistedBranch()
		s.Cluster.Push("refs/heads/agents/b", tip, s.Client.Pack(tip, s.First))
		shards.each, shards.trip = time.Second/time.Duration(peak), trip
		var mu sync.Mutex
		var crowd sync.WaitGroup
		users := 0
		check := play(func(rate, seconds int, batch ...int) *fetches {
			f := new(fetches)
			size := append(batch, 1)[0]
			for i := range rate * seconds {
				users++
				user, began := fmt.Sprint(users), time.Now()
				crowd.Go(func() {
					outcome := s.fetchByName(user, "agents/b")
					mu.Lock()
					defer mu.Unlock()
					switch outcome {
					case "shed":
						f.shed++
					case "refused later":
						f.refusedLater++
					default:
						f.waits = append(f.waits, time.Since(began))
					}
				})
				if (i+1)%size == 0 {
					time.Sleep(time.Duration(size) * time.Second / time.Duration(rate))
				}
			}
			return f
		})
		crowd.Wait()
		check()
	})
}

func TestAtTwiceThePeakThoseWhoAreServedDoNotWaitAtTheShards(t *testing.T) {
	const peak = 500
	onFullShards(t, peak, 0, func(offer offer) func() {
		onset, _, steady := offer(2*peak, 5), offer(2*peak, 3), offer(2*peak, 2)
		_, after := offer(peak*7/10, 2), offer(peak*7/10, 1)
		return func() {
			t.Logf("at first %v; then %v; and afterwards %v", onset, steady, after)
			if onset.refusedLater+steady.refusedLater > 0 {
				t.Error("commands were not refused at their first request")
			}
			if len(steady.waits) < 2*peak*9/10 || steady.longest() > 400*time.Millisecond {
				t.Error("too few were served, or too slowly")
			}
			if after.shed > 0 || after.longest() > 10*time.Millisecond {
				t.Error("the overload outlasted its cause")
			}
		}
	})
}

func TestAnOverloadOfDistantShardsEndsWithItsCause(t *testing.T) {
	const peak, trip = 500, 400 * time.Millisecond
	onFullShards(t, peak, trip, func(offer offer) func() {
		surge := offer(2*peak, 6)
		_, after := offer(peak*7/10, 9), offer(peak*7/10, 2)
		return func() {
			if surge.shed == 0 || after.shed > 0 || after.longest() > trip+10*time.Millisecond {
				t.Errorf("in the overload %v; and afterwards %v", surge, after)
			}
		}
	})
}

func TestAnOverloadEndsThoughItsCredentialGoesOnInBursts(t *testing.T) {
	const peak, rate = 500, 400
	onFullShards(t, peak, 0, func(offer offer) func() {
		surge := offer(2*peak, 5)
		_, after := offer(rate, 4, rate), offer(rate, 2, rate)
		return func() {
			if surge.shed == 0 || after.shed > 0 {
				t.Errorf("in the overload %v; and afterwards %v", surge, after)
			}
		}
	})
}
