package cache_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/cache"
	"coppice.dev/coppice/internal/store/packstore/nodes/nodestest"
	"coppice.dev/coppice/internal/support/batch"
	"coppice.dev/coppice/internal/support/timeouts"
)

func key(i int) cache.Key { return cache.Key{Kind: cache.KindChecksum, Repo: 1, Name: fmt.Sprint(i)} }

func text(set []cache.Entry) string {
	var members []string
	for _, e := range set {
		members = append(members, e.Member+"="+string(e.Value))
	}
	return strings.Join(members, " ")
}

func TestASetHasTheLastWriteOfEachMemberLatestFirst(t *testing.T) {
	m := cache.NewMemory()
	entry := func(member, value string) cache.Entry {
		return cache.Entry{Key: key(0), Member: member, Value: []byte(value), Removed: value == ""}
	}
	m.Post(entry("a", "1"), entry("b", "1"), entry("c", "1"), entry("d", "1"), entry("d", "2"))
	m.Post(entry("a", "2"), entry("b", ""))
	elsewhere := key(0)
	elsewhere.Repo++
	if sets := m.Get(t.Context(), elsewhere, key(0)); sets[0] != nil || text(sets[1]) != "a=2 d=2 c=1" {
		t.Errorf("got %q and %q", text(sets[0]), text(sets[1]))
	}
}

func TestASetAndANodeAreBounded(t *testing.T) {
	m := cache.NewMemory()
	for i := range 100 {
		m.Post(cache.Entry{Key: key(0), Member: fmt.Sprint(i)})
	}
	if set := m.Get(t.Context(), key(0))[0]; len(set) != 16 || set[0].Member != "99" {
		t.Errorf("the set is %q", text(set))
	}
	for i := range 1024 {
		m.Post(cache.Entry{Key: key(1 + i), Value: make([]byte, 100<<10)})
	}
	if sets := m.Get(t.Context(), key(1), key(1024)); len(sets[0]) != 0 || len(sets[1]) != 1 {
		t.Errorf("after 100 MB, the oldest set has %d members and the latest %d", len(sets[0]), len(sets[1]))
	}
}

func TestAGroupPushesOutOnlyItsOwnMembers(t *testing.T) {
	m, served := cache.NewMemory(), cache.Key{Kind: cache.KindServed}
	m.Post(cache.Entry{Key: served, Member: "ann 1"})
	for i := range 100 {
		m.Post(cache.Entry{Key: served, Member: fmt.Sprint("bob ", i)})
	}
	if set := m.Get(t.Context(), served)[0]; len(set) != 9 || set[0].Member != "bob 99" || set[8].Member != "ann 1" {
		t.Errorf("the set is %q", text(set))
	}
}

func TestPostsToOneKeyShareTheirCalls(t *testing.T) {
	const posts = 1500
	var calls, arrived atomic.Int64
	release := make(chan struct{})
	c := nodestest.Start(t, nodestest.Config{Zones: "abc", Replicas: 3, Also: func(_ *nodestest.Cluster, n *nodestest.Node) func() {
		n.Server.Handle("cache", func(_ context.Context, body []byte) ([]byte, error) {
			calls.Add(1)
			<-release // So the count does not depend on how long the posts take.
			arrived.Add(int64(strings.Count(string(body), "member")))
			return nil, nil
		})
		return func() {}
	}})
	writer := cache.NewClient(c.Calls, c)
	for range posts {
		writer.Post(cache.Entry{Key: key(0), Member: "member"})
	}
	close(release)
	rpctest.Eventually(t, "the posts arrive", func() bool { return arrived.Load() == posts })
	if calls.Load() > batch.PipelineDepth+2 {
		t.Errorf("%d posts make %d calls", posts, calls.Load())
	}
}

func TestANodeThatIsLostOrSilentCostsOnlyMisses(t *testing.T) {
	c := nodestest.Start(t, nodestest.Config{Zones: "abc", Replicas: 3, Also: func(_ *nodestest.Cluster, n *nodestest.Node) func() {
		cache.Serve(n.Server)
		return func() {}
	}})
	writer, reader := cache.NewClient(c.Calls, c), cache.NewClient(c.Nodes[2].Calls, c)
	var keys []cache.Key
	var entries []cache.Entry
	for i := range 300 {
		keys, entries = append(keys, key(i)), append(entries, cache.Entry{Key: key(i), Member: "m", Value: fmt.Append(nil, i)})
	}
	hits := func() int {
		sets := reader.Get(t.Context(), keys...)
		for i, set := range sets {
			if len(set) > 0 && (text(set) != fmt.Sprint("m=", i) || set[0].Key != key(i)) {
				t.Fatalf("key %d has %q", i, text(set))
			}
		}
		return len(slices.DeleteFunc(sets, func(set []cache.Entry) bool { return len(set) == 0 }))
	}
	refill := func(what string) {
		rpctest.Eventually(t, what, func() bool {
			writer.Put(t.Context(), entries...)
			return hits() == len(keys)
		})
	}
	writer.Post(entries...)
	rpctest.Eventually(t, "what was posted arrives", func() bool { return hits() == len(keys) })

	c.Nodes[0].Stop()
	rpctest.Eventually(t, "the others' keys alone are found", func() bool { n := hits(); return n > 150 && n < 250 })
	refill("other nodes take the keys of one that has stopped")

	c.Nodes[1].Freeze()
	defer c.Nodes[1].Thaw()
	if n := hits(); n == len(keys) {
		t.Error("a frozen node answered")
	}
	refill("the last node takes the keys of one that is silent")
}

func TestNoOneWaitsLongForAVerySlowNode(t *testing.T) {
	c := nodestest.Start(t, nodestest.Config{Zones: "abc", Replicas: 3, Also: func(_ *nodestest.Cluster, n *nodestest.Node) func() {
		if n.ID != 1 {
			cache.Serve(n.Server)
			return func() {}
		}
		go n.Server.TimeDisk(func() { <-t.Context().Done() }) // It answers pings, and they say that it lags.
		n.Server.Handle("cache", func(context.Context, []byte) ([]byte, error) {
			<-t.Context().Done()
			return nil, nil
		})
		return func() {}
	}})
	reader := cache.NewClient(c.Calls, c)
	var keys []cache.Key
	for i := range 100 {
		keys = append(keys, key(i))
	}
	rpctest.Eventually(t, "a read ends before its time limit", func() bool {
		for _, n := range c.Nodes {
			c.Calls.Probe(n.Addr)
		}
		began := time.Now()
		if !c.Calls.VerySlow(c.Nodes[0].Addr) {
			return false
		}
		reader.Get(t.Context(), keys...)
		return time.Since(began) < timeouts.ShardCall && c.Calls.Alive(c.Nodes[0].Addr)
	})
}
