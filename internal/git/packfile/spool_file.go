package packfile

import (
	"errors"
	"io"

	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/space"
)

// localBytes is how much of a pack is kept on this machine's disk, if the rest has somewhere else to go.
var localBytes = limit.Of[int64](1<<30, 1900<<10)

// Overflow keeps the end of a huge pack. It is written in full, and then read by any number of goroutines.
type Overflow interface {
	io.WriteCloser
	Range(start, end int64) io.Reader
}

// spoolFile is what has left a spool's memory: a file, and then perhaps an Overflow.
type spoolFile struct {
	local       *space.Scratch
	localSize   int64
	noLocalRoom bool
	// newOverflow may be nil, or return nil.
	newOverflow func() Overflow
	overflow    Overflow
}

func (f *spoolFile) Write(p []byte) (int, error) {
	if isFull := f.noLocalRoom || f.localSize >= localBytes; isFull && f.newOverflow != nil {
		f.overflow, f.newOverflow = f.newOverflow(), nil
	}
	if f.overflow != nil {
		return f.overflow.Write(p)
	}
	n, err := f.local.Write(p)
	f.localSize += int64(n)
	return n, err
}

func (f *spoolFile) Range(start, end int64) io.Reader {
	switch {
	case end <= f.localSize:
		return io.NewSectionReader(f.local, start, end-start)
	case start >= f.localSize:
		return f.overflow.Range(start-f.localSize, end-f.localSize)
	}
	return io.MultiReader(f.Range(start, f.localSize), f.Range(f.localSize, end))
}

func (f *spoolFile) Close() error {
	if f.overflow == nil {
		return f.local.Close()
	}
	return errors.Join(f.local.Close(), f.overflow.Close())
}
