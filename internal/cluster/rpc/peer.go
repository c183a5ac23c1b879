package rpc

import (
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// redialEvery is how often a peer that is down is tried again, for as long as anyone asks about it. But a whole zone may
// be down, so all peers share a budget (I7).
const (
	redialEvery                   = 100 * time.Millisecond
	redialsPerSecond, redialBurst = 100, 400
)

// peer is what a Client knows about one address.
type peer struct {
	client *Client
	addr   string
	// down is set when a connection fails, and cleared when one is made.
	down atomic.Bool
	// stalled is set if the last try to connect got as far as a handshake, which timed out.
	stalled atomic.Bool
	health  record
	warning rate.Sometimes

	mu          sync.Mutex
	connections [classCount]*outbound
	dialed      time.Time
}

// warn logs a mistake of configuration that keeps this node from calling the peer.
func (p *peer) warn(err error) {
	p.warning.Do(func() { slog.Error("cannot call a node", "addr", p.addr, "error", err) })
}

// connection returns the class's connection, which may still be being made.
func (p *peer) connection(class class) *outbound {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.connectionLocked(class)
}

// opened returns the class's connection, or nil if none has been made.
func (p *peer) opened(class class) *outbound {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.connections[class]
}

func (p *peer) connectionLocked(class class) *outbound {
	if out := p.connections[class]; out == nil || out.failed() {
		p.connections[class], p.dialed = dial(p, class), time.Now()
	}
	return p.connections[class]
}

func (p *peer) alive(patience time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.down.Load() {
		if time.Since(p.dialed) >= redialEvery && p.client.redials.Allow() {
			p.connectionLocked(quickClass).ping()
		}
		return false
	}
	for _, out := range p.connections {
		if out != nil && out.suspect(patience) {
			return false
		}
	}
	return true
}

func (p *peer) idleFor() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	idle := time.Duration(math.MaxInt64)
	for _, out := range p.connections {
		if out != nil {
			idle = min(idle, out.idleFor())
		}
	}
	return idle
}

func (p *peer) closeIdle() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, out := range p.connections {
		if out != nil {
			out.closeIfIdle(0)
		}
	}
}
