package nodes_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/packstore/nodes"
	"coppice.dev/coppice/internal/store/packstore/storetest"
)

func TestAWriteThatIsAwaitedIsNoBacklogAndOneThatIsDurableIs(t *testing.T) {
	c := start(t, "abc", 3)
	var sent atomic.Int64
	var releases []context.CancelFunc
	for _, n := range c.Nodes {
		held, release := context.WithCancel(t.Context())
		defer release()
		releases = append(releases, release)
		nodes.HoldPuts(held, n.Server, n.Packs, &sent)
	}
	var writer sync.WaitGroup
	writer.Go(func() {
		if err := tryPut(t, c.Packs, small); err != nil {
			t.Error(err)
		}
	})
	rpctest.Eventually(t, "every copy arrives", func() bool { return sent.Load() == 3 })
	if behind := nodes.Backlog(c.Packs, 3); behind != 0 {
		t.Errorf("a node is behind by %d bytes of a pack that is not yet durable", behind)
	}
	releases[0]()
	releases[1]()
	writer.Wait()
	if behind := nodes.Backlog(c.Packs, 3); behind < small {
		t.Errorf("the third node is behind by only %d bytes", behind)
	}
	releases[2]()
	rpctest.Eventually(t, "it catches up", func() bool { return nodes.Backlog(c.Packs, 3) == 0 })
}

func TestNodesThatAreBehindStillGetTheCopiesThatAQuorumNeeds(t *testing.T) {
	c := start(t, "abc", 3)
	for _, n := range c.Nodes {
		nodes.SetBacklog(c.Packs, n.ID)
		data := storetest.Random(small)
		at := storetest.Put(t, c.Packs, data)
		if copies := holders(t, at, c.Nodes...); len(copies) < 2 || len(at.Nodes) != 3 {
			t.Errorf("with %d nodes behind, the pack is on %v of %v", n.ID, copies, at.Nodes)
		}
	}
}
