package migrate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore/nodes/nodestest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/wire"
)

// oldCluster is three pack nodes, and the shards to which their old index is to go.
type oldCluster struct {
	*nodestest.Cluster
	shards *pushtest.Cluster
	stores Stores
}

func startOldCluster(t *testing.T) oldCluster {
	c := oldCluster{shards: pushtest.NewCluster(t)}
	c.Cluster = nodestest.Start(t, nodestest.Config{Zones: "abc", Replicas: 3, Also: func(_ *nodestest.Cluster, n *nodestest.Node) func() {
		ServeOldIndex(n.Server, n.Disk.DB())
		return func() {}
	}})
	state := *c.State()
	state.Repos = cluster.ReposOf(c.shards.Repo)
	c.stores = Stores{Catalog: catalog.NewMemory(state), Calls: c.Calls, ObjectDB: c.shards.Store}
	return c
}

func writeOld(t *testing.T, on []*nodestest.Node, kind byte, repo uint32, name string, entries ...oldEntry) {
	key := append(binary.BigEndian.AppendUint32(append(firstOldKey(oldPartitions-1), kind), repo), name...)
	for _, n := range on {
		for _, e := range entries {
			var w wire.Writer
			e.write(&w)
			if err := n.Disk.DB().Merge(key, w, pebble.NoSync); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func (c oldCluster) names(t *testing.T) (all []string) {
	for after := []byte(nil); ; {
		page, err := owners.Names{DB: c.stores.ObjectDB.RefDB}.Save(t.Context(), 1, after)
		if err != nil || len(page) == 0 {
			return slices.Sorted(slices.Values(all))
		}
		for _, set := range page {
			who := strings.Join(strings.Split(string(set.Key), "\x00")[1:], "/")
			for _, name := range refstore.DecodeMembers(set.Value, len(set.Value)) {
				all = append(all, who+" "+name.Text)
			}
		}
		after = page[len(page)-1].Key
	}
}

func TestNamesAreKeptFromAnyMajorityOfTheOldIndex(t *testing.T) {
	c, now := startOldCluster(t), time.Now()
	ref := func(name string) oldEntry { return oldEntry{member: "refs/" + name, stamp: now} }
	pushed, removed, expired := ref("pushed"), ref("removed"), ref("expired")
	pushed.value, removed.removed, removed.stamp, expired.stamp, expired.ttl = "p", true, now.Add(1), now.Add(-time.Hour), time.Minute
	writeOld(t, c.Nodes[:2], 'h', 1, "ann\x00key fetched", ref("a"), ref("removed"), expired)
	writeOld(t, c.Nodes[1:], 'h', 1, "ann\x00key fetched", ref("b"), removed)
	writeOld(t, c.Nodes, 'h', 1, "ann\x00 fetched", ref("a"), ref("older-token"))
	writeOld(t, c.Nodes, 'h', 1, "ann\x00 pushed", ref("tried"))
	writeOld(t, c.Nodes, 'v', 1, "ann\x00key", pushed, ref("refused?"), oldEntry{member: "served", stamp: now})
	writeOld(t, c.Nodes, 'h', 1, "\nstand-ins\x00", ref("heads/dev"))
	writeOld(t, c.Nodes, 'h', 2, "ann\x00key fetched", ref("deleted-repository"))
	writeOld(t, c.Nodes, 'c', 1, "ann\x00key fetched", ref("another-kind"))

	c.Nodes[1].Stop()
	c.Nodes[2].Stop()
	if err := keepNames(t.Context(), c.stores); err == nil {
		t.Error("one node of three has passed for the whole index")
	}
	c.Nodes[2].Start()
	rpctest.Eventually(t, "two nodes will do", func() bool { return keepNames(t.Context(), c.stores) == nil })
	want := []string{"\nstand-ins/ refs/heads/dev", "ann/ refs/older-token", "ann/key refs/a", "ann/key refs/b", "ann/key refs/refused"}
	if got := c.names(t); !slices.Equal(got, want) {
		t.Errorf("the names are %q", got)
	}
}

func TestAnOldIndexOfManyPagesIsReadWholeAndThenFreed(t *testing.T) {
	const users = 3000
	c := startOldCluster(t)
	for i := range users {
		writeOld(t, c.Nodes[:2], 'v', 1, fmt.Sprint(i, "\x00key"), oldEntry{member: fmt.Sprintf("refs/%01000d", i), stamp: time.Now()})
	}
	rpctest.Eventually(t, "the names are moved", func() bool { return keepNames(t.Context(), c.stores) == nil })
	if got := len(c.names(t)); got != users {
		t.Errorf("%d names of %d were kept", got, users)
	}
	db := c.Nodes[0].Disk.DB()
	if err := errors.Join(db.Flush(), DeleteOldIndex(t.Context(), db)); err != nil {
		t.Fatal(err)
	}
	if left, err := db.EstimateDiskUsage([]byte{oldPrefix}, []byte{oldPrefix + 1}); left > 100<<10 || err != nil {
		t.Errorf("%d bytes are left (%v)", left, err)
	}
}
