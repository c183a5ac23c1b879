package nodes

import "golang.org/x/sys/unix"

// setDirect says whether writes to a file bypass the page cache.
func setDirect(fd uintptr, direct bool) error {
	flags := 0
	if direct {
		flags = unix.O_DIRECT
	}
	_, err := unix.FcntlInt(fd, unix.F_SETFL, flags)
	return err
}
