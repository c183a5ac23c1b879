package gateway

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// expectRequests tells the kernel that a listener's clients speak first, and are answered at once. So a connection
// is accepted with its first request, which saves a wake-up, and the answer acknowledges it, which saves a packet.
func expectRequests(listener net.Listener) {
	const silentSeconds = 1 // after which a connection is accepted anyway
	setOption(listener, unix.TCP_DEFER_ACCEPT, silentSeconds)
	setOption(listener, unix.TCP_QUICKACK, 0)
}

// setOption ignores a failure, since these options only save work.
func setOption(socket any, option, value int) {
	_ = withDescriptor(socket, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, option, value) })
}

// HasHungUp reports whether the client has closed a connection, even if some of what it sent is still unread.
func HasHungUp(conn net.Conn) (gone bool) {
	err := withDescriptor(conn, func(fd int) {
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
		gone = ready > 0
	})
	return gone || err != nil
}

// quietFor is how long ago a connection last brought any bytes, whenever those were read.
func quietFor(conn net.Conn) (quiet time.Duration) {
	_ = withDescriptor(conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			quiet = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return quiet
}

// isHeldUp reports whether a connection has bytes to read, and has had no more for a while. A close may be waiting behind them.
func isHeldUp(conn net.Conn) (held bool) {
	if quietFor(conn) < 250*time.Millisecond {
		return false
	}
	_ = withDescriptor(conn, func(fd int) {
		unread, _ := unix.IoctlGetInt(fd, unix.SIOCINQ)
		held = unread > 0
	})
	return held
}

// withDescriptor calls use if a connection or listener has a file descriptor. It fails if that is closed.
func withDescriptor(socket any, use func(fd int)) error {
	file, ok := socket.(syscall.Conn)
	if !ok {
		return nil
	}
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(fd uintptr) { use(int(fd)) })
}
