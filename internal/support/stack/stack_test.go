package stack

import (
	"runtime"
	"sync"
	"testing"
)

func TestNoWorkWaitsForOtherWorkAndOnlySoManyGoroutinesAreKept(t *testing.T) {
	Reuse()
	most := runtime.NumGoroutine() + maxIdleGoroutines
	for range 3 {
		var begun sync.WaitGroup
		begun.Add(2 * maxIdleGoroutines)
		for range 2 * maxIdleGoroutines {
			Go(func() { begun.Done(); begun.Wait() })
		}
		for begun.Wait(); runtime.NumGoroutine() > most; {
			runtime.Gosched()
		}
	}
	if takeIdle() == nil {
		t.Error("none was kept")
	}
}
