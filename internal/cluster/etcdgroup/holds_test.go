package etcdgroup_test

import (
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/cluster/rpc"
)

func (s *story) putOrphan() {
	s.t.Helper()
	grouptest.Await(s.t, "a write", func() bool { return putWith(s.Nodes[s.Leader()], "orphan", 10*time.Second) == nil })
}

// The follower's disk is the only one left that has the last write, and it does not know the entry before that to be committed.
func TestAWriteOutlivesACrashJustAsAnEarlierSideloadIsDeleted(t *testing.T) {
	s := begin(t, 3)
	s.TrustDisks()
	s.Stop(0)
	leader := s.Leader()
	follower := 3 - leader
	s.AwaitServing(follower)
	s.Nodes[leader].Member.TellOfNoCommit()
	s.putOrphan()
	s.write(1)
	s.Sweep(follower, "orphan")
	s.stop(follower, leader)
	s.launch(0, follower)
	s.check(0, follower)
}

func TestASideloadIsHeldFromBeforeItsMemberStartsUntilItsEntryIsKnownToBeCommitted(t *testing.T) {
	s := begin(t, 3)
	s.stop(0, 1, 2)
	n := s.Nodes[1]
	s.must(etcdgroup.AppendUncommitted(s.dir(1), s.dir(1), "orphan"))
	n.Sideloads.Store("orphan", []byte(blob))

	server := rpc.NewServer(n.Creds)
	unstarted, err := etcdgroup.NewHost(n.Dir, n.Addr, n.Creds, server, n.Client)
	s.must(err)
	isHeld, err := unstarted.Held()
	unstarted.Close()
	server.Close()
	s.must(err)
	if !isHeld("orphan") || isHeld("another") {
		t.Error("a node that has yet to start its member does not hold just what the log names")
	}
	if s.launchAlone(1); s.Sweep(1, "orphan") {
		t.Error("a member that waits to rejoin does not hold it")
	}
	s.launch(0, 2)
	grouptest.Await(t, "it to be let go", func() bool { s.write(1); return s.Sweep(1, "orphan") })
}

func TestAProposerHoldsItsSideloadUntilALaterWrite(t *testing.T) {
	s := begin(t, 1)
	s.Nodes[0].Sideloads.BeforeKeep.Store(new(func() error {
		if isHeld, err := s.Nodes[0].Host.Held(); err != nil || !isHeld("orphan") {
			t.Errorf("it is kept before it is held: %v", err)
		}
		return nil
	}))
	// etcd makes a few writes of its own as it starts, and those count as later ones.
	grouptest.Await(t, "it to be held after its write", func() bool { s.putOrphan(); return !s.Sweep(0, "orphan") })
	grouptest.Await(t, "it to be let go", func() bool { s.write(1); return s.Sweep(0, "orphan") })
}
