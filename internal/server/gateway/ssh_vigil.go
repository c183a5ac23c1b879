package gateway

import (
	"sync"
	"time"

	"coppice.dev/coppice/internal/support/panics"
)

// A vigil puts off a read's deadline for as long as the client answers SSH's keep-alives, up to the life of a pass for Git LFS.
type vigil struct {
	*allowance
	ping func() error
}

// start keeps the vigil until stop is called, which must be before the next read.
func (v vigil) start() (stop func()) {
	const interval = sshStallLimit / 2
	var mu sync.Mutex
	var timer *time.Timer
	end := time.Now().Add(passLife)
	mu.Lock()
	defer mu.Unlock()
	timer = panics.AfterFunc(interval, func() {
		if time.Now().After(end) || v.ping() != nil {
			return
		}
		mu.Lock()
		defer mu.Unlock()
		if timer != nil {
			_ = v.setDeadline(time.Now().Add(sshStallLimit)) // That of SSH cannot fail.
			timer.Reset(interval)
		}
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		timer.Stop()
		timer = nil
		v.spent = 0                    // The wait must not count against the push that follows.
		_ = v.setDeadline(time.Time{}) // One may have been set just as the read ended.
	}
}
