package rpc

import (
	"net"
	"time"

	dto "github.com/prometheus/client_model/go"
)

const MaxPeers = maxPeers

// Connections counts those that all Clients of the process have open.
func Connections() int {
	var m dto.Metric
	connections.Write(&m)
	return int(m.GetGauge().GetValue())
}

// SetHandshakeTimeout must come before the first call.
func (c *Client) SetHandshakeTimeout(d time.Duration) { c.handshakeTimeout = d }

// AllowHandshakes sets how much memory the connections that have yet to prove who they are may take.
func (s *Server) AllowHandshakes(bytes int64) { s.handshakes.Allow(bytes) }

// PatientBulkSocket returns the socket of a bulk connection, which is never again dropped for mere silence.
func (c *Client) PatientBulkSocket(addr string) net.Conn {
	c.mu.Lock()
	p := c.peers[addr]
	c.mu.Unlock()
	out := p.connection(bulkClass)
	out.mu.Lock()
	defer out.mu.Unlock()
	out.dropAfter = time.Hour
	return out.link.socket.Conn
}
