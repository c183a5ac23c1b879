package silence

import "golang.org/x/sys/unix"

func unsentBytes(socket int) (int, error) {
	return unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_NWRITE)
}
