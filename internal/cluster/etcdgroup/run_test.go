package etcdgroup

import (
	"testing"
	"time"
)

// docs/operators/reference.md promises this, and the fault "rot" relies on it.
func TestMembersReadTheirRowsWithinFiveMinutesButNotTogether(t *testing.T) {
	minutes := map[time.Duration]bool{}
	for range 1000 {
		pause := scrubPause()
		if pause > 5*time.Minute {
			t.Fatalf("one rests for %v", pause)
		}
		minutes[pause.Truncate(time.Minute)] = true
	}
	if len(minutes) < 2 {
		t.Errorf("all rest for %v", minutes)
	}
}
