package shards

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
)

// addGateways makes the cluster large enough for relays. They all answer at one address.
func (r *rig) addGateways(addr string) {
	state := *r.State()
	state.Nodes = maps.Clone(state.Nodes)
	for id := cluster.NodeID(1000); int(id) < 1000+minRelayedGateways; id++ {
		state.Nodes[id] = cluster.Node{ID: id, Addr: addr, Roles: cluster.RoleGateway}
	}
	r.state.Store(&state)
}

func TestASharedLineIsReadFreshThroughARelayOrWithoutOne(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1, 1)
	f, client := r.fixture(), r.client()
	r.addGateways(r.groups[2].Nodes[0].Addr)
	var relayed atomic.Int32
	r.meddleWith(func(ctx context.Context, m rpc.Method, send sender) ([]byte, error) {
		reply, err := send(ctx)
		if m == methodRelay && err == nil {
			relayed.Add(1)
		}
		return reply, err
	})
	known, writes := f.Set(f.Key("trunk"), "first"), 0
	readsLatest := func() {
		writes++
		want := f.Set(known.Key, fmt.Sprint(writes))
		got := client.Read(t.Context(), refstore.Query{Key: known.Key, Known: known.Version})[0]
		if got.Err != nil || got.Version != want.Version || !slices.Equal(got.Value, want.Value) {
			t.Fatalf("read %+v after writing %+v", got, want)
		}
	}
	grouptest.Await(t, "twenty reads through a relay", func() bool { readsLatest(); return relayed.Load() >= 20 })

	defer r.isolate(2, 0)()
	for range 20 {
		readsLatest()
	}
}

func TestARelayThatIsKnownToBeSilentIsNotTried(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1, 1)
	r.addGateways(r.groups[2].Nodes[0].Addr)
	s := r.client().shard(1)
	if s.pickRelay(s.currentRelays()) < 0 {
		t.Fatal("no relay was picked")
	}
	defer r.isolate(2, 0)()
	if s.pickRelay(s.currentRelays()) >= 0 {
		t.Error("a silent relay was picked")
	}
}
