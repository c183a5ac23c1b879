package view

import (
	"sync"
	"time"

	"coppice.dev/coppice/internal/hint"
)

// A generation of copies ends when it has maxNewCopies, or has lasted for generationLife.
const (
	maxNewCopies   = 4096
	generationLife = time.Minute
)

// copies holds the views that were used lately. What counts is that a copy lasts
// from an advertisement to its push, which a cache that favours frequent keys would not ensure.
type copies struct {
	mu       sync.Mutex
	new, old map[hint.Key]*view
	turned   time.Time
}

func (c *copies) of(key, named hint.Key) *view {
	c.mu.Lock()
	defer c.mu.Unlock()
	if w := c.new[key]; w != nil {
		return w
	}
	w := c.old[key]
	if w == nil {
		w = &view{key: key, named: named}
	}
	if len(c.new) == maxNewCopies || time.Since(c.turned) > generationLife {
		c.new, c.old, c.turned = make(map[hint.Key]*view, len(c.new)), c.new, time.Now()
	}
	c.new[key] = w
	return w
}
