package cluster

import "sync/atomic"

// Memo keeps one thing that is worked out from a State, until the State is replaced. Its zero value is
// ready, and it is safe for concurrent use.
type Memo[T any] struct{ last atomic.Pointer[derived[T]] }

type derived[T any] struct {
	from  *State
	value T
}

// Of returns derive(s). Every call must give the same derive.
func (m *Memo[T]) Of(s *State, derive func(*State) T) T {
	last := m.last.Load()
	if last == nil || last.from != s {
		last = &derived[T]{s, derive(s)}
		m.last.Store(last)
	}
	return last.value
}
