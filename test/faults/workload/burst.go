package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// Burst takes some more actions, each at a random moment within a span, and waits for them. A fault at the end of the span then
// meets requests at every stage, though the load is otherwise light. The rarer kinds get more than their usual share.
func (l *Load) Burst(ctx context.Context, actions int, span time.Duration) {
	var running sync.WaitGroup
	defer running.Wait()
	for range actions {
		running.Go(func() {
			time.Sleep(rand.N(span))
			switch draw, c := rand.Float64(), l.elsewhere(); {
			case draw < 0.15 && !l.Rewrites:
				c.advanceTrunk(ctx)
			case draw < 0.45:
				c.actRarely(ctx)
			default:
				c.act(ctx)
			}
		})
	}
}
