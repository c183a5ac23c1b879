package panics

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	dto "github.com/prometheus/client_model/go"
)

func counted() float64 {
	var metric dto.Metric
	caught.Write(&metric)
	return metric.GetCounter().GetValue()
}

func TestEveryWayToStartWorkCatchesItsPanic(t *testing.T) {
	before := counted()
	synctest.Test(t, func(t *testing.T) {
		bug := func() { panic("a bug") }
		Go(bug)
		AfterFunc(time.Second, bug)
		var unheard WaitGroup
		unheard.Go(bug)
		unheard.Wait()

		group, ctx := WithContext(t.Context())
		group.Go(func() error { panic("a bug") })
		<-ctx.Done()
		if err := group.Wait(); !errors.Is(err, ErrPanic) {
			t.Errorf("the group ended in %v", err)
		}
		time.Sleep(time.Minute)
	})
	if got := counted() - before; got != 4 {
		t.Errorf("%v panics were counted", got)
	}
}
