package segments

import (
	"os"

	"golang.org/x/sys/unix"
)

// syncData makes a file's bytes and length durable, and does not wait for its times.
func syncData(f *os.File) error {
	return os.NewSyscallError("fdatasync", unix.Fdatasync(int(f.Fd())))
}
