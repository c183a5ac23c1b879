package maintain

import (
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// newShardFarm has four packs that name their shard, whose members are nodes 1 to 3, and then more nodes. It counts repair's swaps.
func newShardFarm(t *testing.T, more string) (_ *farm, swaps *atomic.Int64) {
	f := newFarm(t, "abc", func(s *cluster.State) {
		s.Epoch, s.Shards = math.MaxInt32, map[cluster.ShardID]cluster.Shard{1: {ID: 1, Members: []cluster.NodeID{1, 2, 3}}}
		copy(s.Owners[:], oneShard)
		for id, n := range s.Nodes {
			n.Roles |= cluster.RoleRefs
			s.Nodes[id] = n
		}
	})
	if named := f.onShard(); len(named) != 4 {
		t.Fatalf("%d packs name their shard", len(named))
	}
	refs := metered{Memory: f.Refs, swaps: new(atomic.Int64)}
	f.owner.ObjectDB = f.Gateway(refs, f.nodes.Packs).Store
	f.nodes.Add(more)
	for _, n := range f.nodes.Nodes {
		rpctest.Eventually(t, "each node answers", func() bool { _, err := f.nodes.Packs.Stat(t.Context(), n.ID, packstore.Name{}); return err == nil })
	}
	return f, refs.swaps
}

func (f *farm) onShard() (packs []packstore.Location) {
	for _, r := range f.records() {
		for _, k := range r.Needed() {
			if k.OnShard() {
				packs = append(packs, k.Location)
			}
		}
	}
	return packs
}

func (f *farm) copiesOn(id cluster.NodeID) (count int) {
	for _, at := range f.onShard() {
		copies, _ := f.nodes.Packs.Stat(f.t.Context(), id, at.Name)
		count += len(copies)
	}
	return count
}

// moveMembers does the controller's part. The pack nodes are not told of the former keepers.
func (f *farm) moveMembers(to ...cluster.NodeID) {
	before := f.State()
	f.nodes.Update(func(s *cluster.State) { s.Shards = map[cluster.ShardID]cluster.Shard{1: {ID: 1, Members: to}} })
	after := f.State()
	after.Revision = before.Redundancy.Since + 1
	after.KeepFormerMembers(before)
	after.Redundancy.Fence = f.Refs.Advance()
	if err := f.Refs.Raise(f.t.Context(), refstore.Fence{Packs: after.Redundancy.Fence}); err != nil {
		f.t.Fatal(err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.redundancy = after.Redundancy
}

func (f *farm) moved() bool { return len(f.State().Redundancy.Former) == 0 }

func TestAMoveTakesNoSwapAndEndsOnlyOnceTheNewMembersHaveEveryPack(t *testing.T) {
	f, swaps := newShardFarm(t, "abc")
	f.nodes.Node(6).Stop()
	f.moveMembers(4, 5, 6)
	f.scanUntil("the members that run have the packs", func() bool { return f.copiesOn(4)+f.copiesOn(5) == 8 })
	f.scanUntil("another pass is over", func() bool { return true })
	for _, at := range f.onShard() {
		if keepers := f.State().Keepers(at.Name.Slot); !slices.Equal(keepers, []cluster.NodeID{4, 5, 6, 1, 2, 3}) {
			t.Fatalf("while a member lacks a pack, its keepers are %v", keepers)
		}
	}
	f.nodes.Node(6).Start()
	f.scanUntil("the former keepers are dropped", f.moved)
	for _, n := range f.nodes.Nodes[:3] {
		n.Stop()
	}
	if report := f.check(); !report.OK || report.ShortPacks > 0 || swaps.Load() > 0 {
		t.Errorf("after %d swaps, fsck says %+v", swaps.Load(), report)
	}
}

func TestAReaderWhoseCatalogIsOldFindsAPackThatHasFollowedItsShard(t *testing.T) {
	f, _ := newShardFarm(t, "abc")
	f.nodes.Update(func(s *cluster.State) {
		s.Shards = map[cluster.ShardID]cluster.Shard{1: {Members: []cluster.NodeID{4, 5, 6}}}
	})
	if _, err := f.nodes.Packs.ReadBlocks(t.Context(), f.onShard()[0], 0, 1); err != nil {
		t.Error(err)
	}
}

func TestOnlyAFormerKeeperShedsItsCopies(t *testing.T) {
	f, _ := newShardFarm(t, "a")
	f.moveMembers(4, 2, 3)
	f.scanUntil("the former keeper is dropped", f.moved)
	m := newMover(f.owner)
	f.scanUntil("it has no copies", func() bool { m.pass(t.Context(), m.scanned.Load()); return f.copiesOn(1) == 0 })
	if err := f.nodes.Packs.Shed(t.Context(), 4, f.onShard()[0]); err == nil || f.copiesOn(2)+f.copiesOn(3)+f.copiesOn(4) != 12 {
		t.Errorf("a member has lost a copy: %v", err)
	}
}

func TestALeavingMembersPacksWaitForItsMove(t *testing.T) {
	f, swaps := newShardFarm(t, "a")
	f.change(4, func(n *cluster.Node) { n.Roles |= cluster.RoleRefs })
	f.change(1, func(n *cluster.Node) { n.Leaving = true })
	f.beginCheck()
	f.expectCheckToWait("the member has not moved")
	f.moveMembers(4, 2, 3)
	f.scanUntil("the check and the move are done", func() bool { return f.checked() && f.moved() })
	if swaps.Load() > 0 || f.copiesOn(4) != 4 {
		t.Errorf("after %d swaps, the new member has %d packs", swaps.Load(), f.copiesOn(4))
	}
}

func TestPacksThatTheMembersCannotKeepGetNodesOfTheirOwn(t *testing.T) {
	f, _ := newShardFarm(t, "a") // That node can be no member.
	f.nodes.Node(1).Stop()
	f.change(1, func(n *cluster.Node) { n.Dead = true })
	f.expectRepair()
	if len(f.onShard()) > 0 || !f.lists(4) || f.lists(1) {
		t.Errorf("%d packs still name their shard", len(f.onShard()))
	}
}

func TestAWipedKeeperFetchesThePacksOfItsShardAndAnotherNodeDoesNot(t *testing.T) {
	f, _ := newShardFarm(t, "a")
	for id, want := range map[cluster.NodeID]int{1: 4, 4: 0} {
		n := f.nodes.Node(id)
		n.Wipe()
		rebuild := &ReplicaRebuild{Self: id, Catalog: f, Refs: f.Refs, RefDB: f.Store.RefDB, Disks: n.Packs}
		rpctest.Eventually(t, "the rebuild ends", func() bool { return rebuild.Run(t.Context()) == nil })
		rpctest.Eventually(t, "the node has its share", func() bool { return f.copiesOn(id) == want })
	}
}
