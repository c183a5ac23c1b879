package keylock

import "testing"

func TestAKeyHasOneHolderAndItsWaitersWakeWhenItIsFree(t *testing.T) {
	var locks Locks[string]
	if _, ok := locks.TryLock("a"); !ok {
		t.Fatal("a free key was refused")
	}
	unlocked, ok := locks.TryLock("a")
	if ok {
		t.Fatal("a key was locked twice")
	}
	if _, ok := locks.TryLock("b"); !ok {
		t.Fatal("one key's lock kept out another key")
	}
	locks.Unlock("b")
	select {
	case <-unlocked:
		t.Fatal("a waiter woke while the key was locked")
	default:
	}
	locks.Unlock("a")
	<-unlocked
	if _, ok := locks.TryLock("a"); !ok {
		t.Fatal("an unlocked key was refused")
	}
}
