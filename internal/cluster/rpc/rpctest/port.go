// Package rpctest gives tests a network address that can fail in the ways that a node does.
package rpctest

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/rpc"
)

// Credentials returns the credentials that all tests share.
func Credentials(t testing.TB) *rpc.Credentials {
	t.Helper()
	creds, err := rpc.NewCredentials("a secret that only tests use")
	if err != nil {
		t.Fatal(err)
	}
	return creds
}

// Port is a loopback address that outlives the servers on it. While it has none, it hangs up.
type Port struct {
	Addr string
	// Accepted counts connections, and Writes the system calls that answered on them.
	Accepted, Writes atomic.Int64

	listener     atomic.Pointer[listener]
	frozen, shut atomic.Bool
}

// NewPort holds a free port until the test ends.
func NewPort(t testing.TB) *Port {
	t.Helper()
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	p := &Port{Addr: socket.Addr().String()}
	t.Cleanup(func() {
		socket.Close()
		p.Thaw()
	})
	go func() {
		for c, err := socket.Accept(); err == nil; c, err = socket.Accept() {
			p.Accepted.Add(1)
			p.handOver(&conn{Conn: c, port: p})
		}
	}()
	return p
}

func (p *Port) handOver(c net.Conn) {
	l := p.listener.Load()
	if l == nil || p.shut.Load() {
		c.Close()
		return
	}
	select {
	case l.conns <- c:
	case <-l.closed:
		c.Close()
	}
}

// Listen returns a listener for the next server.
func (p *Port) Listen() net.Listener {
	l := &listener{conns: make(chan net.Conn), closed: make(chan struct{})}
	p.listener.Store(l)
	return l
}

// Freeze holds back all traffic to and from the server, as a pause or a partition would.
func (p *Port) Freeze() { p.frozen.Store(true) }

// Thaw undoes Freeze.
func (p *Port) Thaw() { p.frozen.Store(false) }

// KeepTo connects some clients, and then cuts the link from any that has yet to connect.
func (p *Port) KeepTo(t testing.TB, clients ...*rpc.Client) {
	t.Helper()
	for _, c := range clients {
		Eventually(t, "a client is connected", func() bool {
			_, err := c.Call(t.Context(), p.Addr, "any", nil)
			_, heard := errors.AsType[*rpc.HandlerError](err)
			return heard
		})
	}
	p.shut.Store(true)
}

// Open undoes KeepTo.
func (p *Port) Open() { p.shut.Store(false) }

func (p *Port) awaitThaw() {
	for p.frozen.Load() {
		time.Sleep(time.Millisecond)
	}
}

type listener struct {
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func (l *listener) Addr() net.Addr { return &net.TCPAddr{} }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

type conn struct {
	net.Conn
	port *Port
}

func (c *conn) Read(b []byte) (int, error) {
	defer c.port.awaitThaw()
	return c.Conn.Read(b)
}

func (c *conn) Write(b []byte) (int, error) {
	c.port.awaitThaw()
	c.port.Writes.Add(1)
	return c.Conn.Write(b)
}

// Eventually waits for a condition, for long enough that a busy machine does not fail the test.
func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}
