package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	dialTimeout = 3 * time.Second
	idleTimeout = 2 * time.Minute
)

// outbound is the client's end of a connection, from when it is dialled.
type outbound struct {
	peer *peer
	lane lane
	// ready is closed once link or dialErr is set.
	ready   chan struct{}
	link    *link
	dialErr error

	mu      sync.Mutex
	lastID  uint64
	waiting map[uint64]chan frame
	used    time.Time
	// owedSince is when the peer's present silence began to count, or zero if it owes no answer.
	// A call that gave up leaves the debt, so that short timeouts still find a frozen peer.
	owedSince time.Time
	pinged    bool
	watching  bool
	watchdog  *time.Timer
}

func dial(p *peer, lane lane) *outbound {
	now := time.Now()
	out := &outbound{
		peer: p, lane: lane, ready: make(chan struct{}),
		waiting: map[uint64]chan frame{}, used: now, owedSince: now,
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
	out.owedSince, out.watchdog = time.Time{}, time.AfterFunc(idleTimeout, out.watch)
	out.mu.Unlock()
	close(out.ready)

	connections.Inc()
	defer connections.Dec()
	defer out.watchdog.Stop()
	defer context.AfterFunc(out.peer.client.open, func() { out.link.close(errClosed) })()
	err := out.receive()
	if !errors.Is(context.Cause(out.link.dead), errIdle) {
		out.peer.down.Store(true)
	}
	out.link.close(err)
}

func (out *outbound) connect() (*link, error) {
	ctx, cancel := context.WithTimeout(out.peer.client.open, dialTimeout)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", out.peer.addr)
	if err != nil {
		return nil, err
	}
	return newLink(ctx, conn, tls.Client, out.peer.client.config)
}

func (out *outbound) receive() error {
	for {
		f, err := readFrame(out.link.in)
		if err != nil {
			return err
		}
		out.mu.Lock()
		reply := out.waiting[f.id]
		delete(out.waiting, f.id)
		out.owedSince, out.pinged = time.Time{}, false
		if len(out.waiting) > 0 {
			out.owedSince = time.Now()
		}
		out.mu.Unlock()
		if reply != nil {
			reply <- f
		} else if f.kind == framePong {
			out.peer.down.Store(false)
		}
	}
}

func (out *outbound) call(ctx context.Context, m Method, req []byte) (frame, error) {
	addr := out.peer.addr
	select {
	case <-out.ready:
	case <-ctx.Done():
		return frame{}, notSent(addr, ctx.Err())
	}
	if out.dialErr != nil {
		return frame{}, notSent(addr, out.dialErr)
	}
	id, reply := out.expect()
	call := frame{kind: frameCall, id: id, method: m, body: req}
	if deadline, ok := ctx.Deadline(); ok {
		call.timeout = max(time.Until(deadline), 1)
	}
	if err := out.link.send(ctx, call); err != nil {
		out.forget(id)
		return frame{}, notSent(addr, err)
	}
	select {
	case f := <-reply:
		return f, nil
	case <-out.link.dead.Done():
		return frame{}, noReply(addr, context.Cause(out.link.dead))
	case <-ctx.Done():
		out.forget(id)
		out.link.offer(frame{kind: frameCancel, id: id})
		return frame{}, noReply(addr, ctx.Err())
	}
}

// expect numbers a call, and starts the clock on the peer's silence.
func (out *outbound) expect() (uint64, <-chan frame) {
	reply := make(chan frame, 1)
	out.mu.Lock()
	defer out.mu.Unlock()
	out.lastID++
	out.waiting[out.lastID] = reply
	out.used = time.Now()
	if out.owedSince.IsZero() {
		out.owedSince = out.used
	}
	if !out.watching {
		out.watching = true
		out.watchdog.Reset(out.lane.pingAfter)
	}
	return out.lastID, reply
}

func (out *outbound) forget(id uint64) {
	out.mu.Lock()
	defer out.mu.Unlock()
	delete(out.waiting, id)
}
