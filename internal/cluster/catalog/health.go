package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
)

// judge sets the health of the whole from what its nodes and groups said. Healthy means that a minority of
// nodes, or of zones, may go now. Each check below is one part of that.
func (s *Status) judge(state *cluster.State) {
	s.Health = Healthy
	inUse := map[string]bool{}
	for _, g := range append(state.ShardsInUse(), etcdgroup.Catalog) {
		inUse[etcdgroup.Name(g)] = true
	}
	for _, group := range s.Groups {
		if group.Health == Down && !inUse[group.Name] {
			group.Health = Degraded // Nothing waits for it.
		}
		s.Health = worse(s.Health, group.Health)
	}
	if len(state.Shards) == 0 {
		s.Health = worse(s.Health, Down)
		return
	}
	s.checkReplicas(state)
	s.checkNodes(state)
	s.checkLinks()
	s.checkSlots(state)
	s.checkNames(state)
	s.checkRows(state)
	s.checkPacks(state)
	s.checkZones(state)
	s.warnOfLastQuorums(state)
	s.warnOfZones(state)
}

// note gives some advice, and makes the health no better than it allows.
func (s *Status) note(health Health, format string, args ...any) {
	s.Health = worse(s.Health, health)
	s.Advice = append(s.Advice, fmt.Sprintf(format, args...))
}

func (s *Status) checkNodes(state *cluster.State) {
	for _, node := range s.Nodes {
		switch {
		case node.Problem != "":
			s.note(Degraded, "%s is not ready: %s.", node.Name, node.Problem)
		case !node.serves() || node.full():
			s.Health = worse(s.Health, Degraded)
		case node.State == "rebuilding", state.Nodes[node.ID].Dead: // One that has just returned is given nothing yet.
			s.Health = worse(s.Health, Repairing)
		}
	}
	s.noteRebuilds()
}

func (s *Status) checkGateways(state *cluster.State) {
	if len(state.Staying(cluster.RoleGateway)) == 0 {
		s.note(Down, "No node serves Git. Add one with the gateway role.")
	}
}

func (s *Status) noteRebuilds() {
	var names []string
	var sum cluster.RebuildProgress
	for _, node := range s.Nodes {
		if r := node.Rebuild; r != nil {
			names = append(names, node.Name)
			sum = cluster.RebuildProgress{SlotsDone: sum.SlotsDone + r.SlotsDone, Slots: sum.Slots + r.Slots, Fetched: sum.Fetched + r.Fetched}
		}
	}
	if sum.Slots > 0 {
		s.note(Repairing, "The packs of %s are being compared with the records: %d%% are done, and %d have been fetched.",
			list(names, "and"), 100*sum.SlotsDone/sum.Slots, sum.Fetched)
	}
}

func (s *Status) checkSlots(state *cluster.State) {
	for _, id := range shardIDs(state) {
		if loss := state.Shards[id].Loss; loss.Pending() {
			s.note(Down, "%s serves nothing. It was recovered from a disk that is older than the arrival of %d of the %d slots, "+
				"and no shard has their refs. If no later disk is left, run `coppice recover %[1]s --give-up-slots`.",
				etcdgroup.Name(id), loss.Slots, cluster.Slots)
		}
	}
}

func (s *Status) checkRows(state *cluster.State) {
	if !state.RowsAreBuilt() {
		s.note(Repairing, "The lists of each caller's refs are being built. Until then, a shard that goes down may stop pushes to other shards.")
	}
}

const noPushIsSaved = "No push can be saved"

// AdviceOnZones returns the advice for a cluster that refuses every push for want of zones, if this is one.
func (s *Status) AdviceOnZones() []string {
	return slices.DeleteFunc(slices.Clone(s.Advice), func(advice string) bool { return !strings.HasPrefix(advice, noPushIsSaved) })
}

func (s *Status) checkPacks(state *cluster.State) {
	if count := len(state.PackNodes()); count < state.Replicas {
		s.note(Degraded, "Each pack should be on %d nodes, and only %d take packs. Add a node with the packs role.",
			state.Replicas, count)
	}
	isUp := func(node cluster.Node) bool {
		return !slices.ContainsFunc(s.Nodes, func(n NodeStatus) bool { return n.ID == node.ID && n.State == "unreachable" })
	}
	living := slices.DeleteFunc(state.PackNodes(), func(node cluster.Node) bool { return !isUp(node) })
	if zones := len(zonesOf(living)); zones < state.MinZones() {
		remedy := "Bring back a zone, add a node in another, or run `coppice node remove` for each node that is gone for good."
		mustStay := func(node cluster.Node) bool { return !isUp(node) && requireSpares(state, node, isUp) != nil }
		if slices.ContainsFunc(state.Staying(cluster.RolePacks), mustStay) {
			remedy = "Too few are left to remove any. Bring nodes back, or add some in other zones, such as empty ones with the lost nodes' settings."
		}
		s.note(Degraded, noPushIsSaved+": a pack must be in %d zones, and the living pack nodes are in %d. %s", state.MinZones(), zones, remedy)
	}
	if s.Repair == nil || s.Health == Stuck { // The repair waits for the operator, who has other advice.
		return
	}
	var short string
	if s.Repair.Packs > 0 {
		short = fmt.Sprintf(", and %d of the %d packs that were last looked at are short", s.Repair.Short, s.Repair.Packs)
	}
	s.note(Repairing, "Repairing: %d of %d slots have been shown to have enough copies of every pack%s. Stop no node "+
		"until this ends. If it stalls with every node up, look for a disk that is too full for a large pack, and run "+
		"`coppice fsck`, which names any ref that has lost one.", s.Repair.SlotsDone, s.Repair.Slots, short)
	if !slices.ContainsFunc(sortedNodes(state), func(n cluster.Node) bool { return n.Roles.Has(cluster.RoleWorker) && !n.Dead }) {
		s.note(Repairing, "No node has the worker role, so nothing checks or repairs packs. Add one.")
	}
}

// checkZones requires the packs, and each group's actual voters, to outlast a minority of the zones.
func (s *Status) checkZones(state *cluster.State) {
	zones, minority := len(zonesOf(storingNodes(state))), minorityOfZones(state)
	if state.MinZones() <= minority {
		s.note(Degraded, "Packs would not outlast the loss of a minority of the %d zones. "+
			"Give each zone a node with the packs role.", zones)
	}
	var crowded []string
	for _, group := range s.Groups {
		var voters []cluster.Node
		for _, member := range group.voters() {
			node, _ := nodeNamed(state, member.Node)
			voters = append(voters, node)
		}
		// A group that is short of voters, as after a recovery, is degraded already.
		isWhole := group.Leader != "" && len(voters) >= state.Replicas
		if isWhole && !zonesOf(voters).keepQuorum(minority) {
			crowded = append(crowded, group.Name)
		}
	}
	switch l := newLayout(state); {
	case len(crowded) == 0:
	case zonesOf(l.choose()).keepQuorum(minority):
		s.note(Repairing, "The members of %s are being spread over the zones.", list(crowded, "and"))
	case l.spread == minority:
		s.note(Degraded, "The members of %s would not outlast the loss of a minority of the %d zones. "+
			"They will be spread once the dead nodes are back, or others have joined their zones.", list(crowded, "and"), zones)
	default:
		s.note(Degraded, "The members of %s cannot be spread so as to outlast the loss of a minority of the %d zones. "+
			"Add nodes with the refs role to the smaller zones.", list(crowded, "and"), zones)
	}
}

// warnOfZones is about labels that break no promise, but are unlikely to give what the operator meant.
func (s *Status) warnOfZones(state *cluster.State) {
	nodes := storingNodes(state)
	zones := zonesOf(nodes)
	if len(zones) < 2 || state.Replicas == 1 {
		return
	}
	if unlabelled := zones[""]; unlabelled > 0 {
		s.note(Healthy, "No zone is given for %d of the %d nodes that store data, and those count as one zone. "+
			"Give every node a zone, or none.", unlabelled, len(nodes))
	}
	if len(zones) == 2 {
		s.note(Healthy, "The nodes are in only two zones, so the loss of one zone can stop the cluster and lose "+
			"pushes. It takes three to outlast that.")
	}
	names := slices.SortedFunc(maps.Keys(zones), func(a, b string) int {
		return cmp.Or(cmp.Compare(zones[a], zones[b]), cmp.Compare(a, b))
	})
	if small, large := names[0], names[len(names)-1]; len(zones) <= state.Replicas && zones[large] > 2*zones[small] {
		s.note(Healthy, "Zone %q has %d of the nodes and zone %q has %d, yet each zone holds a member of every group "+
			"and a copy of most packs. The smaller will fill up and slow down first.", small, zones[small], large, zones[large])
	}
}

// warnOfLastQuorums says beforehand what I8 costs: a group that loses its quorum waits for every voter.
func (s *Status) warnOfLastQuorums(state *cluster.State) {
	var groups, needed, absent []string
	for _, group := range s.Groups {
		if group.Leader == "" || state.Replicas == 1 || group.spareVoters() != 0 {
			continue
		}
		groups = append(groups, group.Name)
		for _, member := range group.Members {
			if member.Voter && member.serves() {
				needed = append(needed, member.Node)
			} else {
				absent = append(absent, member.Node)
			}
		}
	}
	if len(groups) == 0 {
		return
	}
	until := "even after the restart, until every member is back or you run `coppice resume`"
	if state.TrustDisks {
		until = "until a majority is back with intact disks"
	}
	s.note(Degraded, "Do not stop or restart %s before the return or replacement of %s. That would stop %s, %s.",
		list(distinct(needed), "or"), list(distinct(absent), "and"), list(groups, "and"), until)
}

// list writes names as a sentence would, and only counts those past the first few.
func list(names []string, conjunction string) string {
	const most = 12
	if len(names) > most {
		names = append(names[:most-1:most-1], fmt.Sprint(len(names)-most+1, " others"))
	}
	if len(names) < 2 {
		return strings.Join(names, "")
	}
	return strings.Join(names[:len(names)-1], ", ") + " " + conjunction + " " + names[len(names)-1]
}
