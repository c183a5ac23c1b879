package admit

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"coppice.dev/coppice/internal/support/cores"
)

// Repair goes as fast as it can until a client has to wait for a core, and then keeps to a few steps at a time. It never stops, since
// the cluster's health waits for it.
const (
	// repairSteps may be under way while no client has waited for calmAfter, and otherwise one for each coresPerStep.
	repairSteps, coresPerStep = 64, 4
	calmAfter                 = time.Second
	// Each of those few is followed by a rest. It does not grow with the step, which on full cores is mostly a wait for one.
	minRest = 10 * time.Millisecond
)

// RepairPace bounds the steps of repair by the clients' wait.
type RepairPace struct {
	places *semaphore.Weighted
	// heavy is how many places a step takes while clients wait.
	heavy    int64
	busy     func() bool
	lastBusy atomic.Pointer[time.Time]
}

// NewRepairPace returns one for this process's cores and gate.
func NewRepairPace() *RepairPace { return newRepairPace(cores.Count, Cores.Busy) }

func newRepairPace(cores int, busy func() bool) *RepairPace {
	steps := min(max(cores/coresPerStep, 1), repairSteps/2)
	return &RepairPace{places: semaphore.NewWeighted(repairSteps), heavy: int64(repairSteps / steps), busy: busy}
}

// Step does some milliseconds of work in its turn. That must call no other node.
func (p *RepairPace) Step(ctx context.Context, work func()) error {
	if p.busy() {
		p.lastBusy.Store(new(time.Now()))
	}
	places := int64(1)
	if last := p.lastBusy.Load(); last != nil && time.Since(*last) < calmAfter {
		places = p.heavy
	}
	if err := p.places.Acquire(ctx, places); err != nil {
		return err
	}
	defer func() {
		if places == 1 {
			p.places.Release(1)
		} else {
			time.AfterFunc(minRest, func() { p.places.Release(places) })
		}
	}()
	work()
	return nil
}
