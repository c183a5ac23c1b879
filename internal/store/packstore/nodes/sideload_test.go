package nodes_test

import (
	"bytes"
	"context"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/nodes/nodestest"
	"coppice.dev/coppice/internal/store/packstore/storetest"
)

// startShard returns nodes of which the first few are the members of the one shard.
func startShard(t *testing.T, zones string, members int) *nodestest.Cluster {
	c := start(t, zones, members)
	c.Update(func(state *cluster.State) {
		shard := cluster.Shard{ID: 1}
		for _, n := range c.Nodes[:members] {
			shard.Members = append(shard.Members, n.ID)
		}
		for id, n := range state.Nodes {
			n.Roles |= cluster.RoleRefs
			state.Nodes[id] = n
		}
		state.Epoch = 1
		state.Shards = map[cluster.ShardID]cluster.Shard{shard.ID: shard}
		for slot := range state.Owners {
			state.Owners[slot] = shard.ID
		}
	})
	return c
}

func sideload(ctx context.Context, c *nodestest.Cluster, epoch cluster.Epoch) (packstore.Location, []byte) {
	w := c.Packs.Create(ctx, packstore.NewName(1, 7, epoch))
	defer w.Abort()
	w.Write(storetest.Random(small))
	return packstore.Sideload(w)
}

func TestAPackIsSideloadedOnlyIfEveryQuorumOfItsShardWouldMakeItDurable(t *testing.T) {
	for _, test := range []struct {
		zones   string
		members int
		want    bool
	}{{"a", 1, true}, {"aaa", 3, true}, {"abca", 3, true}, {"aabc", 3, false}, {"aabbc", 5, true}, {"aaabc", 5, false}} {
		t.Run(test.zones, func(t *testing.T) {
			if _, data := sideload(t.Context(), startShard(t, test.zones, test.members), 1); data != nil != test.want {
				t.Errorf("sideloaded is %v", !test.want)
			}
		})
	}
}

func TestNoPackIsSideloadedForAMemberThatMayBeLeaving(t *testing.T) {
	c := startShard(t, "abc", 3)
	if _, data := sideload(t.Context(), c, 2); data != nil {
		t.Error("the writer went by a catalog that is older than the pack")
	}
	c.Update(func(state *cluster.State) {
		n := state.Nodes[1]
		n.Leaving = true
		state.Nodes[1] = n
	})
	if _, data := sideload(t.Context(), c, 1); data != nil {
		t.Error("the writer counted on a member that is leaving")
	}
}

func TestADiskKeepsASideloadedPackOnceAndForGood(t *testing.T) {
	c := startShard(t, "a", 1)
	n := c.Nodes[0]
	at, data := sideload(t.Context(), c, 1)
	key := at.Name.Key()
	pack := etcdgroup.Sideload{Name: string(key[:]), Data: data}
	rpctest.Eventually(t, "the new disk has looked through its segments, and knows that it lacks the pack", func() bool {
		kept, err := n.Disk.Load(pack.Name)
		return kept == nil && err == nil
	})
	for range 2 {
		if err := n.Disk.Keep([]etcdgroup.Sideload{pack, pack}); err != nil {
			t.Fatal(err)
		}
	}
	if usage, _ := n.Disk.Usage(); usage.Packs != 1 {
		t.Errorf("the disk has %d packs", usage.Packs)
	}
	n.Stop()
	n.Start()
	if kept, err := n.Disk.Load(pack.Name); !bytes.Equal(kept, data) {
		t.Errorf("the disk gave back %d of %d bytes, %v", len(kept), len(data), err)
	}
	if _, err := n.Packs.ReadBlocks(t.Context(), at, 0, 1); err != nil {
		t.Error(err)
	}
}

func TestADiskPutsOffDeletingASideloadThatIsHeld(t *testing.T) {
	c := startShard(t, "a", 1)
	disk := c.Nodes[0].Disk
	at, data := sideload(t.Context(), c, 1)
	key := at.Name.Key()
	if err := disk.Keep([]etcdgroup.Sideload{{Name: string(key[:]), Data: data}}); err != nil {
		t.Fatal(err)
	}
	for _, held := range []string{string(key[:]), "another"} {
		disk.Held = func() (func(string) bool, error) { return func(name string) bool { return name == held }, nil }
		err := disk.Delete(at.Name)
		if kept, _ := disk.Load(string(key[:])); err != nil || (kept == nil) != (held == "another") {
			t.Errorf("while %q was held, the deletion left %d bytes: %v", held, len(kept), err)
		}
	}
}
