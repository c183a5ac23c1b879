package s3

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// limitUnsent keeps the kernel from taking megabytes of an upload at once. On a slow link, those would pass for sent, and the bucket for silent.
func limitUnsent(_, _ string, socket syscall.RawConn) error {
	const maxUnsentBytes = 128 << 10
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
}
