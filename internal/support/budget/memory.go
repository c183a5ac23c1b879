package budget

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/wait"
)

// Memory is shared out in size classes, each with a fixed number of permits. A request that has more than a little
// needs a permit of the large class, and past a second size one of the huge class too. One credential may have half
// of each class's permits. Permits are taken in one order, so requests cannot deadlock.
//
// Held and kept memory have separate classes. A slow client has a permit for kept memory for a long time, and so
// delays no one who only has a large object to work on.
//
// The subjects of a trust cannot invent names, as the users of a token can. So of the permits for kept memory each subject may
// have a quarter, and their trust three quarters. Two subjects who stall thus leave some for a third, and for other credentials.
// Two credentials who stall leave the spare permits.
//
// More can keep every permit for hours, and with little memory. So a request whose turn to keep memory has not come goes on out of
// turn, if it is its caller's only such request. It never waits again, so it cannot deadlock with those who have permits.
const (
	freeBytes    = 4 << 20
	largeBytes   = 48 << 20
	hugeBytes    = 448 << 20
	largePermits = 8
	hugePermits  = 2

	freeKeptBytes    = 2 << 20
	largeKeptBytes   = 16 << 20
	largeKeptPermits = 64
	hugeKeptPermits  = 4

	smallCountedBytes = 512 << 10

	// A buffer may wait for a slow client, so only maxBuffersInReserve urgent requests have theirs from the reserve.
	maxBuffersInReserve = 2

	maxWaiting = 4096
)

// node is the permits that the requests of this process share.
var node = newResources()

type resources struct {
	heldClasses, keptClasses []memoryClass
	// outOfTurn has as its keys the callers of the requests that keep memory with no permit for it.
	outOfTurn sync.Map
	// buffersInReserve is how many requests Count memory of the reserve.
	buffersInReserve atomic.Int32
	// gaveUp counts the huge requests that have timed out.
	gaveUp atomic.Int64
}

func newResources() *resources {
	return &resources{
		heldClasses: []memoryClass{
			newMemoryClass("large_memory", freeBytes, largePermits), newMemoryClass("huge_memory", largeBytes, hugePermits),
			newMemoryClass("vast_memory", hugeBytes, 1), // See HoldBounded.
		},
		keptClasses: []memoryClass{
			newKeptClass("large_kept_memory", freeKeptBytes, largeKeptPermits), newKeptClass("huge_kept_memory", largeKeptBytes, hugeKeptPermits),
		},
	}
}

// Memory counts all that the requests of this process have, however they came by it. Permits decide whose turn it is, but each
// stands for a range of sizes, and small requests need none. So it is this that keeps the sum within the node's memory.
var Memory admit.Pool

// Requests that wait for Memory may have some already, and so may be waiting for each other. Then the first to time out frees the rest.
// It takes a while to end, so a huge request that has seen another give up waits afresh, up to maxFreshWaits times.
const drawTimeout, drawInterval, maxFreshWaits = 20 * time.Second, 50 * time.Millisecond, 3

// SizeOf returns the size of a request that has so much memory.
func SizeOf(bytes int64) admit.Size {
	if bytes > freeBytes {
		return admit.Large
	}
	return admit.Small
}

// memoryClass has the permits of which a request needs one while it has more than overBytes.
type memoryClass struct {
	overBytes int64
	permits   *admit.CappedQueue
	// A class of kept memory caps a credential more loosely, and has one of these in front of that.
	tokens   *admit.Queues[string]
	subjects *admit.Queues[admit.Caller]
}

func newMemoryClass(name string, overBytes int64, count int) memoryClass {
	return memoryClass{overBytes: overBytes, permits: admit.NewCappedQueue(name, admit.Bulk, count, max(count/2, 1), maxWaiting)}
}

func newKeptClass(name string, overBytes int64, count int) memoryClass {
	return memoryClass{
		overBytes: overBytes,
		permits:   admit.NewCappedQueue(name, admit.Bulk, count, count*3/4, maxWaiting).WithSpares(),
		tokens:    admit.NewQueues[string]("token_"+name, count/2, maxWaiting),
		subjects:  admit.NewQueues[admit.Caller]("subject_"+name, count/4, maxWaiting),
	}
}

// enter waits for a permit. Unless it fails, the caller must call leave, once.
func (c memoryClass) enter(ctx context.Context, req Request) (leave func(), err error) {
	var leaveShare func()
	switch {
	case c.tokens == nil:
		return c.permits.Enter(ctx, req.Caller)
	case req.IsSubject:
		leaveShare, err = c.subjects.Enter(ctx, req.Caller, req.Caller, admit.Bulk)
	default:
		leaveShare, err = c.tokens.Enter(ctx, req.Caller.Credential, req.Caller, admit.Bulk)
	}
	if err != nil {
		return nil, err
	}
	leavePermit, err := c.permits.Enter(ctx, req.Caller)
	if err != nil {
		leaveShare()
		return nil, err
	}
	return func() {
		leavePermit()
		leaveShare()
	}, nil
}

// account is the memory of one kind that a request has.
type account struct {
	// classes are in the order of their sizes, and leaves has a function to return each permit that the request has.
	classes []memoryClass

	mu     sync.Mutex
	bytes  int64
	leaves []func()
	// boundedBytes are those of HoldBounded.
	boundedBytes int64
	// outOfTurn is set while the request goes without a permit that it needs.
	outOfTurn bool
	// inReserve is set while it is one of the node's buffersInReserve.
	inReserve bool
}

// take returns when the request may have so many more bytes.
func (b *Budget) take(ctx context.Context, a *account, bytes int64) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if b.ended.Load() {
		return nil
	}
	if a.bytes-a.boundedBytes+bytes > b.MemoryBytes {
		return spend("memory", fmt.Sprintf("it needs over %d MiB of memory at once", b.MemoryBytes>>20))
	}
	defer b.releasePermits(a)
	for _, next := range a.classes[len(a.leaves):] {
		if a.outOfTurn || a.bytes+bytes <= next.overBytes {
			break
		}
		if err := b.beforeWait(ctx); err != nil {
			return err
		}
		leave, err := next.enter(ctx, b.Request)
		if err == nil {
			a.leaves = append(a.leaves, leave)
		} else if !errors.Is(err, admit.ErrOverloaded) || !b.goOutOfTurn(a) {
			return err
		}
	}
	if err := b.draw(ctx, a, bytes); err != nil {
		return err
	}
	a.bytes += bytes
	return nil
}

// addBounded takes some bytes out of the limit on an account, or puts them back.
func (a *account) addBounded(bytes int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.boundedBytes += bytes
}

func (a *account) size() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.bytes
}

// goOutOfTurn lets an account do without further permits, and reports whether it may.
func (b *Budget) goOutOfTurn(a *account) bool {
	if a == &b.kept {
		_, hasAnother := node.outOfTurn.LoadOrStore(b.Caller, nil)
		a.outOfTurn = !hasAnother
	}
	return a.outOfTurn
}

func (b *Budget) mayUseReserve(a *account) bool {
	switch a {
	case &b.held:
		return !b.canWait
	case &b.kept:
		return b.isUrgent
	}
	return a.inReserve
}

// sizeOf is SizeOf for one of a request's accounts. No permit bounds how many requests Count, so they are large sooner.
func (b *Budget) sizeOf(a *account, bytes int64) admit.Size {
	switch {
	case a.outOfTurn:
		return admit.OutOfTurn
	case b.mayUseReserve(a) && bytes > freeBytes:
		return admit.Passing
	case a == &b.counted && bytes > smallCountedBytes:
		return admit.Large
	}
	return SizeOf(bytes)
}

// draw waits until the node has so many more bytes for the request's credential.
func (b *Budget) draw(ctx context.Context, a *account, bytes int64) error {
	isHuge, gaveUp, fresh := a.bytes+bytes > largeBytes, node.gaveUp.Load(), 0
	for waited := time.Duration(0); !b.tryDraw(a, bytes); waited += drawInterval {
		if waited >= drawTimeout && isHuge && !node.gaveUp.CompareAndSwap(gaveUp, gaveUp+1) && fresh < maxFreshWaits {
			waited, gaveUp, fresh = 0, node.gaveUp.Load(), fresh+1
		}
		if a.outOfTurn || waited >= drawTimeout {
			return admit.ErrOverloaded
		}
		if err := b.beforeWait(ctx); err != nil {
			return err
		}
		if !wait.For(ctx, drawInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// tryDraw is draw with no wait.
func (b *Budget) tryDraw(a *account, bytes int64) bool {
	size := b.sizeOf(a, a.bytes+bytes)
	if b.mayUseReserve(a) {
		return Memory.Hold(b.Caller.Credential, bytes, size)
	}
	if b.isUrgent && a.bytes > 0 { // Those under way go before those that would begin.
		size = admit.Small
	}
	return Memory.Take(b.Caller.Credential, bytes, size) || b.isUrgent && b.moveToReserve(a, bytes)
}

// moveToReserve tries to make an account one of the few that have their buffers from the reserve, with so many more bytes.
func (b *Budget) moveToReserve(a *account, bytes int64) bool {
	hasPlace := node.buffersInReserve.Add(1) <= maxBuffersInReserve
	a.inReserve = hasPlace && Memory.Hold(b.Caller.Credential, a.bytes+bytes, admit.Passing)
	if a.inReserve {
		Memory.Give(b.Caller.Credential, a.bytes)
	} else {
		node.buffersInReserve.Add(-1)
	}
	return a.inReserve
}

// give returns up to so many bytes.
func (b *Budget) give(a *account, bytes int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	bytes = min(bytes, a.bytes)
	a.bytes -= bytes
	if b.mayUseReserve(a) {
		Memory.Release(b.Caller.Credential, bytes)
	} else {
		Memory.Give(b.Caller.Credential, bytes)
	}
	if a.inReserve && a.bytes == 0 {
		a.inReserve = false
		node.buffersInReserve.Add(-1)
	}
	b.releasePermits(a)
}

// releasePermits returns those that the request no longer needs.
func (b *Budget) releasePermits(a *account) {
	if a.outOfTurn && a.bytes <= a.classes[len(a.leaves)].overBytes {
		a.outOfTurn = false
		node.outOfTurn.Delete(b.Caller)
	}
	for last := len(a.leaves) - 1; last >= 0 && a.bytes <= a.classes[last].overBytes; last-- {
		a.leaves[last]()
		a.leaves = a.leaves[:last]
	}
}
