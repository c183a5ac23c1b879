package catalog

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	methodCallBack rpc.Method = "catalog.callback"

	// A node that is in reach checks that every reachEvery, and one that is not, up to maxReachPause apart.
	reachEvery                   = 2 * time.Second
	minReachPause, maxReachPause = 20 * time.Millisecond, time.Second
	// reachTimeout is how long checks must fail before the node says so. An election takes far less.
	reachTimeout = 3 * time.Second
	// othersAskedAtOnce is how many nodes or shards a check calls, besides the nodes that share a group (I7).
	othersAskedAtOnce = 16
)

// reach is a node's watch on whether it is of any use: its disk must work, it must keep up with the catalog if its
// peers can, it must reach some shard and some pack node, and its peers must reach it. One shard or pack node is enough,
// or the loss of one would take every node out of the load balancer.
type reach struct {
	*Agent
	// trouble is why the node is of no use, or empty.
	trouble atomic.Pointer[string]
	// uncalled means that peers have tried to call the node, and failed.
	uncalled atomic.Bool

	// These gave the last good answers, and are asked first. They are zero before there was one.
	shard          cluster.ShardID
	packNode, peer cluster.NodeID
}

func newReach(a *Agent) *reach {
	r := &reach{Agent: a}
	r.trouble.Store(new("it has yet to hear from its peers"))
	rpc.HandleJSON(a.cfg.Server, methodCallBack, r.callBack)
	return r
}

// Trouble says why this node should be sent no clients, even if it has caught up. It is usually empty.
func (a *Agent) Trouble() string {
	return cmp.Or(a.diskTrouble(), a.rivalry(), *a.reach.trouble.Load())
}

func (a *Agent) diskTrouble() string {
	if a.cfg.DiskFailed != nil && a.cfg.DiskFailed() {
		return "its disk has stopped taking writes"
	}
	return ""
}

// rivalry says why this cluster may have been founded by mistake, or nothing. Empty nodes cannot tell that they have taken
// the place of another cluster's, except that the other, which has their secret, goes on calling them. A cluster that has
// no repository loses nothing by standing back. To join the caller would let an old cluster capture a new one.
func (a *Agent) rivalry() string {
	caller, called := a.cfg.Server.Stranger()
	if !called || a.State().Repos.Len() > 0 {
		return ""
	}
	return fmt.Sprintf("it is of a new cluster with no repository, and %s, of another cluster, takes it for one of its own nodes; "+
		"to join that cluster, move this node's folder aside and give it peers that are running; to keep the new one, run "+
		"`coppice node remove` and then `coppice node admit` on the other, or give the new one its own secret", caller.Addr)
}

// mayCreateRepo refuses the first repository of a cluster that may have been founded by mistake.
func (a *Agent) mayCreateRepo(ctx context.Context) error {
	if a.State().Repos.Len() == 0 && !wait.For(ctx, max(2*announceEvery-time.Since(a.opened), 0)) {
		return ctx.Err()
	}
	if why := a.rivalry(); why != "" {
		return refusef("this node is not ready: %s", why)
	}
	return nil
}

func (r *reach) watch(ctx context.Context) {
	var failingSince time.Time
	for pause := time.Duration(0); wait.For(ctx, pause); {
		trouble := r.check(ctx)
		if trouble == "" {
			failingSince, pause = time.Time{}, reachEvery
			r.trouble.Store(&trouble)
			cutOff.Set(0)
			continue
		}
		if failingSince.IsZero() {
			failingSince = time.Now()
		}
		failing := time.Since(failingSince)
		pause = min(max(failing/10, minReachPause), maxReachPause)
		if failing < reachTimeout || ctx.Err() != nil {
			continue
		}
		cutOff.Set(1)
		if before := r.trouble.Swap(&trouble); *before != trouble {
			slog.Warn("this node is not ready", "reason", trouble)
		}
	}
}

func (r *reach) check(ctx context.Context) (trouble string) {
	self, joined := r.Self()
	state := r.State()
	switch disk := r.diskTrouble(); {
	case disk != "":
		return disk
	case joined && r.leftBehind(ctx, state, self):
		return "it cannot follow the catalog group, though its peers can; it may have been removed"
	case !joined || !r.reachesShard(ctx, state):
		return "it reaches no shard that has a leader"
	case self.Roles.Has(cluster.RoleGateway) && !r.reachesPacks(ctx, state, self):
		return "it reaches no pack node"
	}
	unable := r.cannotCall(ctx, state, self)
	r.uncalled.Store(len(unable) > 0)
	if len(unable) > 0 {
		return fmt.Sprintf("%s cannot call it at %s; check its advertise address, DNS and firewall", list(unable, "and"), self.Addr)
	}
	return ""
}

// leftBehind reports whether the catalog is moving on without this node, which then hears of no revoked token,
// and has its pushes refused once the watermarks rise. While the catalog group is down, no node is left behind.
func (r *reach) leftBehind(ctx context.Context, state *cluster.State, self cluster.Node) bool {
	ahead := func(p *pong) bool { return p != nil && p.Following > state.Revision }
	return !r.follower.following.Load() && slices.ContainsFunc(r.pingAll(ctx, peersOf(state, self)), ahead)
}

// reachesPacks also holds while the cluster has no pack node: those may be started after the gateways.
func (r *reach) reachesPacks(ctx context.Context, state *cluster.State, self cluster.Node) bool {
	if self.Roles.Has(cluster.RolePacks) {
		return true
	}
	if last, ok := state.Nodes[r.packNode]; ok && r.ping(ctx, last) != nil {
		return true
	}
	nodes := slices.DeleteFunc(sortedNodes(state), func(n cluster.Node) bool { return !n.Roles.Has(cluster.RolePacks) })
	for i, pong := range r.pingAll(ctx, sample(nodes, othersAskedAtOnce)) {
		if pong != nil {
			r.packNode = nodes[i].ID
			return true
		}
	}
	return len(nodes) == 0
}

func (r *reach) reachesShard(ctx context.Context, state *cluster.State) bool {
	led := func(id cluster.ShardID) bool {
		return etcdgroup.FindLeader(ctx, r.cfg.Client, id, r.plan(state, id).Addrs()) != ""
	}
	if r.shard != 0 && led(r.shard) {
		return true
	}
	ids := sample(state.FoundedShards(), othersAskedAtOnce)
	forEach(ids, func(i int, id cluster.ShardID) {
		if !led(id) {
			ids[i] = 0
		}
	})
	if ids = slices.DeleteFunc(ids, func(id cluster.ShardID) bool { return id == 0 }); len(ids) > 0 {
		r.shard = ids[0]
	}
	return len(ids) > 0
}

// callBackResult is what came of a peer's call to the node that asked for one.
type callBackResult struct {
	Reached bool
	// Ready is whether the peer is. If not, a failure may well be its own fault.
	Ready bool
}

func (r *reach) callBack(ctx context.Context, id cluster.NodeID) (callBackResult, error) {
	node, known := r.State().Nodes[id]
	if !known {
		return callBackResult{}, fmt.Errorf("node %d %w", id, ErrNotFound)
	}
	return callBackResult{Reached: r.ping(ctx, node) != nil, Ready: r.ready()}, nil
}

func (a *Agent) askForCall(ctx context.Context, peer, callee cluster.Node) *callBackResult {
	return askForCallBy(ctx, a.cfg.Client, peer, callee)
}

func askForCallBy(ctx context.Context, way rpc.Caller, peer, callee cluster.Node) *callBackResult {
	ctx, cancel := context.WithTimeout(ctx, 2*timeouts.Probe)
	defer cancel()
	result, _ := rpc.CallJSON[*callBackResult](ctx, way, peer.Addr, methodCallBack, callee.ID)
	return result
}

// cannotCall names the peers whose failure to call this node makes it unready. Once it has been called,
// any one peer's success will do. Until then every ready peer must succeed: after a move to a new address,
// each has its own copy of the old one, and the next node must not be stopped while any still uses that.
func (r *reach) cannotCall(ctx context.Context, state *cluster.State, self cluster.Node) (names []string) {
	if peer, ok := state.Nodes[r.peer]; ok {
		if result := r.askForCall(ctx, peer, self); result != nil && result.Reached {
			return nil
		}
	}
	peers := peersOf(state, self)
	results := make([]*callBackResult, len(peers))
	forEach(peers, func(i int, peer cluster.Node) { results[i] = r.askForCall(ctx, peer, self) })

	var able cluster.NodeID
	var objected bool
	for i, result := range results {
		switch {
		case result == nil:
		case result.Reached:
			able = peers[i].ID
		default:
			names, objected = append(names, peers[i].Name), objected || result.Ready
		}
	}
	if able == 0 || objected && r.peer == 0 {
		return slices.Sorted(slices.Values(names))
	}
	r.peer = able
	return nil
}

// peersOf returns the nodes that share a group with a node, and a few others, in a random order.
func peersOf(state *cluster.State, self cluster.Node) []cluster.Node {
	mates := map[cluster.NodeID]bool{}
	for _, g := range groupsOf(state) {
		if members := membersOf(state, g); slices.Contains(members, self) {
			for _, member := range members {
				mates[member.ID] = true
			}
		}
	}
	nodes, others := sample(sortedNodes(state), len(state.Nodes)), 0
	return slices.DeleteFunc(nodes, func(node cluster.Node) bool {
		if node.ID == self.ID || node.Dead {
			return true
		}
		if !mates[node.ID] {
			others++
		}
		return !mates[node.ID] && others > othersAskedAtOnce
	})
}

// sample shuffles some items, and returns the first few.
func sample[T any](items []T, most int) []T {
	rand.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items[:min(len(items), most)]
}
