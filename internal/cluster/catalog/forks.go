package catalog

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/support/background"
	"coppice.dev/coppice/internal/support/wait"
)

// A group that was resumed on an old disk has forked from a missing node, whose history an operator may yet choose to keep.
// Until that node has been heard or removed, the cluster does nothing that the choice could not undo: it adds no shard, moves
// no slot and purges no repository. Nodes still join and members still move, since the missing node may need a successor.

// MayHaveForked reports whether some node may have changes that a group has gone on without. It asks the suspects, and every
// node that may have had a member. A dead node's members are replaced after a while, but only an operator gives up what it has.
func (a *Agent) MayHaveForked(ctx context.Context, g etcdgroup.Group, suspects []cluster.NodeID) bool {
	may, _ := a.askAboutFork(ctx, g, suspects)
	return may
}

func (a *Agent) askAboutFork(ctx context.Context, g etcdgroup.Group, suspects []cluster.NodeID) (may bool, heard uint64) {
	state := a.State()
	var everyone []string
	for _, id := range suspects {
		everyone = append(everyone, state.Nodes[id].Addr)
	}
	for _, node := range state.Staying(cluster.RoleRefs) {
		everyone = append(everyone, node.Addr)
	}
	return etcdgroup.MayHaveForked(ctx, a.anyWay(), g, state.HeardJumps[g], a.plan(state, g).Addrs(), everyone)
}

const noteAnswersEvery = 2 * time.Second

// noteAnswers stores, for each group that this node leads, the jump for which every node has answered. No silence matters after that.
// A node of 0.5 drops the note when it edits the catalog, and so does a catalog that goes back. All are then asked again.
func (a *Agent) noteAnswers(ctx context.Context) {
	for wait.For(ctx, noteAnswersEvery) {
		for _, member := range a.cfg.Host.Members() {
			if g, state := member.Group(), a.State(); state != nil && member.AwaitsAnswers(state.HeardJumps[g]) {
				background.Note(ctx, "answers", a.noteAnswersFor(ctx, state, g))
			}
		}
	}
}

func (a *Agent) noteAnswersFor(ctx context.Context, state *cluster.State, g etcdgroup.Group) error {
	if slices.ContainsFunc(state.Staying(cluster.RoleRefs), func(n cluster.Node) bool { return n.Dead }) {
		return nil // That only spares the others a call.
	}
	if err := a.Sync(ctx); err != nil { // An old copy may lack some nodes.
		return err
	}
	var leaving []cluster.NodeID
	for id, node := range a.State().Nodes {
		if node.Leaving && !node.Dead {
			leaving = append(leaving, id)
		}
	}
	may, heard := a.askAboutFork(ctx, g, leaving)
	if may {
		return nil
	}
	return a.Update(ctx, func(s *cluster.State) error {
		jumps := map[etcdgroup.Group]uint64{}
		maps.Copy(jumps, s.HeardJumps)
		jumps[g] = heard
		s.HeardJumps = jumps
		return nil
	})
}

// AnyMayHaveForked is MayHaveForked for the catalog group and every shard.
func (a *Agent) AnyMayHaveForked(ctx context.Context) bool {
	// As a rule all groups are resumed together, so this one spares the rest their calls.
	if a.MayHaveForked(ctx, etcdgroup.Catalog, nil) {
		return true
	}
	var found atomic.Bool
	forEach(a.State().FoundedShards(), func(_ int, shard cluster.ShardID) {
		if !found.Load() && a.MayHaveForked(ctx, shard, nil) {
			found.Store(true)
		}
	})
	return found.Load()
}

// adviseOnHolds says what MayHaveForked costs, and how to end that. Nothing records which nodes are yet to answer.
func adviseOnHolds(state *cluster.State, status Status) (advice []string) {
	if !slices.ContainsFunc(status.Groups, func(g GroupStatus) bool { return g.awaitsAnswers }) {
		return nil
	}
	for _, listed := range status.Nodes {
		node := state.Nodes[listed.ID]
		isSilent := listed.State == "unreachable" || listed.State == "dead"
		if isSilent && node.Roles.Has(cluster.RoleRefs) && !node.Leaving {
			advice = append(advice, fmt.Sprintf("%s does not answer, and some node has not been heard since a resume. Until it answers, unused packs may "+
				"be kept, and moves of slots and purges of deleted repositories may wait, in case it has pushes that the resume went on "+
				"without. It has none if it took part in every resume, or has been back since. "+
				"If it is gone for good, run `coppice node remove %[1]s`.", node.Name))
		}
	}
	return advice
}

// NameWrite is etcdgroup.Host.NameWrite for the catalog group. A change with no row only advances the epoch.
func NameWrite(key []byte) (_ etcdgroup.Write, matters bool) {
	row, isRow := strings.CutPrefix(string(key), rowPrefix)
	switch {
	case strings.HasPrefix(row, repoPrefix):
		return etcdgroup.Write{Name: "the policy of " + strings.TrimPrefix(row, repoPrefix)}, isRow
	case strings.HasPrefix(row, credentialPrefix):
		return etcdgroup.Write{Name: "credentials"}, isRow
	}
	return etcdgroup.Write{Name: "nodes or settings"}, isRow
}

// noteSetAside names each folder on a node that may have the only copy of some acknowledged changes.
func (s *Status) noteSetAside(state *cluster.State, node cluster.Node, reply *pong) {
	for _, folder := range reply.Unconfirmed {
		lost, isListed := reply.LostWrites[folder]
		if !isListed {
			s.note(Healthy, "%s has set aside groups/%s, from before the upgrade. If a resume ran without it under 0.4 while another node's "+
				"disk was old, the changes that only it had are lost, and must be made again. Delete that folder to end this warning.",
				node.Name, folder)
			continue
		}
		s.notePrivately(Healthy, "%s has set aside groups/%s, which has changes that the cluster went on without: %s. If a machine was "+
			"rolled back, they may have been acknowledged, so have them pushed or made again. Delete that folder to end this warning.",
			node.Name, folder, describeWrites(state, lost))
	}
}

func describeWrites(state *cluster.State, lost etcdgroup.LostWrites) string {
	var names []string
	for _, write := range lost.Writes {
		switch repo := state.RepoByID(cluster.RepoID(write.Repo)); {
		case write.Repo == 0:
			names = append(names, write.Name)
		case repo == nil:
			names = append(names, write.Name+" in a repository that is gone")
		default:
			names = append(names, write.Name+" in "+repo.Name)
		}
	}
	if lost.More {
		names = append(names, "some that it cannot list")
	}
	return list(names, "and")
}

// requireShards refuses to keep the catalog of the node at keep, if slots have left one of its shards for one that it lacks. Nothing
// would then be served. A shard that has two histories itself can still be kept from before the move.
func (a *Agent) requireShards(ctx context.Context, heads map[string]head, keep string) error {
	if _, hasCopy := heads[keep]; !hasCopy {
		return nil
	}
	kept, err := a.takeCopy(ctx, keep, heads[keep])
	if err != nil {
		return err
	}
	seen := map[head]bool{}
	for addr, at := range heads {
		isSameHistory := at == heads[keep] || at.isLaterThan(heads[keep]) || heads[keep].isLaterThan(at)
		if isSameHistory || seen[at] {
			continue
		}
		seen[at] = true
		other, err := a.takeCopy(ctx, addr, at)
		if err != nil {
			return err
		}
		if stranded := a.strandedSlots(ctx, kept.State(), other.State()); stranded > 0 {
			return refusef("the catalog on %s lacks the shards to which %d slots have since moved, so nothing could be served; "+
				"keep the catalog on %s instead", nameAt(other.State(), keep), stranded, nameAt(other.State(), addr))
		}
	}
	return nil
}

func (a *Agent) strandedSlots(ctx context.Context, kept, other *cluster.State) (count int) {
	polled := map[cluster.ShardID]etcdgroup.Reports{}
	reportsOf := func(id cluster.ShardID) etcdgroup.Reports {
		if polled[id] == nil {
			polled[id] = etcdgroup.Poll(ctx, a.cfg.Client, id, slices.Concat(a.plan(kept, id).Addrs(), a.plan(other, id).Addrs()))
		}
		return polled[id]
	}
	for slot, to := range other.Owners {
		_, isKnown := kept.Shards[to]
		from := kept.Owners[slot]
		if hasMoved := !isKnown && from != 0; hasMoved && reportsOf(to).Leader() != "" && reportsOf(from).Rivals() == nil {
			count++
		}
	}
	return count
}
