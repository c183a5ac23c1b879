package admit

import (
	"sync"
	"time"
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
	mu       sync.Mutex
	new, old map[Caller]attempts
	rotated  time.Time
}

type attempts struct {
	fruitless  int
	productive time.Time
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
	if age := time.Since(r.rotated); age > generationSpan || len(r.new) == maxGenerationCalls {
		r.new, r.old, r.rotated = map[Caller]attempts{}, r.new, time.Now()
		if age > 2*generationSpan {
			r.old = nil
		}
	}
	if a, ok := r.new[who]; ok {
		return a
	}
	return r.old[who]
}

func (r *Retries) update(who Caller, edit func(*attempts)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	a := r.find(who)
	edit(&a)
	r.new[who] = a
}
