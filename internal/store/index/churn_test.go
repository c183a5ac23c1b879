package index_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore/nodes/nodestest"
)

// Each round writes while a node is down, from another that restarts and so forgets its hinted handoffs. Then a
// node joins or leaves, and once all are drained one is wiped.
func TestEntriesOutliveJoinsRemovalsAndWipesInAnyOrder(t *testing.T) {
	const rounds = 6
	seed := rand.Uint64()
	t.Log("seed", seed)
	a, random := startIndex(t, "abca"), rand.New(rand.NewPCG(seed, 0))
	nodes := slices.Clone(a.Nodes)
	pick := func() *nodestest.Node { return nodes[random.IntN(len(nodes))] }
	for round := range rounds {
		random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		down, source, entries := nodes[0], nodes[1], many()
		for i := range entries {
			entries[i].Member = fmt.Sprint(round)
		}
		down.Stop()
		writer := index.NewClient(source.Calls, a, source.ID)
		rpctest.Eventually(t, "entries are written", func() bool { return writer.Put(t.Context(), entries...) == nil })
		source.Stop()
		source.Start()

		var leaver *nodestest.Node
		if len(nodes) > 3 && random.IntN(2) == 0 {
			leaver = pick()
			dismiss(a.Cluster, leaver)
		} else {
			a.Add(string("abc"[random.IntN(3)]))
			nodes = append(nodes, a.Nodes[len(a.Nodes)-1])
		}
		down.Start()
		if leaver != nil {
			a.awaitDrained(leaver)
			leaver.Stop()
			a.Update(func(state *cluster.State) { delete(state.Nodes, leaver.ID) })
			nodes = slices.DeleteFunc(nodes, func(n *nodestest.Node) bool { return n == leaver })
		}
		a.awaitDrained(nodes...)
		pick().Wipe()
		a.requireEntries(round + 2)
		a.awaitDrained(nodes...)
	}
}
