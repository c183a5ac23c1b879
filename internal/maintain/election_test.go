package maintain

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/repo/line"
)

func TestAShardsOwnWorkersAreFirstInLineToBeItsMaintenanceOwner(t *testing.T) {
	state := &cluster.State{
		Nodes:  map[cluster.NodeID]cluster.Node{3: {ID: 3, Roles: cluster.RoleRefs}},
		Shards: map[cluster.ShardID]cluster.Shard{1: {Members: []cluster.NodeID{3, 40, 50}}},
	}
	for id := cluster.NodeID(4); id < 100; id++ {
		state.Nodes[id] = cluster.Node{ID: id, Roles: cluster.RoleWorker}
	}
	var queue []cluster.NodeID
	for _, n := range workerSetOf(state).ownerCandidates(1) {
		queue = append(queue, n.ID)
	}
	if len(queue) != candidates || min(queue[0], queue[1]) != 40 || max(queue[0], queue[1]) != 50 || slices.Contains(queue, 3) {
		t.Errorf("the line is %v", queue)
	}
	state.Shards[1].Members[0] = 60
	if line := workerSetOf(state).ownerCandidates(1); len(line) != 3 {
		t.Errorf("all the members are workers, and the line is %v", line)
	}
}

func TestAShardsPreferredLeaderLooksAfterItAndCompactsItsLinesButForTrunk(t *testing.T) {
	state := &cluster.State{Nodes: map[cluster.NodeID]cluster.Node{}, Shards: map[cluster.ShardID]cluster.Shard{}}
	for id := cluster.NodeID(1); id <= 12; id++ {
		state.Nodes[id] = cluster.Node{ID: id, Addr: fmt.Sprint("host", id), Roles: cluster.RoleWorker}
		state.Shards[cluster.ShardID(id)] = cluster.Shard{Members: []cluster.NodeID{id, id%12 + 1, (id+1)%12 + 1}}
	}
	state.Repos = cluster.ReposOf(&cluster.Repo{ID: 1, Trunk: "refs/heads/main", Name: "demo"})
	workers := workerSetOf(state)
	for shard := range state.Shards {
		copy(state.Owners[:], slices.Repeat([]cluster.ShardID{shard}, cluster.Slots))
		leads := func(ranked []cluster.Node) bool { return ranked[0].Addr == workers.leaders[shard] }
		compacts := func(ref string) bool { return leads(workers.compactors(lineKey{1, line.Name{Ref: ref}})) }
		got := [...]bool{leads(workers.ownerCandidates(shard)), compacts("refs/heads/topic"), compacts("refs/heads/main")}
		if got != [...]bool{true, true, false} {
			t.Errorf("the leader of shard %d looks after it, compacts a topic, and compacts trunk: %v", shard, got)
		}
	}
}

type fixedCatalog struct {
	cluster.Catalog
	state *cluster.State
}

func (c fixedCatalog) State() *cluster.State { return c.state }

// threeCandidates returns workers that are the members of one shard, in their order of rank.
func threeCandidates(t *testing.T) (ranked []*candidate) {
	state := &cluster.State{
		Nodes: map[cluster.NodeID]cluster.Node{}, Shards: map[cluster.ShardID]cluster.Shard{1: {Members: []cluster.NodeID{1, 2, 3}}},
	}
	copy(state.Owners[:], oneShard)
	workers := map[cluster.NodeID]*candidate{}
	for _, id := range state.Shards[1].Members {
		creds, port := rpctest.Credentials(t), rpctest.NewPort(t)
		server := rpc.NewServer(creds)
		calls := rpc.NewClient(creds, port.Addr, server)
		go server.Serve(port.Listen())
		t.Cleanup(func() {
			calls.Close()
			server.Close()
		})
		state.Nodes[id] = cluster.Node{ID: id, Addr: port.Addr, Roles: cluster.RoleWorker}
		workers[id] = &candidate{}
		workers[id].Worker = New(Config{Self: id, Catalog: fixedCatalog{state: state}, Calls: calls, ObjectDB: emptyWorld(t).Store})
		workers[id].Trouble = workers[id].trouble
		workers[id].answerPings(t.Context(), server)
	}
	for _, n := range workerSetOf(state).ownerCandidates(1) {
		ranked = append(ranked, workers[n.ID])
	}
	return ranked
}

func awaitOwners(t *testing.T, workers []*candidate, want ...bool) {
	t.Helper()
	rpctest.Eventually(t, fmt.Sprint("the owners are ", want), func() bool {
		return slices.EqualFunc(workers, want, func(w *candidate, owns bool) bool { return w.ownedNow(t.Context())[1] == owns })
	})
}

type candidate struct {
	*Worker
	hangs atomic.Bool
}

func (c *candidate) trouble() string {
	if c.hangs.Load() {
		return "its disk hangs"
	}
	return ""
}

func TestAWorkerThatAnswersButCannotWorkLosesItsDutiesUnlessAllAreAlike(t *testing.T) {
	workers := threeCandidates(t)
	awaitOwners(t, workers, true, false, false)
	workers[0].hangs.Store(true)
	awaitOwners(t, workers, false, true, false)
	if _, err := workers[0].compactionRequested(t.Context(), nil); err == nil {
		t.Error("it takes lines to compact")
	}
	workers[1].hangs.Store(true)
	workers[2].hangs.Store(true)
	awaitOwners(t, workers, true, false, false)
}

func TestAWorkerThatCannotCallAShardLosesIt(t *testing.T) {
	workers := threeCandidates(t)
	workers[0].Calls.Close()
	for _, n := range workers[0].Catalog.State().Nodes {
		workers[0].askFitness(t.Context(), n)
	}
	awaitOwners(t, workers[1:], true, false)
}
