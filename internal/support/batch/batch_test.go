package batch

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type numbered int

func (numbered) Weight() int { return 1 }

func TestUnhurriedItemsWaitOnlyOnABusyBatcherAndDelayNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rest = 10 * time.Millisecond
		batches := make(chan []numbered, 8)
		b := Batcher[numbered]{
			MaxInFlight: PipelineDepth, MaxWaiting: 8, MaxWeight: 8, Start: InBackground(func(batch []numbered) { batches <- batch }),
		}
		expect := func(after time.Duration, want ...numbered) {
			t.Helper()
			start := time.Now()
			if got := <-batches; !slices.Equal(got, want) || time.Since(start) != after {
				t.Errorf("%v left after %v; want %v after %v", got, time.Since(start), want, after)
			}
			synctest.Wait()
		}
		b.AddUnhurried(1, rest)
		expect(0, 1)
		b.AddUnhurried(2, rest)
		b.AddUnhurried(3, rest)
		expect(rest, 2, 3)
		b.AddUnhurried(4, rest)
		b.Add(5)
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
			b := Batcher[numbered]{MaxInFlight: PipelineDepth, MaxWaiting: items, MaxWeight: items}
			b.Start = InBackground(func(batch []numbered) {
				if waited := time.Since(start) - time.Duration(batch[0])*step; waited > min(trip/2, maxBatchGap) {
					t.Errorf("with a trip of %v, item %d waited %v", trip, batch[0], waited)
				}
				batches.Add(1)
				time.Sleep(trip)
			})
			b.Add(numbered(2 * items)) // It shows how long a trip is.
			time.Sleep(time.Until(start))
			for i := range items {
				b.Add(numbered(i))
				time.Sleep(step)
			}
			time.Sleep(2 * trip)
			if batches.Load() > items/3 {
				t.Errorf("with a trip of %v, %d items took %d batches", trip, items, batches.Load())
			}
		})
	}
}

func TestFewItemsWaitForTheBatchInFlightAndPlentyDoNot(t *testing.T) {
	const minGap = 20 * time.Millisecond
	for _, c := range []struct {
		items      int
		trip, wait time.Duration
	}{{2, minGap / 2, minGap / 2}, {2, time.Second, minGap}, {3, time.Second, maxBatchGap}} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			b := Batcher[numbered]{MaxInFlight: PipelineDepth, MinGap: minGap, Plenty: 3, MaxWaiting: 8, MaxWeight: 8}
			batches := make(chan []numbered, 8)
			b.Start = InBackground(func(batch []numbered) {
				batches <- batch
				time.Sleep(c.trip)
			})
			for i := range 1 + c.items {
				b.Add(numbered(i))
			}
			<-batches
			if second := <-batches; len(second) != c.items || time.Since(start) != c.wait {
				t.Errorf("with %+v, %d items left after %v", c, len(second), time.Since(start))
			}
			time.Sleep(2 * c.trip)
		})
	}
}
