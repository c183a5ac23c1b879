package pack

import (
	"fmt"
	"io"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/space"
)

// backlogBytes is how much of a backlog is in memory (I7).
var backlogBytes = limit.Of(1<<20, 256)

// backlog is bytes that wait to be written: the newest in memory, and any others in a file.
type backlog struct {
	dir  string
	file *space.Scratch
	tail []byte
	// first is where tail begins. The objects of a usual push fit in it.
	first *firstBuffer
}

type firstBuffer [128 << 10]byte

var firstBuffers = sync.Pool{New: func() any { return new(firstBuffer) }}

func (b *backlog) Write(p []byte) (int, error) {
	if b.first == nil {
		b.first = firstBuffers.Get().(*firstBuffer)
		b.tail = b.first[:0]
	}
	if len(b.tail)+len(p) > cap(b.tail) { // append would copy it a dozen times on its way to the bound.
		b.tail = slices.Grow(b.tail, max(len(p), min(2*len(b.tail), backlogBytes-len(b.tail))))
	}
	b.tail = append(b.tail, p...)
	if len(b.tail) > backlogBytes {
		if err := b.spill(); err != nil {
			return 0, fmt.Errorf("setting objects aside: %w", err)
		}
	}
	return len(p), nil
}

func (b *backlog) spill() (err error) {
	if err := space.Check(b.dir, int64(len(b.tail))); err != nil {
		return err
	}
	if b.file == nil {
		b.file, err = space.NewScratch(b.dir)
	}
	if err == nil {
		_, err = b.file.Write(b.tail)
	}
	b.tail = b.tail[:0]
	return err
}

// moveTo writes all that waits, and leaves the backlog empty.
func (b *backlog) moveTo(w io.Writer) (err error) {
	defer b.release()
	if b.file != nil {
		_, err = b.file.WriteTo(w)
	}
	if err == nil && len(b.tail) > 0 {
		_, err = w.Write(b.tail)
	}
	return err
}

func (b *backlog) release() {
	if b.first != nil {
		firstBuffers.Put(b.first)
	}
	b.tail, b.first = nil, nil
	if b.file != nil {
		_ = b.file.Close() // nothing in it matters any more
		b.file = nil
	}
}
