package push

import (
	"context"
	"sync"
	"sync/atomic"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/refstore"
)

// maxTurnWaiters is how many pushes may wait on one gateway for their turn at one ref.
const maxTurnWaiters = 512

// takeFreeTurn takes the turn at an update's ref, if no one has it. The turn lasts until the push is closed.
func (p *push) takeFreeTurn(u *update) bool {
	key := refstore.Key{Repo: p.Repo.ID, Name: u.Ref}
	if p.turns.takeFree(key) {
		p.turnAt = &key
	}
	return p.turnAt != nil
}

// precheckInTurn lets one push at a time on this gateway go further with a ref. So of many racers only one
// decodes and stores its pack; the others wake to find that they are stale.
func (p *push) precheckInTurn(ctx context.Context, u *update) {
	key := refstore.Key{Repo: p.Repo.ID, Name: u.Ref}
	ends := &p.turns.ends[key.Slot()]
	for !u.settled {
		before := ends.Load()
		p.readAndCompare(ctx, []*update{u})
		if u.settled || p.turnAt != nil {
			return
		}
		ended, err := p.turns.take(key)
		switch {
		case err != nil:
			u.settle(err)
		case ended == nil:
			p.turnAt = &key
			if ends.Load() == before {
				return // Otherwise a winner may have come and gone since the record was read.
			}
		default:
			select {
			case <-ended:
			case <-ctx.Done():
				u.settle(ctx.Err())
			}
		}
	}
}

// turns holds the refs that some push on this gateway is working on.
type turns struct {
	mu   sync.Mutex
	refs map[refstore.Key]*turn
	// ends counts the turns that have ended, by slot.
	ends [cluster.Slots]atomic.Uint32
}

type turn struct {
	waiters int
	ended   chan struct{}
}

// takeFree takes the turn at a ref if no one has it.
func (t *turns) takeFree(key refstore.Key) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.claim(key)
}

// claim is takeFree, for a caller who has the lock.
func (t *turns) claim(key refstore.Key) bool {
	free := t.refs[key] == nil
	if free {
		t.refs[key] = &turn{ended: make(chan struct{})}
	}
	return free
}

// take takes the turn at a ref, or else returns a channel that is closed when the present one ends.
func (t *turns) take(key refstore.Key) (ended <-chan struct{}, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.claim(key) {
		return nil, nil
	}
	current := t.refs[key]
	if current.waiters == maxTurnWaiters {
		return nil, errBusy
	}
	current.waiters++
	return current.ended, nil
}

func (t *turns) end(key refstore.Key) {
	t.ends[key.Slot()].Add(1)
	t.mu.Lock()
	defer t.mu.Unlock()
	close(t.refs[key].ended)
	delete(t.refs, key)
}
