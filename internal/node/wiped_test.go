package node

import (
	"errors"
	"os"
	"testing"
)

func TestOnlyThePackStoreOfTheLastRunCountsAsIntact(t *testing.T) {
	n := &node{cfg: &Config{Dir: t.TempDir()}, sideloads: newSideloads()}
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	run := func(with string, wiped bool) {
		t.Helper()
		must(n.noteWiped(), n.stampPacks(), n.noteRebuilt())
		if n.wiped != wiped {
			t.Errorf("with %s, that it is wiped is %t", with, n.wiped)
		}
	}
	packs, other, aside := n.path("packs"), n.path("other"), n.path("aside")
	exchange := func() { must(os.Rename(packs, aside), os.Rename(other, packs), os.Rename(aside, other)) }

	must(os.MkdirAll(n.path("packs/segments"), 0o700), os.Mkdir(other, 0o700))
	run("an older release's store", false)
	run("the same store", false)
	exchange()
	run("an empty mount point", true)
	exchange()
	run("the disk that missed a run", true)
	run("that disk again", false)
	exchange()
	run("what was left under the mount point", true)

	must(os.RemoveAll(other), os.CopyFS(other, os.DirFS(packs)))
	exchange()
	run("a fresh copy", false)
	exchange()
	run("the original of that copy", true)

	must(os.Mkdir(n.path(nodeStamp+".new"), 0o700))
	for range 3 {
		run("a stamp that reaches only the store", false)
	}
}
