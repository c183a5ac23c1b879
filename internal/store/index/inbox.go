package index

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/support/background"
	"coppice.dev/coppice/internal/support/wait"
	"coppice.dev/coppice/internal/support/wire"
)

const (
	// A node holds maxInboxBytes of entries that it has yet to store (I7), for up to inboxDelay.
	maxInboxBytes = 4 << 20
	inboxDelay    = 100 * time.Millisecond
)

var errInboxFull = errors.New("the node is too far behind in storing hints")

// inbox is a write-behind buffer for entries that need no fsync, which are most of all that a node is sent. They are
// acknowledged on the connection's own goroutine, and stored many at a time. A read first stores any that concern it.
type inbox struct {
	// storing is held from when some entries are taken until they are in the table.
	storing sync.Mutex
	// unstored counts each partition's sets, until they are in the table.
	unstored [partitions]atomic.Int32

	mu    sync.Mutex
	sets  []encodedSet
	bytes int
	// filling is sent a token when the inbox stops being empty.
	filling chan struct{}
}

// suitsInbox reports whether a putRequest is small, and asks for no fsync.
func suitsInbox(body []byte) bool {
	if len(body) > 2*maxPostponedBytes {
		return false
	}
	var req putRequest
	return message.Decode(body, req.syncField) == nil && !req.sync
}

// add never blocks. What it refuses, the writer hands on later.
func (in *inbox) add(sets []encodedSet, bytes int) error {
	if slices.ContainsFunc(sets, func(e encodedSet) bool { return !isSound(e.entries) }) {
		return wire.ErrMalformed
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.bytes > maxInboxBytes {
		return errInboxFull
	}
	for _, e := range sets {
		in.unstored[partitionOf(e.key)].Add(1)
	}
	if len(in.sets) == 0 && len(in.filling) == 0 {
		in.filling <- struct{}{}
	}
	in.sets, in.bytes = append(in.sets, sets...), in.bytes+bytes
	return nil
}

func (s *Server) runInbox(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-s.inbox.filling:
			wait.Beat(ctx, inboxDelay)
		case <-ctx.Done():
		}
		s.emptyInbox()
	}
}

// emptyInboxFor returns once the table has all that has been acknowledged of some partitions.
func (s *Server) emptyInboxFor(asked ...partition) {
	if slices.ContainsFunc(asked, func(on partition) bool { return s.inbox.unstored[on].Load() > 0 }) {
		s.emptyInbox()
	}
}

func (s *Server) emptyInbox() {
	in := &s.inbox
	in.storing.Lock()
	defer in.storing.Unlock()
	in.mu.Lock()
	sets := in.sets
	in.sets, in.bytes = make([]encodedSet, 0, len(sets)), 0
	in.mu.Unlock()
	if len(sets) == 0 {
		return
	}
	_, err := s.take(putRequest{sets: sets})
	background.Note(context.Background(), "store_hints", err)
	if err != nil {
		s.missed.Store(true) // No answer of this node's counts until it has fetched them from the others (I8).
	}
	for _, e := range sets {
		in.unstored[partitionOf(e.key)].Add(-1)
	}
}
