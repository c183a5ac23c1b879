package node

import (
	"runtime/debug"
	"syscall"
)

// askForHugePages marks the addresses that the heap will grow into, so that the kernel may back them
// with huge pages. A push passes through fresh buffers, and in a virtual machine each small page of
// those costs a slow walk of two page tables. The mark outlives the buffer, which is never touched.
func askForHugePages(heapBytes int64) {
	_ = syscall.Madvise(make([]byte, heapBytes), syscall.MADV_HUGEPAGE) // The kernel may lack them.
	debug.FreeOSMemory()
}
