package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// Burst takes some more of the usual actions, each at a random moment within a span, and waits for them.
// A fault at the end of the span then meets requests at every stage, though the load is otherwise light.
func (l *Load) Burst(ctx context.Context, actions int, span time.Duration) {
	var running sync.WaitGroup
	defer running.Wait()
	for range actions {
		running.Go(func() {
			time.Sleep(rand.N(span))
			if !l.Rewrites && chance(l.TrunkRate/l.Rate) {
				l.elsewhere().advanceTrunk(ctx)
			} else {
				l.elsewhere().act(ctx)
			}
		})
	}
}
