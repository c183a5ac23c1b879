package etcdgroup

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"
)

// countingRaft counts the messages that reach it.
type countingRaft struct {
	rafthttp.Raft
	messages int
}

func (r *countingRaft) Process(context.Context, *raftpb.Message) error {
	r.messages++
	return nil
}

func TestRaftHearsNeitherOfTwoMessagesThatBringOneDamagedCopy(t *testing.T) {
	const index uint64 = 7
	raft, refused := new(countingRaft), make(chan uint64, 2)
	guard := &copyGuard{Raft: raft, dir: t.TempDir(), refused: refused}
	folder := datadir.ToSnapDir(guard.dir)
	if err := os.MkdirAll(folder, 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(folder, fmt.Sprintf("%016x.snap.db", index)), []byte("damaged"), 0o600); err != nil {
		t.Fatal(err)
	}
	snapshot := &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(index)}}
	for range 2 {
		if err := guard.Process(t.Context(), &raftpb.Message{Type: new(raftpb.MsgSnap), Snapshot: snapshot}); err == nil {
			t.Error("a message was accepted")
		}
	}
	if raft.messages != 0 || len(refused) != 1 {
		t.Errorf("Raft heard %d messages, and the sender was blamed %d times", raft.messages, len(refused))
	}
}
