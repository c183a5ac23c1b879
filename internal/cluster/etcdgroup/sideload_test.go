package etcdgroup_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
)

const blob = "the bytes of a pack"

// putWith writes a key through one member, with a sideload of the same name.
func putWith(n *grouptest.Node, key string, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	server := n.Member.Server()
	if server == nil {
		return errors.New("not serving")
	}
	write := &etcdgroup.PlainTxn{Then: []etcdgroup.Op{{Key: []byte(key)}}}
	_, err := server.Commit(ctx, write, []etcdgroup.Sideload{{Name: key, Data: []byte(blob)}})
	return err
}

// checkSideloaded waits for a later write, and requires that a key be absent or have its sideload on a quorum.
func checkSideloaded(t *testing.T, g *grouptest.Group, key string) (written bool) {
	t.Helper()
	grouptest.Await(t, "a write and a read", func() bool {
		leader := g.Nodes[g.Leader()]
		server := leader.Member.Server()
		if putWith(leader, "later", time.Second) != nil || server == nil {
			return false
		}
		found, err := server.Range(t.Context(), &pb.RangeRequest{Key: []byte(key)})
		written = len(found.GetKvs()) > 0
		return err == nil
	})
	if copies := g.Copies(key, blob); written && copies < 2 {
		t.Errorf("the write was applied with %d copies of its sideload", copies)
	}
	return written
}

func TestAnEntryWaitsForAQuorumOfItsSideload(t *testing.T) {
	t.Parallel()
	g := grouptest.Start(t, 3)
	leader, slow := g.Leader(), make(chan struct{})
	release := sync.OnceFunc(func() { close(slow) })
	defer release()
	for i, n := range g.Nodes {
		if i != leader {
			n.Sideloads.BeforeKeep.Store(new(func() error { <-slow; return nil }))
		}
	}
	if putWith(g.Nodes[leader], "x", 200*time.Millisecond) == nil {
		t.Error("the write was applied with one copy of its sideload")
	}
	release()
	checkSideloaded(t, g, "x")
	_ = putWith(g.Nodes[(g.Leader()+1)%3], "through a follower", 200*time.Millisecond)
	checkSideloaded(t, g, "through a follower")
}

func TestAnEntryThatIsSentAgainBringsItsSideload(t *testing.T) {
	t.Parallel()
	g := grouptest.Start(t, 3)
	g.Stop(0) // So only the member with the longer log can lead.
	leader := g.Leader()
	var follower types.ID
	grouptest.Await(t, "a follower", func() bool {
		if server := g.Nodes[3-leader].Member.Server(); server != nil {
			follower = types.ID(server.ID())
		}
		return follower != 0
	})
	transport := g.Nodes[leader].Member.Server().InternalsForTest().Transport
	transport.CutPeer(follower)
	_ = putWith(g.Nodes[leader], "x", 100*time.Millisecond)
	transport.MendPeer(follower)
	t.Log("written:", checkSideloaded(t, g, "x"))
}

func TestAnEntryIsSentAgainWithoutASideloadThatHasBeenDeleted(t *testing.T) {
	t.Parallel()
	g := grouptest.Start(t, 3)
	g.Stop(0) // So a member that stopped could not start again.
	leader := g.Leader()
	g.AwaitServing(leader)
	g.AwaitServing(3 - leader)
	server, follower := g.Nodes[leader].Member.Server(), types.ID(g.Nodes[3-leader].Member.Server().ID())
	transport := server.InternalsForTest().Transport
	transport.CutPeer(follower)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	write := &etcdgroup.PlainTxn{Then: []etcdgroup.Op{{Key: []byte("x")}}}
	sideloads := []etcdgroup.Sideload{{Name: "orphan", Data: []byte(blob)}, {Name: "x", Data: []byte(blob)}}
	_, _ = server.Commit(ctx, write, sideloads)
	grouptest.Await(t, "the leader's copies", func() bool { return g.Copies("x", blob) > 0 })
	g.Nodes[leader].Sideloads.Delete("orphan")
	transport.MendPeer(follower)
	t.Log("written:", checkSideloaded(t, g, "x"))
}

func TestAMemberThatCannotKeepASideloadDropsItsEntryAndRejoins(t *testing.T) {
	t.Parallel()
	g := grouptest.Start(t, 3)
	for _, n := range g.Nodes {
		n.Sideloads.BeforeKeep.Store(new(func() error {
			time.Sleep(200 * time.Millisecond) // The log comes first.
			return errors.New("no space left")
		}))
	}
	if putWith(g.Nodes[g.Leader()], "x", time.Second) == nil {
		t.Error("the write was applied with no copy of its sideload")
	}
	for _, n := range g.Nodes {
		n.Sideloads.BeforeKeep.Store(nil)
	}
	checkSideloaded(t, g, "x")
	for i := range g.Nodes {
		g.AwaitServing(i)
	}
}

func TestAMemberThatLagsGetsTheSideloadsOfCommittedEntries(t *testing.T) {
	t.Parallel()
	g := grouptest.Start(t, 3)
	leader := g.Leader()
	lagging := (leader + 1) % 3
	g.AwaitServing(lagging)
	follower := types.ID(g.Nodes[lagging].Member.Server().ID())
	transport := g.Nodes[leader].Member.Server().InternalsForTest().Transport
	transport.CutPeer(follower)
	_ = putWith(g.Nodes[leader], "x", 10*time.Second) // It is lost if the leader has changed.
	transport.MendPeer(follower)
	if checkSideloaded(t, g, "x") {
		grouptest.Await(t, "the third copy", func() bool { return g.Copies("x", blob) == 3 })
	}
}

func TestATrustedMemberThatHasLostItsSideloadsWaitsForTheOthers(t *testing.T) {
	s := begin(t, 3)
	s.TrustDisks()
	s.Stop(0)
	leader := s.Leader()
	follower := 3 - leader
	s.AwaitServing(follower)
	s.Nodes[leader].Member.TellOfNoCommit()
	s.must(putWith(s.Nodes[leader], "x", time.Minute))
	s.stop(follower, leader)
	s.Nodes[follower].Sideloads.Lose()
	s.launch(0, follower)
	grouptest.Await(t, "it to wait for the absent member", func() bool {
		if s.Nodes[follower].Member.Server() != nil {
			t.Fatalf("the group has resumed, and has the write: %t", checkSideloaded(t, s.Group, "x"))
		}
		return strings.Contains(s.reports(follower)[s.Nodes[follower].Addr].Problem, "waiting to hear from "+s.Nodes[leader].Addr) &&
			s.reports(0)[s.Nodes[0].Addr].Phase == etcdgroup.CatchingUp
	})
	s.Launch(leader)
	if !checkSideloaded(t, s.Group, "x") {
		t.Error("an acknowledged write is lost")
	}
}

func TestAWriteOutlivesTheLossOfEveryCopyOfItsSideload(t *testing.T) {
	s := begin(t, 3)
	s.Stop(0)
	leader := s.Leader()
	s.AwaitServing(3 - leader)
	s.must(putWith(s.Nodes[leader], "before", time.Minute))
	s.stop(3-leader, leader)
	var remounts []func()
	for _, i := range []int{1, 2} { // They are left as by a power cut, just after they acknowledged the write.
		s.must(etcdgroup.AppendUncommitted(s.dir(i), s.dir(leader), "x"))
		s.Nodes[i].Sideloads.Store("x", []byte(blob))
		remounts = append(remounts, s.Nodes[i].Sideloads.Lose())
	}
	s.launch(0, 1, 2)
	s.check(0, 1, 2)
	for _, remount := range remounts {
		remount()
	}
	if !checkSideloaded(t, s.Group, "x") {
		t.Error("an acknowledged write is lost")
	}
}

func TestOneLostStoreCommitsNoWriteWithoutItsSideload(t *testing.T) {
	s := begin(t, 3)
	leader := s.Leader()
	s.stop((leader+1)%3, (leader+2)%3, leader)
	s.must(etcdgroup.AppendUncommitted(s.dir(leader), s.dir(leader), "x"))
	s.Nodes[leader].Sideloads.Lose()
	s.launch(0, 1, 2)
	s.check(0, 1, 2)
	checkSideloaded(t, s.Group, "x")
}
