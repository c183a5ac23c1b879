// Package process keeps the state that belongs to a whole process. In production a process is one node.
// test/simulation runs many nodes in one, and gives each its own copy of that state.
package process

import "sync"

// Simulation is nil in production. A simulation sets it before any node starts. It returns the copies that belong to the
// calling goroutine's node, or nil if that has none.
var Simulation func() *sync.Map

// Var is a global variable that nodes must not share. Its zero value holds T's.
type Var[T any] struct{ value T }

// Get returns this process's variable.
func (v *Var[T]) Get() *T {
	if Simulation == nil {
		return &v.value
	}
	return v.copyIn(Simulation())
}

func (v *Var[T]) copyIn(copies *sync.Map) *T {
	if copies == nil {
		return &v.value
	}
	own, found := copies.Load(v)
	if !found {
		own, _ = copies.LoadOrStore(v, new(T))
	}
	return own.(*T)
}
