package catalog

import (
	"context"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
)

// pong is what a node says of itself.
type pong struct {
	Name       string
	Process    string
	Ready      bool
	Rebuilding bool
	Stopping   bool
	Leaving    bool
	// Trouble is why a node that has caught up is not ready.
	Trouble string `json:",omitempty"`
	// Unreached are the storing nodes that a gateway has lately failed to call.
	Unreached []cluster.NodeID `json:",omitempty"`
	// Crowded names the repositories whose listings a gateway last found over their limits.
	Crowded []string `json:",omitempty"`
	// Disputed names the groups whose leaders have another history than its members.
	Disputed []string `json:",omitempty"`
	// Unconfirmed is etcdgroup.Host.Unconfirmed.
	Unconfirmed []string `json:",omitempty"`
	// LostWrites is etcdgroup.Host.LostWrites of those.
	LostWrites map[string]etcdgroup.LostWrites `json:",omitempty"`
	// Revived names revoked credentials that a recovery has brought back, and that the cluster cannot do without.
	Revived []string `json:",omitempty"`
	// Following is the revision of its catalog, or zero if it is not hearing from the catalog group.
	Following int64
	// Stored is the revision of the catalog on its disk, and TrustsDisks is that setting as it has it.
	Stored      int64
	TrustsDisks bool `json:",omitempty"`
	// Redundancy is the latest check that it knows of, and Progress its share of that.
	Redundancy int64
	Progress   cluster.CheckProgress
	Rebuild    *cluster.RebuildProgress `json:",omitempty"`
	Version    string
	Members    int
	Disk       *cluster.DiskUsage
	Store      StoreReport
	Flags      Flags `json:",omitempty"`
	Formats    formats
	OldSecret  bool `json:",omitempty"`
	// Full means that it has no room for a member.
	Full bool `json:",omitempty"`
	// Room, if it says, is how many more it has room for.
	Room *int `json:",omitempty"`
}

func (a *Agent) ready() bool { return a.cfg.Ready() && a.Trouble() == "" }

func (a *Agent) pong(context.Context, struct{}) (pong, error) {
	cfg, state := a.cfg, a.State() // first, so that what the node says of its rebuild takes that into account
	self, _ := nodeNamed(state, cfg.Self.Name)
	reply := pong{
		Name: cfg.Self.Name, Process: a.process, Ready: a.ready(), Leaving: self.Leaving, Redundancy: state.Redundancy.Since,
		Version: cfg.Version, Members: len(cfg.Host.Members()), Flags: cfg.Flags, OldSecret: cfg.Rotating,
		Stored: a.follower.cache.revision.Load(), TrustsDisks: state.TrustDisks,
		Rebuilding: cfg.Rebuilding != nil && cfg.Rebuilding(), Stopping: cfg.Stopping != nil && cfg.Stopping(),
		Full: cfg.Host.IsFull(), Room: new(cfg.Host.RoomForMembers()), Unconfirmed: cfg.Host.Unconfirmed(),
	}
	reply.LostWrites, reply.Revived = cfg.Host.LostWrites(reply.Unconfirmed), a.indispensable()
	if cfg.FolderFormat != nil {
		reply.Formats = formats{Folder: cfg.FolderFormat(), Newest: cluster.NewestFormat}
	}
	for _, member := range cfg.Host.Members() {
		if member.RivalsLeader() {
			reply.Disputed = append(reply.Disputed, etcdgroup.Name(member.Group()))
		}
	}
	if a.follower.following.Load() {
		reply.Following = state.Revision
	}
	if cfg.Ready() {
		reply.Trouble = a.Trouble()
	}
	if self.Roles.Has(cluster.RoleGateway) {
		reply.Unreached = a.unreached(state)
	}
	if cfg.Progress != nil {
		reply.Progress = cfg.Progress()
	}
	if cfg.Rebuild != nil {
		reply.Rebuild = cfg.Rebuild()
	}
	if cfg.Store != nil {
		reply.Store = cfg.Store()
	}
	if cfg.Crowded != nil {
		reply.Crowded = cfg.Crowded()
	}
	if cfg.Disk != nil {
		reply.Disk = cfg.Disk()
	}
	return reply, nil
}

// emptied reports whether a leaving node is in no group, and is not rebuilding.
func (p *pong) emptied() bool {
	return p != nil && p.Leaving && !p.Rebuilding && p.Members == 0
}

func (a *Agent) ping(ctx context.Context, node cluster.Node) *pong {
	return pingBy(ctx, a.cfg.Client, node)
}

func pingBy(ctx context.Context, way rpc.Caller, node cluster.Node) *pong {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Probe)
	defer cancel()
	reply, _ := rpc.CallJSON[*pong](ctx, way, node.Addr, methodPing, struct{}{})
	if reply != nil && reply.Name != "" && reply.Name != node.Name {
		return nil // It is a node that is about to be refused this address.
	}
	return reply
}

func (a *Agent) pingAll(ctx context.Context, nodes []cluster.Node) []*pong {
	pongs := make([]*pong, len(nodes))
	forEach(nodes, func(i int, node cluster.Node) { pongs[i] = a.ping(ctx, node) })
	return pongs
}

// inquire is pingAll for a verdict on the nodes, which must not rest on this node's own links to them. It asks each
// that is silent again, through others.
func (a *Agent) inquire(ctx context.Context, nodes ...cluster.Node) []*pong {
	pongs, _ := a.findRoutes(ctx, nodes)
	return pongs
}

func (a *Agent) pingThroughOthers(ctx context.Context, node cluster.Node) *pong {
	return pingBy(ctx, relayed{a.anyWay()}, node)
}

func (a *Agent) anyWay() rpc.Detour {
	return rpc.Detour{Client: a.cfg.Client, Relays: cluster.LiveAddrs(a)}
}

// findRoutes is inquire that also returns the way by which each node answered.
func (a *Agent) findRoutes(ctx context.Context, nodes []cluster.Node) ([]*pong, routes) {
	pongs, indirect := make([]*pong, len(nodes)), make([]bool, len(nodes))
	forEach(nodes, func(i int, node cluster.Node) {
		if pongs[i] = a.ping(ctx, node); pongs[i] == nil {
			pongs[i] = a.pingThroughOthers(ctx, node)
			indirect[i] = pongs[i] != nil
		}
	})
	found := routes{a.anyWay(), map[string]bool{}}
	for i, node := range nodes {
		if indirect[i] {
			found.indirect[node.Addr] = true
		}
	}
	return pongs, found
}

// routes calls some addresses through other nodes, and the rest directly.
type routes struct {
	detour   rpc.Detour
	indirect map[string]bool
}

func (r routes) Call(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error) {
	if r.indirect[addr] {
		return r.detour.Relay(ctx, addr, m, req)
	}
	return r.detour.Client.Call(ctx, addr, m, req)
}

// relayed makes calls through other nodes only.
type relayed struct{ detour rpc.Detour }

func (r relayed) Call(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error) {
	return r.detour.Relay(ctx, addr, m, req)
}

// answering returns the set of those nodes that answer a ping, or a second one.
func (a *Agent) answering(ctx context.Context, nodes []cluster.Node) map[cluster.NodeID]bool {
	answered := make([]bool, len(nodes))
	forEach(nodes, func(i int, node cluster.Node) {
		for try := 0; try < 2 && !answered[i]; try++ {
			answered[i] = a.ping(ctx, node) != nil
		}
	})
	set := map[cluster.NodeID]bool{}
	for i, node := range nodes {
		if answered[i] {
			set[node.ID] = true
		}
	}
	return set
}
