package shards

import (
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
)

func TestAPeekDoesNotWaitForAReplicaWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f, client := r.fixture(), r.beside(1, 0)
	want := f.Set(f.Key("topic"), "first")
	sees := func() bool { got, ok := client.ReadLocal(want.Key); return ok && got.Version == want.Version }
	grouptest.Await(t, "the replica's copy", sees)

	// etcd holds this lock while it syncs its database.
	syncing := r.replica(1, 0).etcd.Backend().ReadTx().(sync.Locker)
	syncing.Lock()
	seen := make(chan bool, 1)
	go func() { seen <- sees() }()
	select {
	case <-seen:
	case <-time.After(10 * time.Second):
		t.Error("a push would wait for the disk")
	}
	syncing.Unlock()
	grouptest.Await(t, "the replica's copy again", sees)
}
