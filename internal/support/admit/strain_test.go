package admit

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/support/timeouts"
)

func TestUnderStrainALongerPauseIsWaitedOutAndOverloadStillRefused(t *testing.T) {
	timeouts.FollowStrain(func() timeouts.Strain { return timeouts.Strain{MachineLag: time.Second} })
	defer timeouts.FollowStrain(nil)
	synctest.Test(t, func(t *testing.T) {
		queues := NewQueues[int]("strained", 1, 8)
		leave, _ := queues.Enter(t.Context(), 0, Caller{}, New)
		time.AfterFunc(5*time.Second, leave)
		if _, err := queues.Enter(t.Context(), 0, Caller{}, New); err != nil {
			t.Fatalf("a pause of 5 s ended in %v", err)
		}
		for _, want := range []time.Duration{9 * time.Second, overloadTimeout} {
			began := time.Now()
			if _, err := queues.Enter(t.Context(), 0, Caller{}, New); !errors.Is(err, ErrOverloaded) || time.Since(began) != want {
				t.Errorf("an overload ended in %v after %v, and not %v", err, time.Since(began), want)
			}
		}
	})
}
