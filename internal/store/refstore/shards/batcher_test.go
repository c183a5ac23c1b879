package shards

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type numbered int

func (numbered) weight() int { return 1 }

func TestUnhurriedItemsWaitOnlyOnABusyBatcherAndDelayNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rest = 10 * time.Millisecond
		batches := make(chan []numbered, 8)
		b := batcher[numbered]{
			lanes: overlapLanes, maxWaiting: 8, maxWeight: 8, start: inBackground(func(batch []numbered) { batches <- batch }),
		}
		expect := func(after time.Duration, want ...numbered) {
			t.Helper()
			start := time.Now()
			if got := <-batches; !slices.Equal(got, want) || time.Since(start) != after {
				t.Errorf("%v left after %v; want %v after %v", got, time.Since(start), want, after)
			}
			synctest.Wait()
		}
		b.addUnhurried(1, rest)
		expect(0, 1)
		b.addUnhurried(2, rest)
		b.addUnhurried(3, rest)
		expect(rest, 2, 3)
		b.addUnhurried(4, rest)
		b.add(5)
		expect(0, 4, 5)
	})
}

func TestNoItemWaitsAWholeTripForTheBatchBeforeIt(t *testing.T) {
	for _, trip := range []time.Duration{2 * time.Millisecond, 50 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const items = 1000
			step := trip / 50
			start := time.Now().Add(2 * trip)
			var batches atomic.Int32
			b := batcher[numbered]{lanes: overlapLanes, maxWaiting: items, maxWeight: items}
			b.start = inBackground(func(batch []numbered) {
				if waited := time.Since(start) - time.Duration(batch[0])*step; waited > min(trip/2, maxBatchGap) {
					t.Errorf("with a trip of %v, item %d waited %v", trip, batch[0], waited)
				}
				batches.Add(1)
				time.Sleep(trip)
			})
			b.add(numbered(2 * items)) // It shows how long a trip is.
			time.Sleep(time.Until(start))
			for i := range items {
				b.add(numbered(i))
				time.Sleep(step)
			}
			time.Sleep(2 * trip)
			if batches.Load() > items/3 {
				t.Errorf("with a trip of %v, %d items took %d batches", trip, items, batches.Load())
			}
		})
	}
}
