// Package clock is cluster time: the time of day as several nodes agree on it, so that no single wrong
// clock can delete anything. Whatever is stored is stamped with Now, and aged with Since. Timeouts and
// pauses need neither, as they use Go's monotonic clock.
//
// Each node compares its wall clock with those of two others and takes the median, as NTP does. Between
// comparisons it counts on with its monotonic clock. With one other node to ask, a disagreement cannot be
// decided, so the time is an interval, as in TrueTime: Now is its late end and Since measures to its early
// end. Whichever of the two is right, nothing seems older than it is.
//
//	own    second  third       Now        Since measures to
//	12:00  12:00   15 days on  12:00      12:00
//	12:00  09:00   (down)      12:00      09:00
//
// Nodes of one zone may share a machine or a time server, so each zone has one vote. A monotonic clock can leap too, and that
// looks like a pause. So after either, nothing ages until the next comparison.
//
// That leaves a machine whose clocks both stood still, such as a suspended virtual machine. So an agreement carries the
// epoch in which it was made, and shards refuse a stamp from one that is below their watermark (I5).
//
// The state is the process's, like the clock that it stands in for. A process that runs no Synchronizer, such as
// a test, gets its wall clock.
package clock

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/support/process"
)

// synchronizer is the process's Synchronizer, or nil.
var synchronizer process.Var[atomic.Pointer[Synchronizer]]

// Now is the time to stamp things with. It is not before the true time.
func Now() time.Time {
	if s := synchronizer.Get().Load(); s != nil {
		_, latest := s.agreed.Load().bounds()
		return latest
	}
	return time.Now()
}

// Earliest is a time that has certainly come. Until this node has heard another's clock, it is the zero time.
func Earliest() time.Time {
	if s := synchronizer.Get().Load(); s != nil {
		earliest, _ := s.agreed.Load().bounds()
		return earliest
	}
	return time.Now()
}

// Since is how old a stamp is at the least. It may be negative.
func Since(stamp time.Time) time.Duration { return Earliest().Sub(stamp) }

// Stamp is Now for a write that a watermark guards. It also returns the epoch that the write relies on, and
// first compares clocks again if that would be below the watermark.
func Stamp(ctx context.Context, watermark cluster.Epoch) (time.Time, cluster.Epoch, error) {
	s := synchronizer.Get().Load()
	if s == nil {
		return time.Now(), 0, nil
	}
	a, err := s.agreeIn(ctx, max(watermark, 1))
	_, latest := a.bounds()
	return latest, a.epoch, err
}

// Suppose is for tests. While do runs, the true time is taken to lie between early and late after the wall clock.
func Suppose(early, late time.Duration, do func()) {
	s := &Synchronizer{}
	a := &agreement{at: time.Now(), early: early, late: late, epoch: math.MaxUint32}
	a.steadyFor.Store(math.MaxInt64 / 2)
	s.agreed.Store(a)
	usual := synchronizer.Get().Swap(s)
	defer synchronizer.Get().Store(usual)
	do()
}

// agreement is the result of one comparison. The zero agreement is that of a node which has made none.
type agreement struct {
	// at is when it was made, by this node's clocks. The true time was then between early and late after that.
	at          time.Time
	early, late time.Duration
	// epoch was known before the comparison began.
	epoch cluster.Epoch
	// steadyFor is how long after at the monotonic clock has been seen to run with no step of over maxStep.
	steadyFor atomic.Int64
}

// maxStep is the most by which a leap of one machine's clocks can age anything. It outlasts a comparison.
const maxStep = 10 * time.Second

// vouchedFor is how much time the monotonic clock can be trusted to have counted since at.
func (a *agreement) vouchedFor() time.Duration { return time.Duration(a.steadyFor.Load()) + maxStep }

// step notes the monotonic clock, and reports whether it has run steadily ever since the agreement.
func (a *agreement) step() (isSteady bool) {
	elapsed := time.Since(a.at)
	if isSteady = elapsed <= a.vouchedFor(); isSteady {
		a.steadyFor.Store(int64(elapsed))
	}
	return isSteady
}

// now is the wall clock as the monotonic one continues it, so a step of the first since then makes no difference.
func (a *agreement) now() time.Time { return a.at.Add(time.Since(a.at)) }

func (a *agreement) bounds() (earliest, latest time.Time) {
	if a.epoch == 0 {
		return time.Time{}, time.Now().Round(0)
	}
	// Round drops the monotonic reading, which means nothing beside a stamp from another node.
	at, elapsed := a.at.Round(0), time.Since(a.at)
	return at.Add(min(elapsed, a.vouchedFor()) + a.early), at.Add(elapsed + a.late)
}
