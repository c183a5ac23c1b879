package admit

import (
	"sync"
	"time"
)

// coreWaits adds up what the gate sees of the wait for a core. A round lasts as long as the work that was ready when it began,
// and clients may also wait several rounds for their turns.
type coreWaits struct {
	mu     sync.Mutex
	rounds int
	// inRounds is the length of all those. queued is the time that all clients spent at the gate, as Little's law counts it.
	inRounds, queued time.Duration
}

func (w *coreWaits) addRound(length time.Duration, waiting int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.rounds++
	w.inRounds += length
	w.queued += length * time.Duration(waiting)
}

// Load returns the mean wait for a core since it was last called, and how many requests have come. It is for one caller.
func (g *Gate) Load() (coreWait time.Duration, requests int) {
	w := &g.waits
	w.mu.Lock()
	defer w.mu.Unlock()
	requests = int(g.arrived.Swap(0))
	coreWait = w.inRounds/time.Duration(max(w.rounds, 1)) + w.queued/time.Duration(max(requests, w.rounds, 1))
	w.rounds, w.inRounds, w.queued = 0, 0, 0
	return coreWait, requests
}
