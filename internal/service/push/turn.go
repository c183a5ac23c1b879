package push

import (
	"context"
	"sync"
	"sync/atomic"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
)

// turns lets one push at a time on this gateway go further with a ref. So of many racers only one decodes and
// stores its pack; the others wake to find that they are stale. Admission bounds how many wait (I7).
type turns struct {
	// taken maps the key of each ref that is being pushed to a channel, which is closed when its turn ends.
	taken sync.Map
	// ends counts the turns that have ended, by slot.
	ends [cluster.Slots]atomic.Uint32
}

// takeTurn takes the turn at a ref until the push is closed, or returns a channel that is closed when
// another push's turn ends.
func (p *push) takeTurn(key refstore.Key) (busy <-chan struct{}) {
	ended, taken := p.pusher.turns.taken.LoadOrStore(key, make(chan struct{}))
	if taken {
		return ended.(chan struct{})
	}
	p.turnAt = &key
	return nil
}

func (t *turns) end(key refstore.Key) {
	t.ends[key.Slot()].Add(1)
	ended, _ := t.taken.LoadAndDelete(key)
	close(ended.(chan struct{}))
}

// precheckInTurn returns once an update is settled, or has the turn and a record that no earlier turn has changed.
func (p *push) precheckInTurn(ctx context.Context, key refstore.Key, u *update) {
	ends := &p.pusher.turns.ends[key.Slot()]
	for {
		before := ends.Load()
		p.readAndCompare(ctx, []*update{u})
		if u.settled || p.turnAt != nil {
			return
		}
		busy := p.takeTurn(key)
		if busy == nil && ends.Load() == before {
			return
		}
		if busy != nil {
			select {
			case <-busy:
			case <-ctx.Done():
				u.settle(ctx.Err())
				return
			}
		}
	}
}
