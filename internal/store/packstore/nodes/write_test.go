package nodes_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/nodes"
	"coppice.dev/coppice/internal/store/packstore/nodes/nodestest"
	"coppice.dev/coppice/internal/store/packstore/storetest"
	"coppice.dev/coppice/internal/support/space/spacetest"
)

const (
	small = 20 << 10
	large = 7<<20 + 3
)

func start(t *testing.T, zones string, replicas int) *nodestest.Cluster {
	t.Parallel()
	return nodestest.Start(t, nodestest.Config{Zones: zones, Replicas: replicas})
}

// holders returns those of the nodes that have a sound copy right now.
func holders(t *testing.T, at packstore.Location, among ...*nodestest.Node) (ids []cluster.NodeID) {
	for _, n := range among {
		if n.Packs.Verify(t.Context(), n.ID, at) == nil {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// putEverywhere writes a pack, and waits for the copies that finish in the background.
func putEverywhere(t *testing.T, c *nodestest.Cluster, data []byte) packstore.Location {
	at := storetest.Put(t, c.Packs, data)
	for _, id := range at.Nodes {
		rpctest.Eventually(t, "every copy arrives", func() bool { return c.Packs.Verify(t.Context(), id, at) == nil })
	}
	return at
}

func tryPut(t *testing.T, store packstore.Store, size int) error {
	_, err := storetest.TryPut(t.Context(), store, packstore.NewName(1, 7, 1), storetest.Random(size))
	return err
}

func uploads(n *nodestest.Node) int {
	entries, _ := os.ReadDir(filepath.Join(n.Dir, "uploads"))
	return len(entries)
}

func TestContract(t *testing.T) {
	t.Run("OneNode", func(t *testing.T) { storetest.Run(t, start(t, "a", 1).Nodes[0].Packs) })
	t.Run("ThreeNodes", func(t *testing.T) { storetest.Run(t, start(t, "abc", 3).Packs) })
	t.Run("FiveReplicas", func(t *testing.T) { storetest.Run(t, start(t, "aabbcc", 5).Nodes[0].Packs) })
}

func TestAPackIsOnAQuorumWhenItIsCommitted(t *testing.T) {
	c := start(t, "aaaaa", 5)
	for _, size := range []int{small, small, small, large} {
		at := storetest.Put(t, c.Nodes[0].Packs, storetest.Random(size))
		if held := holders(t, at, c.Nodes...); len(held) < 3 || len(at.Nodes) != 5 {
			t.Errorf("committed to %v with copies on %v", at.Nodes, held)
		}
	}
}

func TestCopiesGoToThisNodeAndToOtherZones(t *testing.T) {
	c := start(t, "aaaabbc", 3)
	used, spread := map[cluster.NodeID]bool{}, 0
	for range 60 {
		at := storetest.Put(t, c.Nodes[1].Packs, []byte("x"))
		slices.Sort(at.Nodes)
		if at.Nodes[0] == 2 && (at.Nodes[1] == 5 || at.Nodes[1] == 6) && at.Nodes[2] == 7 {
			spread++
		}
		used[at.Nodes[1]] = true
	}
	// On a busy machine some packs go to fallback replicas.
	if spread < 30 || !used[5] || !used[6] {
		t.Errorf("%d of 60 packs were on this node and in every zone; the second nodes were %v", spread, used)
	}
}

func TestOneNodeOfThreeMayBeDeadOrFrozen(t *testing.T) {
	for name, fail := range map[string]func(*nodestest.Node){
		"Dead": (*nodestest.Node).Stop, "Frozen": (*nodestest.Node).Freeze,
	} {
		t.Run(name, func(t *testing.T) {
			c, data := start(t, "abc", 3), storetest.Random(small)
			before := putEverywhere(t, c, data)
			fail(c.Node(before.Nodes[0]))
			storetest.Expect(t, c.Packs, before, data)
			for _, size := range []int{small, large} {
				data := storetest.Random(size)
				storetest.Expect(t, c.Packs, storetest.Put(t, c.Packs, data), data)
			}
		})
	}
}

func TestFallbacksReplaceNodesThatFail(t *testing.T) {
	c := start(t, "aaaaaa", 3)
	c.Nodes[0].Stop()
	c.Nodes[1].Stop()
	c.Nodes[2].Freeze()
	c.Nodes[3].Disk.Fill()
	for _, size := range []int{small, small, large} {
		at := storetest.Put(t, c.Packs, storetest.Random(size))
		if held := holders(t, at, c.Nodes[4:]...); len(held) != 2 {
			t.Errorf("committed to %v with copies on %v", at.Nodes, held)
		}
	}
}

func TestALargePackOutlivesTwoOfItsNodes(t *testing.T) {
	c, data := start(t, "aaaaa", 3), storetest.Random(large)
	w := c.Packs.Create(t.Context(), packstore.NewName(1, 7, 1))
	w.Write(data[:3<<20])
	var fed []*nodestest.Node
	rpctest.Eventually(t, "three nodes have begun", func() bool {
		fed = slices.DeleteFunc(slices.Clone(c.Nodes), func(n *nodestest.Node) bool { return uploads(n) == 0 })
		return len(fed) == 3
	})
	fed[0].Stop()
	fed[1].Stop()
	w.Write(data[3<<20:])
	at, err := w.Commit()
	if err != nil {
		t.Fatal(err)
	}
	fed[2].Stop()
	storetest.Expect(t, c.Packs, at, data)
}

// The slow node was passed over when the upload began. It is then the only one left outside zone a.
func TestALargePackFallsBackOnASlowNode(t *testing.T) {
	c, data := start(t, "aabc", 3), storetest.Random(large)
	lost, slow := c.Nodes[2], c.Nodes[3]
	go slow.Server.TimeDisk(func() { <-t.Context().Done() })
	rpctest.Eventually(t, "the node is slow", func() bool {
		for _, n := range c.Nodes {
			c.Calls.Probe(n.Addr)
		}
		return c.Calls.Slow(slow.Addr)
	})
	w := c.Packs.Create(t.Context(), packstore.NewName(1, 7, 1))
	w.Write(data[:3<<20])
	lost.Stop()
	w.Write(data[3<<20:])
	at, err := w.Commit()
	if err != nil {
		t.Fatal(err)
	}
	if holders(t, at, slow) == nil {
		t.Error("the pack is in one zone")
	}
}

func TestAMinorityRefuses(t *testing.T) {
	c := start(t, "abc", 3)
	storetest.Put(t, c.Nodes[0].Packs, []byte("x"))
	c.Nodes[1].Freeze()
	c.Nodes[2].Stop()
	for _, size := range []int{small, large} {
		if err := tryPut(t, c.Nodes[0].Packs, size); !errors.Is(err, packstore.ErrUnavailable) {
			t.Errorf("a pack of %d bytes gave %v", size, err)
		}
	}
	rpctest.Eventually(t, "the upload is removed", func() bool { return uploads(c.Nodes[0]) == 0 })
}

func TestOneZoneOfThreeIsNoQuorumHoweverManyNodesItHas(t *testing.T) {
	c := start(t, "aaabc", 3)
	c.Nodes[3].Stop()
	at := storetest.Put(t, c.Packs, []byte("x"))
	if len(holders(t, at, c.Nodes[4])) != 1 {
		t.Errorf("committed to %v with no copy outside the first zone", at.Nodes)
	}
	c.Nodes[4].Stop()
	if err := tryPut(t, c.Packs, small); !errors.Is(err, packstore.ErrUnavailable) {
		t.Errorf("got %v", err)
	}
}

func TestFullDisksSaySoAndStillReadAndDelete(t *testing.T) {
	c, data := start(t, "abc", 3), storetest.Random(small)
	at := putEverywhere(t, c, data)
	c.Nodes[0].Disk.Fill()
	c.Nodes[1].Disk.Fill()
	for _, size := range []int{small, large} {
		if err := tryPut(t, c.Packs, size); !errors.Is(err, packstore.ErrFull) {
			t.Errorf("a pack of %d bytes gave %v", size, err)
		}
	}
	at.Nodes = []cluster.NodeID{1}
	storetest.Expect(t, c.Packs, at, data)
	if err := c.Packs.Delete(t.Context(), at); err != nil || len(holders(t, at, c.Nodes[0])) > 0 {
		t.Errorf("the pack was not deleted: %v", err)
	}
}

func TestTheSmallPacksOfALargeWriteLeaveTheLastRoomToOthers(t *testing.T) {
	dir := spacetest.SmallDisk(t, 95)
	t.Setenv("GOTMPDIR", dir)
	t.Run("just above the reserve", func(t *testing.T) {
		c := start(t, "a", 1)
		w := c.Packs.Create(packstore.AsRestore(t.Context()), packstore.NewName(1, 7, 1))
		_, _ = w.Write(storetest.Random(small)) // Commit has its error.
		if _, err := w.Commit(); !errors.Is(err, packstore.ErrFull) {
			t.Errorf("a part of a large write gave %v", err)
		}
		if err := tryPut(t, c.Packs, small); err != nil {
			t.Errorf("a small write gave %v", err)
		}
	})
}

func TestARestoreThatDoesNotFitLeavesRoomForLargePushes(t *testing.T) {
	for name, size := range map[string]int{"small packs": 512 << 10, "large packs": 2 << 20} {
		t.Run(name, func(t *testing.T) {
			t.Setenv("GOTMPDIR", spacetest.SmallDisk(t, 144))
			t.Run("on a small disk", func(t *testing.T) { pushAfterRestoringAllThatFits(t, size) })
		})
	}
}

func pushAfterRestoringAllThatFits(t *testing.T, size int) {
	c := start(t, "a", 1)
	var err error
	for err == nil {
		w := c.Packs.Create(packstore.AsRestore(t.Context()), packstore.NewName(1, 7, 1))
		_, _ = w.Write(storetest.Random(size)) // Commit has its error.
		_, err = w.Commit()
	}
	if usage, _ := c.Nodes[0].Disk.Usage(); !errors.Is(err, packstore.ErrFull) || usage.Packs == 0 || usage.NearlyFull() {
		t.Errorf("the restore ended with %v, and left %+v", err, usage)
	}
	if err := tryPut(t, c.Packs, 4<<20); err != nil {
		t.Errorf("a large push gave %v", err)
	}
}

func TestWritesUnderWayCountAgainstTheFreeSpace(t *testing.T) {
	c := start(t, "a", 1)
	usage, err := c.Nodes[0].Disk.Usage()
	if err != nil {
		t.Fatal(err)
	}
	c.Nodes[0].Disk.Promise(usage.DiskBytes)
	if err := tryPut(t, c.Packs, small); !errors.Is(err, packstore.ErrFull) {
		t.Errorf("with no room left to promise, a pack gave %v", err)
	}
}

func TestAnUploadThatHasExpiredCannotCommit(t *testing.T) {
	c := start(t, "a", 1)
	w := c.Packs.Create(t.Context(), packstore.NewName(1, 7, 1))
	w.Write(storetest.Random(1<<20 + 1))
	rpctest.Eventually(t, "the upload begins", func() bool { return uploads(c.Nodes[0]) == 1 })
	c.Nodes[0].Disk.ExpireUploads(0)
	if uploads(c.Nodes[0]) != 0 {
		t.Error("the upload is still there")
	}
	if _, err := w.Commit(); err == nil {
		t.Error("half a pack was committed")
	}
}

func TestTheChunksOfAWriteOrACopyDoNotWaitForEachOther(t *testing.T) {
	c := start(t, "aa", 1)
	for _, n := range c.Nodes {
		nodes.HoldSecondChunk(n.Server, n.Packs)
	}
	at := storetest.Put(t, c.Packs, storetest.Random(large))
	err := c.Packs.CopyTo(t.Context(), 3-at.Nodes[0], at)
	if held := holders(t, at, c.Nodes...); len(held) != 2 {
		t.Errorf("the pack is sound on %v (%v)", held, err)
	}
}

func TestANewerFormatIsRefused(t *testing.T) {
	dir := t.TempDir()
	os.WriteFile(filepath.Join(dir, "FORMAT"), []byte(nodes.FormatLine(3)), 0o600)
	if _, err := nodes.OpenDisk(dir); err == nil || !strings.Contains(err.Error(), "upgrade") {
		t.Errorf("got %v", err)
	}
}

// Each of these deletions once waited seconds for the frozen node, which stopped the expiry of pins for as long as
// it was away.
func TestDeletionsDoNotWaitForAFrozenNode(t *testing.T) {
	c := start(t, "abc", 3)
	var packs []packstore.Location
	for range 40 {
		packs = append(packs, putEverywhere(t, c, storetest.Random(small)))
	}
	c.Nodes[2].Freeze()
	ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
	defer cancel()
	for i, at := range packs {
		if err := c.Packs.Delete(ctx, at); err != nil {
			t.Fatalf("deletion %d: %v", i, err)
		}
		rpctest.Eventually(t, "the others delete it", func() bool { return len(holders(t, at, c.Nodes[:2]...)) == 0 })
	}
}

// oldCatalog is that of a gateway which cannot follow the catalog group.
type oldCatalog struct{ state *cluster.State }

func (c oldCatalog) State() *cluster.State { return c.state }

// The node may exit at any moment once its drain has found that no record lists it.
func TestNoWriteCountsOnANodeThatKnowsThatItIsLeaving(t *testing.T) {
	c := start(t, "abc", 3)
	behind, leaving := nodes.NewClient(c.Calls, oldCatalog{c.State()}, 0), c.Nodes[0]
	listed := putEverywhere(t, c, storetest.Random(small))
	c.Packs.DeleteOn(t.Context(), leaving.ID, listed.Name)
	c.Update(func(s *cluster.State) {
		n := s.Nodes[leaving.ID]
		n.Leaving = true
		s.Nodes[leaving.ID] = n
	})
	for _, size := range []int{small, 2 << 20} {
		at := storetest.Put(t, behind, storetest.Random(size))
		if held := holders(t, at, c.Nodes...); !slices.Equal(held, []cluster.NodeID{2, 3}) {
			t.Errorf("a pack of %d bytes is on %v", size, held)
		}
	}
	c.Nodes[2].Stop()
	for _, size := range []int{small, 2 << 20} {
		if err := tryPut(t, behind, size); !errors.Is(err, packstore.ErrUnavailable) {
			t.Errorf("with one node left that is staying, a pack of %d bytes gave %v", size, err)
		}
	}
	if err := behind.CopyTo(t.Context(), leaving.ID, listed); err == nil {
		t.Error("repair may count on the node")
	}
	rpctest.Eventually(t, "the node's own rebuild fetches a pack", func() bool {
		return leaving.Packs.CopyTo(t.Context(), leaving.ID, listed) == nil
	})
}

// Nodes in distant zones are slow for good, compared with the many that are near. They store and answer all the same.
func TestAPackAndItsRepairReachASecondZoneWhoseNodesAreAllSlow(t *testing.T) {
	for name, test := range map[string]struct {
		slow int
		harm func(*nodestest.Node)
	}{
		"NoneIsSlow":            {0, func(*nodestest.Node) {}},
		"BothAreSlow":           {2, func(*nodestest.Node) {}},
		"OneIsSlowAndOneIsDown": {1, (*nodestest.Node).Stop},
		"BothAreSlowAndOneDies": {2, (*nodestest.Node).Freeze},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, strings.Repeat("a", 12)+"bc", 3)
			slow := c.Nodes[12:][:test.slow]
			for _, n := range slow {
				go n.Server.TimeDisk(func() { <-t.Context().Done() })
			}
			rpctest.Eventually(t, "the distant nodes are judged slow", func() bool {
				for _, n := range c.Nodes {
					c.Calls.Probe(n.Addr)
				}
				return !slices.ContainsFunc(slow, func(n *nodestest.Node) bool { return !c.Calls.Slow(n.Addr) })
			})
			test.harm(c.Nodes[13])
			for _, size := range []int{small, 2 << 20} {
				if at := storetest.Put(t, c.Packs, storetest.Random(size)); c.State().Zones(at.Nodes) < 2 {
					t.Errorf("a pack of %d bytes is on %v", size, at.Nodes)
				}
			}
			rpctest.Eventually(t, "the first spare is in another zone", func() bool {
				spares := c.Packs.Spares(t.Context(), packstore.Location{}, []cluster.NodeID{1, 2, 3})
				return len(spares) > 0 && spares[0] > 12
			})
		})
	}
}

func TestAPackReachesASlowZoneThoughALargeOneHasJustFailed(t *testing.T) {
	c := start(t, "a"+strings.Repeat("b", 10)+"cc", 3)
	slow := c.Nodes[0]
	go slow.Server.TimeDisk(func() { <-t.Context().Done() })
	rpctest.Eventually(t, "the lone node is judged slow", func() bool {
		for _, n := range c.Nodes {
			c.Calls.Probe(n.Addr)
		}
		return c.Calls.Slow(slow.Addr)
	})
	for _, n := range c.Nodes[1:11] {
		n.Freeze()
	}
	if at := storetest.Put(t, c.Packs, storetest.Random(small)); !slices.Contains(at.Nodes, slow.ID) {
		t.Errorf("the pack is on %v", at.Nodes)
	}
}
