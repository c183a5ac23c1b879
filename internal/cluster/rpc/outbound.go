package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

const (
	dialTimeout = 3 * time.Second
	// A handshake outlasts the calls that wait for it. If all are slow, as on full cores, none would end if each were begun again.
	handshakeTimeout = 15 * time.Second
	// maxRepeatedHandshakes is how many handshakes a node begins at once with peers whose last one timed out.
	maxRepeatedHandshakes = 16
)

// outbound is the client's end of a connection, from when it is dialled.
type outbound struct {
	// probed is when pingAgain last pinged, or zero if that has been answered.
	probed atomic.Int64

	peer  *peer
	class class
	deadlines
	// ready is closed once link or dialErr is set.
	ready   chan struct{}
	link    *link
	dialErr error
	// heard is set once a frame has come.
	heard atomic.Bool

	mu      sync.Mutex
	lastID  uint64
	waiting map[uint64]awaited
	used    time.Time
	// silentSince is when the peer's present silence began to count, or zero if no answer is expected.
	// A call that gives up leaves it set, so that short timeouts still find a frozen peer.
	silentSince time.Time
	pinged      bool
	watching    bool
	watchdog    *time.Timer
}

// awaited is a call that has no answer yet.
type awaited struct {
	done func([]byte, error)
	sent time.Duration
}

func dial(p *peer, c class) *outbound {
	now := time.Now()
	out := &outbound{
		peer: p, class: c, deadlines: c.deadlines(), ready: make(chan struct{}),
		waiting: map[uint64]awaited{}, used: now, silentSince: now,
	}
	go out.run()
	return out
}

func (out *outbound) run() {
	out.link, out.dialErr = out.connect()
	out.peer.down.Store(out.dialErr != nil)
	if out.dialErr != nil {
		close(out.ready)
		return
	}
	out.mu.Lock()
	out.silentSince, out.watchdog = time.Time{}, time.AfterFunc(out.closeAfter, out.watch)
	out.mu.Unlock()
	close(out.ready)

	connections.Inc()
	defer connections.Dec()
	defer out.watchdog.Stop()
	stopWatching := context.AfterFunc(out.peer.client.open, func() { out.link.close(errClosed) })
	defer stopWatching()
	err := out.receive()
	if !errors.Is(context.Cause(out.link.dead), errIdle) {
		out.peer.down.Store(true)
	}
	out.link.close(err)
	out.mu.Lock()
	waiting := out.waiting
	out.waiting = map[uint64]awaited{}
	out.mu.Unlock()
	for _, call := range waiting {
		call.done(nil, noReply(out.peer.addr, context.Cause(out.link.dead)))
	}
}

// connect returns a link to the node that was meant. The address is looked up afresh each time, and a
// link to the wrong node is never kept, so calls go through as soon as the address is right.
func (out *outbound) connect() (*link, error) {
	client, addr := out.peer.client, out.peer.addr
	l, err := out.peer.shakeHandsInTurn()
	if isMisconfigured(err) {
		out.peer.warn(err)
	}
	if err != nil {
		return nil, err
	}
	theirs := identityOf(l.tls)
	err = cmp.Or(theirs.checkAddr(addr), theirs.checkCluster(client.creds.cluster()))
	if err == nil {
		l.peer = client.creds.meet(l.tls.ConnectionState())
		l.socket.from = l.peer
		if !l.peer.superseded.Load() {
			return l, nil
		}
		err = errOutlived
	}
	l.close(err)
	if errors.Is(err, ErrMisdirected) {
		misdirected.Inc()
		out.peer.warn(err)
	}
	return nil, err
}

// shakeHandsInTurn prevents a congestion collapse. If more handshakes are under way than the cores can finish in time,
// they all time out, and would all be begun again. So those wait their turn. A peer that is dead or cut off gets no
// handshake, and so does not make others wait.
func (p *peer) shakeHandsInTurn() (*link, error) {
	client := p.client
	if p.stalled.Load() {
		select {
		case client.repeating <- struct{}{}:
			defer func() { <-client.repeating }()
		case <-time.After(dialTimeout):
			return nil, errStalled
		}
	}
	l, err := client.shakeHands(client.open, p.addr, client.config)
	p.stalled.Store(errors.Is(err, errStalled))
	return l, err
}

func (c *Client) shakeHands(ctx context.Context, addr string, config *tls.Config) (*link, error) {
	deadline := time.Now().Add(c.handshakeTimeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	conn, err := c.dialer.DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	l, err := newLink(ctx, conn, conn, tls.Client, config, c.drum())
	if err != nil && !time.Now().Before(deadline) { // The peer's timeout may be what ended it.
		return nil, errStalled
	}
	return l, explainHandshake(err)
}

func (out *outbound) receive() error {
	for {
		f, err := out.link.receive(out.peer.client.creds)
		if err != nil {
			return err
		}
		if f.kind == frameRefused && errors.Is(decodeError(f.body), ErrSuperseded) {
			out.peer.client.supersede()
		}
		out.heard.Store(true)
		out.mu.Lock()
		call, found := out.waiting[f.id]
		delete(out.waiting, f.id)
		out.silentSince, out.pinged = time.Time{}, false
		if len(out.waiting) > 0 {
			out.silentSince = time.Now()
		}
		out.mu.Unlock()
		switch local := out.peer.client.local; {
		case found:
			call.done(outcome(out.peer.addr, f))
		case f.kind == framePong:
			out.peer.down.Store(false)
			out.probed.Store(0)
			call.sent = f.sent
		case f.kind == framePost && local != nil:
			local.receive(f, out.link)
		}
		// On the other classes, a wait may be behind large messages.
		if call.sent != 0 && out.class == quickClass {
			out.peer.observe(lag{uptime() - call.sent - f.worked, f.lag + out.link.lossLag()})
		}
	}
}

func (out *outbound) awaitLink(ctx context.Context) error {
	if out.dialed() {
		return out.dialErr
	}
	select {
	case <-out.ready:
		return out.dialErr
	case <-time.After(dialTimeout):
		return errStalled
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (out *outbound) call(ctx context.Context, m Method, req []byte) ([]byte, error) {
	addr := out.peer.addr
	if err := out.awaitLink(ctx); err != nil {
		return nil, notSent(addr, err)
	}
	var reply []byte
	ended := make(chan error, 1)
	call := frame{kind: frameCall, method: m, body: req, id: out.expect(awaited{sent: uptime(), done: func(body []byte, err error) {
		reply = body
		ended <- err
	}})}
	if deadline, ok := ctx.Deadline(); ok {
		call.timeout = max(time.Until(deadline), 1)
	}
	if err := out.link.send(ctx, call); err != nil {
		out.forget(call.id)
		return nil, notSent(addr, err)
	}
	select {
	case err := <-ended:
		return reply, err
	case <-ctx.Done():
		out.forget(call.id)
		out.link.offer(frame{kind: frameCancel, id: call.id})
		return nil, noReply(addr, ctx.Err())
	}
}

// expect numbers a call, and starts the clock on the peer's silence. If the link is alive after
// that, then done is sure to be called, unless the call is forgotten.
func (out *outbound) expect(call awaited) uint64 {
	out.mu.Lock()
	defer out.mu.Unlock()
	out.lastID++
	out.waiting[out.lastID] = call
	out.startClock()
	return out.lastID
}

// startClock has the peer's silence count from now, unless it does already. out.mu is held.
func (out *outbound) startClock() {
	out.used = time.Now()
	if out.silentSince.IsZero() {
		out.silentSince = out.used
	}
	if !out.watching {
		out.watching = true
		out.watchAfter(out.pingAfter + out.slack())
	}
}

func (out *outbound) forget(id uint64) (found bool) {
	out.mu.Lock()
	defer out.mu.Unlock()
	_, found = out.waiting[id]
	delete(out.waiting, id)
	return found
}
