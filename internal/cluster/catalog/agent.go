package catalog

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/batch"
)

var (
	// ErrRemoved means that the cluster has let this node go.
	ErrRemoved = errors.New("this node has been removed from the cluster")
	// ErrStaleID means that the cluster no longer knows this node by the ID in its cached copy, but does not keep it out.
	// The cache is fresh by then, so the node joins if it starts again.
	ErrStaleID = errors.New("the cluster has forgotten this node, which must join as a new one")
)

// Config is what an Agent needs.
type Config struct {
	// Self describes this node, all but its ID.
	Self cluster.Node
	// Cluster is the id that this node's connections prove. Founding means that its catalog group has yet to run.
	Cluster  string
	Founding bool
	// Peers are addresses to find the cluster at. If they include this node's, they are its founders.
	Peers []string
	// AllowOneReplica is this node's flag: see cluster.State.
	AllowOneReplica bool
	// Expect is used only to found the cluster: see cluster.State.
	Expect  int
	Secrets auth.Secrets
	// Rotating means that one of the Secrets is being replaced.
	Rotating bool
	Flags    Flags

	// These are what this node tells others of itself. All after Ready may be nil, and Rebuild and Disk may return nil.
	Version      string
	Ready        func() bool
	Rebuilding   func() bool
	Rebuild      func() *cluster.RebuildProgress
	Stopping     func() bool
	FolderFormat func() int
	DiskFailed   func() bool
	Progress     func() cluster.CheckProgress
	Disk         func() *cluster.DiskUsage
	Store        func() StoreReport
	Crowded      func() []string

	CachePath string
	Host      *etcdgroup.Host
	Server    *rpc.Server
	Client    *rpc.Client
}

// Agent is a node's Catalog, together with its part in keeping the original: it joins the node to
// the cluster, runs the members that the State gives it, and controls the cluster while it leads.
type Agent struct {
	leaders cluster.Memo[map[cluster.ShardID]string]
	*Catalog
	cfg      Config
	follower *follower
	leader   *leader
	reach    *reach
	opened   time.Time
	// cachedID is who this node was when it last ran, or zero.
	cachedID cluster.NodeID
	// cachedCheck is the last redundancy check that it knew of then.
	cachedCheck int64
	// newcomer is set once this node has asked to join a cluster that did not list it.
	newcomer atomic.Bool

	amendments batch.Batcher[*waitingAmendment]

	// failedProbes has the IDs of the nodes that did not answer this one's last probe.
	failedProbes sync.Map

	meeting sync.Mutex
	// strangers are the addresses of nodes that have introduced themselves, and that the copy lacks.
	strangers map[string]bool
}

// Open loads the cached copy, and answers other nodes from now on. It makes no network call.
func Open(cfg Config) (*Agent, error) {
	m := newReplica()
	f := &follower{
		addr: cfg.Self.Addr, seeds: cfg.Peers, client: cfg.Client, replica: m, cache: cache{path: cfg.CachePath},
		expect: cfg.Expect, diskFailed: cfg.DiskFailed, undone: undone{path: cfg.CachePath + ".revoked"},
	}
	if err := errors.Join(f.cache.load(m), f.undone.load()); err != nil {
		return nil, err
	}
	a := &Agent{
		Catalog: &Catalog{replica: m, origin: f, secrets: cfg.Secrets, process: rand.Text()},
		cfg:     cfg, follower: f, opened: time.Now(), strangers: map[string]bool{},
		leader: &leader{host: cfg.Host, replica: m, followers: newFollowers()},
	}
	a.agent, a.reach = a, newReach(a)
	a.amendments = batch.Batcher[*waitingAmendment]{
		MaxInFlight: 1, MaxWaiting: maxAmendments, MaxWeight: amendmentsPerChange, Start: batch.InBackground(a.makeAmendments),
	}
	f.uncalled = func() bool {
		_, listed := a.Self() // If not, the address may be that of a lost node, for which this one must not pass.
		useless := a.reach.uncalled.Load() || a.diskTrouble() != ""
		return !listed || useless
	}
	f.memberWaits = func() bool {
		member := cfg.Host.Member(etcdgroup.Catalog)
		return cfg.Host.Stores(etcdgroup.Catalog) && (member == nil || member.Server() == nil)
	}
	a.cachedCheck = a.State().Redundancy.Since
	cached, _ := a.Self()
	a.cachedID = cached.ID
	cfg.Host.Follow(func(g etcdgroup.Group) etcdgroup.Plan { return a.plan(a.State(), g) })
	rpc.HandleJSON(cfg.Server, methodCommit, a.leader.commit)
	rpc.HandleJSON(cfg.Server, methodAmend, a.serveAmend)
	rpc.HandleJSON(cfg.Server, methodFollow, a.leader.follow)
	rpc.HandleJSON(cfg.Server, methodFoundedWith, a.leader.foundedWith)
	rpc.HandleJSON(cfg.Server, methodAnnounce, f.learnLeader)
	rpc.HandleJSON(cfg.Server, methodLocate, f.locate)
	cfg.Server.Handle(methodRelay, f.relay)
	rpc.HandleJSON(cfg.Server, methodPing, a.pong)
	rpc.HandleJSON(cfg.Server, methodIntroduce, a.meet)
	rpc.HandleJSON(cfg.Server, methodCopy, a.giveCopy)
	return a, nil
}

// Run keeps the copy up to date, and this node's member of the catalog group running, until ctx ends.
func (a *Agent) Run(ctx context.Context) {
	var running sync.WaitGroup
	running.Go(func() { a.follower.run(ctx) })
	running.Go(func() { a.reach.watch(ctx) })
	running.Go(func() { a.probeLinks(ctx) })
	running.Go(func() { a.introduceWhileLeaderless(ctx) })
	running.Go(func() { a.finishRecoveries(ctx) })
	running.Go(func() { a.revokeAgain(ctx) })
	running.Go(func() { a.noteAnswers(ctx) })
	a.host(ctx, func(*cluster.State) []etcdgroup.Group { return []etcdgroup.Group{etcdgroup.Catalog} }, nil)
	running.Wait()
	a.follower.closeCache()
}

// HostShards runs this node's members of shards until ctx ends, and calls serve once for each.
func (a *Agent) HostShards(ctx context.Context, serve func(*etcdgroup.Member)) {
	a.host(ctx, shardIDs, serve)
}

// host runs a member of each group that this node should be in, or has yet to be released from.
func (a *Agent) host(ctx context.Context, groups func(*cluster.State) []etcdgroup.Group, serve func(*etcdgroup.Member)) {
	for {
		changed, state := a.Changed(), a.State()
		for _, g := range groups(state) {
			if a.cfg.Host.Member(g) != nil || !a.belongs(state, g) && !a.cfg.Host.Stores(g) {
				continue
			}
			member := a.cfg.Host.Run(g)
			if serve != nil {
				serve(member)
			}
		}
		for _, member := range a.cfg.Host.Members() {
			if _, placed := a.State().Shards[member.Group()]; !placed && member.Group() != etcdgroup.Catalog {
				member.Stop()
			}
		}
		select {
		case <-changed:
		case <-time.After(pollPeriod): // A member may have left just as it was wanted again.
		case <-ctx.Done():
			return
		}
	}
}

// belongs reports whether this node should be in a group. Groups know their members by address, so only a founder goes
// by that alone. Any other node first makes sure that the address is not another's.
func (a *Agent) belongs(state *cluster.State, g etcdgroup.Group) bool {
	self := a.cfg.Self
	awaitsFounders := state.ID == "" && !a.cfg.Founding
	if !slices.Contains(a.plan(state, g).Addrs(), self.Addr) || awaitsFounders {
		return false
	}
	for _, node := range state.Nodes {
		if node.Addr == self.Addr {
			return node.Name == self.Name
		}
	}
	return true
}

func (a *Agent) plan(state *cluster.State, g etcdgroup.Group) etcdgroup.Plan {
	plan := etcdgroup.Plan{Revision: state.Revision, TrustDisks: state.TrustDisks}
	switch {
	case g != etcdgroup.Catalog:
		shard := state.Shards[g]
		plan.MayFound, plan.Leader = !shard.Founded, a.leaders.Of(state, PreferredLeaders)[g]
		for _, id := range shard.Members {
			plan.Peers = append(plan.Peers, etcdgroup.Peer{ID: id, Addr: state.Nodes[id].Addr})
		}
	case state.ID == "":
		plan.MayFound = a.cfg.Founding // A founder that lost its disk gets here too.
		for _, addr := range a.cfg.Peers {
			plan.Peers = append(plan.Peers, etcdgroup.Peer{Addr: addr})
		}
	default:
		for _, addr := range state.CatalogMembers {
			plan.Peers = append(plan.Peers, etcdgroup.Peer{Addr: addr})
		}
	}
	return plan
}

// Self returns this node as the copy has it, or false if it is not there.
func (a *Agent) Self() (cluster.Node, bool) {
	if node, ok := nodeNamed(a.State(), a.cfg.Self.Name); ok && node.Addr == a.cfg.Self.Addr {
		return node, true
	}
	return cluster.Node{}, false
}

// Newcomer reports whether this node was never in the cluster before this process started.
func (a *Agent) Newcomer() bool { return a.newcomer.Load() }

// Behind returns the groups that this node should serve, and does not yet.
func (a *Agent) Behind() (behind []etcdgroup.Group) {
	state := a.State()
	for _, g := range append(shardIDs(state), etcdgroup.Catalog) {
		if member := a.cfg.Host.Member(g); a.belongs(state, g) && (member == nil || member.Server() == nil) {
			behind = append(behind, g)
		}
	}
	return behind
}

// Join records this node in the catalog, or brings its record up to date. A node is known by its
// name, so one that lost its disk gets its old ID back. The first founder creates the cluster.
func (a *Agent) Join(ctx context.Context) error {
	if err := a.Sync(ctx); err != nil {
		return err
	}
	if a.State().ID == "" {
		if !slices.Contains(a.cfg.Peers, a.cfg.Self.Addr) {
			return fmt.Errorf("waiting for the founders: %w", ErrUnavailable)
		}
		if err := a.found(ctx); err != nil {
			return err
		}
	}
	if err := a.enrol(ctx); err != nil {
		return err
	}
	if err := a.sealKeys(ctx); err != nil {
		return err
	}
	return a.reconcileFlags(ctx)
}

func (a *Agent) found(ctx context.Context) error {
	settings, err := a.cfg.Flags.founding()
	if err != nil {
		return err
	}
	admin := auth.NewToken(auth.NewSecret(), firstTokenName, auth.Grant{Access: auth.Admin}) // No one learns that token.
	state := &cluster.State{
		ID: a.cfg.Cluster, Replicas: len(a.cfg.Peers), CatalogMembers: a.cfg.Peers, Expect: a.cfg.Expect, Settings: settings,
		FirstToken: admin.ID, SealedKeys: a.secrets.NewKeys(),
		Version: cluster.Version{Format: cluster.NewestFormat},
	}
	_, err = a.propose(ctx, proposal{Edits: true, Rows: append(stateRows(state), credentialRow(admin))})
	if errors.Is(err, errConflict) {
		return nil // Another founder was first.
	}
	return err
}

// CheckID returns ErrRemoved or ErrStaleID unless the copy has the ID under which this node runs.
func (a *Agent) CheckID(id cluster.NodeID) error {
	state := a.State()
	switch node, listed := state.Nodes[id]; {
	case listed && node.Name == a.cfg.Self.Name:
		return nil
	case isRemoved(state, a.cfg.Self):
		return ErrRemoved
	}
	return ErrStaleID
}

func nodeNamed(s *cluster.State, name string) (cluster.Node, bool) {
	for _, node := range s.Nodes {
		if node.Name == name {
			return node, true
		}
	}
	return cluster.Node{}, false
}

func shardIDs(s *cluster.State) []cluster.ShardID { return slices.Sorted(maps.Keys(s.Shards)) }
