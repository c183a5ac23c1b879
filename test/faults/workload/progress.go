package workload

import (
	"context"
	"fmt"
	"sync"
	"time"

	"coppice.dev/coppice/test/faults/record"
)

// streakWrites is how many writes in a row must be answered to call a cluster working. With that many,
// a shard that is down is all but sure to be among them.
const streakWrites = 40

// progress watches for a streak of good answers from some nodes.
type progress struct {
	since time.Duration
	done  chan struct{}

	mu          sync.Mutex
	acked       map[string]bool // by node
	fetched     map[string]bool
	landed      bool
	streak      int
	lastFailure *record.Op
}

// AwaitProgress waits until the nodes at urls are working: each has acknowledged a push and served a
// pack, a change has landed, and the latest writes through them have all been answered.
func (l *Load) AwaitProgress(ctx context.Context, urls []string) error {
	p := &progress{since: l.Log.Now(), done: make(chan struct{}, 1), acked: map[string]bool{}, fetched: map[string]bool{}}
	for _, url := range urls {
		p.acked[NodeName(url)] = false
	}
	l.watch.Store(p)
	defer l.watch.Store(nil)
	select {
	case <-p.done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(l.Timeout):
		p.mu.Lock()
		defer p.mu.Unlock()
		return fmt.Errorf("after %v: acknowledged %v, fetched %v, landed %v, streak %d; last failure: %v",
			l.Timeout, p.acked, p.fetched, p.landed, p.streak, p.lastFailure)
	}
}

func (l *Load) tell(op *record.Op) {
	if p := l.watch.Load(); p != nil && op.Start >= p.since && !op.Tampered {
		p.see(op)
	}
}

func (p *progress) see(op *record.Op) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, watched := p.acked[op.Node]; !watched {
		return
	}
	ok := op.Outcome == record.OK
	switch {
	case op.Kind == record.Fetch && ok:
		p.fetched[op.Node] = true
	case op.Writes() && op.Answered():
		p.streak++
		p.acked[op.Node] = p.acked[op.Node] || ok
		p.landed = p.landed || ok && op.Kind == record.Land
	case op.Writes():
		p.streak, p.lastFailure = 0, op
	}
	for node, acked := range p.acked {
		if !acked || !p.fetched[node] {
			return
		}
	}
	if p.landed && p.streak >= streakWrites {
		select {
		case p.done <- struct{}{}:
		default:
		}
	}
}

// AwaitRefusal pushes through a node that is cut off, and fails unless the node answers in time.
// Whether the answer was a no is for the judge to say.
func (l *Load) AwaitRefusal(ctx context.Context, url string) error {
	ctx, cancel := context.WithTimeout(ctx, l.Timeout)
	defer cancel()
	op := l.at(l.nodeAt(url)).send(ctx, l.plan(l.branches.fresh()))
	if ctx.Err() != nil {
		return fmt.Errorf("no answer within %v: %v", l.Timeout, op)
	}
	return nil
}
