package rpc

import (
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// A hypervisor can say that a machine was loaded from a snapshot, and then no witness is needed (count.go). It changes a counter in a
// page that it shares, before the machine runs again. Linux calls that page VMClock, and lays it out in <linux/vmclock-abi.h>.
const (
	// VMClock is the device that maps it.
	VMClock = "/dev/vmclock0"
	// generationOffset is that of vm_generation_counter, which stays zero if the hypervisor does not keep it.
	generationOffset = 104
)

// generation is that counter, and its value when it was first read.
type generation struct {
	now   *atomic.Uint64
	first uint64
}

func (g *generation) hasChanged() bool { return g != nil && g.now.Load() != g.first }

// WatchGeneration has the process count as having forgotten once its machine is loaded from a snapshot. Call it before any member runs.
func (c *Credentials) WatchGeneration(device string) error {
	file, err := os.Open(device)
	if err != nil {
		return err
	}
	defer file.Close()
	page, err := syscall.Mmap(int(file.Fd()), 0, os.Getpagesize(), syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		return err
	}
	now := (*atomic.Uint64)(unsafe.Pointer(&page[generationOffset]))
	c.generation.Store(&generation{now, now.Load()})
	return nil
}
