package admit

import (
	"cmp"
	"context"
	"os"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/support/cores"
	"coppice.dev/coppice/internal/support/process"
	"coppice.dev/coppice/internal/support/wait"
)

// Go's scheduler has no priorities: whatever has been let in waits for a core beside Raft, pings and everyone else's requests.
// So clients' work waits outside, at the gate, and is let in by rounds. A round gives a few turns, and ends when a core has
// run all that was ready, and looks at the network for more. Idle cores thus admit at once, and busy ones at the pace at
// which they finish work, whatever that costs and whoever else takes the cores. See journal/the-gate.md.
//
// A turn is spent and not held. So a client that is slow or idle keeps no one out, nor does a request that waits for a dead shard.
const (
	// A round has minTurns for each core. One that other work has made long has a turn for each turnSpan, up to maxTurns.
	minTurns, maxTurns, turnSpan = 4, 16, 2 * time.Millisecond
	// A handshake leads to two or three requests. With fewer than that, none is wasted on a command that is then refused.
	turnsPerHandshake = 4

	// Each step of a request waits for a round, and long work would make them all long. So while a request has come within
	// companySpan, long work has a turn for each turnsPerSlice, and then rests restFactor times as long as that round took.
	companySpan, turnsPerSlice, restFactor, maxRest = 200 * time.Millisecond, 4, 2, 50 * time.Millisecond

	maxAtGate = 8192

	// Background work gives way for yieldStep at a time, and for maxYield at most, so that none starves.
	yieldStep, maxYield = 50 * time.Millisecond, 200 * time.Millisecond
)

// Cores is this process's gate.
var Cores = newGate(cores.Count)

// Gate paces clients' work by the cores. It is wide open unless it Runs.
type Gate struct {
	cores                      int
	requests, handshakes, long *Queues[struct{}]
	// windows has a queue for each credential. Its lock guards latest, whose request ended last, and sharedAt, when that changed.
	windows  *Queues[string]
	latest   string
	sharedAt time.Time
	usual    usualRates
	// awaited asks for a new round.
	awaited chan struct{}
	running atomic.Int32
	// requested is when the last request came, in Unix nanoseconds.
	requested atomic.Int64
	// These are since the last call of Load.
	arrived atomic.Int64
	waits   coreWaits
}

func newGate(cores int) *Gate {
	g := &Gate{
		cores: cores, awaited: make(chan struct{}, 1), windows: NewQueues[string]("credential", 1, maxAtGate),
		long:     NewQueues[struct{}]("long_work", 1, maxAtGate),
		requests: NewQueues[struct{}]("gate", 1, maxAtGate), handshakes: NewQueues[struct{}]("handshake", 1, maxAtGate),
	}
	g.windows.window = window{least: leastPerCore * cores, modest: modestPerCore * cores}
	return g
}

// Handshake waits for the turn of a stranger's handshake.
func (g *Gate) Handshake(ctx context.Context, who Caller, stage Stage) error {
	return g.take(ctx, g.handshakes, who, stage)
}

// Request waits for a place in the credential's window, and then for a turn. Unless it fails, the caller calls leave once the
// request has been served.
func (g *Gate) Request(ctx context.Context, who Caller, stage Stage) (leave func(), err error) {
	if g.running.Load() == 0 {
		return func() {}, nil
	}
	g.requested.Store(time.Now().UnixNano())
	g.arrived.Add(1)
	if leave, err = g.enterWindow(ctx, who, stage); err != nil {
		return nil, err
	}
	if err = g.take(ctx, g.requests, who, stage); err != nil {
		leave()
	}
	return leave, err
}

// Slice waits for the turn of a request's next slice of work. Long work has turns of its own, so that neither kind starves the other.
func (g *Gate) Slice(ctx context.Context, who Caller, isLong bool) error {
	if isLong {
		return g.take(ctx, g.long, who, Begun)
	}
	return g.take(ctx, g.requests, who, Begun)
}

// NoteTurnedAway counts a request for which there was no room to wait. A backlog that cannot grow may still stand.
func (g *Gate) NoteTurnedAway(credential string) {
	joined := func(at *queue) { at.waiting.joined++ }
	g.windows.with(credential, joined)
	g.requests.with(struct{}{}, joined)
}

// Busy reports whether any client waits for a core.
func (g *Gate) Busy() bool { return waiters(g.requests)+waiters(g.handshakes)+waiters(g.long) > 0 }

func waiters(turns *Queues[struct{}]) int { return turns.Waiting(struct{}{}) }

// Yield holds background work back while clients wait for cores, but only for a moment.
func Yield(ctx context.Context) {
	for waited := time.Duration(0); Cores.Busy() && waited < maxYield; waited += yieldStep {
		wait.For(ctx, yieldStep)
	}
}

func (g *Gate) take(ctx context.Context, turns *Queues[struct{}], who Caller, stage Stage) error {
	if g.running.Load() == 0 {
		return nil
	}
	w, _, err := turns.join(struct{}{}, who, stage)
	if w == nil {
		return err
	}
	g.askForRound()
	return turns.await(ctx, struct{}{}, stage, w)
}

func (g *Gate) askForRound() {
	select {
	case g.awaited <- struct{}{}:
	default:
	}
}

// Run holds rounds until ctx ends.
func (g *Gate) Run(ctx context.Context) error {
	if process.Simulation != nil {
		return nil // Simulated work takes no time, however busy the real machine is.
	}
	in, out, err := os.Pipe()
	if err != nil {
		return err
	}
	defer in.Close()
	defer out.Close()
	return g.RunRounds(ctx, func() error { return awaitIdleCore(in, out) })
}

// RunRounds is Run with some other end to each round.
func (g *Gate) RunRounds(ctx context.Context, awaitEndOfRound func() error) error {
	g.running.Add(1)
	defer g.running.Add(-1)
	var long longRounds
	for round, began := 0, time.Now(); ; round++ {
		select {
		case <-g.awaited:
		case <-long.rested:
		case <-ctx.Done():
			return nil
		}
		asked := time.Now()
		if err := awaitEndOfRound(); err != nil {
			return err
		}
		turns := g.cores * min(max(int(time.Since(began)/turnSpan), minTurns), maxTurns)
		began = time.Now()
		busySeconds.Add(began.Sub(asked).Seconds())
		g.waits.addRound(began.Sub(asked), waiters(g.requests)+waiters(g.handshakes))
		renew(g.requests, turns)
		if waiters(g.requests) == 0 || round%2 == 0 { // Those who have shaken hands catch up.
			renew(g.handshakes, turns/turnsPerHandshake)
		}
		long.renew(g, turns, began.Sub(asked))
		if long.working || waiters(g.requests)+waiters(g.handshakes) > 0 {
			g.askForRound()
		}
	}
}

// longRounds is the state of long work's turns.
type longRounds struct {
	// working is set if this round has let some in. Otherwise it may rest until some time, which rested tells of.
	working   bool
	restUntil time.Time
	rested    <-chan time.Time
}

func (l *longRounds) renew(g *Gate, turns int, lastRound time.Duration) {
	if inCompany := time.Since(time.Unix(0, g.requested.Load())).Abs() < companySpan; inCompany {
		turns /= turnsPerSlice
		if l.working {
			l.restUntil = time.Now().Add(min(restFactor*lastRound, maxRest))
		}
	}
	l.working, l.rested = waiters(g.long) > 0, nil
	if rest := time.Until(l.restUntil); rest > 0 {
		l.working, l.rested, turns = false, time.After(rest), 0
	}
	renew(g.long, turns)
}

// renew begins a round. No one returns a turn, so it sets how many of the queue's permits are free.
func renew(turns *Queues[struct{}], count int) {
	turns.with(struct{}{}, func(at *queue) {
		at.running = turns.permits - count
		turns.admitWaiters(at)
	})
}

// awaitIdleCore sends a byte through a pipe, and waits for Go's poller to tell of it. The scheduler polls only when a core has
// nothing else to run, or has not for 10 ms. runtime.Gosched would instead go ahead of all that waits in sockets.
func awaitIdleCore(in, out *os.File) error {
	poller, err := in.SyscallConn()
	if err != nil {
		return err
	}
	var token [1]byte
	var unsent error
	calls := 0
	err = poller.Read(func(uintptr) (done bool) { // It is called at once, and then each time that the poller has woken it.
		if calls++; calls == 1 {
			_, unsent = out.Write(token[:])
		}
		return calls > 1 || unsent != nil
	})
	if err = cmp.Or(err, unsent); err == nil {
		_, err = in.Read(token[:])
	}
	return err
}
