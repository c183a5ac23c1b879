//go:build !race

package node

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// useHugePages asks for them for the addresses that the heap will grow into, since many kernels give them only on request.
// Each allocation lands on a page that was last touched a collection ago, so with small pages it misses the TLB.
// Go has no setting for this. But a new slice is not touched, and once it is freed the heap keeps its addresses.
func useHugePages(heapBytes int64) {
	_ = unix.Madvise(make([]byte, heapBytes), unix.MADV_HUGEPAGE) // If it fails, the node only costs more.
	debug.FreeOSMemory()
}
