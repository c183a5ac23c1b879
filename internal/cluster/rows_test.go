package cluster

import (
	"math/rand/v2"
	"slices"
	"testing"

	"coppice.dev/coppice/test/knownbug"
)

// withShardsOn deals the slots out in turn.
func withShardsOn(members ...[]NodeID) *State {
	s := &State{Shards: map[ShardID]Shard{}}
	for slot := range s.Owners {
		id := ShardID(slot % len(members))
		s.Owners[slot], s.Shards[id] = id, Shard{ID: id, Members: members[id], Founded: true}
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
	layout := withShardsOn([]NodeID{3, 5, 7}, []NodeID{5, 6, 7}, []NodeID{2, 6, 7}, []NodeID{1, 4, 8}, []NodeID{9, 10, 11}).RowLayout()
	if !slices.Equal(layout.Domains[:5], []uint16{0, 0, 0, 1, 2}) || layout.Count != 3 {
		t.Errorf("the %d domains are %v", layout.Count, layout.Domains[:5])
	}
	for seed := range uint64(200) {
		random, shards := rand.New(rand.NewPCG(seed, 1)), make([][]NodeID, 12)
		for i := range shards {
			for _, node := range random.Perm(12)[:3] {
				shards[i] = append(shards[i], NodeID(node))
			}
		}
		domains, count := domainsOf(shards)
		if slices.Max(domains) != count-1 || len(slices.Compact(slices.Sorted(slices.Values(domains)))) != count {
			t.Fatalf("%v has %d domains: %v", shards, count, domains)
		}
		for i, a := range shards {
			for j, b := range shards {
				apart := slices.DeleteFunc(slices.Clone(a), func(node NodeID) bool { return slices.Contains(b, node) })
				if len(apart) < 2 && domains[i] != domains[j] && count > placesPerName {
					t.Fatalf("%v and %v are in two of %d domains", a, b, count)
				}
			}
		}
	}
}

func TestAChainOfShardsLeavesThreeDomains(t *testing.T) {
	layout := withShardsOn([]NodeID{1, 2, 3}, []NodeID{2, 3, 4}, []NodeID{3, 4, 5}, []NodeID{4, 5, 6}, []NodeID{5, 6, 7}).RowLayout()
	if layout.Count != placesPerName {
		t.Errorf("there are %d domains", layout.Count)
	}
}

func TestNoTwoNodesTakeTwoDomainsOfSevenThatWereNine(t *testing.T) {
	knownbug.Expect(t, "two-places-go-down-together", "nodes 4 and 7 take two domains")
	layout := withShardsOn([]NodeID{1, 2, 3}, []NodeID{4, 5, 6}, []NodeID{4, 5, 7}, []NodeID{4, 3, 7}).RowLayout()
	if layout.Count < placesPerName || layout.Domains[2] != layout.Domains[3] {
		t.Error("nodes 4 and 7 take two domains, or too few are left")
	}
}

func TestAClusterThatIsGrowingFromOneSetOfNodesKeepsRows(t *testing.T) {
	s := withShardsOn([]NodeID{1, 2, 3})
	for id := ShardID(1); id < 9; id++ {
		first := 3 * NodeID(id%3)
		s.Shards[id] = Shard{ID: id, Members: []NodeID{first + 1, first + 2, first + 3}, Founded: true}
	}
	due, isDue := s.DueRowLayout()
	if due.ID = 1; !isDue || due.Count != 3 || !s.SlotsAwaitRows() {
		t.Fatalf("a layout of %d domains is due: %v", due.Count, isDue)
	}
	if s.Rows.Layouts = []RowLayout{due}; !s.SlotsAwaitRows() {
		t.Error("the slots do not wait for the rows to be built")
	}
	s.Rows.Read = due.ID
	for !s.hasEvenShards() {
		for _, transfer := range NextTransfers(&s.Owners, s.FoundedShards()) {
			for _, slot := range transfer.Slots {
				s.Owners[slot] = transfer.To
			}
		}
		if s.SlotsAwaitRows() || !s.RowsAreBuilt() {
			t.Fatal("the slots went elsewhere than the rows had")
		}
	}
}
