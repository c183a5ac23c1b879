package network

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
)

// A pipe carries one flow, in order. The network's mutex guards it.
type pipe struct {
	network *Network
	flow    Flow
	// sent is on its way or has arrived, and lost waits to be sent again.
	sent, lost  []packet
	unreadBytes int
	// The first of lost was sent at lostAt. It will get through at resendAt, which is zero while the flow is cut.
	lostAt, resendAt time.Time
	// endsAt is when the end arrives, once that is known.
	endsAt  time.Time
	changed event
}

type packet struct {
	data []byte // nil for the end
	due  time.Time
}

func (p *pipe) send(data []byte) {
	p.resend()
	p.unreadBytes += len(data)
	if len(p.lost) == 0 && !p.network.loses(p.flow) {
		p.transmit(data, time.Now())
		return
	}
	if len(p.lost) == 0 {
		p.lostAt, p.network.stalled[p] = time.Now(), true
	}
	p.lost = append(p.lost, packet{data: data})
}

func (p *pipe) transmit(data []byte, at time.Time) {
	due := at.Add(latency() + p.network.delays[p.flow.From])
	if data == nil {
		p.endsAt = due
	}
	p.sent = append(p.sent, packet{data, due})
	if len(p.sent) == 1 {
		p.changed.signal()
	}
}

// resend moves on what was lost, if its time has come.
func (p *pipe) resend() {
	if !hasCome(p.resendAt) {
		return
	}
	for _, lost := range p.lost {
		p.transmit(lost.data, p.resendAt)
	}
	p.lost, p.resendAt = nil, time.Time{}
	delete(p.network.stalled, p)
}

// planResend follows a change of the cuts.
func (p *pipe) planResend() {
	p.resend()
	p.resendAt = time.Time{}
	if len(p.lost) == 0 || p.network.loses(p.flow) {
		return
	}
	p.resendAt = p.lostAt
	for wait := firstResend; hasCome(p.resendAt); wait = min(2*wait, maxResend) {
		p.resendAt = p.resendAt.Add(wait)
	}
	p.changed.signal()
}

// A zero time never comes.
func hasCome(t time.Time) bool { return !t.IsZero() && !time.Now().Before(t) }

func sooner(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// conn is one end of a connection.
type conn struct {
	network       *Network
	local, remote netip.AddrPort
	in, out       *pipe

	readDeadline, writeDeadline time.Time
	closed                      bool
	// reset says that a write has reached a closed end. TCP tells only the next write of that.
	reset bool
}

func (c *conn) failure(op string, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

func (c *conn) Read(into []byte) (int, error) {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	for p := c.in; ; {
		p.resend()
		next := p.resendAt
		if len(p.sent) > 0 {
			next = p.sent[0].due
		}
		switch {
		case c.closed:
			return 0, c.failure("read", net.ErrClosed)
		case hasCome(c.readDeadline):
			return 0, c.failure("read", os.ErrDeadlineExceeded)
		case !hasCome(next):
			p.changed.await(&c.network.mu, sooner(next, c.readDeadline))
		case p.sent[0].data == nil:
			return 0, io.EOF
		default:
			return p.take(into), nil
		}
	}
}

// take reads as much as has arrived.
func (p *pipe) take(into []byte) (n int) {
	for n < len(into) && len(p.sent) > 0 && p.sent[0].data != nil && hasCome(p.sent[0].due) {
		first := &p.sent[0]
		copied := copy(into[n:], first.data)
		n, first.data = n+copied, first.data[copied:]
		if len(first.data) == 0 {
			p.sent = p.sent[1:]
		}
	}
	p.unreadBytes -= n
	p.changed.signal()
	return n
}

func (c *conn) Write(data []byte) (int, error) {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	for {
		c.in.resend()
		switch {
		case c.closed:
			return 0, c.failure("write", net.ErrClosed)
		case hasCome(c.writeDeadline):
			return 0, c.failure("write", os.ErrDeadlineExceeded)
		case c.reset:
			return 0, c.failure("write", os.NewSyscallError("write", syscall.EPIPE))
		case len(data) == 0:
			return 0, nil
		case hasCome(c.in.endsAt):
			c.reset = true
			return len(data), nil
		case c.out.unreadBytes < maxUnreadBytes:
			c.out.send(bytes.Clone(data))
			return len(data), nil
		}
		// Nothing tells a writer that the other end has closed, so it looks now and then.
		c.out.changed.await(&c.network.mu, sooner(c.writeDeadline, time.Now().Add(firstResend)))
	}
}

func (c *conn) Close() error {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	if c.closed {
		return c.failure("close", net.ErrClosed)
	}
	c.close()
	return nil
}

func (c *conn) close() {
	if !c.closed {
		c.out.send(nil)
	}
	c.closed = true
	delete(c.network.conns, c)
	c.in.changed.signal()
	c.out.changed.signal()
}

func (c *conn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.local) }
func (c *conn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remote) }

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetReadDeadline(t) // It never fails.
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error  { return c.setDeadline(&c.readDeadline, t, c.in) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.setDeadline(&c.writeDeadline, t, c.out) }

func (c *conn) setDeadline(deadline *time.Time, t time.Time, p *pipe) error {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	*deadline = t
	p.changed.signal()
	return nil
}
