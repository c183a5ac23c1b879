package admit

import (
	"sync"
	"time"

	"coppice.dev/coppice/internal/support/recent"
)

const (
	// A caller is remembered for one or two generations.
	generationSpan     = 15 * time.Second
	maxGenerationCalls = 1 << 15
	// A name that has achieved something this recently is not retrying, though many may share it.
	productiveSpan = time.Second
)

// Retries tells callers who are going round a loop from those who are getting work done. The zero
// Retries is ready for use.
type Retries struct {
	mu      sync.Mutex
	callers recent.Map[Caller, attempts]
}

type attempts struct {
	fruitless        int
	last, productive time.Time
}

// Begin counts an attempt, which is fruitless until it has Achieved something.
func (r *Retries) Begin(who Caller) {
	r.update(who, func(a *attempts) {
		if time.Since(a.productive) > productiveSpan {
			a.fruitless++
		}
	})
}

// Achieved records that the caller's attempt was not wasted.
func (r *Retries) Achieved(who Caller) {
	r.update(who, func(a *attempts) { *a = attempts{productive: time.Now()} })
}

// Forgive forgets all but one of the caller's attempts so far.
func (r *Retries) Forgive(who Caller) {
	r.update(who, func(a *attempts) { a.fruitless = min(a.fruitless, 1) })
}

// Fruitless returns how many of the caller's recent attempts in a row came to nothing.
func (r *Retries) Fruitless(who Caller) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.find(who).fruitless
}

func (r *Retries) find(who Caller) attempts {
	if a, _ := r.callers.Get(who); time.Since(a.last) <= 2*generationSpan {
		return a
	}
	return attempts{}
}

func (r *Retries) update(who Caller, edit func(*attempts)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	a := r.find(who)
	edit(&a)
	a.last = time.Now()
	r.callers.Put(who, a, 0, recent.Bounds{Entries: maxGenerationCalls, Age: generationSpan})
}
