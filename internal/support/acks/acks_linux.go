package acks

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Delay has a connection hold back its acknowledgements, until one has waited in vain. If it fails, they only cost more.
func Delay(conn net.Conn) {
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) })
		}
	}
}
