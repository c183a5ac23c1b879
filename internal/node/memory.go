package node

import (
	"cmp"
	"log/slog"
	"runtime"
	"time"

	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
)

const (
	// usualMemoryBytes is what the guide asks for, and what a node assumes if it cannot tell.
	usualMemoryBytes = 4 << 30
	// minRequestBytes lets the largest request that a budget allows run alone, even on a node with less than that.
	minRequestBytes  = 1280 << 20
	minStrangerBytes = 32 << 20
	// While memory is scarce, the live heap is measured every scarceInterval.
	scarceInterval = time.Second
)

// memoryShares divides what the caches leave of a node's memory. Requests and strangers have 9/16 of it between them. The
// rest is for the stores, the connections' buffers and the collector's room. See journal/one-allowance.md.
type memoryShares struct {
	requestBytes, strangerBytes int64
	// Memory is scarce while over scarceBytes of it are live.
	scarceBytes int64
}

func divideMemory(memory, caches int64) memoryShares {
	caches = min(caches, memory)
	eighth := (memory - caches) / 8
	return memoryShares{
		requestBytes: max(7*eighth/2, minRequestBytes), strangerBytes: max(eighth, minStrangerBytes), scarceBytes: caches + 6*eighth,
	}
}

// allow gives a pool the requests' share. Whatever slow clients keep, there is room to work on the largest push.
func (s memoryShares) allow(pool *admit.Pool) {
	pool.Allow(s.requestBytes)
	pool.Reserve(budget.Push.MemoryBytes)
}

// shareMemory sets the allowances, and guards the node's memory for as long as the process runs.
func shareMemory(cacheBytes int64) {
	memory := memoryBytes()
	shares := divideMemory(cmp.Or(memory, usualMemoryBytes+cacheBytes), cacheBytes)
	shares.allow(&budget.Memory)
	gateway.AllowStrangers(shares.strangerBytes)
	if memory == 0 {
		return
	}
	collected := make(chan struct{}, 1)
	afterEachCollection(func() {
		select {
		case collected <- struct{}{}:
		default:
		}
	})
	go func() {
		for range collected {
			shares.shedWhileScarce(liveBytes)
		}
	}()
}

func liveBytes() int64 {
	return runtimeBytes("/gc/heap/live:bytes") + runtimeBytes("/memory/classes/heap/stacks:bytes")
}

// shedWhileScarce is the backstop for memory that no one has counted. Strangers lose most of their allowance, large requests
// wait, and the reads of the heaviest credential end. It cannot stop one huge allocation.
func (s memoryShares) shedWhileScarce(live func() int64) {
	if live() <= s.scarceBytes {
		return
	}
	slog.Warn("this node is nearly out of memory, and is shedding requests", "live_mib", live()>>20, "requests_mib", budget.Memory.Bytes()>>20)
	gateway.AllowStrangers(minStrangerBytes)
	for live() > s.scarceBytes {
		budget.Memory.SetScarce(true)
		time.Sleep(scarceInterval)
		runtime.GC() // A node that refuses its work might not collect for minutes.
	}
	budget.Memory.SetScarce(false)
	gateway.AllowStrangers(s.strangerBytes)
	slog.Info("this node has enough memory again")
}
