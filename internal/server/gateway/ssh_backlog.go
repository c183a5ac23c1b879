package gateway

import (
	"errors"
	"io"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
)

// Package ssh keeps what a session is sent until the session reads it. Its window allows 2 MiB for each session, and
// does not count packets, so 2 MiB in packets of one byte take 100 MiB. That memory is never much more than what came
// over the wire. So the bound is on the bytes that a key's connections have received, less those that their sessions
// have read (I7). To stop reading would hold up the sessions that could catch up, so a connection past it is closed.
const (
	// maxUnreadBytes fits 256 large pushes that wait for their permits.
	maxUnreadBytes = 512 << 20
	// A connection with no more than freeUnreadBytes is spared, so that the key's short requests go on.
	freeUnreadBytes = 128 << 10
	// Package ssh may keep packetRatio times a packet: in a new exchange of keys, it makes a string of each comma.
	packetRatio = 18
)

var errBacklog = errors.New("the key has sent too much that has yet to be read")

// backlog is an SSH connection that counts what is unread. The count includes the framing of packets, and what a session
// has left unread, until all the sessions that were open when those bytes came have ended.
type backlog struct {
	*proxied
	shares *admit.Shares

	mu sync.Mutex
	// key is empty while the connection can have no session.
	key   string
	bytes int64
	// sessions are those that are open, oldest first.
	sessions []*backlogReader
	// longestRead is about the length of the longest packet, since package ssh asks for the rest of one at once.
	// countedBytes is what the connection has of the node's memory.
	longestRead, countedBytes int64
}

func (b *backlog) Read(p []byte) (int, error) {
	n, err := b.proxied.Read(p)
	if !b.add(n) || !b.count(len(p)) {
		return 0, errBacklog
	}
	return n, err
}

func (b *backlog) add(bytes int) (allowed bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.key == "" {
		return true
	}
	for _, session := range b.sessions {
		session.since += int64(bytes)
	}
	b.bytes += int64(bytes)
	return b.shares.Add(b.key, int64(bytes)) || b.bytes <= freeUnreadBytes
}

// count reports whether the node has the memory for what the connection may keep after a read.
func (b *backlog) count(readBytes int) (allowed bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.key == "" {
		return true
	}
	b.longestRead = max(b.longestRead, int64(readBytes))
	return b.recount()
}

func (b *backlog) recount() (allowed bool) {
	bytes := max(b.bytes, 0) + packetRatio*b.longestRead
	if bytes <= b.countedBytes {
		budget.Memory.Give(b.key, b.countedBytes-bytes)
	} else if !budget.Memory.Take(b.key, bytes-b.countedBytes, budget.SizeOf(bytes)) {
		return false
	}
	b.countedBytes = bytes
	return true
}

// restart is for a connection that has no session, and so nothing unread. One that has closed has no key either.
func (b *backlog) restart(key string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.shares.Add(b.key, -b.bytes)
	b.bytes = 0
	if key == "" {
		b.longestRead = 0
	}
	b.recount()
	b.key = key
}

// backlogReader takes what a session reads off its connection's backlog.
type backlogReader struct {
	channel io.Reader
	backlog *backlog
	// since is what has come since the session began, less what it and later ones have read. They can keep no more.
	since int64
}

// begin must come before a session is accepted. Until then, package ssh drops what it is sent.
func (b *backlog) begin() *backlogReader {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := &backlogReader{backlog: b}
	b.sessions = append(b.sessions, r)
	return r
}

// end stops counting what no other session can be keeping.
func (b *backlog) end(r *backlogReader) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sessions = slices.DeleteFunc(b.sessions, func(session *backlogReader) bool { return session == r })
	if len(b.sessions) > 0 && b.sessions[0].since < b.bytes {
		b.shares.Add(b.key, b.sessions[0].since-b.bytes)
		b.bytes = b.sessions[0].since
	}
}

func (r *backlogReader) Read(p []byte) (int, error) {
	n, err := r.channel.Read(p)
	b := r.backlog
	b.mu.Lock()
	defer b.mu.Unlock()
	if i := slices.Index(b.sessions, r); i >= 0 && b.key != "" {
		for _, session := range b.sessions[:i+1] {
			session.since -= int64(n)
		}
		b.bytes -= int64(n)
		b.shares.Add(b.key, -int64(n))
	}
	return n, err
}
