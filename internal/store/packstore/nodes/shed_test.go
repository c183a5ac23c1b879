package nodes_test

import (
	"errors"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/nodes"
	"coppice.dev/coppice/internal/store/packstore/nodes/nodestest"
	"coppice.dev/coppice/internal/store/packstore/storetest"
)

func writeMovable(t *testing.T, c *nodestest.Cluster) packstore.Location {
	t.Helper()
	w := c.Packs.Create(t.Context(), packstore.NewName(1, 1, 1))
	w.Write(make([]byte, 1<<20+1))
	at, err := w.Commit()
	for _, id := range at.Nodes {
		err = errors.Join(err, c.Packs.CopyTo(t.Context(), id, at))
	}
	if err != nil {
		t.Fatal(err)
	}
	return at
}

func TestASlowReaderFindsAPackThatHasLeftAllItsNodes(t *testing.T) {
	c := nodestest.Start(t, nodestest.Config{Zones: "a", Replicas: 1})
	old := writeMovable(t, c)
	c.Add("bc")
	moved := old
	moved.Nodes = []cluster.NodeID{3}
	if err := c.Packs.Shed(t.Context(), 1, moved); err != nil {
		t.Fatal(err)
	}
	if err := c.Packs.Verify(t.Context(), 1, old); !errors.Is(err, packstore.ErrGone) {
		t.Errorf("the copy that was shed gives %v", err)
	}
	if err := packstore.ReadBack(t.Context(), c.Packs, old, func([][]byte) {}); err != nil {
		t.Error(err)
	}
}

func TestAPausedWorkerCannotShedACopyThatIsCountedOnAgain(t *testing.T) {
	c := nodestest.Start(t, nodestest.Config{Zones: "a", Replicas: 1})
	at := writeMovable(t, c)
	type request struct {
		Name   packstore.Name
		Ticket uint64
	}
	shed := func(ticket uint64) (uint64, error) {
		return rpc.CallJSON[uint64](t.Context(), c.Calls, c.Node(1).Addr, "packs.shed", request{at.Name, ticket})
	}
	ticket, err := shed(0)
	if err := errors.Join(err, c.Packs.CopyTo(t.Context(), 1, at)); err != nil {
		t.Fatal(err)
	}
	if _, err := shed(ticket); !errors.Is(err, nodes.ErrWanted) {
		t.Errorf("an old ticket gives %v", err)
	}
	if err := c.Packs.Shed(t.Context(), 1, at); !errors.Is(err, nodes.ErrWanted) {
		t.Errorf("shedding a listed copy gives %v", err)
	}
	if err := c.Packs.Verify(t.Context(), 1, at); err != nil {
		t.Error(err)
	}
}

func TestASlowReaderFindsASmallPackWhoseNodeWasDrained(t *testing.T) {
	c, data := nodestest.Start(t, nodestest.Config{Zones: "a", Replicas: 1}), storetest.Random(100)
	old := storetest.Put(t, c.Packs, data)
	c.Add("b")
	if err := c.Packs.CopyTo(t.Context(), 2, old); err != nil {
		t.Fatal(err)
	}
	c.Update(func(s *cluster.State) { delete(s.Nodes, 1) })
	storetest.Expect(t, c.Packs, old, data)
}

func TestASlowReaderFindsAPackThatOnlyALeavingNodeHas(t *testing.T) {
	c, data := nodestest.Start(t, nodestest.Config{Zones: "a", Replicas: 1}), storetest.Random(100)
	old := storetest.Put(t, c.Packs, data)
	c.Add("b")
	if err := c.Packs.CopyTo(t.Context(), 2, old); err != nil {
		t.Fatal(err)
	}
	c.Update(func(s *cluster.State) {
		leaving := s.Nodes[2]
		leaving.Leaving = true
		s.Nodes = map[cluster.NodeID]cluster.Node{2: leaving}
	})
	storetest.Expect(t, c.Packs, old, data)
}
