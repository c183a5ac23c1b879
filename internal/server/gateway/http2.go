package gateway

import (
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/support/express"
	"coppice.dev/coppice/internal/support/lobby"
	"coppice.dev/coppice/internal/support/panics"
)

// HTTP/2 is for clients that speak nothing else, as some proxies do. It gains Git nothing, costs more, and makes some
// versions of curl hang. A connection of it also keeps in the node's memory whatever its client has sent ahead, even
// if the client is a stranger, so there are only so many (I7).
const (
	maxHTTP2Connections = 128
	// maxHTTP2Streams bounds the requests of one connection. Each keeps its headers and a stack while its answer is not read.
	maxHTTP2Streams = 32

	protocolHTTP1, protocolHTTP2 = "http/1.1", "h2"
)

var http2 = &http2Connections{open: map[net.Conn]*lobby.Seat{}}

// http2Connections holds the open connections that were allowed HTTP/2.
type http2Connections struct {
	mu   sync.Mutex
	open map[net.Conn]*lobby.Seat
	// pauses is nil unless the process is watching for those, as it does while any connection is open.
	pauses *pauses
}

// admit fails a handshake that needs a place and gets none. A client keeps its place until its connection closes.
func (c *http2Connections) admit(hello *tls.ClientHelloInfo) (unchanged *tls.Config, _ error) {
	if slices.Contains(hello.SupportedProtos, protocolHTTP1) || !slices.Contains(hello.SupportedProtos, protocolHTTP2) {
		return unchanged, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.open) >= maxHTTP2Connections && !c.makeRoom() {
		return nil, errors.New("there are too many connections of HTTP/2")
	}
	c.open[express.Socket(hello.Conn)] = lobby.SeatOf(hello.Context())
	if c.pauses == nil {
		c.pauses = &pauses{looked: time.Now()}
		panics.AfterFunc(lookEvery, c.lookForPause)
	}
	return unchanged, nil
}

func (c *http2Connections) lookForPause() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.open) == 0 {
		c.pauses = nil
		return
	}
	c.pauses.leadAt(time.Now())
	panics.AfterFunc(lookEvery, c.lookForPause)
}

func (c *http2Connections) leadAt(now time.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pauses == nil {
		return 0
	}
	return c.pauses.leadAt(now)
}

// makeRoom frees a place by the lobby's rule, and reports whether it could.
func (c *http2Connections) makeRoom() bool {
	lost := clients.Displace(slices.Collect(maps.Values(c.open)))
	for conn, seat := range c.open {
		if seat == lost {
			delete(c.open, conn)
			return true
		}
	}
	return false
}

func (c *http2Connections) leave(conn net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.open, conn)
}
