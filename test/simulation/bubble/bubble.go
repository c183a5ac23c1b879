// Package bubble runs many processes inside one, on the clock of a testing/synctest bubble. That clock stands still while
// anything can run, and then jumps to the next timer. So work takes no time, and a busy machine changes no result.
//
// Go cannot stop a goroutine from outside, as a pause or a kill must, and its bubbles stop the clock for good if a mutex is
// held across a wait. So a test that uses this package runs in a second program, which Build compiles with a few lines added
// to Go's own source. Those also replace the network and the syncing of files, for every library alike.
// See journal/simulation.md.
package bubble

import (
	"context"
	"fmt"
	"net"
	"os"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// stuckAfter is how long, in real time, the bubble's clock may stand still. Only a bug makes it, so this is generous.
const stuckAfter = 5 * time.Minute

// patchedGo is what the edits add to Go. testdata/bubble.go fills it in.
type patchedGo struct {
	dial    *func(context.Context, string) (net.Conn, error)
	listen  *func(string) (net.Listener, error)
	sync    *func()
	current func() *Process
	adopt   func(*Process)
}

var patched *patchedGo

// Inside reports whether this program is one that Build has made.
func Inside() bool { return patched != nil }

// Kernel takes the place of the operating system's. Each method is called by the goroutine that asks, so it may use Current.
type Kernel interface {
	Dial(ctx context.Context, address string) (net.Conn, error)
	Listen(address string) (net.Listener, error)
	// Sync is called for each sync of a file.
	Sync()
}

// Run calls main in a bubble, and then ends the program, since killed processes never end. The status is 1 if t has failed.
func Run(t *testing.T, main func(t *testing.T)) {
	var seconds atomic.Int64
	go watch(&seconds)
	now := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now)) // A bubble begins in 2000, which is before what packages noted as they started.
		go func() {
			for range time.Tick(time.Second) {
				seconds.Add(1)
			}
		}()
		t.Cleanup(func() {
			if t.Failed() {
				os.Exit(1)
			}
			os.Exit(0)
		})
		main(t)
	})
}

// Use sends every dial, listen and sync to a kernel. It must come before any process starts.
func Use(k Kernel) { *patched.dial, *patched.listen, *patched.sync = k.Dial, k.Listen, k.Sync }

// watch ends the program, with every goroutine's stack, if a count of the bubble's seconds stops rising.
func watch(seconds *atomic.Int64) {
	for last := int64(-1); last != seconds.Load(); time.Sleep(stuckAfter) {
		last = seconds.Load()
	}
	debug.SetTraceback("all")
	panic(fmt.Sprintf("the simulated clock has stood still for %v: look for a goroutine that spins, or whose wait is not durable", stuckAfter))
}

// A Process is a goroutine, all those that it starts, and their timers.
type Process struct {
	// Value is its owner's.
	Value any

	enter, stop, resume func()
}

// NewProcess returns a process in which nothing runs yet.
func NewProcess(value any) *Process {
	p := &Process{Value: value}
	patched.adopt(p)
	return p
}

// Current returns the caller's process, or nil if it is of none.
func Current() *Process { return patched.current() }

// Go runs something in the process.
func (p *Process) Go(f func()) {
	go func() {
		p.enter()
		f()
	}()
}

// Stop is SIGSTOP, and a process that is never continued has been killed. Once it returns, none of the process runs.
// The caller must be of another process.
func (p *Process) Stop() {
	p.stop()
	time.Sleep(time.Nanosecond) // The clock moves only when every goroutine waits.
}

// Continue is SIGCONT. All the timers that fell due meanwhile fire at once.
func (p *Process) Continue() { p.resume() }
