// Package keylock is a lock for each of any number of keys. It keeps nothing for a key that is not locked.
//
// There is no queue. Whoever finds a key locked is told when that holder lets go, and then decides afresh,
// since the holder has usually done the work or made it pointless.
package keylock

import "sync"

// Locks is a set of locks. The zero value has none held, and is safe for concurrent use.
type Locks[K comparable] struct {
	// held maps each locked key to the channel that Unlock closes.
	held sync.Map
}

// TryLock locks a key unless it is locked already, and reports whether it did. Either way, the channel
// is closed when the key is next unlocked.
func (l *Locks[K]) TryLock(key K) (unlocked <-chan struct{}, ok bool) {
	holder, busy := l.held.LoadOrStore(key, make(chan struct{}))
	return holder.(chan struct{}), !busy
}

// Unlock unlocks a key that the caller has locked, and wakes everyone who waits for it.
func (l *Locks[K]) Unlock(key K) {
	holder, _ := l.held.LoadAndDelete(key)
	close(holder.(chan struct{}))
}
