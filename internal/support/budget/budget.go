// Package budget bounds what one request may cost, and what it may take from others (I7).
//
// A few bytes of Git can name a great deal of work: a tree can mention another twice, and so on forty
// times. No list of such shapes is ever complete, so they are not looked for. Instead every request
// has one budget, which travels in its context as a deadline does, and has four parts:
//
//	Work    bytes inflated, hashed or compared; a lookup or a step of a walk counts as StepBytes
//	Hold    bytes in memory while they are worked on, until Release
//	Keep    bytes in memory until the request ends, however long it waits for its client or a queue
//	Write   bytes stored
//
// The stores draw on it for whatever is read from them: refs and scans (refstore.Metered), lookups, inflation and deltas
// (objectdb), and each object's content (Load). Other code pays only for memory, and for work that reads nothing.
//
// Each call fails once its part is spent or the context is done, which ends the work. Bytes that the
// client sends or reads Earn more, so an import or a clone of any size pays its own way.
//
// A budget also shares out the node. The usual request ends within its first slice of work and holds little memory,
// so it never waits. Any other takes a turn at the gate for each slice (admit.Gate), and queues for memory permits (memory.go).
//
// A context with no budget is bounded only by its being done.
package budget

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"coppice.dev/coppice/internal/support/admit"
)

// StepBytes is the work of a step that handles few bytes, such as a lookup in an index.
const StepBytes = 1 << 10

// ReadBytes is the work of reading one key, among many, from a store.
const ReadBytes = 8 * StepBytes

// A slice of work takes a core about a millisecond. A request that has done longBytes of work is long.
const sliceBytes, longBytes = 256 << 10, 16 << 20

// Limits are the size of a budget. A core does about 300 MiB of work in a second.
type Limits struct {
	WorkBytes, MemoryBytes, WrittenBytes int64
	// Each byte that the client sends or reads adds WorkRatio to the work, and WrittenRatio to the writing.
	WorkRatio, WrittenRatio int64
	// isUrgent has a request take no turns, and lets it keep memory of the node's reserve.
	isUrgent bool
	// canWait has a task take no turns, and none of its memory from the reserve.
	canWait bool
}

// The budgets. Memory allows for a delta, its base and its result, of the largest size that a push may have.
var (
	// Push allows one object of that size to be copied from another line, though nothing was sent.
	Push = Limits{WorkBytes: 4 << 30, MemoryBytes: hugeBytes, WrittenBytes: 160 << 20, WorkRatio: 2048, WrittenRatio: 256}
	// Fetch allows every tree of a huge checkout to be rebuilt before the first byte is sent.
	Fetch = Limits{WorkBytes: 64 << 30, MemoryBytes: hugeBytes, WorkRatio: 2048}
	// Admin is for imports. They queue like any other request, but may go on for as long as they need.
	Admin = Limits{WorkBytes: math.MaxInt64, MemoryBytes: hugeBytes, WrittenBytes: math.MaxInt64}
	// Operator is for the routes that only an administrator can use. Only the node's memory bounds them, since they may be
	// ending an overload, or mending a history that cannot be sent in parts.
	Operator = Limits{WorkBytes: math.MaxInt64, MemoryBytes: math.MaxInt64, WrittenBytes: math.MaxInt64, isUrgent: true}
	// Upkeep is for background work that can be put off. It paces itself.
	Upkeep = Limits{WorkBytes: math.MaxInt64, MemoryBytes: math.MaxInt64, WrittenBytes: math.MaxInt64, canWait: true}
	// Light is for work that another node will do if this one finds it long. It never waits for memory.
	Light = Limits{WorkBytes: longBytes, MemoryBytes: freeBytes, WrittenBytes: longBytes}
)

// ErrSpent is wrapped by the error for a request that has spent a part of its budget.
var ErrSpent = errors.New("the request costs more than one request may")

// Request is whose budget it is.
type Request struct {
	Caller admit.Caller
	// IsSubject says that the issuer of a signed token vouches for the Caller's User.
	IsSubject bool
	Limits
	// BeforeWait, if not nil, is called before each wait for memory, and each slice of long work, and ends the work if it fails.
	// There a request gives up the permits that short requests need, and checks that its credential is still valid.
	BeforeWait func(context.Context) error
}

// Budget is what one request has spent. It is safe for concurrent use.
type Budget struct {
	Request
	worked, written, earned, allowed atomic.Int64
	// sliceEnd is how much work the request may have done before it must queue for another slice.
	sliceEnd atomic.Int64
	ended    atomic.Bool

	// working lets one of the request's goroutines at a time wait for a slice.
	working             sync.Mutex
	held, kept, counted account
	// listedBytes is the part of counted that is for CountListing, and has the same lock.
	listedBytes int64
	// passing lets the request's goroutines do one large While at a time.
	passing sync.Mutex
}

type key struct{}

// carrier is context.WithValue with room for the value.
type carrier struct {
	context.Context
	budget Budget
}

func (c *carrier) Value(k any) any {
	if k == (key{}) {
		return &c.budget
	}
	return c.Context.Value(k)
}

// Start gives a request its budget, in place of any that ctx has. The caller must End it.
func Start(ctx context.Context, req Request) (context.Context, *Budget) {
	in := &carrier{ctx, Budget{Request: req}}
	ctx, b := in, &in.budget
	if req.isUrgent || req.canWait {
		b.sliceEnd.Store(math.MaxInt64)
		return ctx, b
	}
	b.held.classes, b.kept.classes = node.heldClasses, node.keptClasses
	b.sliceEnd.Store(sliceBytes)
	return ctx, b
}

// StartTask is Start for the node's own work. The tasks of one kind share memory as the requests of one credential do.
func StartTask(ctx context.Context, kind string, limits Limits) (context.Context, *Budget) {
	return Start(ctx, Request{Caller: admit.Caller{Credential: "(" + kind + ")"}, Limits: limits})
}

// Exempt returns a context in which nothing is charged.
func Exempt(ctx context.Context) context.Context { return context.WithValue(ctx, key{}, nil) }

// Prepay holds the memory of work that bounds itself, and returns a context in which that work is charged no more.
func Prepay(ctx context.Context, bytes int64) (context.Context, error) {
	return Exempt(ctx), Hold(ctx, bytes)
}

// End gives back all that the request has of the node. Work that outlives it is not charged.
func (b *Budget) End() {
	b.ended.Store(true)
	b.give(&b.held, math.MaxInt64)
	b.give(&b.kept, math.MaxInt64)
	b.give(&b.counted, math.MaxInt64)
}

// CallerOf returns whose budget a context has, for another node to start one of its own with.
func CallerOf(ctx context.Context) admit.Caller {
	if b := from(ctx); b != nil {
		return b.Caller
	}
	return admit.Caller{}
}

func from(ctx context.Context) *Budget {
	if b, _ := ctx.Value(key{}).(*Budget); b != nil && !b.ended.Load() {
		return b
	}
	return nil
}

// Earn counts bytes that the client has sent or read.
func Earn(ctx context.Context, bytes int) {
	if b := from(ctx); b != nil {
		b.earned.Add(int64(bytes))
	}
}

// Allow lets a request do more work, for a task beside its own that bounds itself.
func Allow(ctx context.Context, bytes int64) {
	if b := from(ctx); b != nil {
		b.allowed.Add(bytes)
	}
}

// Progress is how many bytes the request has moved or worked on.
func (b *Budget) Progress() int64 { return b.earned.Load() + b.worked.Load() }

// Work is called before some work is done. It may wait for a core.
func Work[N int | int64](ctx context.Context, bytes N) error {
	b := from(ctx)
	if err := ctx.Err(); err != nil || b == nil {
		return err
	}
	worked := b.worked.Add(int64(bytes))
	if worked-b.WorkRatio*b.earned.Load()-b.allowed.Load() > b.WorkBytes {
		return spend("work", "it needs far more work than its size explains")
	}
	if worked > b.sliceEnd.Load() {
		return b.nextSlice(ctx, worked)
	}
	return nil
}

// nextSlice returns when the request may bring its work up to the given amount.
func (b *Budget) nextSlice(ctx context.Context, worked int64) error {
	b.working.Lock()
	defer b.working.Unlock()
	if worked <= b.sliceEnd.Load() {
		return nil // Another goroutine of the request has waited for it.
	}
	isLong := worked > longBytes
	if isLong {
		if err := b.beforeWait(ctx); err != nil {
			return err
		}
		slices.Inc()
	}
	if err := admit.Cores.Slice(ctx, b.Caller, isLong); err != nil {
		return err
	}
	b.sliceEnd.Store(b.worked.Load() + sliceBytes)
	return nil
}

// MakeWay is called before long work that waits in a queue of its own. See Request.BeforeWait.
func MakeWay(ctx context.Context) error {
	if b := from(ctx); b != nil {
		return b.beforeWait(ctx)
	}
	return nil
}

func (b *Budget) beforeWait(ctx context.Context) error {
	if b.BeforeWait == nil {
		return nil
	}
	return b.BeforeWait(ctx)
}

// Worked returns how much Work has been charged so far.
func Worked(ctx context.Context) int64 {
	if b := from(ctx); b != nil {
		return b.worked.Load()
	}
	return 0
}

// Write is called before bytes are stored. It counts them even if it fails, and a negative number gives some back.
func Write[N int | int64](ctx context.Context, bytes N) error {
	b := from(ctx)
	if b != nil && b.written.Add(int64(bytes))-b.WrittenRatio*b.earned.Load() > b.WrittenBytes {
		return spend("written", "it would store far more than it sent")
	}
	return ctx.Err()
}

// Hold is called before memory is taken, and may wait for a memory permit. Unless it fails, the caller must
// Release as much, and must not wait for the client in between.
func Hold[N int | int64](ctx context.Context, bytes N) error {
	b := from(ctx)
	if err := ctx.Err(); err != nil || b == nil {
		return err
	}
	return b.take(ctx, &b.held, int64(bytes))
}

// HoldBounded is Hold for memory that goes by a count of real objects, as the plan of a push does, and that a few bytes cannot
// multiply. It does not count against the budget. So one request of a node at a time may pass that, if the node is large enough.
func HoldBounded[N int | int64](ctx context.Context, bytes N) error {
	b := from(ctx)
	if b == nil || b.MemoryBytes != hugeBytes {
		return Hold(ctx, bytes)
	}
	held := b.held.size() + int64(bytes)
	needed := held + b.kept.size() + b.counted.size()
	if most := Memory.Most(admit.Passing); held > hugeBytes && needed > most {
		return spend("memory", fmt.Sprintf("it needs over %d MiB of memory at once, which is all that this node can give", most>>20))
	}
	b.held.addBounded(int64(bytes))
	err := Hold(ctx, bytes)
	if err != nil {
		b.held.addBounded(-int64(bytes))
	}
	return err
}

// ReleaseBounded undoes a HoldBounded.
func ReleaseBounded[N int | int64](ctx context.Context, bytes N) {
	if b := from(ctx); b != nil && bytes > 0 {
		b.give(&b.held, int64(bytes))
		if b.MemoryBytes == hugeBytes {
			b.held.addBounded(-int64(bytes))
		}
	}
}

// Release undoes a Hold.
func Release[N int | int64](ctx context.Context, bytes N) {
	if b := from(ctx); b != nil {
		b.give(&b.held, int64(bytes))
	}
}

// Keep is Hold for memory that the request has until it ends. The caller may wait for the client meanwhile.
func Keep[N int | int64](ctx context.Context, bytes N) error {
	b := from(ctx)
	if err := ctx.Err(); err != nil || b == nil {
		return err
	}
	return b.take(ctx, &b.kept, int64(bytes))
}

// Unkeep undoes every Keep, for a request that has done its work and must stay open.
func Unkeep(ctx context.Context) {
	if b := from(ctx); b != nil {
		b.give(&b.kept, math.MaxInt64)
	}
}

// Count is Keep for memory that has a bound of its own, such as a transfer's buffer. It needs no permit, only room on the node.
func Count[N int | int64](ctx context.Context, bytes N) error {
	b := from(ctx)
	if err := ctx.Err(); err != nil || b == nil {
		return err
	}
	return b.take(ctx, &b.counted, int64(bytes))
}

// CountListing is Count for a listing that has just been read. The request may read several, and keeps only one, so the longest
// counts. It fails rather than wait, since the memory is taken already: the reads must have a bound of their own.
func CountListing(ctx context.Context, bytes int) error {
	b := from(ctx)
	if b == nil {
		return nil
	}
	a := &b.counted
	a.mu.Lock()
	defer a.mu.Unlock()
	more := int64(bytes) - b.listedBytes
	switch {
	case more <= 0 || b.ended.Load():
	case b.tryDraw(a, more):
		a.bytes, b.listedBytes = a.bytes+more, int64(bytes)
	default:
		return admit.ErrOverloaded
	}
	return nil
}

// Uncount undoes a Count.
func Uncount[N int | int64](ctx context.Context, bytes N) {
	if b := from(ctx); b != nil {
		b.give(&b.counted, int64(bytes))
	}
}

// DiskPerMemory is how many bytes of a temporary file count as one of memory.
const DiskPerMemory = 16

// KeepOnDisk is Keep for a temporary file.
func KeepOnDisk[N int | int64](ctx context.Context, bytes N) error {
	return Keep(ctx, bytes/DiskPerMemory)
}

// Load waits for memory before it calls read, which may use so many bytes. It also pays for one pass over the result.
// Unless it fails, the caller must Release the length of that.
func Load(ctx context.Context, bytes int64, read func() ([]byte, error)) (data []byte, err error) {
	if err := Hold(ctx, bytes); err != nil {
		return nil, err
	}
	if data, err = read(); err == nil {
		err = Work(ctx, StepBytes+len(data))
	}
	if err != nil {
		data = nil
	}
	Release(ctx, bytes-int64(len(data)))
	return data, err
}

// While holds memory for as long as work runs. Where several goroutines of one request do so, the large
// ones wait for each other, since together they might pass the limit. Work must not call While.
func While(ctx context.Context, bytes int64, work func() error) error {
	if b := from(ctx); b != nil && bytes > freeBytes {
		b.passing.Lock()
		defer b.passing.Unlock()
	}
	if err := Hold(ctx, bytes); err != nil {
		return err
	}
	defer Release(ctx, bytes)
	return work()
}

func spend(part, why string) error {
	spent.WithLabelValues(part).Inc()
	return fmt.Errorf("%w: %s", ErrSpent, why)
}
