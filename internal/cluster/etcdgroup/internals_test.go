package etcdgroup_test

// Each of these fails if a new etcd changes something that the files internals*.go assume.

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
)

func panics(do func()) (panicked bool) {
	defer func() { panicked = recover() != nil }()
	do()
	return false
}

func TestAFieldOfEtcdsThatIsRenamedOrRetypedIsRefused(t *testing.T) {
	if !panics(func() { etcdgroup.RaftField[raft.Node]("renamed") }) {
		t.Error("a missing field was accepted")
	}
	if !panics(func() { etcdgroup.RaftField[raft.Storage]("raftStorage") }) {
		t.Error("a pointer was taken for an interface")
	}
}

func TestRaftHearsNothingBeforeTheGuardIsPosted(t *testing.T) {
	s := begin(t, 3)
	i := (s.Leader() + 1) % 3
	s.Stop(i)
	leader, err := s.Nodes[i].Member.PauseBeforeGuard(func() { time.Sleep(time.Second) })
	s.must(err)
	if leader != raft.None {
		t.Error("a leader's message has reached Raft, whatever the watermark says")
	}
}

func TestRaftTrustsAHeartbeatsCommitIndexButNeverLowersItsOwn(t *testing.T) {
	log := raft.NewMemoryStorage()
	err := log.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(uint64(5)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2}},
	}})
	if err != nil {
		t.Fatal(err)
	}
	follower, err := raft.NewRawNode(&raft.Config{ID: 1, ElectionTick: 2, HeartbeatTick: 1, MaxInflightMsgs: 1, Storage: log})
	if err != nil {
		t.Fatal(err)
	}
	heartbeat := func(commit uint64) {
		follower.Step(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(1)), Commit: &commit,
		})
	}
	heartbeat(0)
	if status := follower.Status(); status.GetCommit() != 5 || status.Lead != 2 {
		t.Errorf("after a heartbeat that commits nothing: %v", status)
	}
	if !panics(func() { heartbeat(6) }) {
		t.Error("Raft now survives a commit index beyond its log, so staleAckGuard must be thought through again")
	}
}

func TestRaftsTermRisesWithAnElectionAndEtcdsOnlyWithAnAppliedEntry(t *testing.T) {
	s := begin(t, 3)
	leader := s.Leader()
	stalled, successor := (leader+1)%3, s.etcd((leader+2)%3)
	server, etcd := s.Nodes[stalled].Member.Server(), s.etcd(stalled)
	applying := etcd.Backend().BatchTx()
	applying.Lock()
	defer applying.Unlock()
	grouptest.Await(t, "a write for the follower to be stuck at", func() bool {
		_, err := successor.Put(t.Context(), &pb.PutRequest{Key: []byte("stuck")})
		return err == nil
	})
	before := successor.Raft.Status().GetTerm()
	grouptest.Await(t, "the follower to speak in a later term", func() bool {
		transferee := successor
		if successor.Leader() == successor.MemberID() {
			transferee = s.etcd(leader)
		}
		transferee.Raft.TransferLeadership(t.Context(), transferee.Lead(), uint64(transferee.MemberID()))
		return server.Term() > before
	})
	if applied := etcd.Term(); applied > before {
		t.Errorf("etcd's term is %d, though it has applied nothing after term %d", applied, before)
	}
}

func TestOnlyALeaderOfASimpleMajorityThatHasCommittedInItsTermKnowsWhatIsCommitted(t *testing.T) {
	var leader raft.Status
	leader.HardState, leader.RaftState = &raftpb.HardState{Term: new(uint64(5))}, raft.StateLeader
	follower, joint := leader, leader
	follower.RaftState = raft.StateFollower
	joint.Config.Voters[1] = map[uint64]struct{}{1: {}}
	knows := etcdgroup.KnowsCommitted
	if !knows(leader, 5) || knows(leader, 4) || knows(follower, 5) || knows(joint, 5) {
		t.Errorf("a leader: %v; a new one: %v; a follower: %v; one of two majorities: %v",
			knows(leader, 5), knows(leader, 4), knows(follower, 5), knows(joint, 5))
	}
}

func TestChangesComeOnceAndInOrderWhereverEtcdKeepsThem(t *testing.T) {
	s := begin(t, 1)
	server := s.Nodes[0].Member.Server()
	read := func(since int64) (changes []string, err error) {
		tx := server.Read(etcdgroup.Lengthy)
		defer tx.End()
		err = server.Changes(tx, since, tx.Revision(), func(c etcdgroup.Change) error {
			changes = append(changes, fmt.Sprintf("%d.%d %s=%s %v", c.Revision, c.Number, c.Key, c.Value, c.Deleted))
			return nil
		})
		return changes, err
	}
	// etcd moves changes from its buffer to its database while they are read.
	var committing sync.WaitGroup
	defer committing.Wait()
	since, want := s.etcd(0).KV().Rev(), []string(nil)
	for n := range 30 {
		reply, err := server.Txn(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{
			{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key(n + 3), Value: value(n)}}},
			{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key(n + 2)}}},
		}})
		s.must(err)
		rev := reply.Header.Revision
		want = append(want, fmt.Sprintf("%d.0 %s=%s false", rev, key(n+3), value(n)), fmt.Sprintf("%d.1 %s= true", rev, key(n+2)))
		if n%3 == 0 {
			committing.Go(s.etcd(0).Backend().ForceCommit)
		}
		if got, err := read(since); err != nil || !slices.Equal(got, want) {
			t.Fatalf("read %q (%v), want %q", got, err, want)
		}
	}

	// For a moment after a commit the latest changes are in both, which this arranges.
	backend := s.etcd(0).Backend()
	backend.ForceCommit()
	tx := backend.BatchTx()
	tx.LockOutsideApply()
	places, stored := tx.UnsafeRange(etcdgroup.ChangesBucket, []byte{0}, []byte{0xff}, 0)
	for i := len(places) - 2; i < len(places); i++ {
		tx.UnsafeSeqPut(etcdgroup.ChangesBucket, slices.Clone(places[i]), slices.Clone(stored[i]))
	}
	tx.Unlock()
	if got, err := read(since); err != nil || !slices.Equal(got, want) {
		t.Fatalf("with two changes in both places, read %q (%v), want %q", got, err, want)
	}

	s.must(server.Compact(t.Context(), since+1))
	if _, err := read(since); !errors.Is(err, etcdgroup.ErrCompacted) {
		t.Errorf("reading compacted changes: %v", err)
	}
}

// A restore waits for every transaction, so no transaction may wait for it.
func TestChangesAreRefusedWhileACopyIsPutInPlace(t *testing.T) {
	s := begin(t, 3)
	i := (s.Leader() + 1) % 3
	server, follower := s.Nodes[i].Member.Server(), s.etcd(i)
	s.awaitApplied(i)
	follower.PauseSending()
	s.outrunTheLog()

	tx := server.Read(etcdgroup.Lengthy)
	defer tx.End()
	follower.ResumeSending()
	refused := make(chan struct{})
	go func() {
		defer close(refused)
		for server.Changes(tx, 1, tx.Revision(), func(etcdgroup.Change) error { return nil }) == nil && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}()
	select {
	case <-refused:
	case <-time.After(time.Minute):
		t.Error("the changes were not refused")
	}
}

// etcd makes a new applier with each copy, and that one would end the process over a sealed entry.
func TestTransactionsAreAppliedAfterACopyIsPutInPlace(t *testing.T) {
	s := begin(t, 3)
	i := (s.Leader() + 1) % 3
	follower := s.etcd(i)
	follower.PauseSending()
	s.outrunTheLog()
	follower.ResumeSending()
	s.awaitApplied(i)
	s.apply(putting(string(key(s.acked)), string(value(s.acked))))
	s.acked++
	s.awaitApplied(i)
	s.check(i)
}

func TestAStoppedMembersFilesSayWhatItsServerDid(t *testing.T) {
	s := begin(t, 1)
	committed := s.Nodes[0].Member.Server().CommitIndex()
	var running etcdgroup.Progress
	grouptest.Await(t, "a report with every committed entry", func() bool {
		running = s.reports(0)[s.Nodes[0].Addr].Progress
		return running.Last.Index >= committed
	})
	s.Stop(0)
	stopped, err := etcdgroup.Inspect(s.dir(0))
	s.must(err)
	// etcd may write entries of its own at any time, so the files may be further on.
	if stopped.MemberID != running.MemberID || stopped.Term != running.Term || !slices.Equal(stopped.Members, running.Members) ||
		stopped.Last.Index < running.Last.Index || stopped.Last.Term != running.Last.Term ||
		stopped.Applied < uint64(s.acked) {
		t.Errorf("its files say %+v; it had said %+v, with %d entries committed", stopped, running, committed)
	}
	segments, _ := filepath.Glob(filepath.Join(datadir.ToWALDir(s.dir(0)), "*.wal"))
	segment, err := os.Stat(segments[0])
	s.must(err)
	if segment.Size() != etcdgroup.WALSegmentBytes {
		t.Errorf("a segment of the log takes %d bytes", segment.Size())
	}
}

func TestARecoveryKeepsAnUncommittedEntryAndRaisesTheTerm(t *testing.T) {
	s := begin(t, 3)
	leader := s.Leader()
	s.stop((leader+1)%3, (leader+2)%3, leader)

	// The survivor had logged a write, and never heard that the others committed it.
	logged, err := etcdgroup.Inspect(s.dir(leader))
	s.must(err)
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(s.dir(leader)))
	s.must(err)
	log, err := wal.Open(zap.NewNop(), datadir.ToWALDir(s.dir(leader)), snapshots[len(snapshots)-1])
	s.must(err)
	_, state, _, err := log.ReadAll()
	s.must(err)
	write, err := proto.Marshal(&pb.InternalRaftRequest{
		Header: &pb.RequestHeader{ID: 1}, Put: &pb.PutRequest{Key: key(s.acked), Value: value(s.acked)},
	})
	s.must(err)
	s.must(log.Save(state, []*raftpb.Entry{{Term: &logged.Term, Index: new(logged.Last.Index + 1), Data: write}}))
	s.must(log.Close())
	s.acked++

	s.launchAlone(leader)
	now := time.Now()
	_, err = etcdgroup.RecoverAt(t.Context(), s.Nodes[leader].Client, s.ID, s.Plan().Addrs(), "", now)
	s.must(err)
	s.check(leader)
	s.write(1)
	if epoch := s.Nodes[leader].Member.Server().RecoveryEpoch(); epoch != uint64(now.Unix()) {
		t.Errorf("the recovery epoch is %d", epoch)
	}
}

// A request may have found the member running just before it stopped.
func TestAStoppedMemberIsAskedForItsVersion(t *testing.T) {
	s := begin(t, 1)
	handler := s.Nodes[0].Member.PeerHandler()
	for _, want := range []int{http.StatusOK, http.StatusServiceUnavailable} {
		answer := httptest.NewRecorder()
		handler.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/version", nil))
		if answer.Code != want {
			t.Errorf("the status is %d, and not %d", answer.Code, want)
		}
		s.Stop(0)
	}
}

func TestAMemberThatServesHasItsMembersOnDisk(t *testing.T) {
	s := begin(t, 3)
	s.AwaitServing(0)
	afterPowerCut := filepath.Join(t.TempDir(), "copy")
	syncing := s.etcd(0).Backend().BatchTx()
	syncing.Lock()
	err := os.CopyFS(afterPowerCut, os.DirFS(s.dir(0)))
	syncing.Unlock()
	s.must(err)
	if found, err := etcdgroup.Inspect(afterPowerCut); err != nil || len(found.Members) != 3 {
		t.Errorf("its files say %+v, %v", found, err)
	}
}

// A log of format 0 has such conditions, and each member must decide them as those did that applied them before the upgrade.
func TestAConditionSeesThePlansValue(t *testing.T) {
	s := begin(t, 1)
	const plan = "\x00plan"
	s.apply(putting(plan, "9"))
	txn := putting("key", "value")
	txn.Compare = []*pb.Compare{{Key: []byte(plan), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte("9")}}}
	if reply, err := s.etcd(0).Txn(t.Context(), txn); !reply.GetSucceeded() {
		t.Errorf("the condition failed: %v", err)
	}
}
