package maintain

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/maintain/fsck"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// These tests run whole workers on the fake clock of package synctest.
const (
	grace = 12 * time.Second
	// ages is long enough for everything that can be reclaimed to be.
	ages = 90 * time.Second

	trunk = pushtest.Trunk
)

// world is a cluster in memory, with one shard and a trunk of one commit.
type world struct {
	*pushtest.Cluster
	t      *testing.T
	client *pushtest.Client
	root   object.ID
	// tips holds where each ref should be.
	tips map[string]object.ID
	// mayHaveForked is what workers are told of the shard.
	mayHaveForked atomic.Bool
}

func emptyWorld(t *testing.T) *world {
	return &world{Cluster: pushtest.NewCluster(t), t: t, client: pushtest.NewClient(), tips: map[string]object.ID{}}
}

func newWorld(t *testing.T) *world {
	w := emptyWorld(t)
	w.root = w.commit(trunk)
	return w
}

var oneShard = slices.Repeat([]cluster.ShardID{1}, cluster.Slots)

func (w *world) State() *cluster.State {
	state := w.Cluster.State()
	state.Grace, state.Replicas = grace, 1
	state.Nodes = map[cluster.NodeID]cluster.Node{1: {ID: 1, Roles: cluster.RoleWorker, Addr: "self"}}
	copy(state.Owners[:], oneShard)
	return state
}

// commit pushes a new commit with some parents to a ref.
func (w *world) commit(ref string, parents ...object.ID) object.ID {
	w.t.Helper()
	tip := w.client.Commit(pushtest.Files{"file": pushtest.Text(fmt.Sprint(ref, parents))}, parents...)
	w.Push(ref, tip, w.client.Pack(tip, parents...))
	w.tips[ref] = tip
	return tip
}

// grow pushes commits to a ref one at a time, starting it at the first commit of trunk if need be.
func (w *world) grow(ref string, commits int) object.ID {
	w.t.Helper()
	for range commits {
		if w.tips[ref].IsZero() {
			w.tips[ref] = w.root
		}
		w.commit(ref, w.tips[ref])
	}
	return w.tips[ref]
}

func (w *world) remove(ref string) {
	w.t.Helper()
	w.Push(ref, object.ID{}, nil)
	delete(w.tips, ref)
}

func (w *world) share(ref string) {
	w.t.Helper()
	if _, err := w.Store.RefDB.Share(w.t.Context(), w.Repo.ID, w.Record(ref).Line.Name); err != nil {
		w.t.Fatal(err)
	}
}

// startWorker runs a worker in a process until the test ends. The first gets the gateway's compaction requests.
func (w *world) startWorker(p *process) { w.startWorkerWith(p, p.packs(w)) }

func (w *world) startWorkerWith(p *process, packs packstore.Store) {
	store := w.Gateway(p.refs(w), packs).Store
	creds := rpctest.Credentials(w.t)
	server := rpc.NewServer(creds)
	calls := rpc.NewClient(creds, "self", server)
	worker := New(Config{
		Self: 1, Catalog: w, Calls: calls, Refs: p.refs(w), ObjectDB: store,
		Bucket:           p.packs(w), // a pack in memory has no nodes, as if it were in a bucket
		AnyMayHaveForked: func(context.Context) bool { return w.mayHaveForked.Load() },
		MayHaveForked:    func(context.Context, cluster.ShardID, []cluster.NodeID) bool { return w.mayHaveForked.Load() },
	})
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { worker.Run(ctx, server) })
	if w.Store.RequestCompaction == nil {
		requester := NewCompactionRequester(calls, w)
		w.Store.RequestCompaction = requester.RequestCompaction
		running.Go(func() { requester.Run(ctx) })
	}
	w.t.Cleanup(func() {
		stop()
		running.Wait()
		calls.Close()
		server.Close()
	})
}

func (w *world) records() (records []*refdb.Record) {
	w.t.Helper()
	_, err := scanAllShards(w.t.Context(), w.Refs, w.State(), func(r *refdb.Record) error {
		if r.Key.Kind != refstore.KindCopy {
			records = append(records, r)
		}
		return nil
	})
	if err != nil {
		w.t.Fatal(err)
	}
	return records
}

// expectSound fails unless every ref is where it should be, and all its history can be read.
func (w *world) expectSound() {
	w.t.Helper()
	report := fsck.New(w.Gateway(w.Refs, w.Packs).Store, nil, w).Check(w.t.Context(), w.Repo, func(fsck.Report) {})
	if !report.OK || report.Refs != int64(len(w.tips)) {
		w.t.Fatalf("with %d refs, fsck says %+v", len(w.tips), report)
	}
	for ref, tip := range w.tips {
		if got := w.Record(ref).Tip; got != tip {
			w.t.Fatalf("%s is at %s, and not at %s", ref, got, tip)
		}
		w.Check(w.client, ref)
	}
}

// expectClean fails unless the store holds just the packs of refs and of the lines that they borrow.
func (w *world) expectClean() {
	w.t.Helper()
	records, needed := w.records(), 0
	u := newUses(grace)
	for _, r := range records {
		u.add(r)
	}
	for _, r := range records {
		kept := r.Exists() || r.Key.Kind == refstore.KindSeal || r.Kind == refdb.DirMarker && u.include(r) ||
			r.Kind == refdb.FormerLine && r.Line.Len() > 0 && u.lines[r.Key.Repo].borrowed[r.Line.ID] == r.Line.Len()
		for _, at := range r.Locations() {
			needed += len(slices.Collect(at.Parts))
		}
		if !kept {
			w.t.Fatalf("a %s record of %s was not reclaimed", r.Kind, r.Ref())
		}
	}
	if stored := len(w.Packs.Names()); stored != needed {
		w.t.Fatalf("%d packs are stored, and %d are needed", stored, needed)
	}
}
