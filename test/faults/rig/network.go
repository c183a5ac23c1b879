package rig

import (
	"cmp"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Flow is one direction of a connection between two nodes.
type Flow struct {
	From, To *Node
	// Reply says that To dialled the connection.
	Reply bool
}

// Rule says how long each piece of a flow is delayed.
type Rule func(Flow) time.Duration

// Held delays a flow until the rule changes. Like TCP, the proxy then delivers what was sent meanwhile,
// however stale, unless the connection is reset first.
const Held time.Duration = -1

// heldPollInterval is how often a flow that is held looks whether its connection is still of use.
const heldPollInterval = time.Second

// activeRule is a rule, and a channel that is closed when the next one is set.
type activeRule struct {
	rule Rule
	over chan struct{}
}

// Network is the proxies that stand at the nodes' advertised addresses.
type Network struct {
	owner   func(l *link, asked time.Time) *Node
	current atomic.Pointer[activeRule]

	mu        sync.Mutex
	listeners []net.Listener
	links     map[*link]bool
}

// link is a connection through a proxy.
type link struct {
	near, far net.Conn
	acceptor  *Node
	accepted  time.Time
	dialler   atomic.Pointer[Node] // looked up when a rule first needs it
	answered  atomic.Bool          // the dialler has had a byte
	closed    atomic.Bool
}

func newNetwork(owner func(l *link, asked time.Time) *Node) *Network {
	w := &Network{owner: owner, links: map[*link]bool{}}
	w.current.Store(&activeRule{over: make(chan struct{})})
	return w
}

// Set replaces the rule. With nil, traffic flows freely.
func (w *Network) Set(rule Rule) { close(w.current.Swap(&activeRule{rule, make(chan struct{})}).over) }

// Reset breaks every connection to or from the nodes, and loses what was on its way.
func (w *Network) Reset(nodes ...*Node) {
	w.mu.Lock()
	links := slices.Collect(maps.Keys(w.links))
	w.mu.Unlock()
	asked := time.Now() // one reading of the table will do, however many have hung up
	for _, l := range links {
		if slices.Contains(nodes, l.acceptor) || slices.Contains(nodes, w.dialler(l, asked)) {
			l.close()
		}
	}
}

func (w *Network) dialler(l *link, asked time.Time) *Node {
	if l.dialler.Load() == nil {
		l.dialler.Store(w.owner(l, asked))
	}
	return l.dialler.Load()
}

// Misdirect makes a node's address lead to another node, of any cluster, or with nil to itself again.
// As with a DNS name, connections that are open stay where they went.
func (w *Network) Misdirect(n, to *Node) { n.impostor.Store(to) }

func (w *Network) listen(n *Node) error {
	listener, err := net.Listen("tcp", n.advertised)
	if err != nil {
		return err
	}
	w.listeners = append(w.listeners, listener)
	go func() {
		for near, err := listener.Accept(); !errors.Is(err, net.ErrClosed); near, err = listener.Accept() {
			if err != nil {
				slog.Error("the rig itself is cutting a node off", "node", n, "error", err)
				time.Sleep(time.Second)
				continue
			}
			go w.relay(&link{near: near, acceptor: n, accepted: time.Now()}, cmp.Or(n.impostor.Load(), n).behind)
		}
	}()
	return nil
}

func (w *Network) relay(l *link, behind string) {
	var err error
	if l.far, err = net.Dial("tcp", behind); err != nil {
		l.near.Close()
		return
	}
	w.mu.Lock()
	w.links[l] = true
	w.mu.Unlock()
	var flows sync.WaitGroup
	flows.Go(func() { w.carry(l, l.near, l.far) })
	flows.Go(func() { w.carry(l, l.far, l.near) })
	flows.Wait()
	l.close()
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.links, l)
}

// carry copies one flow. Its end is delayed like its bytes, so a node that is cut off sees no hang-up.
func (w *Network) carry(l *link, from, to net.Conn) {
	buffer := make([]byte, 64<<10)
	for {
		n, readErr := from.Read(buffer)
		w.delay(l, from == l.far)
		if from == l.far {
			l.answered.Store(true)
		}
		if _, err := to.Write(buffer[:n]); err != nil || readErr != nil {
			_ = to.(*net.TCPConn).CloseWrite() // it may be closed already
			return
		}
	}
}

func (w *Network) delay(l *link, reply bool) {
	for now := w.current.Load(); now.rule != nil && !l.closed.Load(); now = w.current.Load() {
		flow := Flow{From: w.dialler(l, time.Now()), To: l.acceptor}
		if flow.From != nil { // if it has hung up, there is no telling which side it was on
			if reply {
				flow = Flow{From: flow.To, To: flow.From, Reply: true}
			}
			if delay := now.rule(flow); delay != Held {
				time.Sleep(delay)
				return
			}
		}
		select {
		case <-now.over:
		case <-time.After(heldPollInterval):
			if l.abandoned() {
				l.close()
			}
		}
	}
}

// abandoned reports whether the dialler gave up before it heard anything. TLS lets such a connection
// carry no request, and a partition of a large cluster makes more of them than a process can hold.
func (l *link) abandoned() (gone bool) {
	socket, err := l.near.(*net.TCPConn).SyscallConn()
	if err != nil || l.answered.Load() {
		return false
	}
	_ = socket.Control(func(fd uintptr) { // it fails only if the link is closed
		n, _, err := unix.Recvfrom(int(fd), []byte{0}, unix.MSG_PEEK|unix.MSG_DONTWAIT)
		gone = n == 0 && err == nil
	})
	return gone
}

func (l *link) close() {
	l.closed.Store(true)
	l.near.Close()
	l.far.Close()
}

func (w *Network) close() {
	w.Set(nil)
	for _, listener := range w.listeners {
		listener.Close()
	}
}
