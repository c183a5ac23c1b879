package mergequeue

import (
	"context"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/panics"
)

// Plain pushes that come faster than one change can be merged would win every race. So a batch that is still losing after
// turnAfter takes a turn: every node holds back new plain pushes to the branch until the batch is done, or for maxTurn.
// A turn only spares races, and it is still the swap that decides (I3). So nothing waits for a node that does not hear of one.
const (
	turnAfter = 2 * time.Second
	maxTurn   = 10 * time.Second
)

// turns holds the branches whose plain pushes this node is holding back.
type turns struct {
	mu    sync.Mutex
	byRef map[refstore.Key]*turn
}

// turn lasts until all who have asked for it are done. Two queues may be running for one branch.
type turn struct {
	queues int
	over   chan struct{}
}

// count adds a queue to a branch's turn, or takes one away.
func (ts *turns) count(key refstore.Key, sign int) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.byRef[key] == nil {
		ts.byRef[key] = &turn{over: make(chan struct{})}
	}
	t := ts.byRef[key]
	t.queues += sign
	if t.queues == 0 {
		close(t.over)
		delete(ts.byRef, key)
	}
}

// of returns nil unless a branch's queue has a turn.
func (ts *turns) of(key refstore.Key) *turn {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return ts.byRef[key]
}

// takeTurn asks every node to hold back plain pushes to a change's branch until ctx is done. It returns at once.
func (l *Lander) takeTurn(ctx context.Context, c *change) {
	panics.Go(func() { l.holdTurn(ctx, c.key()) })
	if l.config.Client == nil {
		return
	}
	message := (&change{repo: c.repo, ref: c.ref}).encode()
	for _, node := range l.config.Catalog.State().Nodes { // Any node's API can move a ref.
		panics.Go(func() {
			_, _ = l.config.Client.CallIdle(ctx, node.Addr, methodTurn, message)
		})
	}
}

func (l *Lander) serveTurn(ctx context.Context, message []byte) ([]byte, error) {
	c, err := decodeChange(message, l.config.Catalog.State())
	if err == nil {
		l.holdTurn(ctx, c.key())
	}
	return nil, err
}

// holdTurn holds back this node's plain pushes to a branch, and returns when the turn is over.
func (l *Lander) holdTurn(ctx context.Context, key refstore.Key) {
	ctx, cancel := context.WithTimeout(ctx, maxTurn)
	defer cancel()
	l.turns.count(key, +1)
	<-ctx.Done()
	l.turns.count(key, -1)
}

// GiveWay keeps a plain push waiting while the queue of any of its refs has a turn, and for no longer than one turn lasts.
func (l *Lander) GiveWay(ctx context.Context, repo *cluster.Repo, updates []protocol.Update) {
	began := time.Now()
	for _, u := range updates {
		if t := l.turns.of(refstore.Key{Repo: repo.ID, Name: u.Ref}); t != nil {
			select {
			case <-t.over:
			case <-time.After(maxTurn - time.Since(began)):
			case <-ctx.Done():
			}
		}
	}
}
