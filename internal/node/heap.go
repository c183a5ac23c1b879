package node

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"strings"
)

// The collector's room is what may be allocated between two collections. Go makes it equal to the live heap, but a
// collection's cost is not in the live bytes: it is in the scanned ones, which hold pointers. A shard's index of a
// million refs is all pointers, and a large push has almost none. So the room follows the scanned bytes, which keeps
// the collector's share of the CPU level as a shard grows, and does not let a large push double a node's size.
// See journal/collector.md.
const (
	// The room is wantedRoomRatio times the scanned bytes while that keeps the heap, apart from the caches,
	// under usualHeapBytes. Beyond that it is neededRoomRatio times.
	wantedRoomRatio = 20
	neededRoomRatio = 4
	usualHeapBytes  = 1280 << 20
	// A node that is given large caches has memory to spare, so its usual heap is at least heapPerCacheByte times those.
	heapPerCacheByte = 3
	// In a virtual machine, the first touch of a byte can cost as much as scanning touchCostRatio. So room that is only
	// wanted is bought no faster than collections cost, or a rise in load would itself overload the node.
	touchCostRatio = 2

	minRoomBytes = 64 << 20
	maxRoomBytes = 1536 << 20
	// maxRoomPercent and maxHeapPercent are shares of the machine's memory. The rest is for the databases,
	// which are mapped, and for the kernel's cache.
	maxRoomPercent = 25
	maxHeapPercent = 70
)

// tuneCollector sets the collector's room after each collection, for as long as the process runs.
func tuneCollector(cacheBytes int64) {
	memory := cmp.Or(memoryBytes(), math.MaxInt64)
	useHugePages(min(cacheBytes+usualHeapBytes+maxRoomBytes, memoryBytes()/100*maxRoomPercent))
	debug.SetMemoryLimit(memory / 100 * maxHeapPercent)
	var room int64
	afterEachCollection(func() {
		roots := runtimeBytes("/gc/scan/stack:bytes") + runtimeBytes("/gc/scan/globals:bytes")
		live := roots + runtimeBytes("/gc/heap/live:bytes")
		scanned := min(roots+runtimeBytes("/gc/scan/heap:bytes"), live) // It counts what has been allocated since.
		room = heapRoom(room, live, scanned, cacheBytes, memory)
		debug.SetGCPercent(int(100 * room / live))
	})
}

func heapRoom(last, live, scanned, caches, memory int64) int64 {
	usual := max(usualHeapBytes+caches, heapPerCacheByte*caches)
	wanted := min(wantedRoomRatio*scanned, usual-live, last+scanned/touchCostRatio)
	needed := max(neededRoomRatio*scanned, live/4)
	room := min(max(wanted, needed), maxRoomBytes, memory/100*maxRoomPercent)
	return max(room, minRoomBytes)
}

// afterEachCollection calls f when an object that nothing refers to is collected, and then makes another.
func afterEachCollection(f func()) {
	runtime.AddCleanup(new(*byte), func(f func()) {
		f()
		afterEachCollection(f)
	}, f)
}

func runtimeBytes(name string) int64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

// memoryBytes returns the smaller of the machine's memory and the container's, or zero if unknown.
func memoryBytes() int64 {
	var kib int64
	text, _ := os.ReadFile("/proc/meminfo")
	if _, err := fmt.Sscanf(string(text), "MemTotal: %d kB", &kib); err != nil {
		return 0
	}
	memory := kib << 10
	own, _ := os.ReadFile("/proc/self/cgroup")
	_, group, _ := strings.Cut(strings.TrimSpace(string(own)), "0::")
	for _, path := range []string{group + "/memory.max", "/memory.max", "/memory/memory.limit_in_bytes"} {
		text, _ := os.ReadFile("/sys/fs/cgroup" + path)
		if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			memory = min(memory, limit)
		}
	}
	return memory
}
