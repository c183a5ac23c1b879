package etcdgroup_test

import (
	"fmt"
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

func (s *story) moveToSmallDisks(mib int) {
	for i, n := range s.Nodes {
		disk := spacetest.SmallDisk(s.t, mib)
		s.Stop(i)
		s.must(exec.Command("cp", "-r", "--sparse=always", n.Dir+"/.", disk).Run())
		n.Dir = disk
		s.Restart(i)
		s.t.Cleanup(func() { s.Stop(i) })
	}
}

// leaveFree has another program take the rest of each small disk.
func (s *story) leaveFree(bytes int64) {
	for _, n := range s.Nodes {
		disk, err := space.Measure(n.Dir)
		s.must(err)
		filler, err := os.OpenFile(filepath.Join(n.Dir, "filler"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		s.must(err)
		_, _ = filler.Write(make([]byte, max(0, disk.FreeBytes-bytes))) // A member may have taken some meanwhile.
		s.must(filler.Close())
	}
}

func TestAGroupWhoseDisksHaveNoRoomAtAllGoesOnAndStartsAgainWithLittle(t *testing.T) {
	for _, size := range []int{1, 3} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			s, all := begin(t, size), []int{0, 1, 2}[:size]
			s.moveToSmallDisks(128)
			s.leaveFree(0)
			s.put([]byte("filler"), make([]byte, 1<<20))
			s.write(3)

			s.stop(all...)
			s.leaveFree(2 << 20)
			s.launch(all...)
			s.write(3)

			for _, n := range s.Nodes {
				s.must(os.Remove(filepath.Join(n.Dir, "filler")))
			}
			s.catchUp(all...)
			s.check(all...)
			grouptest.Await(t, "the next file of the log to have its room again", func() bool {
				spare, err := os.Stat(filepath.Join(s.dir(0), "member", "wal", "0.tmp"))
				return err == nil && spare.Size() == etcdgroup.WALSegmentBytes
			})
		})
	}
}

func TestAStartThatFindsNoRoomForItsCommitsIsOnlyPutOff(t *testing.T) {
	s := begin(t, 1)
	s.write(3)
	disk := s.moveDatabaseToSmallDisk(0)
	s.Stop(0)
	s.must(etcdgroup.CompactDatabase(s.dir(0))) // So that it has no free pages.
	free := spacetest.Fill(t, disk)
	s.Launch(0)
	grouptest.Await(t, "the member to try", s.Nodes[0].Member.HasSteppedOut)
	free()
	s.check(0)
}

func TestAGroupWhoseDisksAreAllShortOfRoomKeepsJustAQuorum(t *testing.T) {
	s := begin(t, 3)
	s.moveToSmallDisks(96)
	s.leaveFree(28 << 20)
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
