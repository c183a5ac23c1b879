package shards

import (
	"slices"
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
