package segments

import (
	"os"

	"golang.org/x/sys/unix"
)

// Switches for comparing ways to write. X_DIRECT pads batches, which Replay does not know.
var (
	direct   = os.Getenv("X_DIRECT") != ""
	allocate = os.Getenv("X_ALLOCATE") != ""
	forget   = os.Getenv("X_FORGET") != ""
)

func init() {
	buffers.New = func() any { return new(make([]byte, 0, 4<<20)) }
}

func flags() int {
	if direct {
		return unix.O_DIRECT
	}
	return 0
}

func prepare(l *Log) {
	if allocate {
		_ = unix.Fallocate(int(l.file.Fd()), 0, 0, segmentBytes)
	}
	if f, err := os.Open(l.path(l.end.Segment - 8)); err == nil {
		go func() {
			if forget {
				_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
			}
			f.Close()
		}()
	}
}

func syncData(f *os.File) error { return unix.Fdatasync(int(f.Fd())) }
