package packfile

import (
	"bufio"
	"errors"
	"fmt"
	"hash"
	"io"
	"sync"

	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/space"
)

// readBytes is how far the reader of a spool may be behind it.
const readBytes = 32 << 10

// memoryBytes is the size of the largest pack that never touches the disk. It is at least readBytes.
var memoryBytes = limit.Of(1<<20, readBytes)

// A spool keeps and checksums the bytes that are read through it. The newest stay in memory, where the
// trailer can be told from the entries once the last of those has been read.
type spool struct {
	src         io.Reader
	maxBytes    int64
	dir         string
	overflow    func() Overflow
	noLocalRoom bool
	// failure is why reading stopped, unless the input just ended. The inflater hides it.
	failure error

	checksum hash.Hash  // of the file
	file     *spoolFile // nil for a small pack
	spilled  int64
	tail     *[]byte // what follows the file
}

var (
	tails   = sync.Pool{New: func() any { return new([]byte) }}
	chunks  = sync.Pool{New: func() any { return new([readBytes]byte) }}
	readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, readBytes) }}
)

func newSpool(src io.Reader, checksum hash.Hash, limits Limits, dir string) spool {
	return spool{
		src: src, maxBytes: limits.PackBytes, dir: dir, overflow: limits.Overflow, noLocalRoom: limits.NoLocalRoom,
		checksum: checksum, tail: tails.Get().(*[]byte),
	}
}

func (s *spool) size() int64 { return s.spilled + int64(len(*s.tail)) }

func (s *spool) Read(p []byte) (int, error) {
	if s.failure == nil && s.size() >= s.maxBytes {
		s.failure = invalid("the push is over the limit of %d MiB; push fewer commits at a time", s.maxBytes>>20)
	}
	if s.failure == nil && len(*s.tail) > memoryBytes {
		s.failure = s.spill(len(*s.tail) - readBytes)
	}
	if s.failure != nil {
		return 0, s.failure
	}
	n, err := s.src.Read(p[:min(int64(len(p)), s.maxBytes-s.size())])
	*s.tail = append(*s.tail, p[:n]...)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		s.failure = fmt.Errorf("reading the pack: %w", err)
	}
	return n, err
}

// spill moves the first n bytes of the tail to the file.
func (s *spool) spill(n int) error {
	if s.file == nil {
		local, err := space.NewScratch(s.dir)
		if err != nil {
			return fmt.Errorf("spooling the pack: %w", err)
		}
		s.file = &spoolFile{local: local, newOverflow: s.overflow, noLocalRoom: s.noLocalRoom}
	}
	tail := *s.tail
	if _, err := s.file.Write(tail[:n]); err != nil {
		return fmt.Errorf("spooling the pack: %w", err)
	}
	_, _ = s.checksum.Write(tail[:n])
	s.spilled += int64(n)
	*s.tail = append(tail[:0], tail[n:]...)
	return nil
}

// seal ends the entries at end, which the reader has reached, and returns their checksum. It leaves
// them all in memory or all in the file.
func (s *spool) seal(end int64) ([]byte, error) {
	entries := (*s.tail)[:end-s.spilled]
	if s.file == nil {
		_, _ = s.checksum.Write(entries)
	} else if err := s.spill(len(entries)); err != nil {
		return nil, err
	}
	return s.checksum.Sum(nil), nil
}

// inflate reads the zlib stream from start to end, which holds size bytes.
func (s *spool) inflate(start, end, size int64) ([]byte, error) {
	if s.file == nil {
		return Inflate((*s.tail)[start:end], size)
	}
	in := bufferedReader(s.file.Range(start, end))
	defer releaseReader(in)
	data := make([]byte, size)
	if inflateFrom(in, size, data, nil) != nil { // it inflated once, so the pack is not to blame
		_, cause := in.WriteTo(io.Discard)
		return nil, errors.Join(errors.New("the spooled pack cannot be read back"), cause)
	}
	return data, nil
}

// copyTo writes the bytes from start to end.
func (s *spool) copyTo(w io.Writer, start, end int64) (err error) {
	if s.file == nil {
		_, err = w.Write((*s.tail)[start:end])
		return err
	}
	buf := chunks.Get().(*[readBytes]byte)
	defer chunks.Put(buf)
	for in := s.file.Range(start, end); start < end && err == nil; start += readBytes {
		chunk := buf[:min(end-start, readBytes)]
		if _, err := io.ReadFull(in, chunk); err != nil {
			return fmt.Errorf("reading the spooled pack: %w", err)
		}
		_, err = w.Write(chunk)
	}
	return err
}

func (s *spool) close() error {
	if s.tail == nil {
		return nil
	}
	*s.tail = (*s.tail)[:0]
	tails.Put(s.tail)
	s.tail = nil
	if s.file == nil {
		return nil
	}
	return s.file.Close()
}

func bufferedReader(r io.Reader) *bufio.Reader {
	in := readers.Get().(*bufio.Reader)
	in.Reset(r)
	return in
}

func releaseReader(in *bufio.Reader) {
	in.Reset(nil)
	readers.Put(in)
}
