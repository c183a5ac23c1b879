package etcdgroup_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/test/knownbug"
)

func TestAMemberWhoseMemoryIsTakenBackLosesNoWrite(t *testing.T) {
	forgetAWrite(t, func(_ *story, forgetful, witness *grouptest.Node) func() {
		takeBack := forgetful.Creds.SnapshotForTest()
		heard := forgetful.Creds.CountAt(witness.Addr).Heard
		grouptest.Await(t, "the followers to talk", func() bool { return witness.Creds.CountAt(forgetful.Addr).Seen > heard+1 })
		return takeBack
	})
}

// A file stands in for the hypervisor's page.
func TestAMemberWhoseHypervisorTellsOfTheSnapshotNeedsNoWitness(t *testing.T) {
	forgetAWrite(t, func(s *story, forgetful, _ *grouptest.Node) func() {
		const counterOffset = 104
		page, err := os.Create(filepath.Join(t.TempDir(), "vmclock"))
		s.must(err)
		t.Cleanup(func() { page.Close() })
		s.must(page.Truncate(int64(os.Getpagesize())))
		s.must(forgetful.Creds.WatchGeneration(page.Name()))
		return func() {
			_, err := page.WriteAt([]byte{1}, counterOffset)
			s.must(err)
		}
	})
}

// The followers have not talked since the snapshot, so their counts show nothing.
func TestAMemberWhoseMemoryIsTakenBackUnseenLosesNoWrite(t *testing.T) {
	knownbug.Expect(t, "old-memory-passes-no-gate", "lacks an acknowledged write was elected")
	forgetAWrite(t, func(*story, *grouptest.Node, *grouptest.Node) func() { return func() {} })
}

// No test can take a process's memory back. So forgetAWrite sends the forgotten acknowledgement in the member's name, leaves the signs
// of a snapshot, and ends its links, as TLS would. The group is idle, and the two followers then exchange nothing but Raft's messages.
func forgetAWrite(t *testing.T, snapshot func(s *story, forgetful, witness *grouptest.Node) (takeBack func())) {
	t.Parallel()
	aQuietMoment(t, "a leader outlasted its write", func() bool {
		s := &story{Group: grouptest.Start(t, 3), t: t}
		s.catchUp(0, 1, 2)
		leader := s.Leader()
		forgetful, witness := (leader+1)%3, (leader+2)%3
		takeBack := snapshot(s, s.Nodes[forgetful], s.Nodes[witness])
		server, b, c := s.etcd(leader), s.etcd(forgetful), s.etcd(witness)
		from := uint64(b.MemberID())
		for _, n := range s.Nodes {
			n.Member.Deafen()
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		written := make(chan error, 1)
		go func() {
			_, err := server.Put(ctx, &pb.PutRequest{Key: key(0), Value: value(0)})
			written <- err
		}()
		for status := server.Raft.Status(); len(written) == 0; time.Sleep(time.Millisecond) {
			_, last := s.Nodes[leader].Member.Position()
			_ = server.Raft.Step(ctx, &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &from, To: &status.ID, Term: status.Term, Index: &last})
		}
		s.Stop(leader)
		if <-written != nil {
			return false
		}
		s.acked++
		t.Cleanup(s.Nodes[forgetful].Member.CutCalls())
		t.Cleanup(s.Nodes[witness].Member.CutCalls())
		takeBack()
		b.Transport.Resume()
		c.Transport.Resume()
		end := time.Now().Add(8 * timeouts.Election)
		grouptest.Await(t, "the member to notice", func() bool {
			if b.Leader() == b.MemberID() || c.Leader() == c.MemberID() {
				t.Fatal("a member that lacks an acknowledged write was elected")
			}
			select {
			case <-s.Nodes[forgetful].Creds.Forgotten():
				return time.Now().After(end)
			default:
				return false
			}
		})
		s.stop(forgetful, witness)
		s.launch(0, 1, 2)
		s.check(0, 1, 2)
		return true
	})
}
