package gateway

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/support/budget"
)

// Jobs come and go at any time, and also leave the watcher idle. Each is checked in every interval, and none soon after it began.
func TestOneWatcherChecksEveryJobInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, random := new(Gateway), rand.New(rand.NewPCG(1, 2))
		var jobs sync.WaitGroup
		for range 300 {
			start, life := time.Duration(random.IntN(60_000))*time.Millisecond, time.Duration(random.IntN(1500))*time.Millisecond
			jobs.Go(func() {
				time.Sleep(start)
				checks := make(chan time.Time, 16)
				j := &job{call: g.begin(new(Call), opFetch, ""), watchdog: diskWatchdog{diskFailed: func() bool {
					checks <- time.Now()
					return false
				}}}
				_, j.spent = budget.Start(context.Background(), budget.Request{})
				last := time.Now()
				g.watcher.add(j)
				time.Sleep(life)
				g.watcher.remove(j)
				close(checks)
				for at := range checks {
					if gap := at.Sub(last); gap > recheckInterval || gap < recheckInterval-recheckSlack {
						t.Errorf("a job was checked after %v", gap)
					}
					last = at
				}
				if time.Since(last) > recheckInterval {
					t.Errorf("a job went unchecked for its last %v", time.Since(last))
				}
			})
		}
		jobs.Wait()
	})
}
