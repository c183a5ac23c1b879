package space

import (
	"errors"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sync"
)

// blockBytes is what one checksum covers. So a Scratch takes a thousandth of its size in memory.
const blockBytes = 4 << 10

// ErrDamaged is for bytes that a Scratch did not get back as it wrote them.
var ErrDamaged = errors.New("this machine's disk has damaged a temporary file")

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	readBuffers = sync.Pool{New: func() any { return new([16 * blockBytes]byte) }}
)

// Scratch is a temporary file that is only appended to, and that gives back what was written or an error. What is read from
// it goes into packs, which get fresh checksums and are replicated, so one bad disk would otherwise spoil every copy.
// It goes when it is closed, or its process ends. One goroutine may write while any number read.
type Scratch struct {
	file *os.File

	mu      sync.Mutex
	written written
}

// written describes the bytes of a Scratch. A copy of it stays true of the bytes that it covers.
type written struct {
	size int64
	// sums are those of the whole blocks, and tailSum that of the bytes after them.
	sums    []uint32
	tailSum uint32
}

// NewScratch makes the folder if that has been lost. An empty dir is the system's.
func NewScratch(dir string) (*Scratch, error) {
	file, err := newNameless(dir, nil)
	if err != nil {
		return nil, err
	}
	return &Scratch{file: file}, nil
}

func (s *Scratch) soFar() written {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.written
}

// Size is how much has been written.
func (s *Scratch) Size() int64 { return s.soFar().size }

// Write appends all of the data, or nothing.
func (s *Scratch) Write(data []byte) (int, error) {
	w := s.soFar()
	if _, err := s.file.WriteAt(data, w.size); err != nil {
		return 0, err
	}
	for rest := data; len(rest) > 0; {
		n := min(len(rest), int(blockBytes-w.size%blockBytes))
		w.tailSum, w.size, rest = crc32.Update(w.tailSum, castagnoli, rest[:n]), w.size+int64(n), rest[n:]
		if w.size%blockBytes == 0 {
			w.sums, w.tailSum = append(w.sums, w.tailSum), 0
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.written = w
	return len(data), nil
}

// ReadAt implements io.ReaderAt.
func (s *Scratch) ReadAt(into []byte, offset int64) (n int, _ error) {
	w, buffer := s.soFar(), readBuffers.Get().(*[16 * blockBytes]byte)
	defer readBuffers.Put(buffer)
	end := offset + int64(len(into))
	lastBlockEnd := min((end+blockBytes-1)/blockBytes*blockBytes, w.size)
	for at := offset; at < end; at = offset + int64(n) {
		if at < 0 || at >= w.size {
			return n, io.EOF
		}
		start := at - at%blockBytes
		blocks := buffer[:min(int64(len(buffer)), lastBlockEnd-start)]
		_, err := s.file.ReadAt(blocks, start)
		if errors.Is(err, io.EOF) || err == nil && !w.matches(blocks, start) {
			err = ErrDamaged
		}
		if err != nil {
			return n, err
		}
		n += copy(into[n:], blocks[at-start:])
	}
	return n, nil
}

func (w written) matches(blocks []byte, offset int64) bool {
	index := int(offset / blockBytes)
	for block := range slices.Chunk(blocks, blockBytes) {
		want := w.tailSum
		if index < len(w.sums) {
			want = w.sums[index]
		}
		if crc32.Checksum(block, castagnoli) != want {
			return false
		}
		index++
	}
	return true
}

// WriteTo copies all that has been written.
func (s *Scratch) WriteTo(w io.Writer) (int64, error) {
	return io.Copy(w, io.NewSectionReader(s, 0, s.Size()))
}

// Close frees its room.
func (s *Scratch) Close() error { return s.file.Close() }
