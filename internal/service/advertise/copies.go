package advertise

import (
	"sync"
	"time"

	"coppice.dev/coppice/internal/store/index"
)

// A generation of copies ends when it has maxNewCopies, or has lasted for generationTTL.
const (
	maxNewCopies  = 4096
	generationTTL = time.Minute
)

// copies is a two-generation cache of the views that were used lately. What counts is that a copy lasts from an
// advertisement to its push, which a cache that favours frequent keys would not ensure.
type copies struct {
	mu       sync.Mutex
	new, old map[index.Key]*view
	rotated  time.Time
}

func (c *copies) of(key, named index.Key) *view {
	c.mu.Lock()
	defer c.mu.Unlock()
	if w := c.new[key]; w != nil {
		return w
	}
	w := c.old[key]
	if w == nil {
		w = &view{key: key, named: named}
	}
	if len(c.new) == maxNewCopies || time.Since(c.rotated) > generationTTL {
		c.new, c.old, c.rotated = make(map[index.Key]*view, len(c.new)), c.new, time.Now()
	}
	c.new[key] = w
	return w
}
