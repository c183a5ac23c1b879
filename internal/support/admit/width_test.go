package admit

import (
	"math"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/support/timeouts"
)

func narrowingQueues(queueing time.Duration) *Queues[int] {
	return NewWideningQueues[int]("test", 128, 128, 8192).Narrowing(func() time.Duration { return queueing })
}

func TestAdmittedWorkEndsInTimeOnOverloadedCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, steps = 25, 10
		queues := narrowingQueues(busyQueueing)
		var working, late atomic.Int64
		var all sync.WaitGroup
		ask := func(who Caller, refused *atomic.Int64) {
			leave, err := queues.Enter(t.Context(), 0, who, New)
			if err != nil {
				refused.Add(1)
				return
			}
			defer leave()
			working.Add(1)
			defer working.Add(-1)
			began := time.Now()
			for range steps { // All who work share one core.
				time.Sleep(time.Duration(working.Load()) * time.Second / capacity / steps)
			}
			if time.Since(began) > timeouts.Commit {
				late.Add(1)
			}
		}
		load := func(credential string, perSecond int) (refused *atomic.Int64) {
			refused = new(atomic.Int64)
			all.Go(func() {
				for user := range 30 * perSecond {
					all.Go(func() { ask(Caller{credential, strconv.Itoa(user)}, refused) })
					time.Sleep(time.Second / time.Duration(perSecond))
				}
			})
			return refused
		}
		quiet, loud := load("quiet", capacity/5), load("loud", 2*capacity)
		all.Wait()
		if late.Load() > 0 || quiet.Load() > 0 || loud.Load() == 0 {
			t.Errorf("%d requests were late, and %d quiet and %d loud ones refused", late.Load(), quiet.Load(), loud.Load())
		}
		crowd(t, queues, New, 20, time.Millisecond)
		if permits := queues.width.of(queues.permits); permits != queues.permits {
			t.Errorf("after the overload there are %d permits", permits)
		}
	})
}

func TestQueuesDoNotNarrowForWorkThatWaitsForSomethingElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if refused := crowd(t, narrowingQueues(busyQueueing/2), New, 100, time.Second); refused > 0 {
			t.Errorf("%d were refused", refused)
		}
	})
}

func TestRequestsThatAreStuckDoNotFillANarrowedQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queues := narrowingQueues(busyQueueing)
		for i := range 16 {
			_, _ = queues.Enter(t.Context(), 0, Caller{Credential: strconv.Itoa(i)}, New)
		}
		time.Sleep(timeouts.Commit)
		queues.width.withheld.Store(math.Float64bits(1 - leastShare))
		if refused := crowd(t, queues, New, 100, 20*time.Millisecond); refused > 0 {
			t.Errorf("%d were refused", refused)
		}
	})
}
