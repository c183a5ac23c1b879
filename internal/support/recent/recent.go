// Package recent is a cache in two generations, of which the older is dropped when the younger is full. Unlike a cache
// that favours what is popular, it always has room for the newest entry, which is often read just once.
package recent

import "time"

// Map is such a cache. The zero Map is empty. It is not safe for concurrent use, except by Get.
type Map[K comparable, V any] struct {
	young, old map[K]V
	youngBytes int64
	born       time.Time
}

// Bounds are those of one generation (I7). A zero is no bound.
type Bounds struct {
	Entries int
	Bytes   int64
	Age     time.Duration
}

// Generation says where a key was found.
type Generation int

// An entry that is Old is dropped next, unless it is put again.
const (
	Absent Generation = iota
	Old
	Young
)

// Get returns a key's value, or else the zero value.
func (m *Map[K, V]) Get(key K) (V, Generation) {
	value, ok := m.young[key]
	if ok {
		return value, Young
	}
	if value, ok = m.old[key]; ok {
		return value, Old
	}
	return value, Absent
}

// Put adds an entry and so many bytes to the young generation, and reports whether the key is new there. It first begins a
// new generation, if that one has reached a bound.
func (m *Map[K, V]) Put(key K, value V, bytes int64, most Bounds) (isNew bool) {
	tooMany := most.Entries > 0 && len(m.young) >= most.Entries
	tooLarge := most.Bytes > 0 && m.youngBytes >= most.Bytes
	tooOld := most.Age > 0 && time.Since(m.born) >= most.Age
	switch {
	case m.young == nil, tooMany, tooLarge, tooOld:
		*m = Map[K, V]{young: make(map[K]V, len(m.young)), old: m.young, born: time.Now()}
	}
	before := len(m.young)
	m.young[key] = value
	m.youngBytes += bytes
	return len(m.young) > before
}

// Delete forgets a key.
func (m *Map[K, V]) Delete(key K) {
	delete(m.young, key)
	delete(m.old, key)
}

// Values yields the values of both generations. A key that is in both comes twice.
func (m *Map[K, V]) Values(yield func(V) bool) {
	for _, generation := range []map[K]V{m.young, m.old} {
		for _, value := range generation {
			if !yield(value) {
				return
			}
		}
	}
}
