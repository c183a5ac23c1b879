package catalog

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
)

func addNode(s *cluster.State, zone int) {
	s.LastNode++
	name := fmt.Sprint("n", s.LastNode)
	s.Nodes[s.LastNode] = cluster.Node{ID: s.LastNode, Name: name, Addr: name, Zone: fmt.Sprint(zone), Roles: cluster.AllRoles}
	if len(s.CatalogMembers) < s.Replicas {
		s.CatalogMembers = append(s.CatalogMembers, name)
	}
}

// converge does what the controller would, until it has nothing left to do.
func converge(t interface{ Fatal(...any) }, s *cluster.State) (moves int) {
	newLayout(s).addShards()
	for before := -1; before != moves; {
		before = moves
		for _, next := range newLayout(s).nextMoves(groupsOf(s), func(move) bool { return true }) {
			next.apply(s)
			moves++
		}
		if moves > 1000 {
			t.Fatal("members never stop moving")
		}
	}
	return moves
}

func TestNineNodesMakeThreeShardsThatShareNoMachine(t *testing.T) {
	s := emptyState()
	s.Replicas, s.Expect = 3, 9
	for i := range 9 {
		converge(t, s)
		if len(s.Shards) != 0 {
			t.Fatalf("shards were placed with %d of 9 nodes", i)
		}
		addNode(s, i%3)
	}
	if moves := converge(t, s); moves != 0 || len(s.Shards) != 3 {
		t.Fatalf("%d shards, after %d moves", len(s.Shards), moves)
	}
	seen, slots := map[cluster.NodeID]bool{}, map[cluster.ShardID]int{}
	for _, shard := range s.Shards {
		for _, id := range shard.Members {
			seen[id] = true
		}
	}
	for _, owner := range s.Owners {
		slots[owner]++
	}
	if len(seen) != 9 || min(slots[1], slots[2], slots[3]) < cluster.Slots/3 {
		t.Errorf("shards are on %d nodes, with slots %v", len(seen), slots)
	}
}

func TestNewNodesTakeNoMemberOfTheCatalogGroup(t *testing.T) {
	s := emptyState()
	s.Replicas = 5
	for i := range 20 {
		addNode(s, i%5)
		converge(t, s)
	}
	if !slices.Equal(s.CatalogMembers, []string{"n1", "n2", "n3", "n4", "n5"}) {
		t.Errorf("it moved to %v", s.CatalogMembers)
	}
}

func TestPlacementSettlesOnLiveNodesInAsManyZonesAsItCan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := emptyState()
		s.Replicas = rapid.SampledFrom([]int{1, 3, 5}).Draw(t, "replicas")
		zone := rapid.IntRange(0, rapid.IntRange(0, 6).Draw(t, "zones"))
		for range s.Replicas {
			addNode(s, zone.Draw(t, "zone"))
		}
		for range rapid.IntRange(0, 40).Draw(t, "events") {
			if rapid.IntRange(0, 3).Draw(t, "event") > 0 {
				addNode(s, zone.Draw(t, "zone"))
			} else {
				node := s.Nodes[cluster.NodeID(rapid.IntRange(1, len(s.Nodes)).Draw(t, "node"))]
				node.Dead = !node.Dead
				s.Nodes[node.ID] = node
			}
			converge(t, s)
			checkPlacement(t, s)
		}
	})
}

func checkPlacement(t *rapid.T, s *cluster.State) {
	fit := newLayout(s).fit
	zones := func(nodes []cluster.Node) int {
		set := map[string]bool{}
		for _, node := range nodes {
			set[node.Zone] = true
		}
		return len(set)
	}
	for _, g := range groupsOf(s) {
		members := membersOf(s, g)
		distinct := map[cluster.NodeID]bool{}
		for _, member := range members {
			distinct[member.ID] = true
		}
		switch {
		case len(distinct) != s.Replicas:
			t.Fatalf("%s is on %v", etcdgroup.Name(g), members)
		case len(fit) < s.Replicas:
		case slices.ContainsFunc(members, func(n cluster.Node) bool { return n.Dead }):
			t.Fatalf("%s keeps a dead member, with a spare at hand: %v", etcdgroup.Name(g), members)
		case zones(members) < min(zones(fit), s.Replicas):
			t.Fatalf("%s is in %d zones of %d", etcdgroup.Name(g), zones(members), zones(fit))
		}
	}
}

func TestOnlyAnEmptyShardThatWasNeverFoundedIsGivenUp(t *testing.T) {
	s := emptyState()
	s.Nodes[1], s.Nodes[2] = cluster.Node{ID: 1, Dead: true}, cluster.Node{ID: 2}
	s.Shards = map[cluster.ShardID]cluster.Shard{
		1: {Members: []cluster.NodeID{1, 2}},
		2: {Members: []cluster.NodeID{1, 2}, Founded: true},
		3: {Members: []cluster.NodeID{2}},
		4: {Members: []cluster.NodeID{1, 2}},
	}
	s.Owners[0] = 1
	if got := unfoundable(s); !slices.Equal(got, []cluster.ShardID{4}) {
		t.Errorf("gave up on %v", got)
	}
}

// BenchmarkSteerAThousandNodes is the planning that the catalog group's leader does each second.
func BenchmarkSteerAThousandNodes(b *testing.B) {
	s := emptyState()
	s.Replicas = 3
	for i := range 1000 {
		addNode(s, i%3)
	}
	converge(b, s)
	for b.Loop() {
		misplacedGroups(s)
	}
}
