package rpc

import (
	"crypto/tls"
	"io"
	"slices"
	"sync"
	"sync/atomic"
)

// This file keeps two processes from both counting as one node. That can come about if a copy of a node is started
// while the original is paused or cut off: each would then vote, and each would hold packs that the other lacks.
//
// A certificate's serial number names its process. Whoever meets a new process at an address takes no more from the
// ones that it met there before, and tells them so if they call. No clock is involved, and no agreement. If two peers
// differ on which process is the later, both processes are told, and a process that starts again is safe (I8).

// maxSuperseded bounds the earlier processes that are remembered for each address (I7).
const maxSuperseded = 1024

// ErrSuperseded means that a peer has met a later process at this node's address.
var ErrSuperseded = NewError("rpc.superseded", "another process has taken this node's address")

// process is the other end of some connections.
type process struct {
	serial     uint64
	superseded atomic.Bool

	mu        sync.Mutex
	exchanged Count
}

// roster is the processes that have been met at each address, the latest last.
type roster struct {
	mu  sync.Mutex
	met map[string][]*process
}

// meet returns the process at the other end of an authenticated connection. One of another cluster, or that claims
// no address, is never superseded.
func (c *Credentials) meet(conn tls.ConnectionState) *process {
	id, serial := identityIn(conn), conn.PeerCertificates[0].SerialNumber.Uint64()
	if id.Addr == "" || id.Cluster != c.cluster() {
		return &process{}
	}
	c.roster.mu.Lock()
	defer c.roster.mu.Unlock()
	met := c.roster.met[id.Addr]
	if i := slices.IndexFunc(met, func(p *process) bool { return p.serial == serial }); i >= 0 {
		return met[i]
	}
	if len(met) > 0 {
		met[len(met)-1].superseded.Store(true)
	}
	p := &process{serial: serial}
	c.roster.met[id.Addr] = append(met[max(len(met)-maxSuperseded, 0):], p)
	return p
}

// read drops what a process sends once it has been superseded.
func (p *process) read(from io.Reader, into []byte) (int, error) {
	n, err := from.Read(into)
	if p != nil && p.superseded.Load() {
		return 0, errOutlived
	}
	return n, err
}

// Superseded is closed once a peer has refused a call because it has met a later process at this node's address.
func (c *Client) Superseded() <-chan struct{} { return c.superseded.Done() }
