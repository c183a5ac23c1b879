//go:build !race

package node

import (
	"bytes"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAskingForHugePagesTouchesNone(t *testing.T) {
	const heapBytes = 1 << 30
	runtime.KeepAlive(bytes.Repeat([]byte{1}, 64<<20))
	runtime.GC() // The heap now ends in pages that are free, and have been used.
	var before, after unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &before)
	useHugePages(heapBytes)
	_ = unix.Getrusage(unix.RUSAGE_SELF, &after)
	if grown := (after.Maxrss - before.Maxrss) << 10; grown > heapBytes/2 {
		t.Errorf("the process grew by %d MiB", grown>>20)
	}
}
