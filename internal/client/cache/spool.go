package cache

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"coppice.dev/coppice/internal/support/space"
)

const (
	// A spool keeps spoolMemoryBytes in memory, and up to spoolFileBytes more in a file (I7).
	spoolMemoryBytes, spoolFileBytes = 1 << 20, 1 << 30
	// If their files fail after all, the spools together have spareBytes more.
	spareBytes = 256 << 20
)

var spareInUse atomic.Int64

// spool is a queue of packets whose writer never waits. So home's tickets, and its refusal, never queue behind a slow client.
type spool struct {
	disk *disk
	// ready has a value if the queue may have grown.
	ready chan struct{}

	mu       sync.Mutex
	queue    []spooled
	inMemory int
	// spare is its share of spareInUse.
	spare  int64
	file   *space.Scratch
	inFile int64
}

// spooled is a packet, or else where it is in the file.
type spooled struct {
	packet []byte
	offset int64
	bytes  int
}

func newSpool(d *disk) *spool { return &spool{disk: d, ready: make(chan struct{}, 1)} }

func (s *spool) push(packet []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := spooled{offset: s.inFile, bytes: len(packet)}
	if fits := s.inMemory < spoolMemoryBytes+int(s.spare); fits || s.write(packet) != nil {
		if !fits && !s.takeSpare(int64(len(packet))) {
			return refusal("this cache has just run out of room; try again")
		}
		next.packet, s.inMemory = bytes.Clone(packet), s.inMemory+len(packet)
	}
	s.queue = append(s.queue, next)
	select {
	case s.ready <- struct{}{}:
	default:
	}
	return nil
}

func (s *spool) takeSpare(bytes int64) bool {
	s.spare += bytes
	return spareInUse.Add(bytes) <= spareBytes
}

func (s *spool) write(packet []byte) error {
	bytes := int64(len(packet))
	err := s.disk.claim(bytes)
	if err == nil && s.file == nil {
		s.file, err = space.NewScratch(s.disk.dir)
	}
	if err == nil {
		_, err = s.file.Write(packet)
	}
	if err != nil {
		s.disk.unclaim(bytes)
		return err
	}
	s.inFile += bytes
	return nil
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
	spareInUse.Add(-s.spare)
	if s.file != nil {
		_ = s.file.Close() // It has no name, and nothing more is read.
	}
	s.disk.unclaim(s.inFile)
}
