package etcdgroup_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/support/space"
	"coppice.dev/coppice/internal/support/space/spacetest"
)

func TestAGroupWhoseDisksAreAllShortOfRoomKeepsJustAQuorum(t *testing.T) {
	s := begin(t, 3)
	for i, n := range s.Nodes {
		disk := spacetest.SmallDisk(t, 96)
		s.Stop(i)
		s.must(exec.Command("cp", "-r", "--sparse=always", n.Dir+"/.", disk).Run())
		n.Dir = disk
		s.Restart(i)
		t.Cleanup(func() { s.Stop(i) })
	}
	for _, n := range s.Nodes {
		disk, err := space.Measure(n.Dir)
		s.must(err)
		s.must(os.WriteFile(filepath.Join(n.Dir, "filler"), make([]byte, disk.FreeBytes-28<<20), 0o600))
	}
	isOut := func(n *grouptest.Node) bool { return n.Member.Server() == nil }
	grouptest.Await(t, "a member to step out", func() bool { return slices.ContainsFunc(s.Nodes, isOut) })
	s.write(3)

	leader := s.Leader()
	s.Stop(leader)
	s.Launch(leader)
	s.write(3)

	for _, n := range s.Nodes {
		s.must(os.Remove(filepath.Join(n.Dir, "filler")))
	}
	s.catchUp(0, 1, 2)
	s.check(0, 1, 2)
}
