package cache

import (
	"context"
	"sync"
	"time"
)

const (
	// A window begins with firstWindow requests, and has up to widestWindow.
	firstWindow, widestWindow = 2, maxIdleConns
	// A part is prompt if it comes within promptWithin of the one before, and late after lateAfter.
	promptWithin, lateAfter = 2 * time.Second, 4 * time.Second
)

// A window bounds the whole cache's requests for parts that no client waits for yet. Requests share the link equally, so each of
// those slows the ones that a client does wait for. As in TCP, it grows while it is full and parts are prompt, is halved by a late
// one, and begins afresh once the link has been idle.
type window struct {
	mu sync.Mutex
	// ahead counts the requests within the window, and open all requests.
	size, ahead, open int
	// changed is closed and replaced when there may be room.
	changed chan struct{}
}

func newWindow() *window { return &window{size: firstWindow, changed: make(chan struct{})} }

// enter waits for a place, and reports whether it has taken one. It gives up once the parts are needed.
func (w *window) enter(ctx context.Context, needed <-chan struct{}) bool {
	for {
		w.mu.Lock()
		hasRoom, changed := w.ahead < w.size, w.changed
		if hasRoom {
			w.ahead++
		}
		w.mu.Unlock()
		if hasRoom {
			return true
		}
		select {
		case <-changed:
		case <-needed:
			return false
		case <-ctx.Done():
			return false
		}
	}
}

func (w *window) leave() { w.change(func() { w.ahead-- }) }

// begin and end count a request, within the window or not.
func (w *window) begin() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.open++
}

func (w *window) end() {
	w.change(func() {
		if w.open--; w.open == 0 {
			w.size = firstWindow
		}
	})
}

// note takes how long a part was waited for, and whether it came.
func (w *window) note(took time.Duration, came bool) {
	w.change(func() {
		switch isFull := w.ahead >= w.size; {
		case took > lateAfter:
			w.size /= 2
		case came && isFull && took <= promptWithin:
			w.size = min(w.size+1, widestWindow)
		}
	})
}

func (w *window) change(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	wasFull := w.ahead >= w.size
	do()
	if wasFull && w.ahead < w.size {
		close(w.changed)
		w.changed = make(chan struct{})
	}
}
