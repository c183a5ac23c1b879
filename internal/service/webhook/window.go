package webhook

import (
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// minWindow lets other refs pass one whose request hangs.
const minWindow = 2

// window is congestion control for first tries. A receiver with one worker takes a burst in turn, and what waited there for too
// long would be sent again. So, as in TCP's slow start, pushes begin with a few places. Each prompt answer adds one, up to
// refsAtOnce, and each late one takes one away.
type window struct {
	*semaphore.Weighted

	mu sync.Mutex
	// size is how many places may be used. Of the others it holds all but owed, which it takes as they are released.
	size, owed int
	// quickest is the least time that the receiver has taken. It tells one that is always slow from one that has a queue.
	quickest time.Duration
}

func newWindow(size int) *window {
	w := &window{Weighted: semaphore.NewWeighted(refsAtOnce), size: size}
	w.TryAcquire(int64(refsAtOnce - size))
	return w
}

// Release gives up one place.
func (w *window) Release(int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.release()
}

func (w *window) release() {
	if w.owed > 0 {
		w.owed--
	} else {
		w.Weighted.Release(1)
	}
}

// answered is told how long the receiver took over a request. A failure can be far quicker than any delivery.
func (w *window) answered(took time.Duration, delivered bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	isPrompt, isLate := took <= max(saveEvery/2, w.quickest*9/8), took > max(saveEvery, w.quickest*3/2)
	if isQuickest := w.quickest == 0 || took < w.quickest; delivered && isQuickest {
		w.quickest = took
	}
	switch {
	case isPrompt && w.size < refsAtOnce:
		// Answers to a trickle of events, which leaves a place free, say nothing of how a burst would be taken.
		if !w.TryAcquire(1) {
			w.size++
		}
		w.release()
	case isLate && w.size > minWindow:
		w.size--
		if !w.TryAcquire(1) {
			w.owed++
		}
	}
}
