package index_test

import (
	"errors"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore/nodes/nodestest"
)

func TestOneZoneOfThreeMakesNoQuorumForAQuorumEntry(t *testing.T) {
	c := start(t, "abccc", 3)
	store, entry := client(c), index.Entry{Key: key(0), Member: "m", Stamp: origin}
	c.Nodes[0].Stop()
	rpctest.Eventually(t, "two zones take it", func() bool { return store.Put(t.Context(), entry) == nil })
	c.Nodes[1].Stop()
	if err := store.Put(t.Context(), entry); !errors.Is(err, index.ErrUnavailable) {
		t.Errorf("with one zone left, got %v", err)
	}
}

type outdatedCatalog struct{ state *cluster.State }

func (o outdatedCatalog) State() *cluster.State { return o.state }

func TestNodesAreNotDrainedUntilTheEntriesOfAnOlderTopologyAreSpread(t *testing.T) {
	t.Parallel()
	var servers sync.Map
	c := nodestest.Start(t, nodestest.Config{
		Zones: "aaa", Replicas: 3, Merger: index.Merger,
		Also: func(c *nodestest.Cluster, n *nodestest.Node) func() {
			server := serve(c, n)
			servers.Store(server, nil)
			return server.Close
		},
	})
	drained := func() bool {
		for server := range servers.Range {
			if !server.(*index.Server).Drained() {
				return false
			}
		}
		return true
	}
	outdated := index.NewClient(c.Calls, outdatedCatalog{c.State()}, 0)
	c.Add("bc")
	c.Update(func(s *cluster.State) { s.Redundancy.Pending.Add(0) })
	rpctest.Eventually(t, "the nodes drain", drained)

	put(t, outdated, many()...)
	rpctest.Eventually(t, "the nodes drain again", drained)
	if held := sets(c.Nodes[3:]...); held != 2*keys {
		t.Errorf("the two new zones hold %d sets", held)
	}
}
