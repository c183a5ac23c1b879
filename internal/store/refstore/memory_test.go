package refstore_test

import (
	"testing"

	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/storetest"
)

func TestMemoryKeepsTheContract(t *testing.T) {
	store := refstore.NewMemory()
	store.Labeler, store.Holder, store.Roots = storetest.Labeler, storetest.Holder, new(storetest.Roots)
	storetest.Run(t, store, 1)
}

func TestTheNamesGitTriesShareASlot(t *testing.T) {
	slot := func(name string) any { return refstore.Key{Kind: refstore.KindRef, Repo: 7, Name: name}.Slot() }
	for _, name := range []string{
		"refs/a/b", "refs/tags/a/b", "refs/heads/a/b", "refs/remotes/a/b", "refs/remotes/a/b/HEAD", "refs/heads/a/b\x00hold",
	} {
		if slot(name) != slot("a/b") {
			t.Errorf("%q is in slot %d, and a/b in %d", name, slot(name), slot("a/b"))
		}
	}
}

func TestMemoryKeepsTheContractOfAFeed(t *testing.T) {
	store, follower := refstore.NewMemory(), new(storetest.Follower)
	store.Consume(follower.Consumer())
	storetest.RunFeed(t, store, follower)
}
