package catalog

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/background"
)

// Health is how a group, or the whole cluster, stands.
type Health string

// The kinds of health, from best to worst.
const (
	// Healthy can lose a minority of its nodes, or of its zones, at this moment.
	Healthy Health = "healthy"
	// Repairing has all that it needs to be healthy, and is copying or checking.
	Repairing Health = "repairing"
	// Degraded works, but can stand fewer failures than it should.
	Degraded Health = "degraded"
	// Down has no leader now, and has all that it needs to elect one.
	Down Health = "down"
	// Stuck stays down until absent members return, or an operator recovers it.
	Stuck Health = "stuck"
)

func worse(a, b Health) Health {
	order := []Health{Healthy, Repairing, Degraded, Down, Stuck}
	return order[max(slices.Index(order, a), slices.Index(order, b))]
}

// Status is the cluster as one node found it just now.
type Status struct {
	Health   Health        `json:"health"`
	Replicas int           `json:"replicas"`
	Epoch    cluster.Epoch `json:"epoch"`
	Format   int           `json:"format,omitempty"`
	Nodes    []NodeStatus  `json:"nodes"`
	Groups   []GroupStatus `json:"groups"`
	// Balanced is false while there is Balancing to do. A cluster is healthy as soon as it is safe.
	Balanced  bool      `json:"balanced"`
	Balancing Balancing `json:"balancing,omitzero"`
	// Repair is set until every pack has been shown to have enough copies.
	Repair *Repair `json:"repair,omitempty"`
	// Bucket is set if the cluster has one. LostPacks have no sound copy left.
	Bucket    *BucketStatus `json:"bucket,omitempty"`
	LostPacks int           `json:"lost_packs"`
	// Reindexing counts the members of shards whose tables are not complete.
	Reindexing int `json:"reindexing_shards,omitempty"`
	// Forfeits are the latest of the undo that was given up for want of room.
	Forfeits []cluster.Forfeit `json:"forfeits,omitempty"`
	// Unconfirmed is set if the node could not confirm the caller's token, and so has left out all but states and advice.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// Advice is what an operator should know or do, a sentence or two each.
	Advice []string `json:"advice,omitempty"`
	// Crowded are the repositories whose listings some gateway last found over their limits.
	Crowded []*cluster.Repo `json:"-"`

	cuts   []link
	routes routes
	// private is the part of Advice that Essentials leaves out.
	private []string
}

// Repair is how far a cluster.RedundancyCheck has got.
type Repair struct {
	SlotsDone int `json:"slots_done"`
	Slots     int `json:"slots"`
	cluster.CheckProgress
}

// NodeStatus is one node. State is ready, rebuilding, starting, stopping, cut off, unreachable or dead.
type NodeStatus struct {
	ID      cluster.NodeID `json:"id"`
	Name    string         `json:"name"`
	Zone    string         `json:"zone,omitempty"`
	Roles   string         `json:"roles"`
	Addr    string         `json:"addr"`
	URL     string         `json:"url,omitempty"`
	State   string         `json:"state"`
	Leaving bool           `json:"leaving,omitempty"`
	Version string         `json:"version,omitempty"`
	// Problem is why it is cut off.
	Problem string `json:"problem,omitempty"`
	// Rebuild is set while it compares its packs with the records, and fetches those that it lacks.
	Rebuild *cluster.RebuildProgress `json:"rebuild,omitempty"`
	// Disk is set for a pack node that answered.
	Disk *cluster.DiskUsage `json:"disk,omitempty"`
	// Failing is the background work that keeps failing there.
	Failing []background.Failure `json:"failing,omitempty"`
}

// GroupStatus is the catalog group or a shard.
type GroupStatus struct {
	Name    string         `json:"name"`
	Health  Health         `json:"health"`
	Leader  string         `json:"leader,omitempty"`
	Slots   int            `json:"slots"`
	Bytes   int64          `json:"bytes"`
	Members []MemberStatus `json:"members"`
	// MajorityHasData means that a recovery would lose nothing, unless a disk has been rolled back.
	MajorityHasData bool `json:"majority_has_data"`
	// ResumesWithout names the nodes that a stuck group waits for, if `coppice resume` can have it go on without them.
	ResumesWithout []string `json:"resumes_without,omitempty"`
	// LastWrite is when the members of such a group last wrote their logs, by their own clocks.
	LastWrite time.Time `json:"last_write,omitzero"`
	// Rivals names the nodes of two histories, if the group is stuck until an operator gives one up.
	Rivals [][]string `json:"rivals,omitempty"`

	awaitsAnswers bool
}

// MemberStatus is one member of a group. State is an etcdgroup.Phase, or unreachable.
type MemberStatus struct {
	Node    string `json:"node"`
	State   string `json:"state"`
	Voter   bool   `json:"voter"`
	HasData bool   `json:"has_data"`
	Problem string `json:"problem,omitempty"`
}

func (m MemberStatus) serves() bool { return m.State == string(etcdgroup.Serving) }

func (g GroupStatus) voters() []MemberStatus {
	return slices.DeleteFunc(slices.Clone(g.Members), func(m MemberStatus) bool { return !m.Voter })
}

// spareVoters counts the serving voters beyond a quorum.
func (g GroupStatus) spareVoters() int {
	voters := g.voters()
	majority := len(voters)/2 + 1
	return len(slices.DeleteFunc(voters, func(m MemberStatus) bool { return !m.serves() })) - majority
}

func sortedNodes(s *cluster.State) []cluster.Node {
	return slices.SortedFunc(maps.Values(s.Nodes), func(a, b cluster.Node) int {
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name)) // n9 before n10
	})
}

// Status asks every node and group how it is. It needs no quorum anywhere.
func (a *Agent) Status(ctx context.Context) Status {
	return a.status(ctx, a.latestCopy(ctx))
}

func (a *Agent) status(ctx context.Context, known *replica) Status {
	state := known.State()
	status := Status{Replicas: state.Replicas, Epoch: state.Epoch}
	nodes, groups := sortedNodes(state), groupsOf(state)
	pinged := make(chan []*pong, 1)
	go func() {
		var pongs []*pong
		pongs, status.routes = a.findRoutes(ctx, nodes)
		pinged <- pongs
	}()
	status.Groups = make([]GroupStatus, len(groups))
	forEach(groups, func(i int, g etcdgroup.Group) { status.Groups[i] = a.groupStatus(ctx, a.cfg.Client, known, state, g) })

	pongs := <-pinged
	if len(status.routes.indirect) > 0 {
		forEach(groups, func(i int, g etcdgroup.Group) {
			// A recovery from here would use only this node's links, so what it may lose is judged by those.
			if whole := a.groupStatus(ctx, status.routes, known, state, g); whole.Health != Stuck {
				status.Groups[i] = whole
			}
		})
	}
	for i, pong := range pongs {
		status.Nodes = append(status.Nodes, nodeStatus(nodes[i], pong))
		if pong != nil {
			for _, sentence := range pong.Flags.disagreements(nodes[i].Name, state.Settings) {
				status.notePrivately(Healthy, "%s", sentence)
			}
			status.Advice = append(status.Advice, adviseOnFormerRival(nodes[i], pong.Disputed, status.Groups)...)
			status.noteSetAside(state, nodes[i], pong)
		}
		uncalled := pong == nil || status.routes.indirect[nodes[i].Addr]
		if err := a.cfg.Client.Misconfiguration(nodes[i].Addr); uncalled && err != nil {
			status.Advice = append(status.Advice, adviseOnCalls(nodes[i], err))
		}
	}
	status.cuts = a.cutLinks(ctx, status.routes, state, groups, status.Nodes, pongs)
	status.Repair = repairStatus(state.Redundancy, pongs)
	status.Advice = append(advise(state, status), status.Advice...)
	status.Crowded = crowdedRepos(state, pongs)
	status.judge(state)
	status.checkGateways(state)
	status.addStores(state, nodes, pongs)
	status.judgeBalance(state, pongs)
	status.noteRotation(pongs)
	status.noteRevived(pongs)
	status.noteSealedAway(state, a.secrets.Keys(state.SealedKeys))
	status.noteUpgrade(state.Version, nodes, pongs)
	return status
}

// repairStatus is nil if the check is done, and is the one that every node knows: this node's copy may be old.
func repairStatus(check cluster.RedundancyCheck, pongs []*pong) *Repair {
	repair := &Repair{SlotsDone: cluster.Slots - check.Pending.Len(), Slots: cluster.Slots}
	for _, pong := range pongs {
		if pong == nil {
			continue
		}
		if pong.Redundancy != check.Since {
			repair.SlotsDone = 0
		}
		repair.Packs += pong.Progress.Packs
		repair.Short += pong.Progress.Short
	}
	if repair.SlotsDone == repair.Slots {
		return nil
	}
	return repair
}

func nodeStatus(node cluster.Node, pong *pong) NodeStatus {
	status := NodeStatus{
		ID: node.ID, Name: node.Name, Zone: node.Zone, Roles: node.Roles.String(), Addr: node.Addr, URL: node.URL,
		State: "unreachable", Leaving: node.Leaving,
	}
	switch {
	case pong != nil && pong.Ready && pong.Rebuilding:
		status.State, status.Version = "rebuilding", pong.Version
	case pong != nil && pong.Ready:
		status.State, status.Version = "ready", pong.Version
	case pong != nil && pong.Stopping:
		status.State, status.Version = "stopping", pong.Version
	case pong != nil && pong.Trouble != "":
		status.State, status.Version, status.Problem = "cut off", pong.Version, pong.Trouble
	case pong != nil:
		status.State, status.Version = "starting", pong.Version
	case node.Dead:
		status.State = "dead"
	}
	if pong != nil {
		status.Disk, status.Rebuild = pong.Disk, pong.Rebuild
	}
	return status
}

func (n NodeStatus) serves() bool { return n.State == "ready" || n.State == "rebuilding" }

func (n NodeStatus) full() bool { return n.Disk != nil && n.Disk.NearlyFull() }

func (a *Agent) groupStatus(ctx context.Context, way rpc.Caller, known *replica, state *cluster.State, g etcdgroup.Group) GroupStatus {
	plan := a.plan(state, g)
	reports := etcdgroup.Examine(ctx, way, g, plan.Addrs())
	leader := reports.Leader()
	status := GroupStatus{Name: etcdgroup.Name(g), Leader: nameAt(state, leader), Bytes: reports[leader].Bytes}
	status.awaitsAnswers = reports.AwaitsAnswers(state.HeardJumps[g])
	lacking := reports.Stuck() && reports.Lack(a.latestSighting(ctx, known, g))
	status.MajorityHasData = reports.MajorityHasData() && !lacking
	switch {
	case reports.Matches(plan):
		status.Health = Healthy
	case leader != "":
		status.Health = Degraded
	case reports.Stuck() && !plan.MayFound:
		status.Health = Stuck
		if rivals := reports.Rivals(); rivals != nil {
			status.Rivals = [][]string{namesAt(state, rivals[0]), namesAt(state, rivals[1])}
		} else if reports.Resumable() && !lacking {
			status.ResumesWithout, status.LastWrite = namesAt(state, reports.Missing()), reports.LastWrite().UTC()
		}
	default:
		status.Health = Down
	}
	addrs := plan.Addrs()
	for _, member := range reports.Members() {
		if !slices.Contains(addrs, member.Addr) {
			addrs = append(addrs, member.Addr)
		}
	}
	for _, addr := range addrs {
		report := reports[addr]
		if report.Phase == etcdgroup.Hindered {
			report.Phase = etcdgroup.Inspecting // The API has no other word for it, and its problem says the rest.
		}
		status.Members = append(status.Members, MemberStatus{
			Node: nameAt(state, addr), State: cmp.Or(string(report.Phase), "unreachable"),
			Voter:   slices.ContainsFunc(reports.Members().Voters(), func(member etcdgroup.MemberInfo) bool { return member.Addr == addr }),
			HasData: report.MemberID != 0 && !report.Damaged, Problem: report.Problem,
		})
	}
	for _, owner := range state.Owners {
		if owner == g && g != etcdgroup.Catalog {
			status.Slots++
		}
	}
	return status
}

func nameAt(s *cluster.State, addr string) string {
	for _, node := range s.Nodes {
		if node.Addr == addr {
			return node.Name
		}
	}
	return addr
}

func namesAt(s *cluster.State, addrs []string) (names []string) {
	for _, addr := range addrs {
		names = append(names, nameAt(s, addr))
	}
	return names
}
