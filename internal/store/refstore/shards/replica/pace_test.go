package replica

import (
	"testing"
	"time"
)

func TestAShardGathersWritesOnlyWhileThatSavesEntriesWhichMatter(t *testing.T) {
	var p pace
	now := time.Now()
	for _, step := range []struct {
		what             string
		entries, writers int
		apart            time.Duration
		isCrowded, want  bool
	}{
		{"a steady pace", 1000, 2, entryEvery, false, false},
		{"a burst", burstEntries - 1, 2, 0, false, false},
		{"a quicker pace", 1000, 2, entryEvery / 2, false, true},
		{"a few lone writers", loneEntries - 1, 1, 0, false, true},
		{"one writer", 1, 1, 0, true, false},
		{"a slower pace", 2 * burstEntries, 2, 2 * entryEvery, false, false},
		{"a crowded cluster", 1, 2, time.Second, true, true},
	} {
		var got bool
		for range step.entries {
			now = now.Add(step.apart)
			got = p.count(now, step.writers, step.isCrowded)
		}
		if got != step.want {
			t.Errorf("after %s, gathering is %v", step.what, got)
		}
	}
}
