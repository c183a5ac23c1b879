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

func TestEveryGatewayIsHomeToAnEvenShareOfRefs(t *testing.T) {
	for _, size := range [][2]int{{9, 3}, {180, 60}, {1000, 64}} {
		const perGateway = 1000
		s, homes := spread(size[0], size[1]), map[NodeID]int{}
		crews := s.AffinityGroups()
		for i := range size[0] * perGateway {
			slot := Slot(i % Slots)
			home, _ := crews.Owner(slot, fmt.Sprint("refs/heads/task-", i))
			homes[home.ID]++
			if size[0] == 3*size[1] && !slices.Contains(s.Shards[s.Owners[slot]].Members, home.ID) {
				t.Fatalf("of %d gateways, %d is the home of a ref whose record it lacks", size[0], home.ID)
			}
		}
		for id := range s.Nodes {
			if homes[id] < perGateway*0.8 || homes[id] > perGateway*1.2 {
				t.Errorf("of %d gateways, %d is home to %d refs, and the mean is %d", size[0], id, homes[id], perGateway)
			}
		}
	}
}

func TestTheRefsOfAnUnfitHomeSpreadOverItsCrewAndNoOthersMove(t *testing.T) {
	crews, heirs := spread(9, 3).AffinityGroups(), map[NodeID]int{}
	for i := range 9000 {
		slot, ref := Slot(i%Slots), fmt.Sprint("refs/heads/", i)
		usual, _ := crews.Owner(slot, ref)
		now, _ := crews.OwnerAmong(slot, ref, func(n Node) bool { return n.ID != 4 })
		if usual.ID == 4 {
			heirs[now.ID]++
		} else if now.ID != usual.ID {
			t.Fatalf("%s moved from a fit home", ref)
		}
	}
	if len(heirs) != 2 || heirs[3] < 400 || heirs[5] < 400 {
		t.Errorf("its refs went to %v", heirs)
	}
}
