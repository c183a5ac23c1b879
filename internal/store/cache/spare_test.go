package cache

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/packstore/nodes/nodestest"
)

// sparedKeys writes some keys to a cluster that began a minute ago, and returns once both copies have arrived.
func sparedKeys(t *testing.T) (_ *nodestest.Cluster, found func() int, count int) {
	began := time.Now().Add(-time.Minute)
	c := nodestest.Start(t, nodestest.Config{Zones: "abc", Replicas: 3, Also: func(_ *nodestest.Cluster, n *nodestest.Node) func() {
		serveSince(n.Server, began)
		return func() {}
	}})
	began = time.Now()
	client := NewClient(c.Calls, c)
	var keys []Key
	var entries []Entry
	for i := range 30 {
		keys = append(keys, Key{Kind: KindServed, Repo: 1, Name: fmt.Sprint(i), Spared: true})
		entries = append(entries, Entry{Key: keys[i], Member: "m"})
	}
	client.Put(t.Context(), entries...)
	rpctest.Eventually(t, "each key has two copies", func() bool {
		copies := 0
		for _, n := range c.Nodes {
			for _, p := range client.call(t.Context(), map[string]*part{n.Addr: {request: request{gets: keys}}}) {
				copies += len(slices.DeleteFunc(p.sets, func(set []byte) bool { return len(set) == 0 }))
			}
		}
		return copies == 2*len(keys)
	})
	return c, func() int {
		return len(slices.DeleteFunc(client.Get(t.Context(), keys...), func(set []Entry) bool { return len(set) == 0 }))
	}, len(keys)
}

func TestASparedKeyIsFoundWhileItsNodeIsFrozen(t *testing.T) {
	c, found, all := sparedKeys(t)
	c.Nodes[0].Freeze()
	defer c.Nodes[0].Thaw()
	if n := found(); n != all {
		t.Errorf("%d keys of %d are found", n, all)
	}
}

func TestASparedKeyOutlivesARestartOfItsNode(t *testing.T) {
	c, found, all := sparedKeys(t)
	c.Nodes[0].Stop()
	if n := found(); n != all {
		t.Errorf("%d keys of %d are found while it is down", n, all)
	}
	c.Nodes[0].Start()
	rpctest.Eventually(t, "it is back", func() bool { return c.Calls.Alive(c.Nodes[0].Addr) })
	if n := found(); n != all {
		t.Errorf("%d keys of %d are found once it is back", n, all)
	}
}
