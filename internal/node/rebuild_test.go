package node

import (
	"os"
	"testing"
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
