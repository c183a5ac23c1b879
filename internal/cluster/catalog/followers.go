package catalog

import (
	"context"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/support/timeouts"
)

// followers is what the leader knows of the nodes that poll it, by address.
type followers struct {
	mu    sync.Mutex
	known map[string]followerState
	// releases has that of each node that has polled.
	releases map[string]int
	news     chan struct{} // closed at the next commit
	waits    map[*delivery]struct{}
}

type followerState struct {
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

func newFollowers() followers {
	return followers{known: map[string]followerState{}, releases: map[string]int{}, news: make(chan struct{}), waits: map[*delivery]struct{}{}}
}

// reset forgets what was heard under an earlier leadership.
func (f *followers) reset() {
	f.mu.Lock()
	defer f.mu.Unlock()
	clear(f.known)
	clear(f.releases)
}

// hear notes that a node has a revision, and returns what is closed at the next commit.
// One that cannot be called is as good as silent.
func (f *followers) hear(q question) <-chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	addr, revision, heard := q.Addr, q.From.Revision, time.Now()
	f.releases[addr] = q.Release
	if q.Uncalled {
		heard = f.known[addr].heard
	}
	f.known[addr] = followerState{heard: heard, revision: revision}
	for w := range f.waits {
		if revision >= w.revision {
			w.excuse(addr)
		}
	}
	return f.news
}

func (f *followers) lose(addr string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.loseLocked(addr)
}

func (f *followers) loseLocked(addr string) {
	f.known[addr] = followerState{heard: f.known[addr].heard, lost: true}
	for w := range f.waits {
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

func (f *followers) lastHeard(addr string) time.Time {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.known[addr].heard
}

// oldestRelease returns what a State's OldestRelease should be. A node that has not polled is taken to be no newer than before.
func (f *followers) oldestRelease(state *cluster.State) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	oldest := cluster.Release
	for _, node := range state.Nodes {
		if release, hasPolled := f.releases[node.Addr]; hasPolled {
			oldest = min(oldest, release)
		} else if hasServed := len(state.Shards) > 0; hasServed {
			oldest = min(oldest, state.OldestRelease)
		}
	}
	return oldest
}

// inTouch reports whether a node has a poll open, or is about to open the next.
func (f *followers) inTouch(addr string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return !f.known[addr].lost && time.Since(f.known[addr].heard) < pollPeriod+timeouts.Probe
}

func (f *followers) announce() {
	f.mu.Lock()
	defer f.mu.Unlock()
	close(f.news)
	f.news = make(chan struct{})
}

// await returns when every node in touch has a revision. A node that keeps it waiting is lost, so a
// frozen node delays one change, not all of them.
func (f *followers) await(ctx context.Context, state *cluster.State, revision int64) {
	w := &delivery{revision: revision, missing: map[string]bool{}, done: make(chan struct{})}
	f.mu.Lock()
	for _, node := range state.Nodes {
		l := f.known[node.Addr]
		isAwaited := !l.lost && l.revision < revision
		if !node.Dead && isAwaited {
			w.missing[node.Addr] = true
		}
	}
	if len(w.missing) == 0 {
		close(w.done)
	}
	f.waits[w] = struct{}{}
	f.mu.Unlock()

	select {
	case <-w.done:
	case <-ctx.Done():
	case <-time.After(timeouts.Probe):
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.waits, w)
	if ctx.Err() == nil {
		for addr := range w.missing {
			f.loseLocked(addr)
		}
	}
}
