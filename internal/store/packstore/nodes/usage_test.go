package nodes_test

import (
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore/nodes/nodestest"
	"coppice.dev/coppice/internal/support/timeouts"
)

func TestALargePackGoesToTheEmptiestNodeOfEachZoneAndNotToItsWriter(t *testing.T) {
	least, most := timeouts.MinHedge, timeouts.MaxHedge
	t.Cleanup(func() { timeouts.MinHedge, timeouts.MaxHedge = least, most })
	timeouts.MinHedge, timeouts.MaxHedge = time.Minute, time.Minute // so that every node answers in time
	c := nodestest.Start(t, nodestest.Config{Zones: "abcabc", Replicas: 3})
	c.Packs = c.Node(1).Packs
	holders := slices.Concat(writeMovable(t, c).Nodes, writeMovable(t, c).Nodes)
	if slices.Sort(holders); !slices.Equal(holders, []cluster.NodeID{1, 2, 3, 4, 5, 6}) {
		t.Errorf("two packs went to %v", holders)
	}
}
