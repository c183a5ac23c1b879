package node

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
)

func TestTheSharesOfMemoryAddUpAndFitTheLargestRequest(t *testing.T) {
	for memory, caches := range map[int64]int64{usualMemoryBytes: 192 << 20, 5 << 30: 1 << 30, 256 << 30: 32 << 30} {
		s := divideMemory(memory, caches)
		if sum := caches + s.requestBytes + s.strangerBytes; sum > memory/100*maxHeapPercent || sum >= s.scarceBytes || s.scarceBytes >= memory {
			t.Errorf("%d bytes are divided as %+v", memory, s)
		}
		var pool admit.Pool
		pool.Allow(s.requestBytes)
		if !pool.Take("token", 2*budget.Push.MemoryBytes, admit.Large) {
			t.Errorf("with %d bytes, a request cannot hold and keep what its budget allows", memory)
		}
	}
}

func TestWhateverSlowClientsKeepTheLargestPushHasRoom(t *testing.T) {
	for _, memory := range []int64{1 << 30, usualMemoryBytes} {
		for _, greedy := range []int{0, 1, 50} {
			var pool admit.Pool
			divideMemory(memory, 192<<20).allow(&pool)
			for i := range greedy * 8192 {
				pool.Take(fmt.Sprint(i%greedy), 256<<10, admit.Small)
			}
			if !pool.Hold("other", budget.Push.MemoryBytes, admit.Passing) || !pool.Take("third", 64<<10, admit.Small) {
				t.Errorf("with %d bytes, %d greedy credentials leave no room for a large push and a small one", memory, greedy)
			}
			if greedy == 0 && !pool.Take("other", budget.Push.MemoryBytes, admit.Large) {
				t.Errorf("with %d bytes, a request cannot hold and keep what its budget allows", memory)
			}
		}
	}
}

func TestLargeRequestsGetNoMemoryWhileItIsScarce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mayTake := func(size admit.Size) bool {
			took := budget.Memory.Take("token", 1, size)
			if took {
				budget.Memory.Give("token", 1)
			}
			return took
		}
		var live atomic.Int64
		live.Store(usualMemoryBytes / 8 * 7)
		go divideMemory(usualMemoryBytes, 0).shedWhileScarce(live.Load)
		synctest.Wait()
		if large, small := mayTake(admit.Large), mayTake(admit.Small); large || !small {
			t.Errorf("a large request goes on: %v; a small one: %v", large, small)
		}
		live.Store(usualMemoryBytes / 2)
		time.Sleep(2 * scarceInterval)
		if !mayTake(admit.Large) {
			t.Error("large requests are still kept out")
		}
	})
}
