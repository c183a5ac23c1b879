package nodes

import (
	"sync"
	"time"
)

// A window is as large as what has lately arrived in windowPeriod, up to maxWindowBytes. So as not to starve on peers that
// are only busy, it is at least busyWindowBytes, unless so much would take over slowPeriods to arrive.
const (
	minWindowBytes, busyWindowBytes, maxWindowBytes = 2 * chunkBytes, 16 << 20, 64 << 20
	windowPeriod, slowPeriods                       = time.Second, 3
)

// window bounds the bytes that a node has asked its peers for, and has yet to get. Too few leave the link idle while
// busy peers get round to each call. Too many queue on a slow link until their calls time out, and are then sent twice.
type window struct {
	mu             sync.Mutex
	freed          sync.Cond
	size, inFlight int64
	// arrived counts the bytes since the period began.
	arrived int64
	began   time.Time
}

func newWindow() *window {
	w := &window{size: 2 * minWindowBytes, began: time.Now()}
	w.freed.L = &w.mu
	return w
}

// fetch makes a call for a chunk at most, once there is room. It takes no context, since it waits only for other calls.
func (w *window) fetch(bytes int64, call func() ([]byte, error)) ([]byte, error) {
	w.enter(bytes)
	reply, err := call()
	w.leave(bytes, int64(len(reply)))
	return reply, err
}

// enter waits for a whole chunk's room, or smaller calls could keep a large one out for good.
func (w *window) enter(asked int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.inFlight+chunkBytes > w.size {
		w.freed.Wait()
	}
	w.inFlight += asked
}

func (w *window) leave(asked, arrived int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.inFlight -= asked
	w.arrived += arrived
	if periods := float64(time.Since(w.began)) / float64(windowPeriod); periods >= 1 {
		rate := int64(float64(w.arrived) / periods)
		w.size = min(max(rate, min(slowPeriods*rate, busyWindowBytes), minWindowBytes), maxWindowBytes)
		w.arrived, w.began = 0, time.Now()
	}
	w.freed.Broadcast()
}
