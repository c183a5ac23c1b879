package segments

import (
	"os"

	"golang.org/x/sys/unix"
)

// errCorrupt is how ext4 and XFS report damage to their own structures.
const errCorrupt = unix.EUCLEAN

// syncData makes a file's bytes and length durable, and does not wait for its times.
func syncData(f *os.File) error {
	return os.NewSyscallError("fdatasync", unix.Fdatasync(int(f.Fd())))
}

// dropPages is only advice, so its failure is no error.
func dropPages(f *os.File, offset, bytes int64) {
	_ = unix.Fadvise(int(f.Fd()), offset, bytes, unix.FADV_DONTNEED)
}
