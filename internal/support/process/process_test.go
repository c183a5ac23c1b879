package process

import (
	"sync"
	"testing"
)

func TestEachSimulatedNodeHasItsOwnCopy(t *testing.T) {
	var count, other Var[int]
	*count.Get() = 1

	var first, second sync.Map
	current := &first
	Simulation = func() *sync.Map { return current }
	defer func() { Simulation = nil }()
	*count.Get() += 2
	for copies, want := range map[*sync.Map]int{nil: 1, &first: 2, &second: 0} {
		current = copies
		if *count.Get() != want || *other.Get() != 0 {
			t.Errorf("the variables are %d and %d, and should be %d and 0", *count.Get(), *other.Get(), want)
		}
	}
}
