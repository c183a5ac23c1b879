package advertise

import (
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"coppice.dev/coppice/internal/store/index"
)

// A generation of copies ends when it has maxNewCopies or maxGenerationBytes, or has lasted for generationTTL (I7).
const (
	maxNewCopies       = 4096
	maxGenerationBytes = 64 << 20
	generationTTL      = time.Minute
)

// copies is a two-generation cache of the views that were used lately. What counts is that a copy lasts from an
// advertisement to its push, which a cache that favours frequent keys would not ensure.
type copies struct {
	mu       sync.Mutex
	new, old map[index.Key]*view
	rotated  time.Time
	// newBytes is the size of the copies in new.
	newBytes atomic.Int64
}

func (c *copies) of(key, named index.Key) *view {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.new) == maxNewCopies || c.newBytes.Load() > maxGenerationBytes || time.Since(c.rotated) > generationTTL {
		c.new, c.old, c.rotated = make(map[index.Key]*view, len(c.new)), c.new, time.Now()
		c.newBytes.Store(0)
	}
	if w := c.new[key]; w != nil {
		return w
	}
	w := c.old[key]
	if w == nil {
		w = &view{key: key, named: named, generationBytes: &c.newBytes}
	}
	c.new[key] = w
	w.mu.Lock()
	defer w.mu.Unlock()
	w.countedBytes = 0
	w.count()
	return w
}

// count adds to the generation's size whatever a copy has grown by. To read the same members again adds nothing.
func (w *view) count() {
	var bytes int64
	for _, entries := range [][]index.Entry{w.members, w.served, w.pending} {
		bytes += int64(cap(entries)) * int64(unsafe.Sizeof(index.Entry{}))
		for _, e := range entries {
			bytes += int64(len(e.Member) + len(e.Value))
		}
	}
	if bytes > w.countedBytes {
		w.generationBytes.Add(bytes - w.countedBytes)
		w.countedBytes = bytes
	}
}
