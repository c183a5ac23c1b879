package cluster

import "testing"

func TestShardsThatCanGoDownTogetherAreOneDomain(t *testing.T) {
	for want, members := range map[int][][]NodeID{
		0: {{1, 2, 3}, {2, 3, 4}},
		2: {{1, 2, 3}, {4, 5, 6}, {1, 2, 3}, {4, 5, 7}},
		3: {{1, 2, 3}, {3, 4, 5}, {1, 5, 6}},
	} {
		s := &State{Shards: map[ShardID]Shard{}}
		for slot := range s.Owners {
			id := ShardID(slot % len(members))
			s.Owners[slot], s.Shards[id] = id, Shard{ID: id, Members: members[id]}
		}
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
