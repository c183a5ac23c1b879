//go:build !linux

package segments

import (
	"os"
	"syscall"
)

const errCorrupt = syscall.EIO

func syncData(f *os.File) error { return f.Sync() }

func dropPages(*os.File, int64, int64) {}
