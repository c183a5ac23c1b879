package tables

import (
	"sync"

	"coppice.dev/coppice/internal/support/recent"
)

// A branch that has just changed is the likeliest to change again. So some of its rows are remembered, which spares a search of
// every flush. A generation has up to latelyBytes, counting latelyOverheadBytes for each row (I7).
const latelyBytes, latelyOverheadBytes = 2 << 20, 256

// lately is such a memory, by a key that is bytes. It is safe for concurrent use.
type lately[V any] struct {
	mu     sync.Mutex
	values recent.Map[string, V]
}

func (l *lately[V]) put(key []byte, value V, valueBytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.values.Put(string(key), value, int64(len(key)+valueBytes+latelyOverheadBytes), recent.Bounds{Bytes: latelyBytes})
}

// take returns a value and forgets it, so that it is not outdated by a change which fails.
func (l *lately[V]) take(key []byte) (_ V, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	value, found := l.values.Get(string(key))
	l.values.Delete(string(key))
	return value, found != recent.Absent
}

func (l *lately[V]) clear() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.values = recent.Map[string, V]{}
}
