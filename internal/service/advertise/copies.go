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

// copies is a two-generation cache of the notebooks that were used lately. What counts is that a copy lasts from an
// advertisement to its push, which a cache that favours frequent keys would not ensure.
type copies struct {
	mu       sync.Mutex
	new, old map[index.Key]*notebook
	rotated  time.Time
	// newBytes is the size of the copies in new.
	newBytes atomic.Int64
}

func (c *copies) of(key index.Key) *notebook {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.new) == maxNewCopies || c.newBytes.Load() > maxGenerationBytes || time.Since(c.rotated) > generationTTL {
		c.new, c.old, c.rotated = make(map[index.Key]*notebook, len(c.new)), c.new, time.Now()
		c.newBytes.Store(0)
	}
	if b := c.new[key]; b != nil {
		return b
	}
	b := c.old[key]
	if b == nil {
		b = newNotebook(key, &c.newBytes)
	}
	c.new[key] = b
	b.mu.Lock()
	defer b.mu.Unlock()
	b.countedBytes = 0
	b.count()
	return b
}

// count adds to the generation's size whatever a copy has grown by. To read the same members again adds nothing.
func (b *notebook) count() {
	var bytes int64
	for _, entries := range append([][]index.Entry{b.pending}, b.sets[:]...) {
		bytes += int64(cap(entries)) * int64(unsafe.Sizeof(index.Entry{}))
		for _, e := range entries {
			bytes += int64(len(e.Member) + len(e.Value))
		}
	}
	if bytes > b.countedBytes {
		b.generationBytes.Add(bytes - b.countedBytes)
		b.countedBytes = bytes
	}
}
