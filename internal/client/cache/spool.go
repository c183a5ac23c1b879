package cache

import (
	"bytes"
	"context"
	"errors"
	"os"
	"sync"

	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/space"
)

// A spool keeps spoolMemoryBytes in memory, or up to maxSpoolMemoryBytes if its file fails (I7). Home bounds the whole.
var spoolMemoryBytes = limit.Of(1<<20, 1<<10)

const maxSpoolMemoryBytes = 1 << 30

// spool is a queue of packets whose writer never waits. So home's tickets, and its refusal, never queue behind a slow client.
type spool struct {
	dir string
	// ready has a value if the queue may have grown.
	ready chan struct{}

	mu       sync.Mutex
	queue    []spooled
	inMemory int
	file     *os.File
	inFile   int64
}

// spooled is a packet, or else where it is in the file.
type spooled struct {
	packet []byte
	offset int64
	bytes  int
}

func newSpool(dir string) *spool { return &spool{dir: dir, ready: make(chan struct{}, 1)} }

func (s *spool) push(packet []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := spooled{offset: s.inFile, bytes: len(packet)}
	if s.inMemory < spoolMemoryBytes || s.write(packet) != nil {
		next.packet, s.inMemory = bytes.Clone(packet), s.inMemory+len(packet)
	}
	s.queue = append(s.queue, next)
	select {
	case s.ready <- struct{}{}:
	default:
	}
	if s.inMemory > maxSpoolMemoryBytes {
		return refusal("this cache has no room for the answer; tell its operator")
	}
	return nil
}

func (s *spool) write(packet []byte) (err error) {
	if s.file == nil {
		if s.file, err = space.NamelessFile(s.dir); err != nil {
			return err
		}
	}
	if _, err = s.file.WriteAt(packet, s.inFile); err == nil {
		s.inFile += int64(len(packet))
	}
	return err
}

// pop waits for the next packet. It is for one goroutine.
func (s *spool) pop(ctx context.Context) ([]byte, error) {
	s.mu.Lock()
	for len(s.queue) == 0 {
		s.mu.Unlock()
		select {
		case <-s.ready:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		s.mu.Lock()
	}
	next, file := s.queue[0], s.file
	s.queue[0], s.queue, s.inMemory = spooled{}, s.queue[1:], s.inMemory-len(next.packet)
	s.mu.Unlock()
	if next.packet != nil {
		return next.packet, nil
	}
	packet := make([]byte, next.bytes)
	if _, err := file.ReadAt(packet, next.offset); err != nil {
		return nil, errors.Join(refusal("this cache's disk has failed; try again"), err)
	}
	return packet, nil
}

// close follows the last push and pop.
func (s *spool) close() {
	if s.file != nil {
		_ = s.file.Close() // It has no name, and nothing more is read.
	}
}
