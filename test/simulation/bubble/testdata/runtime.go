package runtime

import "internal/runtime/atomic"

// SimProcess is a set of goroutines that stop and continue together. A goroutine is of its parent's process.
type SimProcess struct {
	// Value is its owner's.
	Value any

	lock    mutex
	stopped atomic.Bool
	held    gList
}

// SimCurrent returns the caller's process, or nil.
func SimCurrent() *SimProcess { return getg().process }

// Enter puts a new goroutine in the process.
func (p *SimProcess) Enter() {
	getg().process = p
	p.hold()
}

// Stop holds each of the process's goroutines when it next wakes.
func (p *SimProcess) Stop() { p.stopped.Store(true) }

// Continue releases them. Which runs first is left to chance, as it is after SIGCONT.
func (p *SimProcess) Continue() {
	lock(&p.lock)
	p.stopped.Store(false)
	held := p.held
	p.held = gList{}
	unlock(&p.lock)
	var shuffled []*g
	for !held.empty() {
		shuffled = append(shuffled, held.pop())
		last := len(shuffled) - 1
		other := cheaprandn(uint32(last + 1))
		shuffled[last], shuffled[other] = shuffled[other], shuffled[last]
	}
	for _, gp := range shuffled {
		goready(gp, 0)
	}
}

// hold parks the caller while its process is stopped.
func (p *SimProcess) hold() {
	if !p.stopped.Load() {
		return
	}
	lock(&p.lock)
	if !p.stopped.Load() {
		unlock(&p.lock)
		return
	}
	p.held.push(getg())
	goparkunlock(&p.lock, waitReasonSleep, traceBlockSleep, 1)
}

// simWoken is called after each wait. A goroutine that waited for the runtime or for a mutex is never held, since
// processes share those: it would keep the others waiting behind it.
func simWoken(gp *g, reason waitReason) {
	if gp.process != nil && reason.isIdleInSynctest() && !reason.isMutexWait() {
		gp.process.hold()
	}
}
