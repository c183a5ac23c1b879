package batch

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallersShareOnlyACallThatBeganAfterTheyArrived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Shared[time.Time]
		var callers sync.WaitGroup
		calls := 0
		work := func() (time.Time, error) {
			began := time.Now()
			calls++
			time.Sleep(10 * time.Second)
			return began, nil
		}
		for range 100 {
			callers.Go(func() {
				arrived := time.Now()
				if began, err := s.NextAfter(25500*time.Millisecond, work).Wait(t.Context()); err != nil || began.Before(arrived) {
					t.Errorf("a caller from %v got a call from %v: %v", arrived, began, err)
				}
			})
			time.Sleep(time.Second)
		}
		callers.Wait()
		if calls != 5 {
			t.Errorf("they made %d calls", calls)
		}
	})
}
