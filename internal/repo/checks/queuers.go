package checks

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/panics"
)

// A commit's queuers are its pushers in the queues of all branches. They are stored before a push is answered, in the slot of the
// commit's statuses, and are read whenever an approval is. So a change need not be told of those who come after it. It keeps a copy
// of those who came before, since their note may expire while it waits.

// queuersAtOnce bounds the notes that one push writes side by side.
const queuersAtOnce = 16

// keepsQueuers spares a repository those notes unless some rule has a use for them.
func keepsQueuers(repo *cluster.Repo) bool {
	return slices.ContainsFunc(repo.Rules, func(r cluster.Rule) bool { return slices.ContainsFunc(r.Checks, cluster.Check.ExcludesPusher) })
}

// queuersKey is no KindStatus, all of whose records release 0.5 takes for statuses.
func queuersKey(repo cluster.RepoID, commit object.ID) refstore.Key {
	return refstore.Key{Kind: refstore.KindOutcome, Repo: repo, Name: commit.String() + "\x00" + byQueuers}
}

func (q *Queue) readQueuers(ctx context.Context, repo *cluster.Repo, commits []object.ID) (map[object.ID][]Pusher, error) {
	each := map[object.ID][]Pusher{}
	if !keepsQueuers(repo) {
		return each, nil
	}
	keys := make([]refstore.Key, len(commits))
	for i, id := range commits {
		keys[i] = queuersKey(q.Repo, id)
	}
	records, err := q.DB.ReadNotes(ctx, keys...)
	for i, r := range records {
		var queuers []Pusher
		if err := decode(r, &queuers); err != nil {
			return nil, err
		}
		each[commits[i]] = queuers
	}
	return each, err
}

func (q *Queue) addQueuers(ctx context.Context, each map[object.ID][]Pusher) error {
	var writing panics.Group
	writing.SetLimit(queuersAtOnce)
	for id, more := range each {
		add := func() error {
			records, err := q.DB.ReadNotes(ctx, queuersKey(q.Repo, id))
			var known []Pusher
			if err == nil {
				err = decode(records[0], &known)
			}
			if all := union(known, more); err == nil && len(all) > len(known) {
				_, err = q.DB.SwapNotes(ctx, q.Permit, put(records[0].Key, records[0].Version, all))
			}
			return err
		}
		writing.Go(func() error { return Retry(ctx, add) })
	}
	return writing.Wait()
}

// RememberQueuer is for one who pushes a change that waits already.
func (q *Queue) RememberQueuer(ctx context.Context, repo *cluster.Repo, c *Change, by Pusher) error {
	if !keepsQueuers(repo) {
		return nil
	}
	return q.addQueuers(ctx, map[object.ID][]Pusher{c.Commit: union(c.tipPushers(), []Pusher{by})})
}

// PushersOf returns the pushers of each commit of a change, as they are now.
func (q *Queue) PushersOf(ctx context.Context, repo *cluster.Repo, c *Change) (map[object.ID][]Pusher, error) {
	queuers, err := q.readQueuers(ctx, repo, c.Commits)
	each := c.pushersOf()
	for id, more := range queuers {
		each[id] = slices.Concat(each[id], more)
	}
	return each, err
}
