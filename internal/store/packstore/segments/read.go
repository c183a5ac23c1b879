package segments

import (
	"errors"
	"os"
	"sync"
	"syscall"
)

// openSegments are kept open for reading. Most reads are of the newest few, and opening a file costs
// as much as reading a pack from it.
const openSegments = 64

// A reader has open the last that was read of the segments that share it.
type reader struct {
	mu      sync.RWMutex
	segment uint64
	file    *os.File
}

func (l *Log) readerOf(segment uint64) *reader { return &l.readers[segment%openSegments] }

// ReadAt fills p from a Place on. It checks nothing, as checksummed blocks check themselves.
func (l *Log) ReadAt(p []byte, at Place) error {
	r := l.readerOf(at.Segment)
	r.mu.RLock()
	if r.file != nil && r.segment == at.Segment {
		defer r.mu.RUnlock()
		_, err := r.file.ReadAt(p, at.Offset)
		return err
	}
	r.mu.RUnlock()

	r.mu.Lock()
	defer r.mu.Unlock()
	file, err := os.Open(l.path(at.Segment))
	if err != nil {
		return err
	}
	r.replace(at.Segment, file)
	_, err = file.ReadAt(p, at.Offset)
	return err
}

func (r *reader) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.replace(0, nil)
}

func (r *reader) replace(segment uint64, file *os.File) {
	if r.file != nil {
		r.file.Close()
	}
	r.segment, r.file = segment, file
}

// BadFile reports whether an error is the system's word that a file is damaged, in its data or in the file system's
// record of it. Other errors, such as a want of descriptors or of permission, say nothing about the file.
func BadFile(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, errCorrupt)
}
