package catalog

import (
	"context"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/support/timeouts"
)

// audience is what the leader knows of the nodes that follow it, by address.
type audience struct {
	mu        sync.Mutex
	listeners map[string]listener
	news      chan struct{} // closed at the next commit
	waits     map[*delivery]struct{}
}

type listener struct {
	heard    time.Time
	revision int64
	// lost means that changes do not wait for this node, until it is heard from again.
	lost bool
}

// delivery is a commit that is waiting for nodes to have it.
type delivery struct {
	revision int64
	missing  map[string]bool
	done     chan struct{}
}

func newAudience() audience {
	return audience{listeners: map[string]listener{}, news: make(chan struct{}), waits: map[*delivery]struct{}{}}
}

// reset forgets what was heard under an earlier leadership.
func (a *audience) reset() {
	a.mu.Lock()
	defer a.mu.Unlock()
	clear(a.listeners)
}

// hear notes that a node has a revision, and returns what is closed at the next commit.
// One that cannot be called is as good as silent.
func (a *audience) hear(addr string, revision int64, uncalled bool) <-chan struct{} {
	a.mu.Lock()
	defer a.mu.Unlock()
	heard := time.Now()
	if uncalled {
		heard = a.listeners[addr].heard
	}
	a.listeners[addr] = listener{heard: heard, revision: revision}
	for w := range a.waits {
		if revision >= w.revision {
			w.excuse(addr)
		}
	}
	return a.news
}

func (a *audience) lose(addr string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.loseLocked(addr)
}

func (a *audience) loseLocked(addr string) {
	a.listeners[addr] = listener{heard: a.listeners[addr].heard, lost: true}
	for w := range a.waits {
		w.excuse(addr)
	}
}

func (w *delivery) excuse(addr string) {
	if w.missing[addr] {
		delete(w.missing, addr)
		if len(w.missing) == 0 {
			close(w.done)
		}
	}
}

func (a *audience) lastHeard(addr string) time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.listeners[addr].heard
}

func (a *audience) announce() {
	a.mu.Lock()
	defer a.mu.Unlock()
	close(a.news)
	a.news = make(chan struct{})
}

// await returns when every node in touch has a revision. A node that keeps it waiting is lost, so a
// frozen node delays one change, not all of them.
func (a *audience) await(ctx context.Context, state *cluster.State, revision int64) {
	w := &delivery{revision: revision, missing: map[string]bool{}, done: make(chan struct{})}
	a.mu.Lock()
	for _, node := range state.Nodes {
		if l := a.listeners[node.Addr]; !node.Dead && !l.lost && l.revision < revision {
			w.missing[node.Addr] = true
		}
	}
	if len(w.missing) == 0 {
		close(w.done)
	}
	a.waits[w] = struct{}{}
	a.mu.Unlock()

	select {
	case <-w.done:
	case <-ctx.Done():
	case <-time.After(timeouts.Probe):
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.waits, w)
	if ctx.Err() == nil {
		for addr := range w.missing {
			a.loseLocked(addr)
		}
	}
}
