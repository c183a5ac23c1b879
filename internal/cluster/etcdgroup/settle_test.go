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

func TestALeaderThatHasJustLostItsMajorityIsNoSignThatItsGroupRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, lone := time.Now(), Report{Phase: Serving}
		lone.Members = Members{{ID: 1, Addr: "a"}, {ID: 2, Addr: "b"}, {ID: 3, Addr: "c"}}
		reports, err := settle(t.Context(), func() Reports {
			lone.Leads = time.Since(began) < time.Second
			return Reports{"a": lone}
		})
		if err != nil || !reports.Stuck() {
			t.Errorf("it settled on %v, %v", reports, err)
		}
	})
}
