package gateway

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/support/lobby"
)

// A connection of HTTP/2 keeps in the node's memory whatever its client has sent ahead, even if the client is a
// stranger. One of HTTP/1.1 leaves that with the kernel. So only some connections get HTTP/2 (I7), and the handshake
// gives the rest HTTP/1.1, which serves Git as well.
const (
	maxHTTP2Connections = 128
	// The last places are kept for clients that speak nothing else, as some proxies do.
	maxOptionalHTTP2Connections = maxHTTP2Connections / 2
	// maxHTTP2Streams bounds the requests of one connection. Each keeps its headers and a stack while its answer is not read.
	maxHTTP2Streams = 32

	protocolHTTP1, protocolHTTP2 = "http/1.1", "h2"
)

// http2Key finds a server's http2Connections in the context of a handshake.
type http2Key struct{}

// http2Connections holds the open connections of one server that were allowed HTTP/2.
type http2Connections struct {
	mu   sync.Mutex
	open map[net.Conn]*lobby.Seat
}

// admit reports whether a client gets a place. It keeps the place until its connection closes.
func (c *http2Connections) admit(hello *tls.ClientHelloInfo) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	hasRoom := len(c.open) < maxOptionalHTTP2Connections
	if !slices.Contains(hello.SupportedProtos, protocolHTTP1) {
		hasRoom = len(c.open) < maxHTTP2Connections || c.evictStranger()
	}
	if hasRoom {
		c.open[hello.Conn] = lobby.SeatOf(hello.Context())
	}
	return hasRoom
}

// evictStranger frees the place of any connection that has shown no credential, and reports whether there was one.
func (c *http2Connections) evictStranger() bool {
	for conn, seat := range c.open {
		if seat.EvictStranger() {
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

// rationHTTP2 has a configuration offer only HTTP/1.1 to a client for which its server has no place.
func rationHTTP2(config *tls.Config) *tls.Config {
	without := config.Clone()
	without.NextProtos = []string{protocolHTTP1}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		connections, ok := hello.Context().Value(http2Key{}).(*http2Connections)
		if ok && slices.Contains(hello.SupportedProtos, protocolHTTP2) && !connections.admit(hello) {
			return without, nil
		}
		return nil, nil //nolint:nilnil // Package tls then goes on with config.
	}
	return config
}
