package index_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore/nodes/nodestest"
)

// lagging is a catalog that a node can stop hearing from.
type lagging struct {
	cluster.Source
	stuckAt atomic.Pointer[cluster.State]
}

func (l *lagging) State() *cluster.State {
	if state := l.stuckAt.Load(); state != nil {
		return state
	}
	return l.Source.State()
}

// The first node is alone in its zone until another joins it there, and takes half its partitions.
func TestANodeThatMissesAJoinNeverMakesAMissPassForProof(t *testing.T) {
	t.Parallel()
	var view lagging
	a := &filled{t: t}
	a.Cluster = nodestest.Start(t, nodestest.Config{
		Zones: "abc", Replicas: 3, Merger: index.Merger,
		Also: func(c *nodestest.Cluster, n *nodestest.Node) func() {
			var catalog cluster.Source = c
			if n.ID == 1 {
				view.Source, catalog = c, &view
			}
			server := index.Serve(n.Server, n.Disk.DB(), index.NewClient(n.Calls, catalog, n.ID), true)
			a.servers.Store(n.ID, server)
			return server.Close
		},
	})
	a.awaitDrained(a.Nodes...)
	view.stuckAt.Store(a.State())
	a.Add("a")
	cutOff := func(context.Context, []byte) ([]byte, error) { return nil, errors.New("cut off") }
	a.Nodes[1].Server.Handle("index.get", cutOff)
	a.Nodes[2].Server.Handle("index.put", cutOff)
	behind, current := index.NewClient(a.Calls, &view, 0), client(a.Cluster)
	for i := range 100 {
		gaps(t, current, key(i))
		writer, reader := behind, current
		if i%2 == 0 {
			writer, reader = current, behind
		}
		if writer.Put(t.Context(), index.Entry{Key: key(i), Member: "m", Stamp: origin, Consistency: index.Strict}) != nil {
			continue
		}
		set, noted, err := index.GetWithGaps(t.Context(), reader, key(i))
		if isProof := err == nil && len(noted.Open) == 0; isProof && len(set) == 0 {
			t.Fatalf("entry %d was acknowledged, and a quorum vouches that there is none", i)
		}
	}
	view.stuckAt.Store(nil)
	for _, n := range a.Nodes[1:3] {
		n.Stop()
		n.Start()
	}
	a.awaitDrained(a.Nodes...)
	rpctest.Eventually(t, "the node writes again once it has caught up", func() bool {
		return behind.Put(t.Context(), index.Entry{Key: key(0), Member: "m", Stamp: origin, Consistency: index.Strict}) == nil
	})
}
