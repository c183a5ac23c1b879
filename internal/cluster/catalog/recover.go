package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/support/timeouts"
)

// Resume has a stuck group go on without the members that it waits for, and returns their nodes' names. That loses nothing
// if the disks within reach are as the group left them. So the caller's credential need only stand in the latest copy of
// the catalog on any node: the catalog group may be the one that is stuck.
func (a *Agent) Resume(ctx context.Context, group string, by auth.Issue) (without []string, err error) {
	if !a.follower.following.Load() {
		awaitIntroductions(ctx) // One that is just starting may miss a survey, and yet be resumed.
	}
	latest, silent, err := a.askEveryNode(ctx)
	if err != nil {
		return nil, err
	}
	if by.Revoked(keyringFunc(func(id string) *auth.Credential { return a.credentialIn(latest, id) })) {
		return nil, ErrRevoked
	}
	state := latest.State()
	g, err := groupNamed(state, group)
	if err != nil {
		return nil, err
	}
	without, err = etcdgroup.Resume(ctx, a.cfg.Client, g, a.plan(state, g).Addrs(), a.latestSighting(ctx, latest, g), silent...)
	return namesAt(state, without), err
}

// askEveryNode is latestCopy for a caller who acts on it. It also returns the addresses of the nodes that may have a later one.
func (a *Agent) askEveryNode(ctx context.Context) (latest *replica, silent []string, _ error) {
	if a.follower.following.Load() {
		return a.replica, nil, nil
	}
	latest, heads, err := a.survey(ctx, a.replica, timeouts.LastChance)
	for _, node := range latest.State().Nodes {
		if _, answered := heads[node.Addr]; !answered {
			silent = append(silent, node.Addr)
		}
	}
	return latest, silent, err
}

// Recover restarts a stuck group from its most up-to-date reachable member, and returns that node's name. Writes that only
// the unreachable members hold are lost, but of the catalog only those that no running node has. If earlier recoveries have
// left two histories, keep must name a node that has the one to go on with.
func (a *Agent) Recover(ctx context.Context, group, keep string) (string, error) {
	latest := a.replica
	if !a.follower.following.Load() {
		awaitIntroductions(ctx)
		var heads map[string]head
		var err error
		if latest, heads, err = a.survey(ctx, latest, timeouts.LastChance); err == nil && group == etcdgroup.Name(etcdgroup.Catalog) {
			latest, err = a.replica, a.chooseCopy(ctx, latest, heads, addrOf(latest.State(), keep))
		}
		if err != nil {
			return "", err
		}
	}
	state := latest.State()
	g, err := groupNamed(state, group)
	if err != nil {
		return "", err
	}
	survivor, err := etcdgroup.Recover(ctx, a.cfg.Client, g, a.plan(state, g).Addrs(), addrOf(state, keep))
	if errors.Is(err, etcdgroup.ErrNoSurvivor) { // A member that was replaced while it was down still has its data.
		var everyone []string
		for _, node := range state.Nodes {
			everyone = append(everyone, node.Addr)
		}
		survivor, err = etcdgroup.Recover(ctx, a.cfg.Client, g, everyone, addrOf(state, keep))
	}
	if err == nil && g == etcdgroup.Catalog {
		err = a.origin.sync(ctx)
	}
	return nameAt(state, survivor), err
}

func groupNamed(state *cluster.State, name string) (etcdgroup.Group, error) {
	for _, g := range groupsOf(state) {
		if etcdgroup.Name(g) == name {
			return g, nil
		}
	}
	return 0, fmt.Errorf("group %s %w", name, ErrNotFound)
}

// addrOf undoes nameAt.
func addrOf(state *cluster.State, name string) string {
	node, _ := nodeNamed(state, name)
	return cmp.Or(node.Addr, name)
}

// chooseCopy makes this node's own the copy from which the catalog is to be recovered. That is the latest, if all the copies
// are of one history. If not it is the latest in the history of the node at keep, raised to descend from them all.
func (a *Agent) chooseCopy(ctx context.Context, latest *replica, heads map[string]head, keep string) error {
	state := latest.State()
	reports := etcdgroup.Poll(ctx, a.cfg.Client, etcdgroup.Catalog, slices.Concat(state.CatalogMembers, a.State().CatalogMembers))
	if _, _, err := reports.PlanRecovery(keep, 0); errors.As(err, new(*etcdgroup.Rivals)) {
		return err
	}
	if err := a.requireShards(ctx, heads, keep); err != nil {
		return err
	}
	others := partedFrom(heads, latest.position())
	if len(others) == 0 {
		if epoch := reports[keep].RecoveryEpoch; reports.Rivals() != nil && epoch < latest.position().LeaptIn {
			return a.keepResumedCopy(ctx, heads, keep, epoch)
		}
		return a.keepIfLater(latest.whole())
	}
	if holders := partedFrom(heads, heads[others[0]]); !slices.Contains(slices.Concat(holders, others), keep) {
		return refusef("two recoveries have left one history of the catalog on %s and another on %s; "+
			"name one of those nodes with --keep, to keep its history and give up the other",
			list(namesAt(state, holders), "and"), list(namesAt(state, others), "and"))
	}
	kept, err := a.takeCopy(ctx, keep, heads[keep])
	if err == nil {
		kept, _, err = a.survey(ctx, kept, timeouts.LastChance)
	}
	if err != nil {
		return err
	}
	return a.keepAboveAll(kept, heads)
}

// keepResumedCopy chooses the latest copy that has not leapt past an epoch. A resume makes no leap, so the copies of the
// recovery that it rivals seem to descend from its own.
func (a *Agent) keepResumedCopy(ctx context.Context, heads map[string]head, holder string, epoch uint64) error {
	for addr, other := range heads {
		if other.LeaptIn <= epoch && other.isLaterThan(heads[holder]) {
			holder = addr
		}
	}
	kept, err := a.takeCopy(ctx, holder, heads[holder])
	if err != nil {
		return err
	}
	return a.keepAboveAll(kept, heads)
}

// keepAboveAll makes a copy this node's own, raised to descend from all the heads.
func (a *Agent) keepAboveAll(kept *replica, heads map[string]head) error {
	whole := kept.whole()
	for _, other := range heads {
		whole.head = whole.passing(other)
	}
	return a.keepIfLater(whole)
}

// partedFrom returns the addresses of the nodes whose copies have parted from a history.
func partedFrom(heads map[string]head, history head) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(heads)), func(addr string) bool { return !heads[addr].hasPartedFrom(history) })
}
