// Package cores says how many cores the process has, and gives Go's scheduler more threads than that.
package cores

import (
	"os"
	"runtime"
)

// Count is the number of cores, within any limit that the container or the operator has set.
var Count = runtime.GOMAXPROCS(0)

// Threads is how many goroutines may run at once, after Oversubscribe.
var Threads = threadsFor(Count, runtime.NumCPU(), os.Getenv("GOMAXPROCS"))

// maxSpareThreads is about how many of a busy node's threads are in an fsync at once. More would only be woken for nothing.
const maxSpareThreads = 2

// Oversubscribe lets more goroutines run at once than there are cores. A thread keeps its place in Go's scheduler for the
// first milliseconds of an fsync, and whenever the kernel runs something else. On four cores, that left goroutines
// waiting while a fifth of the machine idled. See journal/wake-ups.md.
func Oversubscribe() {
	if Threads != Count {
		runtime.GOMAXPROCS(Threads)
	}
}

// threadsFor adds none under a container's quota, since a process that outruns that is stopped for a while.
func threadsFor(cores, ofMachine int, chosen string) int {
	if chosen != "" || cores < ofMachine {
		return cores
	}
	return cores + min(cores, maxSpareThreads)
}
