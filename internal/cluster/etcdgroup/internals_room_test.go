package etcdgroup_test

import (
	"os"
	"os/exec"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/support/space/spacetest"
)

// moveDatabaseToSmallDisk returns a disk that the node does not measure, so that it has no warning when that fills.
func (s *story) moveDatabaseToSmallDisk(i int) string {
	disk, folder := spacetest.SmallDisk(s.t, 32), datadir.ToSnapDir(s.dir(i))
	s.Stop(i)
	s.must(exec.Command("cp", "-r", "--sparse=always", folder+"/.", disk).Run())
	s.must(os.RemoveAll(folder))
	s.must(os.Symlink(disk, folder))
	s.Restart(i)
	s.t.Cleanup(func() { s.Stop(i) })
	return disk
}

func TestADiskThatFillsAtOnceStopsItsMemberOnlyUntilThereIsRoom(t *testing.T) {
	for name, c := range map[string]struct{ defragment, snapshot bool }{
		"in a commit": {}, "after defragmenting": {defragment: true}, "in a snapshot": {snapshot: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, 3)
			disk, saved := s.moveDatabaseToSmallDisk(1), make(chan error, 1)
			server := s.Nodes[1].Member.Server()
			if c.defragment {
				s.must(server.Defragment())
			}
			saveSnapshot := server.PrepareSnapshot()
			free := spacetest.Fill(t, disk)
			if c.snapshot {
				go func() { saved <- saveSnapshot() }()
			} else {
				s.put([]byte("filler"), make([]byte, 1<<20))
				close(saved)
			}
			grouptest.Await(t, "the member to stop serving", func() bool { return s.Nodes[1].Member.Server() == nil })
			s.write(3)
			free()
			s.must(<-saved)
			s.check(1)
		})
	}
}
