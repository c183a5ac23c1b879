package catalog

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestAThousandNodesAskForALeaderLittleMoreOftenThanAHundred(t *testing.T) {
	triesOfAll := func(nodes int) (tries int) {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
			defer cancel()
			f := &follower{replica: newReplica(), expect: nodes, leader: "a"}
			_ = f.withLeader(ctx, func(string) error {
				tries += nodes
				f.leader += "a" // As if another were announced, so that there is no search.
				return errors.New("that node does not lead")
			})
		})
		return tries
	}
	// Jitter can at most halve each pause.
	if few, many := triesOfAll(100), triesOfAll(1000); many > 3*few || many < few/2 {
		t.Fatalf("100 nodes asked %d times, and 1,000 asked %d times", few, many)
	}
}
