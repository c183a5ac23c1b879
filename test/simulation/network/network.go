// Package network is TCP in memory, with delays and cuts. It starts no goroutine and keeps no timer of its own, so like a
// kernel it goes on working for a process that is stopped.
package network

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// Each packet takes between these two.
	minLatency, maxLatency = 200 * time.Microsecond, 700 * time.Microsecond
	// What is lost is sent again after a wait that doubles, as Linux does it. So links come back one by one after a cut.
	firstResend, firstRedial, maxResend = 200 * time.Millisecond, time.Second, 2 * time.Minute

	maxBacklog     = 4096
	maxUnreadBytes = 4 << 20
	firstOwnPort   = 32768
)

// A Flow is one direction of a connection between two hosts. Reply says that To is the one that dialled.
type Flow struct {
	From, To netip.Addr
	Reply    bool
}

// Network is some hosts, each of which reaches all the others until it is cut off.
type Network struct {
	mu        sync.Mutex
	listeners map[netip.AddrPort]*listener
	conns     map[*conn]bool
	// stalled has the pipes that have lost something, and have yet to send it again.
	stalled map[*pipe]bool
	cuts    map[*func(Flow) bool]bool
	delays  map[netip.Addr]time.Duration
	dials   uint16
}

// New returns a network with no cuts.
func New() *Network {
	return &Network{
		listeners: map[netip.AddrPort]*listener{}, conns: map[*conn]bool{}, stalled: map[*pipe]bool{}, cuts: map[*func(Flow) bool]bool{},
		delays: map[netip.Addr]time.Duration{},
	}
}

// Cut loses every packet of the flows that it matches, until heal is called. Cuts may overlap. A host always reaches itself.
func (n *Network) Cut(matches func(Flow) bool) (heal func()) {
	n.changeCuts(func() { n.cuts[&matches] = true })
	return func() { n.changeCuts(func() { delete(n.cuts, &matches) }) }
}

// Delay adds to the time of each packet that a host sends from now on.
func (n *Network) Delay(host netip.Addr, by time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.delays[host] = by
}

func (n *Network) changeCuts(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
	for p := range n.stalled {
		p.planResend()
	}
}

func (n *Network) loses(f Flow) bool {
	for matches := range n.cuts {
		if f.From != f.To && (*matches)(f) {
			return true
		}
	}
	return false
}

// CloseAll closes a host's listeners and connections, as its kernel does when their process dies.
func (n *Network) CloseAll(host netip.Addr) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, l := range n.listeners {
		if l.addr.Addr() == host {
			l.close()
		}
	}
	for c := range n.conns {
		if c.local.Addr() == host {
			c.close()
		}
	}
}

func latency() time.Duration { return minLatency + rand.N(maxLatency-minLatency) }

// Dial connects a host to an address such as 10.0.0.1:80.
func (n *Network) Dial(ctx context.Context, from netip.Addr, address string) (net.Conn, error) {
	to, err := netip.ParseAddrPort(address)
	var c *conn
	for wait := firstRedial; err == nil && c == nil; wait = min(2*wait, maxResend) {
		if err = sleep(ctx, latency()+latency()); err == nil {
			c, err = n.connect(from, to)
		}
		if err == nil && c == nil {
			err = sleep(ctx, wait)
		}
	}
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: net.TCPAddrFromAddrPort(to), Err: err}
	}
	return c, nil
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// connect returns nothing if the handshake is lost.
func (n *Network) connect(from netip.Addr, to netip.AddrPort) (*conn, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	out, back := Flow{From: from, To: to.Addr()}, Flow{From: to.Addr(), To: from, Reply: true}
	l := n.listeners[to]
	switch {
	case n.loses(out) || n.loses(back):
		return nil, nil
	case l == nil:
		return nil, os.NewSyscallError("connect", syscall.ECONNREFUSED)
	case len(l.backlog) == maxBacklog:
		return nil, nil
	}
	n.dials++
	own := netip.AddrPortFrom(from, firstOwnPort|n.dials)
	up, down := &pipe{network: n, flow: out}, &pipe{network: n, flow: back}
	client, server := &conn{network: n, local: own, remote: to, in: down, out: up}, &conn{network: n, local: to, remote: own, in: up, out: down}
	n.conns[client], n.conns[server] = true, true
	l.backlog = append(l.backlog, server)
	l.changed.signal()
	return client, nil
}

// Listen takes connections at an address such as 10.0.0.1:80.
func (n *Network) Listen(address string) (net.Listener, error) {
	addr, err := netip.ParseAddrPort(address)
	n.mu.Lock()
	defer n.mu.Unlock()
	if err == nil && n.listeners[addr] != nil {
		err = os.NewSyscallError("bind", syscall.EADDRINUSE)
	}
	if err != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: err}
	}
	n.listeners[addr] = &listener{network: n, addr: addr}
	return n.listeners[addr], nil
}

type listener struct {
	network *Network
	addr    netip.AddrPort
	backlog []*conn
	closed  bool
	changed event
}

func (l *listener) Accept() (net.Conn, error) {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	for len(l.backlog) == 0 {
		if l.closed {
			return nil, &net.OpError{Op: "accept", Net: "tcp", Err: net.ErrClosed}
		}
		l.changed.await(&l.network.mu, time.Time{})
	}
	c := l.backlog[0]
	l.backlog = l.backlog[1:]
	return c, nil
}

func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	l.close()
	return nil
}

func (l *listener) close() {
	if !l.closed {
		delete(l.network.listeners, l.addr)
	}
	for _, c := range l.backlog {
		c.close()
	}
	l.closed, l.backlog = true, nil
	l.changed.signal()
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.addr) }

// event is a condition variable whose waits can time out.
type event struct{ happened chan struct{} }

func (e *event) signal() {
	if e.happened != nil {
		close(e.happened)
		e.happened = nil
	}
}

// await gives up mu until the next signal, or until a time that is not zero.
func (e *event) await(mu *sync.Mutex, until time.Time) {
	if e.happened == nil {
		e.happened = make(chan struct{})
	}
	happened := e.happened
	mu.Unlock()
	defer mu.Lock()
	if until.IsZero() {
		<-happened
		return
	}
	select {
	case <-happened:
	case <-time.After(time.Until(until)):
	}
}
