package main

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"coppice.dev/coppice/internal/support/cores"
)

// A node that is half busy spends much of its CPU on waking threads. Go's scheduler causes that with two tiny
// sleeps: its monitor polls every 20 µs, and a thread naps for 3 µs before it steals a goroutine that was just made
// ready. Timer slack lets the kernel end a sleep late, so the monitor polls less, and more goroutines run on the thread
// that woke them. Sockets and disks wake a thread as promptly as before. See journal/wake-ups.md and writing-to-links.md.
//
// The monitor is also what replaces a thread that waits for an fsync, so with few threads it must stay prompt.
func slackFor(threads int) time.Duration {
	switch {
	case threads >= 6:
		return 3 * time.Millisecond
	case threads >= 4:
		return time.Millisecond
	}
	return defaultTimerSlack
}

const defaultTimerSlack = 50 * time.Microsecond

// init runs a node's program again with more timer slack, unless the operator has chosen some. A thread can
// set only its own, and the runtime's first threads exist already. This must happen in init, which alone is sure to run
// on the main thread: an exec from any other would drop the signal that a parent asked to have sent at its death.
func init() {
	isNode := len(os.Args) > 1 && os.Args[1] == "node"
	timerSlack := slackFor(cores.Threads)
	if !isNode || timerSlack == defaultTimerSlack || ownTimerSlack() != defaultTimerSlack {
		return
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) // The next line checks.
	if program, err := os.Executable(); err == nil && ownTimerSlack() == timerSlack {
		_ = unix.Exec(program, os.Args, os.Environ()) // If it fails, the node only costs more.
	}
}

func ownTimerSlack() time.Duration {
	slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(slack)
}
