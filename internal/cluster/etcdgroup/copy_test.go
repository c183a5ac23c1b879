package etcdgroup_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
)

// receiver is a member that gets nothing from the others but the copies that a test sends it.
type receiver struct {
	*story
	node    int
	etcd    etcdgroup.Internals
	handler http.Handler
}

// leadersCopy is a copy of a leader's database, and the message that goes with it.
type leadersCopy struct {
	message  *raftpb.Message
	database []byte
}

func beginReceiving(t *testing.T) receiver {
	s := begin(t, 3)
	s.Restart(2) // So it has a watermark.
	r := receiver{s, 2, s.etcd(2), s.Nodes[2].Member.PeerHandler()}
	s.Nodes[2].Member.StepDown(t.Context())
	s.Nodes[2].Member.Deafen()
	return r
}

// nextCopy makes a write, and copies the leader.
func (r receiver) nextCopy() (c leadersCopy) {
	r.write(1)
	grouptest.Await(r.t, "a leader that is at rest", func() bool {
		leader := r.story.etcd(r.Leader())
		index, term := leader.AppliedIndex(), leader.Term()
		leader.KV().Commit()
		snapshot, file := leader.Backend().Snapshot(), new(bytes.Buffer)
		_, err := snapshot.WriteTo(file)
		r.must(errors.Join(err, snapshot.Close()))
		status, members := leader.Raft.Status(), new(raftpb.ConfState)
		members.Voters = status.Config.Voters[0].Slice()
		c = leadersCopy{database: file.Bytes(), message: &raftpb.Message{
			Type: new(raftpb.MsgSnap), From: &status.ID, To: new(uint64(r.etcd.MemberID())), Term: &term,
			Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &term, ConfState: members}},
		}}
		return status.GetCommit() == index && status.GetTerm() == term && status.Lead == status.ID
	})
	return c
}

func (c leadersCopy) index() uint64 { return c.message.GetSnapshot().GetMetadata().GetIndex() }

func (c leadersCopy) damaged() leadersCopy {
	return leadersCopy{proto.CloneOf(c.message), bytes.ReplaceAll(c.database, value(1), value(9))}
}

// send reports whether the member took the copy.
func (r receiver) send(c leadersCopy) bool {
	message, _ := proto.Marshal(c.message)
	body := slices.Concat(binary.BigEndian.AppendUint64(nil, uint64(len(message))), message, c.database)
	request, answer := httptest.NewRequest(http.MethodPost, rafthttp.RaftSnapshotPrefix, bytes.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("X-Etcd-Cluster-ID", r.etcd.Cluster().ID().String())
	request.Header.Set("X-Server-Version", version.Version)
	request.Header.Set("X-Min-Cluster-Version", version.MinClusterVersion)
	r.handler.ServeHTTP(answer, request)
	return answer.Code == http.StatusNoContent
}

func (r receiver) awaitInPlace(c leadersCopy) {
	select {
	case <-r.etcd.ApplyWait(c.index()):
	case <-time.After(time.Minute):
		r.t.Fatal("the copy is not put in place")
	}
}

func TestRaftHearsOfNoMessageThatBringsADamagedCopyHoweverManyComeAtOnce(t *testing.T) {
	r := beginReceiving(t)
	sound := r.nextCopy()
	var sending sync.WaitGroup
	for range 8 {
		sending.Go(func() {
			if r.send(sound.damaged()) {
				t.Error("a message was accepted")
			}
		})
	}
	sending.Wait()
	if r.etcd.Raft.Status().GetCommit() >= sound.index() {
		t.Error("Raft has heard of the copy")
	}
	if !r.send(sound) {
		t.Fatal("a sound copy is refused")
	}
	r.awaitInPlace(sound)
}

func TestNoLeaderIsBlamedForASoundCopyThatComesManyTimesAtOnce(t *testing.T) {
	r := beginReceiving(t)
	sound := r.nextCopy()
	runs := []*etcdgroup.Server{r.Nodes[0].Member.Server(), r.Nodes[1].Member.Server()}
	var sending sync.WaitGroup
	for range 8 {
		sending.Go(func() { r.send(sound) })
	}
	sending.Wait()
	r.awaitInPlace(sound)
	time.Sleep(time.Second) // for any blame to arrive
	for i, run := range runs {
		if r.Nodes[i].Member.Server() != run {
			t.Errorf("node %d has been restarted", i)
		}
	}
}

// etcd deletes earlier copies as it logs a later one, and would then end the process for want of the first.
func TestACopyThatRaftHasAcceptedOutlastsTheNext(t *testing.T) {
	r := beginReceiving(t)
	first, second := r.nextCopy(), r.nextCopy()
	var sending sync.WaitGroup
	release := r.etcd.DelayCopies()
	sending.Go(func() { r.send(first) })
	grouptest.Await(t, "Raft to accept the first", func() bool { return r.etcd.Raft.Status().GetCommit() >= first.index() })
	sending.Go(func() { r.send(second) })
	time.Sleep(time.Second) // for the second to get as far as it will
	release()
	sending.Wait()
	r.awaitInPlace(second)
}

// The second comes from a deposed leader, so Raft is not told of it. It is as if the member had crashed as it arrived.
func TestADamagedDuplicateOfACopyIsNotPutInPlaceAtTheNextStart(t *testing.T) {
	r := beginReceiving(t)
	sound := r.nextCopy()
	r.send(sound)
	r.awaitInPlace(sound)
	duplicate := sound.damaged()
	duplicate.message.Term = new(uint64(1))
	r.send(duplicate)
	r.Stop(r.node)
	if _, err := etcdgroup.Inspect(r.dir(r.node)); err != nil {
		t.Errorf("its disk was sound, and now %v", err)
	}
}

// etcd keeps only the last two, so these could crowd out one that Raft has accepted.
func TestNoCopyThatRaftHasIgnoredIsKept(t *testing.T) {
	r := beginReceiving(t)
	ignored := r.nextCopy()
	ignored.message.Term = new(uint64(1))
	r.send(ignored)
	if kept, _ := filepath.Glob(filepath.Join(r.dir(r.node), "*", "*", "*.snap.db")); len(kept) > 0 {
		t.Errorf("it keeps %v", kept)
	}
}

// Such a folder would be set aside in the place of the damaged one that its member had just given up.
func TestAJoinThatCrashedAsItBeganHasLeftNothingDamaged(t *testing.T) {
	dir := t.TempDir()
	log, err := wal.Create(zap.NewNop(), datadir.ToWALDir(dir), nil)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(log.Close(), os.MkdirAll(datadir.ToSnapDir(dir), 0o700)); err != nil {
		t.Fatal(err)
	}
	if _, err := etcdgroup.Inspect(dir); err != nil {
		t.Error(err)
	}
}
