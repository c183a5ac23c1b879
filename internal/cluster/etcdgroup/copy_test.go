package etcdgroup

import (
	"context"
	"errors"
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

// receiveCopy returns a guard, a copy that has just arrived and is no database, and the message that came with it.
func receiveCopy(t *testing.T, raft rafthttp.Raft, refused chan<- uint64) (*copyGuard, string, *raftpb.Message) {
	const index uint64 = 7
	guard := &copyGuard{Raft: raft, dir: t.TempDir(), refused: refused}
	path := filepath.Join(datadir.ToSnapDir(guard.dir), fmt.Sprintf("%016x.snap.db", index))
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("damaged"), 0o600)); err != nil {
		t.Fatal(err)
	}
	snapshot := &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(index)}}
	return guard, path, &raftpb.Message{Type: new(raftpb.MsgSnap), Snapshot: snapshot}
}

func TestRaftHearsNeitherOfTwoMessagesThatBringOneDamagedCopy(t *testing.T) {
	raft, refused := new(countingRaft), make(chan uint64, 2)
	guard, _, message := receiveCopy(t, raft, refused)
	for range 2 {
		if err := guard.Process(t.Context(), message); err == nil {
			t.Error("a message was accepted")
		}
	}
	if raft.messages != 0 || len(refused) != 1 {
		t.Errorf("Raft heard %d messages, and the sender was blamed %d times", raft.messages, len(refused))
	}
}

func TestACopyThatHasPassedIsLeftToEtcdThoughItCannotBeReadAgain(t *testing.T) {
	refused := make(chan uint64, 1)
	guard, path, message := receiveCopy(t, new(countingRaft), refused)
	guard.passed, _ = os.Stat(path)
	err := guard.Process(t.Context(), message)
	if _, missing := os.Stat(path); err != nil || missing != nil || len(refused) > 0 {
		t.Errorf("the message got %v, the copy %v, and the sender was blamed %d times", err, missing, len(refused))
	}
}
