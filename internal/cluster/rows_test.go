package cluster

import (
	"testing"

	"coppice.dev/coppice/test/knownbug"
)

// withShardsOn deals the slots out in turn.
func withShardsOn(members ...[]NodeID) *State {
	s := &State{Shards: map[ShardID]Shard{}}
	for slot := range s.Owners {
		id := ShardID(slot % len(members))
		s.Owners[slot], s.Shards[id] = id, Shard{ID: id, Members: members[id]}
	}
	return s
}

func TestShardsThatCanGoDownTogetherAreOneDomain(t *testing.T) {
	for want, members := range map[int][][]NodeID{
		0: {{1, 2, 3}, {2, 3, 4}},
		2: {{1, 2, 3}, {4, 5, 6}, {1, 2, 3}, {4, 5, 7}},
		3: {{1, 2, 3}, {3, 4, 5}, {1, 5, 6}},
	} {
		s := withShardsOn(members...)
		due, isDue := s.DueRowLayout()
		if due.Count != want || isDue != (want > 0) || s.RowsAreBuilt() == isDue {
			t.Errorf("%v make %d domains, and a layout is due: %v", members, due.Count, isDue)
		}
		s.Shards[99] = Shard{ID: 99}
		if _, isDue := s.DueRowLayout(); isDue {
			t.Error("the rows do not wait for a new shard to get its slots")
		}
	}
}

func TestNoTwoNodesTakeTwoDomains(t *testing.T) {
	knownbug.Expect(t, "two-places-go-down-together", "nodes 6 and 7 take two domains")
	layout := withShardsOn([]NodeID{3, 5, 7}, []NodeID{5, 6, 7}, []NodeID{2, 6, 7}, []NodeID{1, 4, 8}, []NodeID{9, 10, 11}).RowLayout()
	if layout.Domains[1] != layout.Domains[2] {
		t.Error("nodes 6 and 7 take two domains")
	}
}

func TestAClusterThatIsGrowingFromOneSetOfNodesKeepsRows(t *testing.T) {
	knownbug.Expect(t, "two-places-go-down-together", "no rows are due")
	s := withShardsOn([]NodeID{1, 2, 3})
	s.Shards[1], s.Shards[2] = Shard{ID: 1, Members: []NodeID{4, 5, 6}}, Shard{ID: 2, Members: []NodeID{7, 8, 9}}
	s.Owners[0] = 1
	if _, isDue := s.DueRowLayout(); !isDue {
		t.Error("a new shard has a slot, and no rows are due")
	}
}

func TestFiveReplicasOnSixNodesKeepRows(t *testing.T) {
	knownbug.Expect(t, "two-places-go-down-together", "no rows are kept")
	if withShardsOn([]NodeID{1, 2, 3, 4, 5}, []NodeID{2, 3, 4, 5, 6}).RowLayout().Count == 0 {
		t.Error("nodes 1, 2 and 3 take only one of two shards, and no rows are kept")
	}
}
