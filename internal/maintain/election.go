package maintain

import (
	"context"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/background"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	methodPing rpc.Method = "maintain.ping"

	// candidates is how many workers stand for each election. Only they ping each other.
	candidates = 5
	// A candidate pings those ranked before it every electionEvery, and waits that long for an answer.
	electionEvery = 2 * time.Second

	// wholeCluster takes the place of a shard's id in the election for the loops that belong to no shard.
	wholeCluster cluster.ShardID = 0
)

// rankWorkers returns the first few workers for a shard or a slot, in the order that every node agrees on.
func rankWorkers(workers []cluster.Node, seed uint64) []cluster.Node {
	return cluster.Rendezvous(workers, seed, candidates)
}

// workerSet is the workers of one State.
type workerSet struct {
	workers []cluster.Node
	state   *cluster.State
	leaders map[cluster.ShardID]string
}

func workerSetOf(state *cluster.State) workerSet {
	return workerSet{workersOf(state), state, catalog.PreferredLeaders(state)}
}

// ownerCandidates returns those who stand to be a shard's maintenance owner.
func (s workerSet) ownerCandidates(shard cluster.ShardID) []cluster.Node {
	return s.nearest(shard, uint64(shard))
}

// nearest is rankWorkers with a shard's members first, since they have its small packs on their disks. Its preferred leader, which
// has them cached, is first of all. If all the members are workers, no other is needed: without them there is no shard to look after.
func (s workerSet) nearest(shard cluster.ShardID, seed uint64) []cluster.Node {
	var ranked, followers []cluster.Node
	members := s.state.Shards[shard].Members
	for _, id := range members {
		switch n := s.state.Nodes[id]; {
		case !isWorker(n):
		case n.Addr != "" && n.Addr == s.leaders[shard]:
			ranked = append(ranked, n)
		default:
			followers = append(followers, n)
		}
	}
	ranked = append(ranked, rankWorkers(followers, seed)...)
	if len(ranked) > 0 && len(ranked) == len(members) {
		return ranked
	}
	for _, n := range rankWorkers(s.workers, seed) {
		if len(ranked) < candidates && !slices.Contains(ranked, n) {
			ranked = append(ranked, n)
		}
	}
	return ranked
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

// runElections makes this worker a shard's maintenance owner for as long as it is the first of the fittest candidates.
// Two may own a shard at once, which only wastes work.
func (w *Worker) runElections(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	owned := map[cluster.ShardID]context.CancelFunc{}
	for {
		mine := w.ownedNow(ctx)
		for shard, stop := range owned {
			if !mine[shard] {
				stop()
				delete(owned, shard)
			}
		}
		for shard := range mine {
			if owned[shard] == nil {
				ctx, stop := context.WithCancel(ctx)
				owned[shard] = stop
				running.Go(func() { w.runOwnerLoops(background.Duty(ctx), shard) })
			}
		}
		if !wait.For(ctx, electionEvery) {
			return
		}
	}
}

func (w *Worker) ownedNow(ctx context.Context) map[cluster.ShardID]bool {
	state, mine := w.Catalog.State(), map[cluster.ShardID]bool{}
	answers := map[cluster.NodeID]*fitness{w.Self: w.fitness()}
	workers := w.workerSet.Of(state, workerSetOf)
	for _, shard := range append(shardsOf(state), wholeCluster) {
		ranked := workers.ownerCandidates(shard)
		if !slices.ContainsFunc(ranked, func(n cluster.Node) bool { return n.ID == w.Self }) {
			continue
		}
		if owner, _ := w.elect(ctx, shard, ranked, answers); owner.ID == w.Self {
			mine[shard] = true
		}
	}
	return mine
}

// elect returns the first of the fittest candidates, if any answers. It asks only those that are not yet in answers.
func (w *Worker) elect(
	ctx context.Context, shard cluster.ShardID, ranked []cluster.Node, answers map[cluster.NodeID]*fitness,
) (owner cluster.Node, ok bool) {
	best := silent
	for _, n := range ranked {
		if _, asked := answers[n.ID]; !asked {
			answers[n.ID] = w.askFitness(ctx, n)
		}
		if g := answers[n.ID].gradeFor(shard); g < best {
			owner, best = n, g
		}
		if best == fit {
			break
		}
	}
	return owner, best != silent
}

// shardsOf returns the shards that own slots.
func shardsOf(state *cluster.State) []cluster.ShardID {
	owners := state.Owners
	slices.Sort(owners[:])
	return slices.DeleteFunc(slices.Compact(owners[:]), func(id cluster.ShardID) bool { return id == wholeCluster })
}

// runOwnerLoops runs the loops of a shard's maintenance owner, or the cluster's, until ctx ends.
func (w *Worker) runOwnerLoops(ctx context.Context, shard cluster.ShardID) {
	var running sync.WaitGroup
	if shard == wholeCluster {
		running.Go(func() { w.repeat(ctx, "fence", (&fence{Worker: w}).advance) })
		running.Go(func() { (&retirement{Worker: w}).run(ctx) })
		running.Go(func() { w.repeat(ctx, "build_rows", w.buildRows) })
		running.Go(func() { w.followMoves(ctx) })
		running.Go(func() { w.repeat(ctx, "recount_fleets", w.recountFleets) })
		running.Go(func() { w.keepRoom(ctx) })
		running.Go(func() { w.repeat(ctx, "purge", w.purgeRepos) })
		running.Go(func() { w.repeat(ctx, "bucket_marker", w.renewMarker) })
	} else {
		s := newShardOwner(w, shard)
		defer s.forgetMetrics()
		r := newRepairer(w, shard)
		w.repairers.Store(r, nil)
		defer w.repairers.Delete(r)
		scan := func(ctx context.Context) (time.Duration, error) { return s.scanShard(ctx, r) }
		running.Go(func() { w.repeat(ctx, "expire_pins", s.expirePins) })
		running.Go(func() { w.repeat(ctx, "expire_refs", s.expireRefs) })
		running.Go(func() { w.repeat(ctx, "expire_leases", s.expireLeases) })
		running.Go(func() { w.repeat(ctx, "expire_notes", s.expireNotes) })
		running.Go(func() { w.repeat(ctx, "settle_rows", s.settleRows) })
		running.Go(func() { w.repeat(ctx, "forget_names", s.forgetNames) })
		if w.Webhooks != nil {
			running.Go(func() { w.Webhooks.Run(ctx, shard) })
		}
		if w.Queues != nil {
			running.Go(func() { w.Queues.RunChecked(ctx, w.Refs, shard) })
		}
		running.Go(func() { w.repeat(ctx, "shard_scan", scan) })
		running.Go(func() { r.run(ctx) })
		running.Go(func() { newMover(s).run(ctx) })
		running.Go(func() { w.repeat(ctx, "recheck", s.recheck) })
		b := newBucketOwner(s)
		running.Go(func() { w.repeat(ctx, "expire_pins", b.expireBucketPins) })
		running.Go(func() { w.repeat(ctx, "shard_scan", b.scanBucket) })
	}
	running.Wait()
}
