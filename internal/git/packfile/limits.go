package packfile

import (
	"errors"
	"runtime"

	"golang.org/x/sync/semaphore"

	"coppice.dev/coppice/internal/support/limit"
)

// Limits bound what one pack may cost.
type Limits struct {
	PackBytes int64
	Objects   int
	// ObjectBytes bounds whatever must be held in memory, which is all but a blob that is sent whole.
	ObjectBytes int64
	// BaseBytes, if it is more, bounds such a blob when it is the base of a delta.
	BaseBytes int64
	// Inflating the pack and applying its deltas may yield InflatedBytes, and InflatedRatio more for
	// each byte of the pack. So a sender pays for the work that it causes.
	InflatedBytes int64
	InflatedRatio int64
	// Meter, if not nil, is told of work before it is done, in bytes inflated or made by a delta.
	Meter Meter
	// Overflow, if not nil, may return a place for what follows the first GiB of the pack.
	Overflow func() Overflow
	// NoLocalRoom has the Overflow take that first GiB too.
	NoLocalRoom bool
	// Stored says that the pack gives back what the server once stored, which many pushes may have brought. It is exempt from
	// PackBytes, Objects, InflatedBytes and the budget for indexes. Only an administrator may send one.
	Stored bool
}

// A Meter may delay work, or end it with an error. It must be safe for concurrent use.
type Meter interface {
	Work(bytes int64) error
	// Keep is told of memory that the pack takes as it arrives, and has until it is closed.
	Keep(bytes int64) error
	// Count is Keep for the pack's buffer and its cache, which have bounds of their own.
	Count(bytes int64) error
}

func (l *Limits) work(bytes int64) error {
	if l.Meter == nil {
		return nil
	}
	return l.Meter.Work(bytes)
}

// DefaultLimits admit any ordinary push, and the whole history of all but the largest projects.
var DefaultLimits = Limits{
	PackBytes:     16 << 30,
	Objects:       4 << 20,
	ObjectBytes:   128 << 20,
	BaseBytes:     512 << 20, // Git's own default
	InflatedBytes: 512 << 20,
	InflatedRatio: 256,
}

func (l *Limits) allowance(packBytes int64) int64 { return l.InflatedBytes + l.InflatedRatio*packBytes }

var errBomb = invalid("the pack expands to far more than its own size; push fewer commits at a time")

// LargeDelta begins the refusal of a delta for the size of its base or its result.
const LargeDelta = "a delta involves an object of"

func (l *Limits) checkDelta(sizes ...int64) error {
	for _, size := range sizes {
		if size > l.ObjectBytes {
			return invalid(LargeDelta+" %d MiB, and the limit is %d MiB; to send large files "+
				"whole, set core.bigFileThreshold to %[2]dm and run git repack -adf", size>>20, l.ObjectBytes>>20)
		}
	}
	return nil
}

// ErrBusy reports that other large pushes have taken the memory that this one needs.
var ErrBusy = errors.New("the server is busy with other large pushes; try again in a few minutes")

// Large pushes share two budgets for the whole process (I7). A small push touches none of them, so
// it never waits behind a large one.
const (
	// indexBudgetBytes is for the records of entries. A push that does not fit fails with ErrBusy: if
	// it waited, two half-read pushes could wait for each other.
	indexBudgetBytes = 1200 << 20
	// SenderIndexBytes is as much of that as a Meter should let one sender keep. It fits two packs of the most objects.
	SenderIndexBytes = indexBudgetBytes * 3 / 4
	// cacheBudgetBytes is for inflated objects. A push that gets no more makes do with what it has.
	cacheBudgetBytes = 96 << 20

	// maxWorkBytes bounds the objects that one pack's workers have in hand, unless a single delta needs more.
	maxWorkBytes = 128 << 20
)

// smallObjectBytes is the largest object whose memory is of no account.
var smallObjectBytes = limit.Of[int64](1<<20, 2<<10)

var (
	indexBudget = semaphore.NewWeighted(indexBudgetBytes)
	cacheBudget = semaphore.NewWeighted(cacheBudgetBytes)
)

// collectBefore collects garbage before a huge object is built. Left alone, the collector would let dead
// versions of it pile up to the size of the live ones, and double what the budget allows.
func collectBefore(objectBytes int64) {
	const hugeObjectBytes = 32 << 20
	if objectBytes >= hugeObjectBytes {
		runtime.GC()
	}
}
