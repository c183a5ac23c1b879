package grouptest

import (
	"maps"
	"sync"
	"sync/atomic"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
)

// Sideloads is an etcdgroup.Sideloads in memory. It maps names to data.
type Sideloads struct {
	sync.Map
	// BeforeKeep, if set, can delay or fail each write.
	BeforeKeep atomic.Pointer[func() error]
	lost       atomic.Bool
}

// Keep implements etcdgroup.Sideloads.
func (s *Sideloads) Keep(sideloads []etcdgroup.Sideload) error {
	if before := s.BeforeKeep.Load(); before != nil {
		if err := (*before)(); err != nil {
			return err
		}
	}
	for _, a := range sideloads {
		s.Store(a.Name, a.Data)
	}
	return nil
}

// Load implements etcdgroup.Sideloads.
func (s *Sideloads) Load(name string) ([]byte, error) {
	kept, _ := s.Map.Load(name)
	data, _ := kept.([]byte)
	if data == nil && s.lost.Load() {
		return nil, etcdgroup.ErrSideloadLost
	}
	return data, nil
}

// Lose empties the store, and returns a function that brings back what it had.
func (s *Sideloads) Lose() (restore func()) {
	had := maps.Collect(s.Range)
	s.lost.Store(true)
	s.Clear()
	return func() {
		for name, data := range had {
			s.Store(name, data)
		}
	}
}

// Sweep has a node delete a sideload, as a pack store would, and reports false if that is held.
func (g *Group) Sweep(i int, name string) bool {
	g.t.Helper()
	isHeld, err := g.Nodes[i].Host.Held()
	if err != nil {
		g.t.Fatal(err)
	}
	if isHeld(name) {
		return false
	}
	g.Nodes[i].Sideloads.Delete(name)
	return true
}

// Copies counts the nodes that have a sideload.
func (g *Group) Copies(name, data string) (count int) {
	for _, n := range g.Nodes {
		if kept, _ := n.Sideloads.Load(name); string(kept) == data {
			count++
		}
	}
	return count
}
