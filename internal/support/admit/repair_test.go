package admit

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestRepairKeepsToAFewStepsUntilNoClientHasWaitedForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var busy atomic.Bool
		pace := newRepairPace(8, busy.Load)
		expect := func(when string, want int64) {
			var begun atomic.Int64
			end := make(chan struct{})
			for range 2 * repairSteps {
				go pace.Step(t.Context(), func() { begun.Add(1); <-end })
			}
			synctest.Wait()
			if begun.Load() != want {
				t.Errorf("%s, %d steps are under way", when, begun.Load())
			}
			close(end)
			synctest.Wait()
			if rests := want < repairSteps; rests && begun.Load() != want {
				t.Errorf("%s, a step began with no rest", when)
			}
			time.Sleep(repairSteps * minRest)
			synctest.Wait()
		}
		expect("with no client", repairSteps)
		busy.Store(true)
		expect("while clients wait", 2)
		busy.Store(false)
		expect("just after that", 2)
		time.Sleep(calmAfter)
		expect("a while later", repairSteps)
	})
}
