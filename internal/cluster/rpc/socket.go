package rpc

import (
	"net"
	"sync"
	"syscall"
)

// socket sits under TLS, which left to itself makes a system call for every 16 KiB record that it writes, and waits for room.
type socket struct {
	net.Conn
	// raw is nil for a connection that has no descriptor.
	raw syscall.RawConn
	// from, if it is set before the first read after the handshake, ends the reading once it is superseded.
	from *process

	mu     sync.Mutex
	corked *[]byte // nil unless writes are being gathered
}

// unwrap follows the handshake.
func (s *socket) unwrap(conn net.Conn) {
	s.Conn = conn
	if tcp, ok := conn.(*net.TCPConn); ok {
		s.raw, _ = tcp.SyscallConn() // It fails only for a nil connection.
	}
}

func (s *socket) Read(p []byte) (int, error) { return s.from.read(s.Conn, p) }

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.corked == nil {
		return s.Conn.Write(p)
	}
	*s.corked = append(*s.corked, p...)
	if len(*s.corked) < writeBytes {
		return len(p), nil
	}
	return len(p), s.flush()
}

// cork gathers writes, behind any that are left, until the socket is uncorked.
func (s *socket) cork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.corked == nil {
		s.corked = buffers.Get().(*[]byte)
	}
}

func (s *socket) isCorked() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.corked != nil
}

func (s *socket) uncork() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.corked == nil {
		return nil
	}
	defer s.release()
	return s.flush()
}

// tryToUncork writes what the kernel has room for. If that is not all, the socket stays corked, and uncork will meet any error again.
func (s *socket) tryToUncork() (done bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = s.raw.Write(s.writeOnce)
	if done = len(*s.corked) == 0; done {
		s.release()
	}
	return done
}

func (s *socket) writeOnce(fd uintptr) (done bool) {
	if n, err := syscall.Write(int(fd), *s.corked); err == nil {
		*s.corked = append((*s.corked)[:0], (*s.corked)[n:]...)
	}
	return true
}

func (s *socket) flush() error {
	_, err := s.Conn.Write(*s.corked)
	*s.corked = (*s.corked)[:0]
	return err
}

func (s *socket) release() {
	buffers.Put(s.corked)
	s.corked = nil
}
