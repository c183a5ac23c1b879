package cluster

import (
	"fmt"
	"slices"
	"testing"
)

// spread returns a cluster of gateways, the first of which are the members of some shards.
func spread(gateways, shards int) *State {
	s := &State{Nodes: map[NodeID]Node{}, Shards: map[ShardID]Shard{}}
	for id := range NodeID(gateways) {
		s.Nodes[id] = Node{ID: id, Roles: RoleGateway}
	}
	for id := range ShardID(shards) {
		first := 3 * NodeID(id)
		s.Shards[id] = Shard{ID: id, Members: []NodeID{first, first + 1, first + 2}}
	}
	for slot := range s.Owners {
		s.Owners[slot] = ShardID(slot % shards)
	}
	return s
}

func TestEveryGatewayIsOwnerToAnEvenShareOfRefs(t *testing.T) {
	for _, size := range [][2]int{{9, 3}, {180, 60}, {1000, 64}} {
		const perGateway = 1000
		s, owners := spread(size[0], size[1]), map[NodeID]int{}
		groups := s.AffinityGroups()
		for i := range size[0] * perGateway {
			slot := Slot(i % Slots)
			owner, _ := groups.Owner(slot, fmt.Sprint("refs/heads/task-", i))
			owners[owner.ID]++
			if size[0] == 3*size[1] && !slices.Contains(s.Shards[s.Owners[slot]].Members, owner.ID) {
				t.Fatalf("of %d gateways, %d is the owner of a ref whose record it lacks", size[0], owner.ID)
			}
		}
		for id := range s.Nodes {
			if owners[id] < perGateway*0.8 || owners[id] > perGateway*1.2 {
				t.Errorf("of %d gateways, %d owns %d refs, and the mean is %d", size[0], id, owners[id], perGateway)
			}
		}
	}
}

func TestTheRefsOfAnUnfitOwnerSpreadOverItsAffinityGroupAndNoOthersMove(t *testing.T) {
	groups, successors := spread(9, 3).AffinityGroups(), map[NodeID]int{}
	for i := range 9000 {
		slot, ref := Slot(i%Slots), fmt.Sprint("refs/heads/", i)
		usual, _ := groups.Owner(slot, ref)
		now, _ := groups.OwnerAmong(slot, ref, func(n Node) bool { return n.ID != 4 })
		if usual.ID == 4 {
			successors[now.ID]++
		} else if now.ID != usual.ID {
			t.Fatalf("%s moved from a fit owner", ref)
		}
	}
	if len(successors) != 2 || successors[3] < 400 || successors[5] < 400 {
		t.Errorf("its refs went to %v", successors)
	}
}
