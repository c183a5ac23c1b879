package gateway

import (
	"errors"
	"io"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/support/admit"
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
}

func (b *backlog) Read(p []byte) (int, error) {
	n, err := b.proxied.Read(p)
	if !b.add(n) {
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

// restart is for a connection that has no session, and so keeps nothing.
func (b *backlog) restart(key string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.shares.Add(b.key, -b.bytes)
	b.key, b.bytes = key, 0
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
