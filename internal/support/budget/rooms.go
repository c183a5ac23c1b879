package budget

import (
	"context"
	"fmt"
	"sync"

	"coppice.dev/coppice/internal/support/admit"
)

// Memory is shared out as rooms. A request that has more than a little needs one of some large rooms, and
// past a second size one of a few huge rooms too. One credential may have half of each kind. Rooms are
// entered in one order, so requests cannot deadlock.
//
// Held and kept memory have separate rooms. A slow client stays long in one of the second kind, and so
// delays no one who only has a large object to work on.
const (
	freeBytes  = 4 << 20
	largeBytes = 48 << 20
	hugeBytes  = 448 << 20
	largeRooms = 8
	hugeRooms  = 2

	freeKeptBytes  = 2 << 20
	largeKeptBytes = 16 << 20
	largeKeptRooms = 64
	hugeKeptRooms  = 4
)

// room is what a request must be in while it has more than overBytes.
type room struct {
	overBytes int64
	share     *admit.Share
}

func newRoom(name string, overBytes int64, count int) room {
	return room{overBytes, admit.NewShare(name, count, count/2, maxWaiting)}
}

// account is the memory of one kind that a request has.
type account struct {
	// rooms are in the order of entering, and leaves has a function for each that the request is in.
	rooms []room

	mu     sync.Mutex
	bytes  int64
	leaves []func()
}

// take returns when the request may have so many more bytes.
func (b *Budget) take(ctx context.Context, a *account, bytes int64) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if b.ended.Load() {
		return nil
	}
	if a.bytes+bytes > b.MemoryBytes {
		return spend("memory", fmt.Sprintf("it needs over %d MiB of memory at once", b.MemoryBytes>>20))
	}
	defer a.leaveRooms()
	for _, next := range a.rooms[len(a.leaves):] {
		if a.bytes+bytes <= next.overBytes {
			break
		}
		if err := b.beforeTurn(ctx); err != nil {
			return err
		}
		leave, err := next.share.Enter(ctx, b.Caller)
		if err != nil {
			return err
		}
		a.leaves = append(a.leaves, leave)
	}
	a.bytes += bytes
	return nil
}

// give returns up to so many bytes.
func (a *account) give(bytes int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.bytes -= min(bytes, a.bytes)
	a.leaveRooms()
}

// leaveRooms leaves those that the request no longer needs.
func (a *account) leaveRooms() {
	for last := len(a.leaves) - 1; last >= 0 && a.bytes <= a.rooms[last].overBytes; last-- {
		a.leaves[last]()
		a.leaves = a.leaves[:last]
	}
}
