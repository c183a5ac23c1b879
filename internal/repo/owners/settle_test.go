package owners

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestNoticesThatComeDueTogetherAreSettledAFewAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const owners = 20 * sideBySide
		w := newWorld(t, 3)
		for i := range owners {
			w.push(refdb.Owner{Credential: "desk", Person: fmt.Sprint(i)}, fmt.Sprint("branch-", i))
		}
		moments := make(chan time.Time, 2*owners)
		w.beforeSwap.Store(new(func(refstore.Txn) { moments <- time.Now() }))
		w.must(w.tick())
		close(moments)
		atOnce := map[time.Time]int{}
		for moment := range moments {
			if atOnce[moment]++; atOnce[moment] > 2*sideBySide { // One shard ends as the next begins.
				t.Fatalf("%d owners were settled at once", atOnce[moment])
			}
		}
		w.must(Check(t.Context(), w.db, testRepo))
		for shard := range w.State().Shards {
			if _, left, err := scanNotices(t.Context(), w.db, shard); left > 0 || err != nil {
				t.Errorf("shard %d still has %d notices: %v", shard, left, err)
			}
		}
	})
}

func TestSettlingKeepsUpWithAnyNumberOfNotices(t *testing.T) {
	for notices := 1; notices < 1<<30; notices *= 8 {
		if took := paceFor(notices, notices) * time.Duration(notices*(1+workPerOwner)); took > settleWithin {
			t.Errorf("%d take %v", notices, took)
		}
	}
}
