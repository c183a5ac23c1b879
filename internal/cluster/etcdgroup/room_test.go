package etcdgroup_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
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

func TestMembersThatShareAShortDiskDoNotAllComeBackForTheRoomThatTheyFreed(t *testing.T) {
	s := begin(t, 3)
	n, disk := s.Nodes[2], spacetest.SmallDisk(t, 160)
	s.Stop(2)
	s.must(exec.Command("cp", "-r", "--sparse=always", n.Dir+"/.", disk).Run())
	n.Dir = disk
	s.Restart(2)
	t.Cleanup(func() { s.Stop(2) })
	plan := s.Plan()
	plan.MayFound = true
	s.SetPlan(plan)
	var second []*etcdgroup.Member
	for _, n := range s.Nodes {
		second = append(second, n.Host.Run(s.ID+1))
	}
	isOut := func(m *etcdgroup.Member) bool { return m.Server() == nil }
	grouptest.Await(t, "a second group", func() bool { return !slices.ContainsFunc(second, isOut) })

	free := func() int64 {
		measured, err := space.Measure(disk)
		s.must(err)
		return int64(measured.FreeBytes)
	}
	s.must(os.WriteFile(filepath.Join(disk, "brief"), make([]byte, 16<<20), 0o600))
	s.must(os.WriteFile(filepath.Join(disk, "filler"), make([]byte, free()-24<<20), 0o600))
	grouptest.Await(t, "both members to step out", func() bool { return isOut(n.Member) && isOut(second[2]) && free() > 48<<20 })
	s.must(os.Remove(filepath.Join(disk, "brief")))

	s.AwaitServing(2) // There is room for one.
	runs := map[*etcdgroup.Server]bool{}
	for range 400 {
		runs[n.Member.Server()], runs[second[2].Server()] = true, true
		time.Sleep(10 * time.Millisecond)
	}
	delete(runs, nil)
	if len(runs) > 3 {
		t.Errorf("the members came back %d times", len(runs))
	}
}

func TestAMemberThatStepsOutBeforeItHasComparedItsDataKeepsIt(t *testing.T) {
	s := begin(t, 3)
	s.write(3)
	s.catchUp(0, 1, 2)
	s.Stop(2)
	s.Nodes[0].Host.RefuseDigests()
	s.Nodes[1].Host.RefuseDigests()
	witness := filepath.Join(s.dir(2), "witness")
	s.must(os.WriteFile(witness, nil, 0o600))
	runs := func() bool { return s.Nodes[2].Member.Runs() }

	s.Launch(2)
	grouptest.Await(t, "the member to start", runs)
	s.Nodes[2].Host.FillDisk()
	grouptest.Await(t, "the member to step out", func() bool { return !runs() })
	s.Stop(2)
	s.Launch(2)
	grouptest.Await(t, "the member to start again", runs)
	if _, err := os.Stat(witness); err != nil {
		t.Errorf("its data was discarded: %v", err)
	}
}
