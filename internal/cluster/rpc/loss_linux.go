package rpc

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// packetCounts returns how many packets of data a connection has sent, and how many of those had to be sent again.
func packetCounts(conn net.Conn) (sent, lost uint32, ok bool) {
	socket, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return 0, 0, false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, 0, false
	}
	_ = raw.Control(func(fd uintptr) { // It fails only if the connection is closed.
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			// A packet that the receiver got twice was only late.
			sent, lost, ok = info.Data_segs_out, info.Total_retrans-info.Dsack_dups, true
		}
	})
	return sent, lost, ok
}
