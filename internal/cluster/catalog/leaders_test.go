package catalog

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/cluster"
)

func TestEachMachineOfALargeClusterLeadsOneShard(t *testing.T) {
	for _, test := range []struct{ nodes, machines, shards, leaders int }{
		{3, 3, 1, 0}, {5, 5, 1, 0}, {24, 1, 8, 0}, {6, 6, 6, 6}, {7, 7, 7, 7}, {24, 24, 24, 24}, {213, 213, 213, 213}, {300, 300, 256, 256},
	} {
		s := &cluster.State{Replicas: 3, Nodes: map[cluster.NodeID]cluster.Node{}, Shards: map[cluster.ShardID]cluster.Shard{}}
		for i := range test.nodes {
			n := cluster.Node{ID: cluster.NodeID(i + 1), Name: fmt.Sprint("n", i), Zone: fmt.Sprint(i % 3), Roles: cluster.RoleRefs}
			n.Addr = fmt.Sprintf("m%d:%d", i%test.machines, 7000+i)
			s.Nodes[n.ID] = n
			if i < 3 {
				s.CatalogMembers = append(s.CatalogMembers, n.Addr)
			}
		}
		newLayout(s).addShards()
		leaders := slices.Compact(slices.Sorted(maps.Values(PreferredLeaders(s))))
		if len(s.Shards) != test.shards || len(leaders) != test.leaders {
			t.Errorf("%+v: there are %d shards, and %d nodes are to lead", test, len(s.Shards), len(leaders))
		}
	}
}
