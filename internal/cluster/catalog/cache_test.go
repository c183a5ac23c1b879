package catalog

import (
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
)

func TestANodeWhoseDiskHangsFollowsTheCatalog(t *testing.T) {
	n := startCluster(t, 3)[0]
	var failed atomic.Bool
	f := &follower{
		client: n.cfg.Client, seeds: n.peers, replica: newReplica(), diskFailed: failed.Load,
		uncalled: func() bool { return true }, cache: cache{path: filepath.Join(t.TempDir(), "cache")},
	}
	// To open a pipe hangs until it has a reader.
	pipe := f.cache.path + ".new"
	must(0, syscall.Mkfifo(pipe, 0o600))
	failed.Store(true)
	follow := func(id string) {
		grouptest.Await(t, "a change", func() bool { return n.PutCredential(t.Context(), token(id)) == nil })
		synced := make(chan error, 1)
		go func() { synced <- f.sync(t.Context()) }()
		select {
		case err := <-synced:
			if err != nil || f.replica.Credential(id) == nil {
				t.Fatalf("it lacks %s: %v", id, err)
			}
		case <-time.After(30 * time.Second):
			t.Fatal("it waits for its disk")
		}
	}
	follow("first")
	follow("second")

	reader := must(os.Open(pipe))
	defer reader.Close()
	must(0, os.Remove(pipe))
	go io.Copy(io.Discard, reader)
	failed.Store(false)
	follow("third")
	f.closeCache()
	stored := newReplica()
	must(0, f.cache.load(stored))
	if stored.position() != f.replica.position() || stored.Credential("second") == nil {
		t.Errorf("once the disk was back, the cache was at %+v, and not %+v", stored.position(), f.replica.position())
	}
}
