package maintain

import (
	"fmt"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/cluster"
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
	state.Repos = map[string]*cluster.Repo{"demo": {ID: 1, Trunk: "refs/heads/main"}}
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
