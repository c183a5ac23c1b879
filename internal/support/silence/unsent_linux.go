package silence

import "golang.org/x/sys/unix"

func unsentBytes(socket int) (int, error) { return unix.IoctlGetInt(socket, unix.SIOCOUTQ) }
