package cache

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"coppice.dev/coppice/internal/server/gateway"
)

// client is both directions of a request, which fail if the client stalls. While the request is open at home, home alone
// paces its upload, since only it knows that Git may be preparing a pack.
type client struct {
	http.ResponseWriter
	control *http.ResponseController
	socket  net.Conn
	// reading is held over each read, since the proxy may still be in one when explain takes over.
	reading sync.Mutex
	body    io.Reader

	mu                  sync.Mutex
	isReading, isAtHome bool
}

type (
	clientKey struct{}
	socketKey struct{}
)

// change alters what the deadline of a read depends on. The deadline also binds a read that is under way.
func (c *client) change(flag *bool, to bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	wasPaced := c.isReading && !c.isAtHome
	*flag = to
	switch isPaced := c.isReading && !c.isAtHome; {
	case isPaced && !wasPaced:
		_ = c.control.SetReadDeadline(time.Now().Add(stallLimit)) // These fail only if the transfer will.
	case wasPaced && !isPaced:
		_ = c.control.SetReadDeadline(time.Time{})
	}
}

// leaveToHome lifts the limit on reads until takeBack is called.
func (c *client) leaveToHome() (takeBack func()) {
	c.change(&c.isAtHome, true)
	return sync.OnceFunc(func() { c.change(&c.isAtHome, false) })
}

// Read withholds what a client sent before it left. Home sees only the cache's connection, so after a pause it would carry out
// a write that has long been given up, before the cache had read as far as the close.
func (c *client) Read(p []byte) (int, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	c.change(&c.isReading, true)
	defer c.change(&c.isReading, false)
	n, err := c.body.Read(p)
	if gateway.HasHungUp(c.socket) {
		return 0, context.Canceled
	}
	return n, err
}

// Close leaves the body to the server.
func (c *client) Close() error { return nil }

func (c *client) Write(p []byte) (int, error) {
	_ = c.control.SetWriteDeadline(time.Now().Add(stallLimit))
	return c.ResponseWriter.Write(p)
}

// Unwrap lets the proxy flush.
func (c *client) Unwrap() http.ResponseWriter { return c.ResponseWriter }
