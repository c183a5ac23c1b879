package background

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

var errRefused = errors.New("refused")

func TestOnlyWorkThatKeepsFailingIsNamed(t *testing.T) {
	// Each letter takes 40 s: x fails, o succeeds, O succeeds for another subject, and a dot does nothing.
	for story, want := range map[string]bool{
		"xx": false, "xxx": true, "xxxo": false, "xxoxx": false, "xOxOxO": true,
		"xxx...": false, "x.....x.....x.....": true, "xxx...x": true,
	} {
		synctest.Test(t, func(t *testing.T) {
			clear(lockedStreaks())
			for _, step := range story {
				time.Sleep(40 * time.Second)
				switch step {
				case 'x':
					NoteOf(t.Context(), "compact", "a", errRefused)
				case 'o':
					NoteOf(t.Context(), "compact", "a", nil)
				case 'O':
					NoteOf(t.Context(), "compact", "b", nil)
				}
			}
			if got := Failing(); len(got) > 0 != want {
				t.Errorf("after %q, these are failing: %v", story, got)
			}
		})
	}
}

func TestTheFailuresOfADutyEndWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clear(lockedStreaks())
		for _, failures := range []int{1, 1, 1, minFailures, 1} {
			term, end := context.WithCancel(t.Context())
			for range failures {
				time.Sleep(minDuration)
				attempt, cancel := context.WithCancel(Duty(term))
				Note(attempt, "expire", errRefused)
				cancel()
			}
			during := Failing()
			end()
			synctest.Wait()
			if after := Failing(); len(during) != failures/minFailures || len(after) > 0 {
				t.Errorf("in a term with %d failures %v were failing, and after it %v", failures, during, after)
			}
		}
	})
}

func TestABurstOfFailuresIsBoundedAndNotNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clear(lockedStreaks())
		for i := range 4 * maxStreaks {
			NoteOf(t.Context(), "compact", fmt.Sprint(i/minFailures), errRefused)
		}
		if len(lockedStreaks()) != maxStreaks || len(Failing()) > 0 {
			t.Errorf("%d failures are kept, and %d named", len(lockedStreaks()), len(Failing()))
		}
	})
}
