package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"coppice.dev/coppice/internal/support/redial"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/trace"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// maxPeers bounds the peers with open connections. Past it, the longest idle one is dropped.
	maxPeers = 1024
	// bulkBytes is the size from which a request takes the bulk class unasked.
	bulkBytes = 256 << 10
	// healthPoll is how often WhileHealthy looks.
	healthPoll = 10 * time.Millisecond
	// warnEvery is how often the log repeats that an address leads to the wrong node.
	warnEvery = 30 * time.Second
)

// Client makes the calls of one node.
type Client struct {
	// Allowance is shared by all who call through it.
	Allowance Allowance

	creds  *Credentials
	config *tls.Config
	dialer redial.Dialer
	self   string
	local  *Server
	// localInFlight is the cost of the asynchronous calls that this node is running for itself.
	localInFlight atomic.Int64
	// handshakeTimeout is the constant of that name, except in tests.
	handshakeTimeout time.Duration
	// repeating has a token for each handshake with a stalled peer.
	repeating chan struct{}
	redials   *rate.Limiter

	open       context.Context
	shut       context.CancelFunc
	superseded context.Context
	supersede  context.CancelFunc

	mu    sync.RWMutex
	peers map[string]*peer

	// roundBegan is when the health round that is open did, and usualLag is the last median of the peers' lags.
	roundBegan atomic.Int64
	usualLag   atomic.Pointer[lag]
	queueing   queueing
	machineLag queueing
	// slack is added to the wait before a ping, and to the wait for its answer.
	slack atomic.Int64
	// ownDrum is used only if there is no local Server.
	ownDrum drum
	// slowPeers counts those that are Slow.
	slowPeers atomic.Int64
	// own is the judgement of this node.
	own record
}

// NewClient returns a Client that hands calls for the address self straight to local. A process
// that serves nothing passes "" and nil.
func NewClient(creds *Credentials, self string, local *Server) *Client {
	c := &Client{creds: creds, config: linkConfig(creds), self: self, local: local, peers: map[string]*peer{}}
	c.handshakeTimeout, c.repeating = handshakeTimeout, make(chan struct{}, maxRepeatedHandshakes)
	c.dialer.Timeout = dialTimeout
	c.redials = rate.NewLimiter(redialsPerSecond, redialBurst)
	c.open, c.shut = context.WithCancel(context.Background())
	c.superseded, c.supersede = context.WithCancel(context.Background())
	if local != nil {
		local.Handle(methodRelay, c.serveRelay)
	}
	return c
}

// Close drops every connection, and fails the calls on them.
func (c *Client) Close() { c.shut() }

// Call runs a method on the node at addr, at most once. The caller must not change req afterwards,
// nor the reply. An error is ErrNotSent, ErrNoReply or a *HandlerError.
func (c *Client) Call(ctx context.Context, addr string, m Method, req []byte) ([]byte, error) {
	if len(req) >= bulkBytes {
		return c.call(ctx, addr, bulkClass, m, req)
	}
	return c.call(ctx, addr, quickClass, m, req)
}

// CallBulk is Call for a call whose reply may be large, and must not delay small ones.
func (c *Client) CallBulk(ctx context.Context, addr string, m Method, req []byte) ([]byte, error) {
	return c.call(ctx, addr, bulkClass, m, req)
}

// CallIdle is Call for a long poll, whose silence for some seconds is no cause to ping the peer.
func (c *Client) CallIdle(ctx context.Context, addr string, m Method, req []byte) ([]byte, error) {
	return c.call(ctx, addr, idleClass, m, req)
}

func (c *Client) call(ctx context.Context, addr string, class class, m Method, req []byte) ([]byte, error) {
	if len(req) > MaxMessageBytes {
		return nil, notSent(addr, errTooLarge)
	}
	if err := ctx.Err(); err != nil {
		return nil, notSent(addr, err)
	}
	defer trace.Of(ctx).Call(string(m), addr, time.Now())
	if c.isSelf(addr) {
		return outcome(addr, c.local.run(ctx, m, req))
	}
	return c.peer(addr).connection(class).call(ctx, m, req)
}

func outcome(addr string, reply frame) ([]byte, error) {
	switch reply.kind {
	case frameFailed:
		return nil, decodeError(reply.body)
	case frameRefused:
		return nil, notSent(addr, decodeError(reply.body))
	case frameReply:
		return reply.body, nil
	default:
		return nil, noReply(addr, errors.New(string(reply.body)))
	}
}

// WhileHealthy returns a context for a call that its caller can do without. After a grace, it ends as
// soon as the node at addr fails a test, which is Healthy or Alive.
func WhileHealthy(
	ctx context.Context, healthy func(addr string) bool, addr string, grace time.Duration,
) (context.Context, context.CancelFunc) {
	return timeouts.Watch(ctx, grace, func(ctx context.Context) bool {
		for healthy(addr) && wait.Beat(ctx, healthPoll) {
		}
		return true
	})
}

// drum is shared by all the links of the node.
func (c *Client) drum() *drum {
	if c.local == nil {
		return &c.ownDrum
	}
	return &c.local.drum
}

func (c *Client) isSelf(addr string) bool { return c.local != nil && addr == c.self }

// known returns nil for a peer that has not been called.
func (c *Client) known(addr string) *peer {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.peers[addr]
}

func (c *Client) peer(addr string) *peer {
	p := c.known(addr)
	if p != nil {
		return p
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if p = c.peers[addr]; p == nil {
		if len(c.peers) >= maxPeers {
			c.dropIdlest()
		}
		p = &peer{client: c, addr: addr, warning: rate.Sometimes{Interval: warnEvery}}
		c.peers[addr] = p
	}
	return p
}

// dropIdlest makes room for a peer. One with calls in flight is never dropped.
func (c *Client) dropIdlest() {
	var idlest *peer
	var longest time.Duration
	for _, p := range c.peers {
		if idle := p.idleFor(); idle > longest {
			idlest, longest = p, idle
		}
	}
	if idlest != nil {
		idlest.closeIdle()
		delete(c.peers, idlest.addr)
	}
}
