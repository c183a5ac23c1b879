package shards

import (
	"runtime"
	"sync"
	"time"
)

// Every advertisement reads trunk. A member or a relay that gets too many reads of shared lines asks
// its callers to leave a gap between them. Those reads then wait a little, and share more trips; no
// other read does.
const (
	// These are how many reads a second a member, and a relay, would rather not go over.
	callsPerCore, relayCallsPerCore = 500, 250
	paceInterval                    = 100 * time.Millisecond
	// A gap shorter than minReadGap is not worth a timer.
	minReadGap, maxReadGap = time.Millisecond, 40 * time.Millisecond
)

// pacer finds the gap that brings a member's reads down to its limit.
type pacer struct {
	mu    sync.Mutex
	since time.Time
	calls int
	gap   time.Duration
}

// count notes a read.
func (p *pacer) count(now time.Time, perCore int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.calls++
	elapsed := now.Sub(p.since)
	if elapsed < paceInterval {
		return
	}
	excess := float64(p.calls) / elapsed.Seconds() / float64(perCore*runtime.GOMAXPROCS(0))
	if p.gap = min(time.Duration(float64(max(p.gap, minReadGap))*excess), maxReadGap); p.gap < minReadGap {
		p.gap = 0
	}
	p.since, p.calls = now, 0
}

func (p *pacer) current() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.gap
}
