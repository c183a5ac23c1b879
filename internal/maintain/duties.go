package maintain

import (
	"context"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	methodPing rpc.Method = "maintain.ping"

	// candidates is how many workers stand in line for each duty. Only they ask after each other.
	candidates = 5
	// A candidate asks every rollCall whether those before it are at work, and waits that long too.
	rollCall = 2 * time.Second

	// wholeCluster is the duty of keeping the fence. Every other duty is that of a shard.
	wholeCluster cluster.ShardID = 0
)

// lineUp returns the workers that stand in line for a duty or a slot.
func lineUp(workers []cluster.Node, seed uint64) []cluster.Node {
	return cluster.Rendezvous(workers, seed, candidates)
}

// stewards is lineUp with a shard's members first. They have its small packs, which a sweep reads.
func stewards(state *cluster.State, workers []cluster.Node, duty cluster.ShardID) []cluster.Node {
	var queue []cluster.Node
	for _, id := range state.Shards[duty].Members {
		if isWorker(state.Nodes[id]) {
			queue = append(queue, state.Nodes[id])
		}
	}
	queue = lineUp(queue, uint64(duty))
	for _, n := range lineUp(workers, uint64(duty)) {
		if len(queue) < candidates && !slices.Contains(queue, n) {
			queue = append(queue, n)
		}
	}
	return queue
}

func isWorker(n cluster.Node) bool { return n.Roles.Has(cluster.RoleWorker) && !n.Dead }

func workersOf(state *cluster.State) (workers []cluster.Node) {
	for _, n := range state.Nodes {
		if isWorker(n) {
			workers = append(workers, n)
		}
	}
	return workers
}

// takeDuties does each duty for as long as no worker before this one in line answers.
func (w *Worker) takeDuties(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	held := map[cluster.ShardID]context.CancelFunc{}
	for {
		mine := w.dutiesNow(ctx)
		for duty, stop := range held {
			if !mine[duty] {
				stop()
				delete(held, duty)
			}
		}
		for duty := range mine {
			if held[duty] == nil {
				ctx, stop := context.WithCancel(ctx)
				held[duty] = stop
				running.Go(func() { w.do(ctx, duty) })
			}
		}
		if !wait.For(ctx, rollCall) {
			return
		}
	}
}

func (w *Worker) dutiesNow(ctx context.Context) map[cluster.ShardID]bool {
	state, mine, answers := w.Catalog.State(), map[cluster.ShardID]bool{}, map[cluster.NodeID]bool{}
	atWork := func(n cluster.Node) bool {
		if _, asked := answers[n.ID]; !asked {
			ctx, cancel := context.WithTimeout(ctx, rollCall)
			defer cancel()
			_, err := w.Calls.Call(ctx, n.Addr, methodPing, nil)
			answers[n.ID] = err == nil
		}
		return answers[n.ID]
	}
	workers := workersOf(state)
	for _, duty := range append(shardsOf(state), wholeCluster) {
		queue := stewards(state, workers, duty)
		place := slices.IndexFunc(queue, func(n cluster.Node) bool { return n.ID == w.Self })
		if place >= 0 && !slices.ContainsFunc(queue[:place], atWork) {
			mine[duty] = true
		}
	}
	return mine
}

// shardsOf returns the shards that own slots.
func shardsOf(state *cluster.State) []cluster.ShardID {
	owners := state.Owners
	slices.Sort(owners[:])
	return slices.DeleteFunc(slices.Compact(owners[:]), func(id cluster.ShardID) bool { return id == wholeCluster })
}

func (w *Worker) do(ctx context.Context, duty cluster.ShardID) {
	var running sync.WaitGroup
	if duty == wholeCluster {
		running.Go(func() { repeat(ctx, "fence", (&fence{Worker: w}).advance) })
		running.Go(func() { repeat(ctx, "retire", (&retirement{Worker: w}).round) })
		running.Go(func() { repeat(ctx, "marker", w.renewMarker) })
	} else {
		s := newSteward(w, duty)
		defer s.forgetMetrics()
		r := newRepairer(w, duty)
		w.repairers.Store(r, nil)
		defer w.repairers.Delete(r)
		survey := func(ctx context.Context) (time.Duration, error) { return s.survey(ctx, r) }
		running.Go(func() { repeat(ctx, "sweep", s.sweep) })
		running.Go(func() { repeat(ctx, "survey", survey) })
		running.Go(func() { r.run(ctx) })
		b := newBucketSteward(s)
		running.Go(func() { repeat(ctx, "sweep", b.sweepBucket) })
		running.Go(func() { repeat(ctx, "survey", b.surveyBucket) })
	}
	running.Wait()
}
