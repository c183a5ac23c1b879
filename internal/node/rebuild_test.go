package node

import (
	"os"
	"testing"
	"time"
)

func TestANodeThatCrashesInItsRebuildStillKnowsThatItWasWiped(t *testing.T) {
	n := &node{cfg: &Config{Dir: t.TempDir()}}
	for start := 1; start <= 2; start++ {
		if err := n.noteWiped(); err != nil || !n.wiped {
			t.Fatalf("at start %d it takes its disk for intact (%v)", start, err)
		}
		os.Mkdir(n.path("packs"), 0o700)
	}
}

func TestARebuildThatHasLongBeenFailingRestsOnlyAsLongAsItsTriesCost(t *testing.T) {
	for _, c := range []struct{ failing, lastTry, want time.Duration }{
		{0, time.Second, minRebuildPause},
		{8 * time.Second, time.Second, 2 * time.Second},
		{time.Hour, time.Second, 10 * time.Second}, // A lost pack may be mended at any moment.
		{time.Hour, 30 * time.Second, 2 * time.Minute},
		{time.Hour, time.Hour, maxRebuildPause},
	} {
		if got := rebuildPause(c.failing, c.lastTry); got != c.want {
			t.Errorf("after failing for %v, and a try of %v, it rests for %v", c.failing, c.lastTry, got)
		}
	}
}
