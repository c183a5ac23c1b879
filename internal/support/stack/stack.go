// Package stack runs work on goroutines whose stacks have grown already.
//
// A goroutine starts with a few KiB. Each time that they run out, the runtime copies the stack to one of twice
// the size and adjusts every frame. For the goroutines that requests start, that was 3% of a node's CPU.
package stack

import "sync"

const maxIdleGoroutines = 256

// idle has the goroutines that await work. The last is taken first, since its stack may still be in a core's cache.
var idle struct {
	sync.Mutex
	inboxes []chan func()
}

// Reuse has Go keep goroutines for as long as the process runs. A test in a bubble of synctest cannot allow that.
func Reuse() {
	idle.Lock()
	defer idle.Unlock()
	idle.inboxes = make([]chan func(), 0, maxIdleGoroutines)
}

// Go is the statement go.
func Go(work func()) {
	if inbox := takeIdle(); inbox != nil {
		inbox <- work
		return
	}
	go func() {
		work()
		for inbox := make(chan func(), 1); becomeIdle(inbox); {
			(<-inbox)()
		}
	}()
}

func takeIdle() (inbox chan func()) {
	idle.Lock()
	defer idle.Unlock()
	if last := len(idle.inboxes) - 1; last >= 0 {
		inbox, idle.inboxes = idle.inboxes[last], idle.inboxes[:last]
	}
	return inbox
}

func becomeIdle(inbox chan func()) (hasRoom bool) {
	idle.Lock()
	defer idle.Unlock()
	if hasRoom = len(idle.inboxes) < cap(idle.inboxes); hasRoom {
		idle.inboxes = append(idle.inboxes, inbox)
	}
	return hasRoom
}
