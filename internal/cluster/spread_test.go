package cluster

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// naiveRank is Rendezvous as it is defined. Stored index entries are where this says.
func naiveRank(nodes []Node, seed uint64, limit int) []Node {
	nodes = slices.Clone(nodes)
	slices.SortFunc(nodes, func(a, b Node) int {
		return cmp.Compare(mix(mix(seed)+uint64(a.ID)), mix(mix(seed)+uint64(b.ID)))
	})
	turn, turns := map[NodeID]int{}, map[string]int{}
	for _, n := range nodes {
		turn[n.ID] = turns[n.Zone]
		turns[n.Zone]++
	}
	slices.SortStableFunc(nodes, func(a, b Node) int { return turn[a.ID] - turn[b.ID] })
	return nodes[:min(limit, len(nodes))]
}

func TestRankAgreesWithSortingEveryNode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var nodes []Node
		for i, zone := range rapid.SliceOfN(rapid.IntRange(0, 4), 0, 60).Draw(t, "zones") {
			nodes = append(nodes, Node{ID: NodeID(i + 1), Zone: fmt.Sprint(zone)})
		}
		seed, limit := rapid.Uint64().Draw(t, "seed"), rapid.IntRange(0, 30).Draw(t, "limit")
		if got, want := Rendezvous(nodes, seed, limit), naiveRank(nodes, seed, limit); !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

func BenchmarkRankAThousandNodes(b *testing.B) {
	var nodes []Node
	for i := range 1000 {
		nodes = append(nodes, Node{ID: NodeID(i + 1), Zone: fmt.Sprint("z", i%3)})
	}
	for seed := uint64(0); b.Loop(); seed++ {
		Rendezvous(nodes, seed, 9)
	}
}
