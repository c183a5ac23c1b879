package catalog

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// Even the latest copy may lack the last changes, or with every node's disk old, many. So a recovered catalog leaps
// over whatever may have been given out, and gives out nothing twice (I5).
//
// The revision and the epoch also keep up with the recovery epoch, which is a time in seconds. That puts them above
// those of an earlier recovery from another member, though no copy of that history can be reached.
const (
	// revisionLeap puts it above the shards' policy watermarks. Below them, no node would serve.
	revisionLeap = 1 << 20
	// epochLeap is a year of advances.
	epochLeap = 1 << 20
	// Repositories leap by up to twice repoLeap, at random, so that two recoveries from one history give different ids.
	repoLeap = 1 << 20
	nodeLeap = 1000
)

// leapNameLetters is the length of a word of head.Leaps, which every change carries.
const leapNameLetters = 8

// These bound the rows in one write of a recovery, and in one reply to a survey (I7).
const (
	batchRows  = 1024
	batchBytes = 512 << 10
)

// Recover restarts a stuck group from its most up-to-date reachable member, and returns that node's
// name. Writes that only the unreachable members hold are lost, but of the catalog only those that no running node has.
func (a *Agent) Recover(ctx context.Context, group string) (string, error) {
	return a.RecoverKeeping(ctx, group, "")
}

// RecoverKeeping is Recover with the operator's choice between two histories of the catalog: that of one node's copy.
func (a *Agent) RecoverKeeping(ctx context.Context, group, catalogOf string) (string, error) {
	latest := a.replica
	if !a.follower.following.Load() {
		awaitIntroductions(ctx)
		var heads map[string]head
		var err error
		if latest, heads, err = a.survey(ctx, latest, head{}); err == nil && group == etcdgroup.Name(etcdgroup.Catalog) {
			latest, err = a.keepUnlessDisputed(ctx, latest, heads, catalogOf)
		}
		if err != nil {
			return "", err
		}
	}
	state := latest.State()
	groups := groupsOf(state)
	i := slices.IndexFunc(groups, func(g etcdgroup.Group) bool { return etcdgroup.Name(g) == group })
	if i < 0 {
		return "", fmt.Errorf("group %s %w", group, ErrNotFound)
	}
	survivor, err := etcdgroup.Recover(ctx, a.cfg.Client, groups[i], a.plan(state, groups[i]).Addrs())
	if errors.Is(err, etcdgroup.ErrNoSurvivor) { // A member that was replaced while it was down still has its data.
		var everyone []string
		for _, node := range state.Nodes {
			everyone = append(everyone, node.Addr)
		}
		survivor, err = etcdgroup.Recover(ctx, a.cfg.Client, groups[i], everyone)
	}
	if err == nil && groups[i] == etcdgroup.Catalog {
		err = a.origin.sync(ctx)
	}
	return nameAt(state, survivor), err
}

// keepUnlessDisputed is keepIfLater, unless the copy may be of a history that the operator has given up, or has yet to.
// It returns the copy to recover from.
func (a *Agent) keepUnlessDisputed(ctx context.Context, latest *replica, heads map[string]head, chosen string) (*replica, error) {
	state := latest.State()
	reports := etcdgroup.Poll(ctx, a.cfg.Client, etcdgroup.Catalog, slices.Concat(state.CatalogMembers, a.State().CatalogMembers))
	if rivals := reports.Rivals(); rivals != nil {
		return nil, rivals
	}
	var holders, rivals []string
	for _, addr := range slices.Sorted(maps.Keys(heads)) {
		switch at := heads[addr]; {
		case at == latest.position():
			holders = append(holders, nameAt(state, addr))
		case at.hasPartedFrom(latest.position()) && (reports[addr].RecoveryEpoch != at.LeaptIn || !reports.GivesWay(addr)):
			rivals = append(rivals, nameAt(state, addr))
		}
	}
	if len(rivals) == 0 {
		return latest, a.keepIfLater(latest.whole())
	}
	for addr := range heads {
		if nameAt(state, addr) == chosen && (slices.Contains(rivals, chosen) || slices.Contains(holders, chosen)) {
			return a.replica, a.keepHistory(ctx, addr, heads)
		}
	}
	return nil, refusef("two recoveries have left one history of the catalog on %s and another on %s; "+
		"name one of those nodes with --catalog-of, to keep its history and give up the other",
		strings.Join(holders, " and "), strings.Join(rivals, " and "))
}

// keepHistory makes this node's own the latest copy in the history of another's, and raises that above every other copy.
func (a *Agent) keepHistory(ctx context.Context, addr string, heads map[string]head) error {
	kept, err := a.takeCopy(ctx, addr, heads[addr])
	if err == nil {
		kept, _, err = a.survey(ctx, kept, heads[addr])
	}
	if err != nil {
		return err
	}
	whole := kept.whole()
	for _, other := range heads {
		whole.head = whole.passing(other)
	}
	return a.keepIfLater(whole)
}

// NoteRecovery begins the epoch that follows a shard's recovery, and returns a State that records it.
func (c *Catalog) NoteRecovery(ctx context.Context) (*cluster.State, error) {
	epoch, err := c.AdvanceEpoch(ctx)
	if err == nil {
		err = c.Update(ctx, func(s *cluster.State) error { s.Recovered = max(s.Recovered, epoch); return nil })
	}
	if err == nil {
		err = c.Sync(ctx)
	}
	return c.State(), err
}

// NoteLoss records how many slots a recovered shard has found lost, and reports whether it may serve without them.
func (c *Catalog) NoteLoss(ctx context.Context, id cluster.ShardID, found cluster.SlotLoss) (bool, error) {
	if found.Slots == 0 {
		found = cluster.SlotLoss{}
	}
	noted := func(s *cluster.State) bool {
		loss := s.Shards[id].Loss
		return loss.RecoveryEpoch == found.RecoveryEpoch && loss.Slots == found.Slots
	}
	if state := c.State(); noted(state) {
		return !state.Shards[id].Loss.Pending(), nil
	}
	err := c.Update(ctx, func(s *cluster.State) error {
		if shard, ok := s.Shards[id]; ok && !noted(s) {
			shard.Loss = found
			s.Shards[id] = shard
		}
		return nil
	})
	return err == nil && !found.Pending(), err
}

// GiveUpSlots lets a recovered shard serve though some slots are lost, and returns how many those are.
func (c *Catalog) GiveUpSlots(ctx context.Context, group string) (slots int, err error) {
	err = c.Update(ctx, func(s *cluster.State) error {
		for id, shard := range s.Shards {
			if etcdgroup.Name(id) == group && shard.Loss.Slots > 0 {
				shard.Loss.GivenUp = true
				s.Shards[id], slots = shard, shard.Loss.Slots
				return nil
			}
		}
		return refusef("no shard named %.100q has lost any slots; see `coppice status`", group)
	})
	return slots, err
}

// restoreMarkers has every repository's markers made again after each recovery of a shard, and its clashing refs parted.
func (c *controller) restoreMarkers(ctx context.Context) {
	restored := map[cluster.RepoID]cluster.Epoch{}
	for wait.For(ctx, controlEvery) {
		state := c.State()
		if state.MarkersRestored >= state.Recovered {
			continue
		}
		err := c.restoreRepos(ctx, state, restored)
		if err == nil {
			err = c.Update(ctx, func(s *cluster.State) error {
				s.MarkersRestored = max(s.MarkersRestored, state.Recovered)
				return nil
			})
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot restore the markers of directories yet", "error", err)
		}
	}
}

// restoreRepos goes on past a repository that fails. It notes in restored the recovery for which each is done, so that
// the others are not scanned again while one waits.
func (c *controller) restoreRepos(ctx context.Context, state *cluster.State, restored map[cluster.RepoID]cluster.Epoch) (failure error) {
	for _, repo := range state.Repos {
		if restored[repo.ID] == state.Recovered {
			continue
		}
		err := c.storage.RestoreMarkers(ctx, repo.ID)
		if err == nil && c.storage.PartClashes != nil {
			err = c.storage.PartClashes(ctx, c, repo)
		}
		if err == nil {
			restored[repo.ID] = state.Recovered
		} else {
			failure = fmt.Errorf("%s: %w", repo.Name, err)
		}
	}
	return failure
}

// finishRecoveries makes the first writes of a recovered catalog group, whenever this node leads one.
func (a *Agent) finishRecoveries(ctx context.Context) {
	for wait.For(ctx, timeouts.Probe/4) {
		s, _, err := a.leader.rawStore()
		if err != nil || !s.recovering(ctx) {
			continue
		}
		awaitIntroductions(ctx)
		if err := a.finishRecovery(ctx, s); err != nil && ctx.Err() == nil {
			slog.Warn("cannot finish the recovery of the catalog group yet", "error", err)
		}
	}
}

// recovering reports whether the group has been recovered, and has yet to leap. It then serves nothing.
func (s store) recovering(ctx context.Context) bool {
	epoch := s.etcd.RecoveryEpoch()
	if epoch == 0 {
		return false
	}
	at, _, err := s.head(ctx, false)
	return err != nil || at.LeaptIn != epoch
}

// finishRecovery replaces the group's rows with those of the latest copy, and leaps. The head changes last, so if
// this is cut short, the next leader does it all again.
func (a *Agent) finishRecovery(ctx context.Context, s store) error {
	stored, version, err := s.whole(ctx)
	if err != nil || stored.LeaptIn == s.etcd.RecoveryEpoch() {
		return err
	}
	// The operator was asked about the nodes' copies. So the group's history overrules a rival only if this node's copy is of it.
	var history head
	if a.position().descendsFrom(stored.head) {
		history = stored.head
	}
	latest, err := replicaOf(stored)
	if err == nil {
		latest, _, err = a.survey(ctx, latest, history)
	}
	if err != nil {
		return err
	}
	whole := latest.whole()
	if err := a.keepIfLater(whole); err != nil {
		return err
	}
	leapt, err := whole.leap(s.etcd.RecoveryEpoch())
	if err != nil {
		return err
	}
	all := batches(difference(stored.Rows, leapt.Rows))
	for _, rows := range all[:len(all)-1] {
		if version, err = s.overwrite(ctx, stored.head, version, change{head: stored.head, Rows: rows}); err != nil {
			return err
		}
	}
	slog.Warn("recovering the catalog", "revision", whole.Revision, "survivor's revision", stored.Revision)
	_, err = s.overwrite(ctx, stored.head, version, change{head: leapt.head, Rows: all[len(all)-1]})
	return err
}

// keepIfLater makes a copy this node's own, since the node that had it may not answer the next survey.
func (a *Agent) keepIfLater(whole change) (err error) {
	if own := a.position(); whole.Revision > own.Revision {
		_, err = a.follower.apply(own, whole)
	}
	return err
}

// whole returns all that the group holds, and the version of its head.
func (s store) whole(ctx context.Context) (whole change, version int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeouts.CatalogChange)
	defer cancel()
	whole.Whole = true
	whole.head, version, err = s.head(ctx, true)
	for rest := (&cursor{Version: version}); err == nil && rest != nil; {
		var rows []row
		rows, rest, err = s.page(ctx, *rest)
		whole.Rows = append(whole.Rows, rows...)
	}
	return whole, version, err
}

// overwrite is write for a recovery, which has no rival. It returns the head's new version.
func (s store) overwrite(ctx context.Context, after head, version int64, c change) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, timeouts.CatalogChange)
	defer cancel()
	written, err := s.write(ctx, after, version, c)
	if err != nil {
		return 0, err
	}
	if !written {
		return 0, errConflict
	}
	_, version, err = s.head(ctx, false)
	return version, err
}

// leap returns a whole catalog as it is after a recovery. Every edit that was begun before conflicts with it.
func (c change) leap(recoveryEpoch uint64) (change, error) {
	state, err := withRows(emptyState(), c.Rows)
	if err != nil {
		return change{}, err
	}
	c.Format, c.Stamp, c.LeaptIn = format, rand.Text(), recoveryEpoch
	c.Leaps = strings.TrimSpace(c.Leaps + " " + c.Stamp[:leapNameLetters])
	c.Revision = max(c.Revision+revisionLeap, int64(recoveryEpoch)*revisionLeap)
	c.Epoch = max(c.Epoch+epochLeap, cluster.Epoch(recoveryEpoch))
	if state.ID == "" { // The cluster has yet to be founded, by an edit.
		return c, nil
	}
	c.Edited = c.Revision
	state.LastNode += nodeLeap
	state.LastShard += nodeLeap
	state.LastRepo += repoLeap + mathrand.N[cluster.RepoID](repoLeap)
	c.Rows = slices.DeleteFunc(slices.Clone(c.Rows), func(r row) bool { return r.Key == settingsKey })
	c.Rows = append(c.Rows, stateRows(state)[0])
	return c, nil
}

// batches splits rows into one batch or more.
func batches(rows []row) (all [][]row) {
	first, size := 0, 0
	for i, r := range rows {
		size += r.size()
		if i > first && (size > batchBytes || i-first == batchRows) {
			all = append(all, rows[first:i])
			first, size = i, r.size()
		}
	}
	return append(all, rows[first:])
}
