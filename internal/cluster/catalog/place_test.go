package catalog

import (
	"fmt"
	"slices"
	"strings"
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
		case slices.ContainsFunc(members, func(n cluster.Node) bool { return n.Dead && hasSafeSuccessor(s, members, n) }):
			t.Fatalf("%s keeps a dead member, with a spare at hand: %v", etcdgroup.Name(g), members)
		case zones(members) < min(zones(fit), s.Replicas):
			t.Fatalf("%s is in %d zones of %d", etcdgroup.Name(g), zones(members), zones(fit))
		}
	}
}

// outlasts counts the zones, up to a minority of all, whose loss would leave a majority of some members. It takes the largest first.
func outlasts(s *cluster.State, members []cluster.Node) (lost int) {
	minority, left := (cluster.CountZones(sortedNodes(s))-1)/2, slices.Clone(members)
	for ; lost < minority; lost++ {
		largest := slices.MaxFunc(left, func(a, b cluster.Node) int { return sharesZone(a, left) - sharesZone(b, left) })
		left = slices.DeleteFunc(left, func(n cluster.Node) bool { return n.Zone == largest.Zone })
		if len(left) <= len(members)/2 {
			break
		}
	}
	return lost
}

// couldOutlast is outlasts for a group whose members the zones give in turn, whether they are dead or not.
func couldOutlast(s *cluster.State) int {
	return outlasts(s, cluster.Rendezvous(sortedNodes(s), 0, s.Replicas))
}

func hasSafeSuccessor(s *cluster.State, members []cluster.Node, dead cluster.Node) bool {
	return slices.ContainsFunc(s.Working(cluster.RoleRefs), func(spare cluster.Node) bool {
		if slices.Contains(members, spare) {
			return false
		}
		return spare.Zone == dead.Zone || outlasts(s, succeed(slices.Clone(members), dead, spare)) == couldOutlast(s)
	})
}

func TestNoMarkOrSilenceGivesAMinorityOfZonesAQuorumOrAPack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := emptyState()
		s.Replicas = rapid.SampledFrom([]int{3, 5}).Draw(t, "replicas")
		zones := rapid.IntRange(3, 6).Draw(t, "zones")
		for i := range max(zones, s.Replicas) {
			addNode(s, i%zones)
		}
		converge(t, s)
		minority := min(s.Replicas/2, (zones-1)/2)
		for range rapid.IntRange(1, 40).Draw(t, "events") {
			id := cluster.NodeID(rapid.IntRange(1, len(s.Nodes)).Draw(t, "node"))
			if rapid.Bool().Draw(t, "joins") {
				addNode(s, rapid.IntRange(0, zones-1).Draw(t, "zone"))
				newLayout(s).only(func(other cluster.NodeID) bool { return other != id }).addShards()
			} else {
				editNode(s, id, func(n *cluster.Node) { n.Dead = !n.Dead })
			}
			converge(t, s)
			for _, g := range groupsOf(s) {
				if members := membersOf(s, g); outlasts(s, members) < minority {
					t.Fatalf("%d of %d zones can stop %s: %v", minority, zones, etcdgroup.Name(g), members)
				}
			}
			if s.MinZones() <= minority {
				t.Fatalf("a pack needs only %d of %d zones", s.MinZones(), zones)
			}
		}
	})
}

func TestALostZoneKeepsItsMembersUntilItsNodesAreRemoved(t *testing.T) {
	s := zoned(3, "abcabc")
	zoneC := func(edit func(*cluster.Node)) {
		editNode(s, 3, edit)
		editNode(s, 6, edit)
	}
	zoneC(func(n *cluster.Node) { n.Dead = true })
	if moves := converge(t, s); moves > 0 {
		t.Errorf("%d members were moved", moves)
	}
	if advice := fmt.Sprint(advise(s, Status{})); !strings.Contains(advice, "n3 and n6 are not replaced") || !strings.Contains(advice, "node remove") {
		t.Errorf("the advice is %s", advice)
	}
	zoneC(func(n *cluster.Node) { n.Leaving = true })
	converge(t, s)
	if load := newLayout(s).load; load[3]+load[6] > 0 {
		t.Errorf("after their removal the load is %v", load)
	}
}

func TestGroupsThatWereCrowdedAreSpreadWhenTheirZoneReturns(t *testing.T) {
	s := zoned(3, "abcab")
	s.CatalogMembers[2], s.Shards[1] = "n4", cluster.Shard{ID: 1, Members: []cluster.NodeID{1, 2, 5}}
	editNode(s, 3, func(n *cluster.Node) { n.Dead = true })
	if advice := fmt.Sprint(found(s, "n3").Advice); !strings.Contains(advice, "catalog and shard-1 would not outlast") {
		t.Errorf("the advice is %s", advice)
	}
	editNode(s, 3, func(n *cluster.Node) { n.Dead = false })
	converge(t, s)
	for _, g := range groupsOf(s) {
		if members := membersOf(s, g); outlasts(s, members) != 1 {
			t.Errorf("%s stays on %v", etcdgroup.Name(g), members)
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

func TestNoShardIsPlacedOnANodeThatLacksRoomForIt(t *testing.T) {
	s := emptyState()
	s.Replicas = 3
	for i := range 3 {
		addNode(s, i)
	}
	converge(t, s)
	room := map[cluster.NodeID]int{1: 0, 2: 0, 3: 0}
	for i := range 9 {
		addNode(s, i%3)
		room[s.LastNode] = min(i/6, 1) // Only the last three have any.
	}
	for range 2 { // The second time, the new shard has yet to take its room.
		newLayout(s).within(room).addShards()
	}
	if len(s.Shards) != 2 || slices.Min(s.Shards[2].Members) != 10 {
		t.Errorf("the shards are %v", s.Shards)
	}
}

// Such a cluster keeps no rows, so every plain push needs every shard.
func TestNoShardGoesDownAloneInAClusterTooSmallForTwoDomains(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := emptyState()
		s.Replicas, s.Expect = 5, rapid.IntRange(5, 7).Draw(t, "expected")
		zones := rapid.IntRange(1, 7).Draw(t, "zones")
		s.OldestRelease = rapid.SampledFrom([]int{0, cluster.Release}).Draw(t, "release")
		for i := range rapid.IntRange(7, 12).Draw(t, "nodes") {
			addNode(s, i%zones)
			editNode(s, s.LastNode, func(n *cluster.Node) { n.Addr += ":1" }) // Each is a machine.
			converge(t, s)
		}
		s.OldestRelease = cluster.Release
		for left := rapid.IntRange(5, 7).Draw(t, "left"); len(s.Staying(cluster.RoleRefs)) > left; {
			editNode(s, rapid.SampledFrom(s.Staying(cluster.RoleRefs)).Draw(t, "leaver").ID, func(n *cluster.Node) { n.Leaving = true })
			converge(t, s)
		}
		converge(t, s)
		first := slices.Sorted(slices.Values(s.Shards[1].Members))
		for _, shard := range s.Shards {
			if !slices.Equal(slices.Sorted(slices.Values(shard.Members)), first) || len(s.Shards) < 6 {
				t.Fatalf("the shards are %v", s.Shards)
			}
		}
	})
}
