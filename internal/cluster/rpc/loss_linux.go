package rpc

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// packetCounts returns how many packets of data a connection has sent, and how many of those had to be sent again.
func packetCounts(conn net.Conn) (sent, lost uint32, ok bool) {
	info := tcpInfo(conn)
	if info == nil {
		return 0, 0, false
	}
	return info.Data_segs_out, info.Total_retrans - info.Dsack_dups, true // A packet that the receiver got twice was only late.
}

// unacknowledgedFor returns how long ago a connection last had an acknowledgement, if it is owed one.
func unacknowledgedFor(conn net.Conn) time.Duration {
	info := tcpInfo(conn)
	if info == nil {
		return 0
	}
	droppedHere := info.Notsent_bytes > 0 && info.Snd_wnd > 0
	if info.Unacked == 0 && !droppedHere {
		return 0
	}
	return time.Duration(info.Last_ack_recv) * time.Millisecond
}

// tcpInfo returns nil for a connection that is closed, or is not TCP.
func tcpInfo(conn net.Conn) (info *unix.TCPInfo) {
	socket, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return nil
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil
	}
	_ = raw.Control(func(fd uintptr) { // It fails only if the connection is closed.
		if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = got
		}
	})
	return info
}
