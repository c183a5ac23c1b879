package etcdgroup_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/test/knownbug"
)

// requireNamed waits until a node has set a disk aside, which must list a write, and none that the group has.
func (s *story) requireNamed(i int, last string) {
	s.t.Helper()
	n, held := s.Nodes[i], etcdgroup.Write{Name: string(key(2))}
	grouptest.Await(s.t, "the node to serve or leave", func() bool { return n.Member.Server() != nil || n.Host.Member(s.ID) == nil })
	listed := n.Host.LostWrites(n.Host.Unconfirmed())
	if len(listed) != 1 {
		s.t.Fatalf("it has set aside %v", listed)
	}
	for folder, lost := range listed {
		_, err := os.Stat(datadir.ToWALDir(filepath.Join(n.Dir, folder)))
		if err != nil || !slices.Contains(lost.Writes, etcdgroup.Write{Name: last}) || slices.Contains(lost.Writes, held) {
			s.t.Errorf("%s lists %+v: %v", folder, lost, err)
		}
	}
}

// Node 2's log ends in a write that it does not know to be committed. Nothing shows whether an old disk once acknowledged it.
func TestAWriteThatAJumpHasPassedOverIsSetAsideAndNamed(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*story){
		"a leader admits it":         func(*story) {},
		"the log has been compacted": (*story).outrunTheLog,
		"it has been replaced":       func(s *story) { s.replaceForGood(2) },
		"the group has no leader":    func(s *story) { s.stop(0, 1); s.launch(0, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, 3)
			s.catchUp(0, 1, 2)
			s.stop(2, 0, 1)
			s.must(etcdgroup.AppendWrite(s.dir(2), "last", s.dir(0), s.dir(1)))
			s.launch(0, 1)
			s.resume(0, 2)
			s.write(2)
			meanwhile(s)
			s.Launch(2)
			s.requireNamed(2, "last")
			s.check(0, 1)
		})
	}
}

func TestAResumeOnAnOldDiskKeepsTheLastWrite(t *testing.T) {
	knownbug.Expect(t, "resume-loses-a-last-push", "the last write is not served")
	s := begin(t, 3)
	s.catchUp(0, 1, 2)
	s.stop(2, 0, 1)
	s.must(etcdgroup.AppendWrite(s.dir(2), "last", s.dir(0), s.dir(1))) // Node 0 acknowledged it too, before its disk was put back.
	s.launch(0, 1)
	s.resume(0, 2)
	s.write(1)
	s.Restart(2)
	reply, err := s.Nodes[2].Member.Server().Range(t.Context(), &pb.RangeRequest{Key: []byte("last"), Serializable: true})
	if s.must(err); len(reply.Kvs) == 0 {
		t.Error("the last write is not served, though its holder is back")
	}
}

// The holder leads, and is cut off with a write that no one else has. It passes no gate before the resumed group's leader calls.
func TestAMemberThatRanThroughAResumeSetsItsTailAside(t *testing.T) {
	s := begin(t, 3)
	s.catchUp(0, 1, 2)
	holder := s.Leader()
	pair := []int{(holder + 1) % 3, (holder + 2) % 3}
	cutOff, member := s.etcd(holder), s.Nodes[holder].Member
	member.Deafen()
	s.must(member.AppendAsLeader(t.Context(), "last"))
	s.Nodes[holder].Host.DelayReports(func() { time.Sleep(timeouts.LastChance + timeouts.Probe) })
	t.Cleanup(member.CutCalls())
	s.stop(pair...)
	s.launch(pair...)
	s.resume(pair[0], holder)
	s.write(2)
	cutOff.Transport.Resume()
	grouptest.Await(t, "the member to stop", func() bool { return !member.Runs() })
	s.Restart(holder)
	s.requireNamed(holder, "last")
}

// The whole group is restored, and goes on. Then node 2 gets a disk from the undone future, whose term is the latest.
func TestADiskFromAnUndoneFutureWinsNoElection(t *testing.T) {
	s := begin(t, 3)
	all := []int{0, 1, 2}
	restart := func() { s.stop(all...); s.launch(all...); s.catchUp(all...) }
	s.catchUp(all...)
	s.stop(all...)
	restores := []func(){s.copyDisk(0), s.copyDisk(1), s.copyDisk(2)}
	s.launch(all...)
	for s.catchUp(all...); s.etcd(0).Raft.Status().GetTerm() < 10; {
		restart()
	}
	s.put([]byte("undone"), nil)
	s.catchUp(2)
	s.stop(all...)
	undo := s.copyDisk(2)
	for _, restore := range restores {
		restore()
	}
	s.launch(all...)
	s.write(40)
	s.catchUp(all...)
	s.stop(all...)
	undo()
	s.launch(all...)
	s.check(all...)
	s.requireNamed(2, "undone")
}
