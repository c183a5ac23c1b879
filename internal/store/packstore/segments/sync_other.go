//go:build !linux

package segments

import "os"

func syncData(f *os.File) error { return f.Sync() }
