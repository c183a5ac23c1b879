//go:build !race

package node

import (
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// useHugePages asks for them for the addresses that the heap will grow into, since many kernels give them only on request.
// Each allocation lands on a page that was last touched a collection ago, so with small pages it misses the TLB.
// Go has no setting for this. But once a buffer is freed, the heap keeps its addresses.
func useHugePages(heapBytes int64) {
	var buffer strings.Builder // Unlike make, it never clears its memory, which would touch every page.
	buffer.Grow(int(heapBytes))
	buffer.WriteByte(0)
	addresses := unsafe.Slice(unsafe.StringData(buffer.String()), heapBytes)
	_ = unix.Madvise(addresses, unix.MADV_HUGEPAGE) // If it fails, the node only costs more.
	debug.FreeOSMemory()
}
