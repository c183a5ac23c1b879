package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/rpc"
)

func adviseOnCalls(node cluster.Node, err error) string {
	advice := fmt.Sprintf("%s cannot be called at %s, since %v.", node.Name, node.Addr, err)
	if errors.Is(err, rpc.ErrMisdirected) {
		advice += " Check its DNS or proxy, and the peers of the node that answers."
	}
	return advice
}

func advise(state *cluster.State, status Status) (advice []string) {
	if len(state.Shards) == 0 {
		advice = append(advice, fmt.Sprintf(
			"No push can be served until %d nodes have joined, %d of them with the refs role.",
			max(state.Expect, state.Replicas), state.Replicas))
	}
	advice = append(advice, adviseOnStuck(status.Groups)...)
	for _, node := range status.Nodes {
		if node.State == "rebuilding" {
			advice = append(advice, fmt.Sprintf("%s serves, but is still copying packs or ref logs, so wipe no other "+
				"disk yet. If this lasts with every node up, `coppice fsck` names any ref that has lost a pack.", node.Name))
		}
		if node.full() {
			advice = append(advice, fmt.Sprintf(
				"The disk of %s is nearly full, so it refuses large packs, or all. Add space or pack nodes.", node.Name))
		}
	}
	return slices.Concat(advice, adviseOnStranded(state), adviseOnHolds(state, status))
}

// adviseOnReplacing is for a machine that has a node's name or address, but not both. A removal ends only if there is a spare.
func adviseOnReplacing(state *cluster.State, node cluster.Node) string {
	if requireSpares(state, node, func(cluster.Node) bool { return true }) != nil {
		return "give it both, and an empty folder"
	}
	return fmt.Sprintf("first run `coppice node remove %s`", node.Name)
}

// adviseOnStranded says why members stay on nodes that are dead or leaving.
func adviseOnStranded(state *cluster.State) (advice []string) {
	layout := newLayout(state)
	var kept []string
	for _, node := range sortedNodes(state) {
		switch {
		case isFit(node) || layout.load[node.ID] == 0:
		case len(layout.fit) < state.Replicas && node.Leaving:
			advice = append(advice, fmt.Sprintf("No node can take the place of %s. Add one with the refs role, "+
				"or keep it with `coppice node remove --cancel %[1]s`.", node.Name))
		case len(layout.fit) < state.Replicas:
			advice = append(advice,
				fmt.Sprintf("No node can take the place of %s. Add one with the refs role.", node.Name))
		case layout.keptForItsZone(node):
			kept = append(kept, node.Name)
		}
	}
	if len(kept) > 0 {
		advice = append(advice, fmt.Sprintf("The members on %s are not replaced, since that would give a minority of the zones "+
			"a quorum. Bring each node back, or add one with the refs role in its zone. If the zone is gone for good, run "+
			"`coppice node remove` for each of its nodes.", list(kept, "and")))
	}
	return advice
}

// adviseOnStuck gives the command for each stuck group. It puts waiting first, since a group is also stuck while its nodes
// are starting one by one.
func adviseOnStuck(groups []GroupStatus) (advice []string) {
	var resumable, missing []string
	for _, group := range groups {
		switch {
		case group.Health != Stuck:
		case group.Rivals != nil:
			advice = append(advice, group.DescribeRivals())
		case group.ResumesWithout != nil:
			resumable, missing = append(resumable, group.Name), append(missing, group.ResumesWithout...)
		default:
			advice = append(advice, adviseOnLoss(group))
		}
	}
	if len(resumable) == 0 {
		return advice
	}
	return slices.Insert(advice, 0, fmt.Sprintf("The data of %s is missing, so %s cannot tell whether the other disks are up "+
		"to date. Bring that data back, or run `coppice resume` to go on without it. That loses nothing, unless a running node's "+
		"folder is an older copy, or the cluster has since been recovered or moved to other nodes.",
		list(distinct(missing), "and"), list(resumable, "and")))
}

func adviseOnLoss(group GroupStatus) string {
	var missing []string
	for _, member := range group.Members {
		if !member.HasData {
			missing = append(missing, member.Node)
		}
	}
	advice := fmt.Sprintf("%s is waiting for the data of %s, and resumes by itself, with nothing lost, once that is back. "+
		"Only if it is gone for good, run `coppice recover %[1]s`, which says what may be lost.",
		group.Name, cmp.Or(list(missing, "and"), "its missing members"))
	if group.Name == etcdgroup.Name(etcdgroup.Catalog) {
		advice += " Until then a shard that has been recovered serves nothing."
	}
	return advice
}

// DescribeRivals says what to do about a group that has Rivals.
func (g GroupStatus) DescribeRivals() string {
	return fmt.Sprintf("%s has two histories, from two recoveries or from a resume: one on %s, and one on %s. "+
		"Run `coppice recover %[1]s --keep NODE --accept-loss`, with a node that has the one to keep. "+
		"The other's changes are then lost, and its data is set aside. To keep both, first see \"Two histories\" in the operators' guide.",
		g.Name, list(g.Rivals[0], "and"), list(g.Rivals[1], "and"))
}

// adviseOnFormerRival is for a node that has another history of groups in which it has been replaced. No leader asks such a
// node, so those groups run on, and cannot be recovered.
func adviseOnFormerRival(node cluster.Node, disputed []string, groups []GroupStatus) []string {
	var names, folders []string
	for _, group := range groups {
		isMember := slices.ContainsFunc(group.Members, func(m MemberStatus) bool { return m.Node == node.Name })
		if !isMember && slices.Contains(disputed, group.Name) {
			names, folders = append(names, group.Name), append(folders, "groups/"+group.Name)
		}
	}
	if names == nil {
		return nil
	}
	return []string{fmt.Sprintf("%s has another history of %s, from a recovery that the cluster has gone on without. To give that "+
		"history up, stop %[1]s, move %[3]s out of its folder, and start it again.", node.Name, list(names, "and"), list(folders, "and"))}
}

func distinct(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }
