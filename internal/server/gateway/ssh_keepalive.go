package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/support/panics"
)

// sshBeatInterval is the longest that a node is silent on a connection, so that a proxy can tell when it has been paused.
const sshBeatInterval = 20 * time.Second

// beat calls send at that interval. A call may block until the connection is closed, so stop does not wait for it.
func beat(send func()) (stop func()) {
	var stopped atomic.Bool
	var next func()
	next = func() {
		if !stopped.Load() {
			send()
			panics.AfterFunc(sshBeatInterval, next)
		}
	}
	first := panics.AfterFunc(sshBeatInterval, next)
	return func() {
		stopped.Store(true)
		first.Stop()
	}
}

// An sshKeepAlive puts off a read's deadline for as long as the client answers SSH's keep-alives, up to the life of a pass for Git LFS.
type sshKeepAlive struct {
	*allowance
	ping func() error
}

// start sends them until stop is called, which must be before the next read.
func (k sshKeepAlive) start() (stop func()) {
	const interval = sshStallLimit / 2
	var mu sync.Mutex
	var timer *time.Timer
	end := time.Now().Add(passLife)
	mu.Lock()
	defer mu.Unlock()
	timer = panics.AfterFunc(interval, func() {
		if time.Now().After(end) || k.ping() != nil {
			return
		}
		mu.Lock()
		defer mu.Unlock()
		if timer != nil {
			_ = k.setDeadline(time.Now().Add(sshStallLimit)) // That of SSH cannot fail.
			timer.Reset(interval)
		}
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		timer.Stop()
		timer = nil
		k.spent = 0                    // The wait must not count against the push that follows.
		_ = k.setDeadline(time.Time{}) // One may have been set just as the read ended.
	}
}
