package admit

import (
	"context"
	"sync/atomic"
	"time"
)

// A gateway with idle cores would still swamp a leader whose cores are full, and everyone's requests would wait there. So a
// credential that asks for much at once has a congestion window, as in TCP Vegas. It opens while its requests are about as quick
// as they were when it was small, and closes when they are not. A herd then waits at the gate, where others can pass it.
//
// That costs some throughput, so it is only for a burst beside other credentials. Steady load is slow when the cluster is full, and an
// overload is slow for its refusals. A window that closed for either would starve it.
const (
	// A credential with fewer than modestPerCore requests is not held back. Any other may have at least leastPerCore under way.
	modestPerCore, leastPerCore = 24, 4
	// Its requests may take tolerance times as long as when its window is small.
	tolerance = 1.5
	// A credential that has had the node to itself for aloneAfter delays no one.
	aloneAfter = 2 * time.Second
	// A window opens by a place for each openEvery requests that are quick, and closes by one for each that is not.
	openEvery = 4
	// The means are over about so many requests.
	recentSamples, quietSamples = 32, 256
	// While cores idle, a window opens to a place for each usualPerPlace commands that its credential usually begins in a second.
	// Each can then make five requests, though they keep their places for the whole lease.
	usualPerPlace = 2
	// That is only if its backlog has been no more than steadyBacklogSpans of such commands. A herd's clients begin another command as
	// each is served, so its rate would rise with its window.
	steadyBacklogSpans = 4
	// A place is leased, so a request that waits for its client or for a dead shard soon makes way.
	lease = 100 * time.Millisecond
)

// enterWindow waits for a place in a credential's window. Unless it fails, the caller calls leave, once or more.
func (g *Gate) enterWindow(ctx context.Context, who Caller, stage Stage) (leave func(), _ error) {
	commands := 0
	if inBurst, _ := g.handshakeTrend(); stage.isFirst() && !inBurst { // What drains from a burst of handshakes only seems steady.
		commands = 1
	}
	usual := g.usual.add(who.Credential, commands)
	vacate, err := g.windows.Enter(ctx, who.Credential, who, stage)
	if err != nil {
		return nil, err
	}
	p := &place{gate: g, credential: who.Credential, usual: usual, began: time.Now(), vacate: vacate}
	p.lapse = time.AfterFunc(lease, p.end)
	return p.leave, nil
}

// place is one request's in a window.
type place struct {
	gate       *Gate
	credential string
	usual      int
	began      time.Time
	lapse      *time.Timer
	vacate     func()
	ended      atomic.Bool
}

func (p *place) leave() {
	p.lapse.Stop()
	p.end()
}

func (p *place) end() {
	if !p.ended.Swap(true) {
		p.gate.adjustWindow(p.credential, p.usual, time.Since(p.began))
		p.vacate()
	}
}

func (g *Gate) handshakeTrend() (inBurst, overloaded bool) {
	g.handshakes.with(struct{}{}, func(at *queue) {
		overloaded = at.waiting.lasts()
		inBurst = !overloaded && at.waiting.len > longQueue
	})
	return inBurst, overloaded
}

// adjustWindow learns from a request that is about to leave its place.
func (g *Gate) adjustWindow(credential string, usual int, took time.Duration) {
	crowded := waiters(g.requests) > maxTurns*g.cores
	inBurst, overloaded := g.handshakeTrend()
	g.windows.with(credential, func(at *queue) {
		if g.latest != credential {
			g.latest, g.sharedAt = credential, time.Now()
		}
		if inBurst { // It grows by what drains from the handshakes, and is no overload.
			at.waiting.grownSpans, at.waiting.peakSpans = 0, 0
		}
		w, waiting := &at.window, at.waiting.len
		isModest := at.running+waiting <= w.modest
		isQuick := w.measure(took, isModest)
		w.peak = max(w.peak, waiting)
		isBelowUsual := at.running < usual/usualPerPlace && w.peak <= usual*steadyBacklogSpans
		switch {
		case isModest:
			w.opened, w.peak = float64(w.modest-w.least), 0
		case crowded: // More places would only lengthen the queue for turns.
			w.open(-1)
		case overloaded, at.waiting.lasts(), isBelowUsual, time.Since(g.sharedAt) > aloneAfter:
			w.open(min(float64(waiting)/openEvery, 1))
		case isQuick: // Requests come in runs of one kind. A run of cheap ones must not open it to the dear ones that follow.
			w.open(min(float64(waiting), float64(took+1)/float64(w.quietHold.value+1), 1) / openEvery)
		default:
			w.open(-1)
		}
	})
}

// window is how many requests one credential may have under way.
type window struct {
	least, modest int
	// opened is how far it is beyond the least.
	opened float64
	// peak is the most that have waited since the credential was last modest.
	peak int
	// recentHold is the mean time that a request takes, and quietHold that while the window is small.
	recentHold, quietHold mean
}

type mean struct {
	value   time.Duration
	samples int
}

func (m *mean) add(sample time.Duration, over int) {
	m.samples = min(m.samples+1, quietSamples)
	m.value += (sample - m.value) / time.Duration(min(m.samples, over))
}

func (w *window) hasRoom(running, waiting int) bool {
	return running+waiting < w.modest || running < w.least+int(w.opened)
}

func (w *window) open(places float64) { w.opened = max(w.opened+places, 0) }

// measure takes the time of a request, and reports whether they have lately been quick.
func (w *window) measure(took time.Duration, isModest bool) (isQuick bool) {
	if took >= lease { // It waits for something that a smaller window would not cure.
		took = w.quietHold.value
	}
	w.recentHold.add(took, recentSamples)
	if isModest || w.opened == 0 || w.recentHold.value < w.quietHold.value {
		w.quietHold.add(took, quietSamples)
	}
	return float64(w.recentHold.value) <= tolerance*float64(w.quietHold.value)
}
