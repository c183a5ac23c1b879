package nodes_test

import (
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/nodes/nodestest"
	"coppice.dev/coppice/internal/support/timeouts"
)

// bePatient has every node answer in time.
func bePatient(t *testing.T) {
	least, most := timeouts.MinHedge, timeouts.MaxHedge
	t.Cleanup(func() { timeouts.MinHedge, timeouts.MaxHedge = least, most })
	timeouts.MinHedge, timeouts.MaxHedge = time.Minute, time.Minute
}

func TestTheRepairOfALargePackGoesToTheEmptiestNodeOfItsZone(t *testing.T) {
	bePatient(t)
	c := nodestest.Start(t, nodestest.Config{Zones: "abcccc", Replicas: 3})
	empty := []cluster.NodeID{3, 4, 5, 6}
	var at packstore.Location
	for range 3 {
		at = writeMovable(t, c)
		empty = slices.DeleteFunc(empty, func(id cluster.NodeID) bool { return slices.Contains(at.Nodes, id) })
	}
	for range 10 {
		if spares := c.Packs.Spares(t.Context(), at, []cluster.NodeID{1, 2}); spares[0] != empty[0] {
			t.Fatalf("the spares are %v, and node %v is empty", spares, empty)
		}
	}
}

func TestALargePackGoesToTheEmptiestNodeOfEachZoneAndNotToItsWriter(t *testing.T) {
	bePatient(t)
	c := nodestest.Start(t, nodestest.Config{Zones: "abcabc", Replicas: 3})
	c.Packs = c.Node(1).Packs
	holders := slices.Concat(writeMovable(t, c).Nodes, writeMovable(t, c).Nodes)
	if slices.Sort(holders); !slices.Equal(holders, []cluster.NodeID{1, 2, 3, 4, 5, 6}) {
		t.Errorf("two packs went to %v", holders)
	}
}

func TestTheRepairsOfADrainShareTheirMeasurements(t *testing.T) {
	const repairs, nodes = 200, 6
	bePatient(t)
	c := nodestest.Start(t, nodestest.Config{Zones: "abcabc", Replicas: 3})
	at := writeMovable(t, c)
	before := served(t, "packs.usage")
	for range repairs {
		c.Packs.Spares(t.Context(), at, at.Nodes[:2])
	}
	if calls := served(t, "packs.usage") - before; calls > repairs*nodes/2 {
		t.Errorf("%d repairs made %d calls", repairs, calls)
	}
}
