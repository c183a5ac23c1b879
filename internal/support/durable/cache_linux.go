package durable

import (
	"os"

	"golang.org/x/sys/unix"
)

// dropCache forgets a file's clean pages.
func dropCache(file *os.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }
