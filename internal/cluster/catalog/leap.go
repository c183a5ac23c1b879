package catalog

import (
	"context"
	"crypto/rand"
	"log/slog"
	mathrand "math/rand/v2"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// Even the latest copy may lack the last changes, or with every node's disk old, many. So a recovered catalog leaps
// over whatever may have been given out, and gives out nothing twice (I5).
//
// The revision and the epoch also keep up with the recovery epoch, so that they differ from those of an earlier recovery
// of which no copy can be reached. Revisions never choose between two histories: see head.isLaterThan.
const (
	// revisionLeap puts it above the shards' policy watermarks. Below them, no node would serve.
	revisionLeap = 1 << 20
	// epochLeap is a year of advances.
	epochLeap = 1 << 20
)

// idLeap is the least by which ids leap. They leap by up to twice that, at random, so that two histories that part give different ones.
type idLeap struct{ repos, nodesAndShards uint32 }

// A recovery leaps far more than a resume, and so lands above the ids of a resumed history that it gives up. There may be
// thousands of resumes between two recoveries.
var recoveryLeap, resumeLeap = idLeap{1 << 20, 1 << 16}, idLeap{1 << 16, 1 << 10}

// leapNameLetters is the length of a word of head.Leaps, which every change carries.
const leapNameLetters = 8

// These bound the rows in one write of a recovery, and in one reply to a survey (I7).
const (
	batchRows  = 1024
	batchBytes = 512 << 10
)

// finishRecoveries makes the first writes of a recovered catalog group, whenever this node leads one.
func (a *Agent) finishRecoveries(ctx context.Context) {
	for wait.Beat(ctx, timeouts.Probe/4) {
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
	latest, err := replicaOf(stored)
	// To a member that missed the founding, every copy would seem to be another cluster's.
	missedFounding := err == nil && latest.State().ID == "" && a.State().ID != ""
	if missedFounding || a.position().hasPartedFrom(stored.head) { // The operator was asked about the nodes' copies, so those decide.
		latest = a.replica
	}
	if err == nil && !s.etcd.EndedUnmarkedFork() { // Otherwise the copy with the highest revision may be of the other side.
		latest, _, err = a.survey(ctx, latest, timeouts.Probe)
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
	leapt.branches = whole.movedTo(s.etcd.Branch())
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
	state.RecoveredRepos = state.LastRepo
	recoveryLeap.apply(state)
	state.Rows.Void() // Writers may have left these layouts for a later one.
	c.Rows = slices.DeleteFunc(slices.Clone(c.Rows), func(r row) bool { return r.Key == settingsKey })
	c.Rows = append(c.Rows, stateRows(state)[0])
	return c, nil
}

// apply passes over the ids that another history may have given out.
func (l idLeap) apply(state *cluster.State) {
	past := func(least uint32) uint32 { return least + mathrand.N(least) }
	state.LastNode += cluster.NodeID(past(l.nodesAndShards))
	state.LastShard += cluster.ShardID(past(l.nodesAndShards))
	state.LastRepo += cluster.RepoID(past(l.repos))
}

// batches splits rows into one batch or more.
func batches(rows []row) (all [][]row) {
	first, size := 0, 0
	for i, r := range rows {
		size += r.size()
		isFull := size > batchBytes || i-first == batchRows
		if i > first && isFull {
			all = append(all, rows[first:i])
			first, size = i, r.size()
		}
	}
	return append(all, rows[first:])
}
