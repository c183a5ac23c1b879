package catalog

import (
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/support/background"
)

const (
	// maxUnstoredChanges is how many may wait for the disk. Past that, the cache is to be rewritten instead.
	maxUnstoredChanges = 64
	diskCheckInterval  = 250 * time.Millisecond
)

// onDisk queues work on the cache. It runs in order and with no lock held, so a disk that hangs keeps no one from
// following the catalog. The caller holds f.applying.
func (f *follower) onDisk(work func()) {
	earlier, done := f.diskDone, make(chan struct{})
	f.diskDone = done
	go func() {
		defer close(done)
		if earlier != nil {
			<-earlier
		}
		work()
	}()
}

// awaitDisk waits for the work that has been queued so far, unless the disk has failed.
func (f *follower) awaitDisk(ctx context.Context) {
	f.applying.Lock()
	done := f.diskDone
	f.applying.Unlock()
	for done != nil && (f.diskFailed == nil || !f.diskFailed()) {
		select {
		case <-done:
			return
		case <-ctx.Done():
			return
		case <-time.After(diskCheckInterval):
		}
	}
}

// store queues a change that the replica has just applied. The caller holds f.applying.
func (f *follower) store(c change) {
	if f.unstored == nil {
		f.onDisk(f.writeUnstored)
	}
	f.unstored = append(f.unstored, c)
	if len(f.unstored) > maxUnstoredChanges {
		f.unstored = []change{{Whole: true}}
	}
}

func (f *follower) writeUnstored() {
	f.applying.Lock()
	changes := f.unstored
	f.unstored = nil
	if !f.cache.takesChanges() || slices.ContainsFunc(changes, func(c change) bool { return c.Whole }) {
		changes = []change{f.replica.whole()}
	}
	f.applying.Unlock()
	err := f.undone.save()
	if err == nil {
		err = f.cache.record(changes)
	} else {
		f.cache.close() // It has missed these changes.
	}
	background.Note(context.Background(), "cache_catalog", err)
}

func (f *follower) closeCache() {
	f.applying.Lock()
	f.onDisk(f.cache.close)
	f.applying.Unlock()
	f.awaitDisk(context.Background())
}
