package etcdgroup

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestAMemberThatIsStartingIsNoSignThatItsGroupRuns(t *testing.T) {
	for starting, want := range map[time.Duration]error{time.Second: nil, time.Hour: ErrUnsettled} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			reports, err := settle(t.Context(), func() Reports {
				if time.Since(began) < starting {
					return Reports{"a": {Phase: Inspecting}}
				}
				return Reports{"a": {Phase: Waiting}}
			})
			if !errors.Is(err, want) || err == nil && !reports.Stuck() {
				t.Errorf("after a start of %v: %v, %v", starting, reports, err)
			}
		})
	}
}
