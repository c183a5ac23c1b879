package bubble_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// With -race, this kills the program unless Go has the overlay of scripts/mend-go, as it has in `make test`.
func TestTheRaceDetectorSurvivesTimersThatAreDueOnManyThreads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		var readers sync.WaitGroup
		for range 16 {
			readers.Go(func() {
				for range 2000 {
					if fired := <-time.After(0); !fired.Equal(began) {
						t.Errorf("a timer that was due at %v fired at %v", began, fired)
					}
				}
			})
		}
		readers.Wait()
	})
}
