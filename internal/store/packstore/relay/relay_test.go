package relay_test

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/relay"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/timeouts"
)

// holders is the catalog, and the nodes that hold every pack. Block n of each is full of the byte n.
type holders struct {
	packstore.Store
	state cluster.State
	reads atomic.Int64
	gone  atomic.Bool
}

func (h *holders) State() *cluster.State { return &h.state }

func (h *holders) ReadBlocks(_ context.Context, _ packstore.Location, first int64, count int) (blocks [][]byte, _ error) {
	h.reads.Add(1)
	if h.gone.Load() {
		return nil, packstore.ErrGone
	}
	for i := range count {
		blocks = append(blocks, block(byte(first)+byte(i)))
	}
	return blocks, nil
}

func block(n byte) []byte { return bytes.Repeat([]byte{n}, packstore.BlockBytes) }

func TestTheHoldersOfTrunkServeEachBlockOnceToACell(t *testing.T) {
	const gateways, cells = 49, 7
	timeouts.Forward, timeouts.ForwardToSilent, timeouts.Silence = time.Minute, time.Minute, time.Minute
	repo := &cluster.Repo{ID: 1, Name: "demo", Trunk: "refs/heads/main"}
	h := &holders{state: cluster.State{Nodes: map[cluster.NodeID]cluster.Node{}, Repos: cluster.ReposOf(repo)}}
	var caches []packstore.Store
	var servers []*rpc.Server
	for id := cluster.NodeID(1); id <= gateways; id++ {
		creds, port := rpctest.Credentials(t), rpctest.NewPort(t)
		server := rpc.NewServer(creds)
		calls := rpc.NewClient(creds, port.Addr, server)
		t.Cleanup(server.Close)
		t.Cleanup(calls.Close)
		cache, err := packstore.NewCache(&relay.Store{Store: h, Calls: calls, Catalog: h, Self: id}, packstore.CacheConfig{MemoryBytes: 8 << 20})
		if err != nil {
			t.Fatal(err)
		}
		relay.Serve(server, cache)
		go server.Serve(port.Listen())
		h.state.Nodes[id] = cluster.Node{ID: id, Roles: cluster.RoleGateway, Addr: port.Addr}
		caches, servers = append(caches, cache), append(servers, server)
	}
	packOf := func(ref string) packstore.Location {
		name := packstore.NewName(repo.ID, refstore.Key{Repo: repo.ID, Name: ref}.Slot(), 1)
		return packstore.Location{Name: name, Size: 4 * packstore.BlockBytes, Nodes: []cluster.NodeID{100}}
	}
	readThrough := func(stores []packstore.Store, at packstore.Location, want error) (atHolders int64) {
		t.Helper()
		for _, store := range stores {
			got, err := store.ReadBlocks(t.Context(), at, 1, 2)
			if !errors.Is(err, want) || err == nil && !bytes.Equal(bytes.Join(got, nil), append(block(1), block(2)...)) {
				t.Fatalf("read %d blocks, and got %v", len(got), err)
			}
		}
		return h.reads.Swap(0)
	}

	trunk := packOf(repo.Trunk)
	if reads := readThrough(caches, trunk, nil); reads != cells {
		t.Errorf("trunk's pack was read %d times", reads)
	}
	if reads := readThrough(caches, packOf("refs/heads/topic"), nil); reads != gateways {
		t.Errorf("a branch's pack was read %d times", reads)
	}

	h.gone.Store(true)
	readThrough(caches, packOf(repo.Trunk), packstore.ErrGone)
	readThrough([]packstore.Store{packstore.Uncached(caches[0]), packstore.Uncached(caches[1])}, trunk, packstore.ErrGone)
	h.gone.Store(false)

	for _, server := range servers {
		server.Close()
	}
	readThrough(caches, packOf(repo.Trunk), nil)
}
