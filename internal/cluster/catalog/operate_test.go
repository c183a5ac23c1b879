package catalog

import (
	"errors"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster"
)

func TestTheLastGatewayOrWorkerIsNotRemoved(t *testing.T) {
	n := startCluster(t, 4)[0]
	for _, role := range []cluster.Roles{cluster.RoleGateway, cluster.RoleWorker} {
		must(0, n.Update(t.Context(), func(s *cluster.State) error {
			node, _ := nodeNamed(s, "n3")
			node.Roles, node.Leaving = role, false
			s.Nodes[node.ID] = node
			return nil
		}))
		if _, refused := errors.AsType[Refusal](n.Remove(t.Context(), "n3")); !refused {
			t.Errorf("the only %v may go", role)
		}
	}
}

func TestAClusterWithNoGatewayIsNotHealthy(t *testing.T) {
	for roles, want := range map[cluster.Roles]Health{cluster.RoleRefs: Down, cluster.RoleGateway: Healthy} {
		status := Status{Health: Healthy, Nodes: []NodeStatus{{ID: 1, State: "ready"}}}
		status.checkGateways(&cluster.State{Nodes: map[cluster.NodeID]cluster.Node{1: {ID: 1, Roles: roles}}})
		if status.Health != want {
			t.Errorf("with only %v it is %v", roles, status.Health)
		}
	}
}

func TestASuccessorIsToldToWaitForARemovalOnlyIfThatCanEnd(t *testing.T) {
	for size, canEnd := range map[cluster.NodeID]bool{3: false, 4: true} {
		state := emptyState()
		state.Replicas = 3
		for id := range size {
			name := string(rune('a' + id))
			state.Nodes[id+1] = cluster.Node{ID: id + 1, Name: name, Addr: name, Roles: cluster.RoleRefs | cluster.RolePacks}
		}
		err := enrolment{Self: cluster.Node{Name: "successor", Addr: "a"}}.apply(state)
		if strings.Contains(err.Error(), "first run `coppice node remove a`") != canEnd {
			t.Errorf("among %d nodes: %v", size, err)
		}
	}
}

func TestNoOneIsAdvisedToMoveTheBucketToANodesFlag(t *testing.T) {
	advice := Flags{"bucket": "s3://left"}.disagreements("n0", cluster.Settings{Bucket: "s3://present"})
	if len(advice) != 1 || strings.Contains(advice[0], "settings set") {
		t.Errorf("the advice is %q", advice)
	}
}
