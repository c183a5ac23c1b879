package node

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"strings"
	"time"
)

const (
	// ballastBytes are allocated and never touched. They cost no memory, and keep the collector from
	// running many times a second while the real heap is small.
	ballastBytes = 64 << 20
	// Left alone, the collector lets as much lie dead as is live. Past roomyHeapBytes it allows half
	// that, so a node with a large push in hand stays under 2 GiB and never collects over twice as often.
	roomyHeapBytes = 1600 << 20
	// heapPercent of the machine's memory is where the collector works as hard as it must. The rest is
	// for the databases, which are mapped, and the kernel's cache.
	heapPercent = 70

	heapCheckEvery = time.Second
)

var ballast []byte

// tuneCollector keeps the collector's limit in step with the live heap, for as long as the process runs.
func tuneCollector() {
	ballast = make([]byte, ballastBytes)
	machine := cmp.Or(memoryBytes(), math.MaxInt64)
	go func() {
		live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		for tick := time.Tick(heapCheckEvery); ; <-tick {
			metrics.Read(live)
			debug.SetMemoryLimit(heapLimit(int64(live[0].Value.Uint64()), machine))
		}
	}()
}

func heapLimit(live, machine int64) int64 {
	return min(max(roomyHeapBytes, live+live/2), machine/100*heapPercent) + int64(len(ballast))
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
