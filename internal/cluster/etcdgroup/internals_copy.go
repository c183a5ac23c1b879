package etcdgroup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"coppice.dev/coppice/internal/cluster/rpc"
)

// Copies of the leader's database, which Raft calls snapshots.
//
// etcd would load one without reading it first. This assumes where etcd stores a copy, and under what name, and how it
// expects one to be posted.

// finishCopy puts in place a copy from the leader that the log has accepted. etcd renames it over the
// database without syncing the folder, and stamps the old database with the copy's index as it closes
// it. So a power loss can bring back the old one, which etcd would take to be up to date.
func finishCopy(dir string) error {
	if len(copiesIn(dir)) == 0 { // To find the last snapshot reads the whole log.
		return nil
	}
	snapshot, err := lastSnapshot(dir)
	if err != nil {
		return fmt.Errorf("finding the last copy: %w", err)
	}
	received, err := snap.New(zap.NewNop(), datadir.ToSnapDir(dir)).DBFilePath(snapshot.GetIndex())
	if errors.Is(err, snap.ErrNoDBSnapshot) {
		return nil
	} else if err != nil {
		return err
	}
	if err := os.Rename(received, datadir.ToBackendFileName(dir)); err != nil {
		return err
	}
	return syncFolders(datadir.ToSnapDir(dir))
}

func copyName(index uint64) string { return fmt.Sprintf("%016x.snap.db", index) }

// arrivals is the folder in which the transport stores a copy, before it passes on the message that came with it.
func arrivals(dir string) string { return filepath.Join(datadir.ToMemberDir(dir), "arrivals") }

func copiesIn(dir string) (paths []string) {
	files, _ := os.ReadDir(datadir.ToSnapDir(dir)) // A new member has no such folder.
	for _, file := range files {
		if strings.HasSuffix(file.Name(), ".snap.db") {
			paths = append(paths, filepath.Join(datadir.ToSnapDir(dir), file.Name()))
		}
	}
	return paths
}

// clearCopies removes those that an earlier run has left, and must follow finishCopy.
func clearCopies(dir string) error {
	for _, path := range copiesIn(dir) {
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	return errors.Join(os.RemoveAll(arrivals(dir)), os.MkdirAll(arrivals(dir), 0o700))
}

// inspectCopy reads all of a copy from the leader. A start makes any bucket that is missing, but a copy must have them all.
func inspectCopy(path string) (copied Progress, err error) {
	err = withoutFaults(func() error {
		return copied.readDatabaseAt(path, append([]backend.Bucket{schema.Key}, schema.AllBuckets...))
	})
	return copied, err
}

// offerCopy moves a copy to where etcd looks for it, tells Raft, and returns once etcd has no more need of it. This assumes
// that Raft ignores a copy unless that is beyond its commit index, and commits the index of one that it accepts at once.
func (e *engine) offerCopy(path string, index uint64, tellRaft func() error) error {
	release, ok := e.public.KeepOpen()
	if !ok {
		return errNotRunning
	}
	defer release()
	if e.public.CommitIndex() >= index {
		return tellRaft()
	}
	if err := e.spareUnconfirmed(); err != nil {
		return err
	}
	offered := filepath.Join(e.Cfg.SnapDir(), copyName(index))
	if err := errors.Join(os.Rename(path, offered), syncFolders(e.Cfg.SnapDir())); err != nil {
		return err
	}
	err := tellRaft()
	if e.public.CommitIndex() >= index {
		select {
		case <-e.ApplyWait(index):
		case <-e.StoppingNotify():
			return err // The log may have accepted it.
		}
	}
	return errors.Join(err, os.RemoveAll(offered))
}

// SendSnapshot implements rafthttp.Transporter. A copy may have gigabytes, so it is streamed over a connection of its own.
func (t *transport) SendSnapshot(m *snap.Message) {
	t.mu.Lock()
	p, client := t.peers[m.GetTo()], t.client
	t.mu.Unlock()
	go func() {
		err, outcome := errNotRunning, raft.SnapshotFinish
		if p != nil {
			err = t.postCopy(client, p, m)
		}
		if err != nil {
			t.Raft.ReportUnreachable(m.GetTo())
			outcome = raft.SnapshotFailure
		}
		t.Raft.ReportSnapshot(m.GetTo(), outcome)
		m.CloseWithError(err)
	}()
}

func (t *transport) postCopy(client *rpc.Client, to *raftPeer, m *snap.Message) error {
	// HTTP carries no counts, so the two exchange theirs first (witness.go).
	if err := client.Deliver(to.open, to.addr, methodRaft); err != nil {
		return err
	}
	head, _ := proto.MarshalOptions{}.MarshalAppend(binary.BigEndian.AppendUint64(nil, uint64(proto.Size(m.Message))), m.Message)
	body := io.MultiReader(bytes.NewReader(head), m.ReadCloser)
	request, err := http.NewRequestWithContext(to.open, http.MethodPost, peerURL(to.addr)+rafthttp.RaftSnapshotPrefix, body)
	if err != nil {
		return err
	}
	request.Close, request.Header = true, http.Header{
		"X-Etcd-Cluster-Id": {t.ClusterID.String()}, "X-Server-Version": {version.Version}, "X-Min-Cluster-Version": {version.MinClusterVersion},
	}
	response, err := (*postsOf(t.Transport)).RoundTrip(request)
	if err != nil {
		return err
	}
	response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		return errors.New(response.Status)
	}
	return nil
}
