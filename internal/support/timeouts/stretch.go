package timeouts

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/support/process"
	"coppice.dev/coppice/internal/support/wait"
)

// When most nodes are short of cores, or most disks are slow, every step is slow, and a fixed timeout would call a working shard
// dead. That wastes work which was nearly done, and tells the client of an outage. So the timeouts that end in such a verdict
// stretch with the cluster's strain, as TCP's does with the round trip. Admission bounds the work under way, and refuses the rest.
//
// A dead node sends no replies, and a few slow ones do not move a median, so neither is strain. See journal/stretching-timeouts.md.
const (
	// A timeout stretches by as many times as either measure is over its usual value, up to maxStretch.
	usualQueueing, usualMachineLag = 10 * time.Millisecond, 50 * time.Millisecond
	maxStretch                     = 6
	// Work that has piled up outlasts its cause, so a stretch takes fadeTime to go.
	fadeTime = 10 * time.Second
)

// Strain is how slow the median peer has lately been.
type Strain struct {
	// Queueing is how late its replies are, and MachineLag how long it says that a sync and a wait for a core take.
	Queueing, MachineLag time.Duration
}

// gauge is a measure of strain, and the last peak of the stretch that it gave.
type gauge struct {
	measure func() Strain
	peak    atomic.Pointer[peak]
}

type peak struct {
	stretch float64
	at      time.Time
}

func (g *gauge) stretch() float64 {
	now, faded := g.measure(), 1.0
	if last := g.peak.Load(); last != nil {
		faded = max(1, last.stretch*(1-float64(time.Since(last.at))/float64(fadeTime)))
	}
	stretch := min(max(float64(now.Queueing)/float64(usualQueueing), float64(now.MachineLag)/float64(usualMachineLag)), maxStretch)
	if stretch > faded {
		g.peak.Store(&peak{stretch, time.Now()})
	}
	return max(stretch, faded)
}

var followed process.Var[atomic.Pointer[gauge]]

// FollowStrain has this process's timeouts stretch by a measure. With nil, none does.
func FollowStrain(measure func() Strain) { followed.Get().Store(&gauge{measure: measure}) }

// Stretched returns a timeout as it is under the present strain.
func Stretched(timeout time.Duration) time.Duration {
	g := followed.Get().Load()
	if g == nil || g.measure == nil {
		return timeout
	}
	return time.Duration(float64(timeout) * g.stretch())
}

// WithStretched is context.WithTimeout for a timeout that stretches, even if the strain comes after it began.
func WithStretched(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	l := newLimited(ctx, timeout, nil)
	return l, l.stop
}

// WithLimit is context.WithTimeout for a timeout that may change. Once the least has passed, it asks what the limit now is.
// It asks again each second, and ends early if the limit is back at the least.
func WithLimit(ctx context.Context, least time.Duration, limit func() time.Duration) (context.Context, context.CancelFunc) {
	l := newLimited(ctx, least, limit)
	return l, l.stop
}

// limited is the context of either. Its limit is nil if that stretches.
type limited struct {
	watched
	began time.Time
	least time.Duration
	limit func() time.Duration
}

func newLimited(ctx context.Context, least time.Duration, limit func() time.Duration) *limited {
	l := &limited{began: time.Now(), least: least, limit: limit}
	l.start(ctx, least, l.expire)
	return l
}

// expire ends the context once its limit has passed.
func (l *limited) expire() {
	limit, askEvery := l.limit, time.Second
	if limit == nil {
		limit, askEvery = func() time.Duration { return Stretched(l.least) }, math.MaxInt64
	}
	for granted := limit(); time.Since(l.began) < granted && wait.For(l.ending, min(granted-time.Since(l.began), askEvery)); {
		latest := limit()
		if latest <= l.least {
			break
		}
		granted = max(granted, latest)
	}
	l.cancel(context.DeadlineExceeded)
}
