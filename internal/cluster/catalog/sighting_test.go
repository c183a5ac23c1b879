package catalog

import (
	"testing"

	"coppice.dev/coppice/internal/cluster"
)

func TestOnlyAnOperatorGivesUpWhatADeadNodeMayHaveOfAResumedShard(t *testing.T) {
	for name, c := range map[string]struct {
		node    cluster.Node
		resumed bool
		held    int
	}{
		"it has been replaced":      {cluster.Node{Roles: cluster.RoleRefs, Dead: true}, true, 1},
		"it has been removed":       {cluster.Node{Roles: cluster.RoleRefs, Dead: true, Leaving: true}, true, 0},
		"it never had a member":     {cluster.Node{Roles: cluster.RoleGateway, Dead: true}, true, 0},
		"no shard has been resumed": {cluster.Node{Roles: cluster.RoleRefs, Dead: true}, false, 0},
	} {
		state := &cluster.State{Nodes: map[cluster.NodeID]cluster.Node{1: c.node}}
		if advice := adviseOnHeldOrphans(state, []GroupStatus{{Name: "shard-1", wasResumed: c.resumed}}); len(advice) != c.held {
			t.Errorf("if %s, the advice is %q", name, advice)
		}
	}
}
