package fetch

import (
	"sync"
	"time"
)

// recent is a map in two generations, of which the older is dropped when the younger is old or full. Unlike
// a cache that favours what is popular, it always has room for the newest entry, which is read just once.
type recent[K comparable, V any] struct {
	ttl time.Duration
	// size bounds a generation: its entries, or their weight if weigh is set.
	size  int
	weigh func(V) int

	mu         sync.Mutex
	young, old map[K]dated[V]
	weight     int
	born       time.Time
}

type dated[V any] struct {
	value V
	asOf  time.Time
}

func (r *recent[K, V]) put(key K, value V) { r.putAsOf(key, value, time.Now()) }

// putAsOf adds a value that was true at some moment, or later.
func (r *recent[K, V]) putAsOf(key K, value V, asOf time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.age()
	r.young[key] = dated[V]{value, asOf}
	if r.weigh == nil {
		r.weight = len(r.young)
	} else {
		r.weight += r.weigh(value)
	}
}

// get returns the zero value for a key that is unknown.
func (r *recent[K, V]) get(key K) V { return r.getWithin(key, 2*r.ttl) }

// getWithin is get for a value that is younger than maxAge.
func (r *recent[K, V]) getWithin(key K, maxAge time.Duration) (none V) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.age()
	entry, ok := r.young[key]
	if !ok {
		entry, ok = r.old[key]
	}
	if !ok || time.Since(entry.asOf) >= maxAge {
		return none
	}
	return entry.value
}

func (r *recent[K, V]) delete(key K) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.young, key)
	delete(r.old, key)
}

func (r *recent[K, V]) age() {
	age := time.Since(r.born)
	if age >= 2*r.ttl {
		r.young = nil
	}
	if age >= r.ttl || r.weight >= r.size {
		r.young, r.old, r.weight, r.born = make(map[K]dated[V], len(r.young)), r.young, 0, time.Now()
	}
}
