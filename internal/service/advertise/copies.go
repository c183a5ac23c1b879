package advertise

import (
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/support/recent"
)

// A generation of copies ends when it has maxNewCopies or maxGenerationBytes, or has lasted for generationTTL (I7).
const (
	maxNewCopies       = 4096
	maxGenerationBytes = 64 << 20
	generationTTL      = time.Minute
)

// copies has the notebooks that were used lately. What counts is that a copy lasts from an advertisement to its push.
type copies struct {
	mu    sync.Mutex
	books recent.Map[index.Key, *notebook]
	// grownBytes is how much the copies have grown by since the cache was last told.
	grownBytes atomic.Int64
}

func (c *copies) of(key index.Key) *notebook {
	c.mu.Lock()
	defer c.mu.Unlock()
	b, _ := c.books.Get(key)
	if b == nil {
		b = newNotebook(key, &c.grownBytes)
	}
	most := recent.Bounds{Entries: maxNewCopies, Bytes: maxGenerationBytes, Age: generationTTL}
	if isNew := c.books.Put(key, b, c.grownBytes.Swap(0), most); !isNew {
		return b
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.countedBytes = 0
	b.count()
	return b
}

// count adds to the generation's size whatever a copy has grown by. To read the same members again adds nothing.
func (b *notebook) count() {
	bytes := int64(cap(b.served))*int64(unsafe.Sizeof(index.Entry{})) + int64(cap(b.hints))*int64(unsafe.Sizeof(""))
	for _, e := range b.served {
		bytes += int64(len(e.Member) + len(e.Value))
	}
	for _, ref := range b.hints {
		bytes += int64(len(ref))
	}
	if bytes > b.countedBytes {
		b.generationBytes.Add(bytes - b.countedBytes)
		b.countedBytes = bytes
	}
}
