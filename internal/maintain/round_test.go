package maintain

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/nodes"
	"coppice.dev/coppice/internal/store/refstore"
)

// crowd is a farm among many more pack nodes, which are empty but for an orphan on one.
type crowd struct {
	*farm
	Disks
	mu     sync.Mutex
	asked  int
	orphan []nodes.Copy
}

const crowdNodes, orphanage = 1000, 777

func (c *crowd) State() *cluster.State {
	state := c.farm.State()
	state.Nodes = maps.Clone(state.Nodes)
	for id := cluster.NodeID(4); id <= crowdNodes; id++ {
		state.Nodes[id] = cluster.Node{ID: id, Roles: cluster.RolePacks}
	}
	return state
}

func (c *crowd) List(
	ctx context.Context, id cluster.NodeID, slots []cluster.Slot, after packstore.Name, limit int,
) ([]nodes.Copy, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if slots[0] == 0 {
		c.asked++
	}
	switch {
	case id <= 3:
		return c.Disks.List(ctx, id, slots, after, limit)
	case id == orphanage && slots[0] == 0:
		return slices.Clone(c.orphan), nil
	}
	return nil, nil
}

func (c *crowd) DeleteOn(_ context.Context, id cluster.NodeID, _ ...packstore.Name) error {
	if id == orphanage {
		c.orphan = nil
	}
	return nil
}

func TestAScanAmongAThousandNodesAsksFewAndMissesNothing(t *testing.T) {
	f := newFarm(t, "abc")
	c := &crowd{farm: f, Disks: f.nodes.Packs, orphan: []nodes.Copy{{Name: packstore.NewName(f.Repo.ID, 0, 1)}}}
	s := newShardOwner(New(Config{Catalog: c, Refs: f.Refs, ObjectDB: f.Store, Disks: c}), 1)
	r := newRepairer(s.Worker, 1)
	f.nodes.Packs.DeleteOn(t.Context(), 1, f.Record(trunk).Line.Packs[0].Name)
	f.Refs.Raise(t.Context(), refstore.Fence{Packs: f.Refs.Advance()})

	for scan := 1; scan <= crowdNodes/strangersPerScan+2; scan++ {
		c.asked = 0
		if _, err := s.scanShard(t.Context(), r); err != nil {
			t.Fatal(err)
		}
		if _, err := r.pass(t.Context()); err != nil {
			t.Fatal(err)
		}
		if holders := 4; c.asked > holders+strangersPerScan {
			t.Fatalf("scan %d asked %d nodes", scan, c.asked)
		}
		if scan == 2 && f.check().ShortPacks > 0 {
			t.Error("two scans did not repair a pack")
		}
	}
	if c.orphan != nil {
		t.Error("an orphan was never found on a node that no record lists")
	}
}
