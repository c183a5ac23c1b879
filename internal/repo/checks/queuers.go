package checks

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/panics"
)

// A commit's queuers are its pushers in the queues of all branches. They are stored before a push is answered, in the slot of the
// commit's statuses, and are read whenever an approval is. So a change need not be told of those who come after it. It keeps a copy
// of those who came before, since their note may expire while it waits. They are kept whatever the rules, since one may come later.
//
// While a commit's shard is down, its new queuers are stored elsewhere: see handoff.go.

// queuersAtOnce bounds the notes that one push writes side by side.
const queuersAtOnce = 16

// Queuers has those of each of some commits.
type Queuers map[object.ID][]Pusher

func (all Queuers) add(more Queuers) {
	for id, pushers := range more {
		all[id] = union(all[id], pushers)
	}
}

// ExcludesPushers reports whether any of some checks has a use for queuers.
func ExcludesPushers(checks []cluster.Check) bool {
	return slices.ContainsFunc(checks, cluster.Check.ExcludesPusher)
}

// queuersKey is no KindStatus, all of whose records release 0.5 takes for statuses.
func queuersKey(repo cluster.RepoID, commit object.ID) refstore.Key {
	return refstore.Key{Kind: refstore.KindOutcome, Repo: repo, Name: commit.String() + "\x00" + byQueuers}
}

// noteReader is one of a refdb.DB's ways to read each of some notes.
type noteReader func(context.Context, ...refstore.Key) ([]*refdb.Record, []error)

// readQueuers has an entry for each commit whose note it could read, and the error of some other.
func (q *Queue) readQueuers(ctx context.Context, read noteReader, commits []object.ID) (each Queuers, unread error) {
	keys := make([]refstore.Key, len(commits))
	for i, id := range commits {
		keys[i] = queuersKey(q.Repo, id)
	}
	records, errs := read(ctx, keys...)
	each = Queuers{}
	for i, err := range errs {
		var queuers []Pusher
		if err == nil {
			err = decode(records[i], &queuers)
		}
		if unread = cmp.Or(unread, err); err == nil {
			each[commits[i]] = queuers
		}
	}
	return each, unread
}

// earlierQueuers is for a change's own copy. A branch whose approvals have no use for that does without the shards that are down.
func (q *Queue) earlierQueuers(ctx context.Context, repo *cluster.Repo, commits []object.ID) (Queuers, error) {
	if ExcludesPushers(repo.RuleFor(q.Branch).Checks) {
		return q.readQueuers(ctx, q.DB.ReadEachNote, commits)
	}
	each, _ := q.readQueuers(ctx, q.DB.ReadNotesInReach, commits)
	return each, nil
}

// addQueuers returns those that it has failed to store, and why.
func (q *Queue) addQueuers(ctx context.Context, read noteReader, each Queuers) (unstored Queuers, failure error) {
	var mu sync.Mutex
	var writing panics.Group
	writing.SetLimit(queuersAtOnce)
	unstored = maps.Clone(each)
	for id, more := range each {
		add := func() error {
			records, errs := read(ctx, queuersKey(q.Repo, id))
			var known []Pusher
			err := errs[0]
			if err == nil {
				err = decode(records[0], &known)
			}
			if all := union(known, more); err == nil && len(all) > len(known) {
				_, err = q.DB.SwapNotes(ctx, q.Permit, put(records[0].Key, records[0].Version, all))
			}
			return err
		}
		writing.Go(func() error {
			err := Retry(ctx, add)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				delete(unstored, id)
			}
			return err
		})
	}
	failure = writing.Wait()
	return unstored, failure
}

// keepQueuers stores some queuers where every approval finds them. It does not try again the notes that were unread a moment ago.
func (q *Queue) keepQueuers(ctx context.Context, repo *cluster.Repo, each, unread Queuers) error {
	unstored, _ := q.addQueuers(ctx, q.DB.ReadNotesInReach, each)
	if unstored == nil {
		unstored = Queuers{}
	}
	unstored.add(unread)
	if len(unstored) == 0 || q.handOff(ctx, unstored) {
		return nil
	}
	if !slices.ContainsFunc(repo.Rules, func(r cluster.Rule) bool { return ExcludesPushers(r.Checks) }) {
		return nil // No change is refused for the sake of a rule that may never come.
	}
	_, err := q.addQueuers(ctx, q.DB.ReadEachNote, unstored)
	return err
}

// RememberQueuer is for one who pushes a change that waits already.
func (q *Queue) RememberQueuer(ctx context.Context, repo *cluster.Repo, c *Change, by Pusher) error {
	return q.keepQueuers(ctx, repo, Queuers{c.Commit: union(c.tipPushers(), []Pusher{by})}, nil)
}

// PushersOf returns the pushers of each commit of a change, as they are now.
func (q *Queue) PushersOf(ctx context.Context, repo *cluster.Repo, c *Change) (map[object.ID][]Pusher, error) {
	each := c.pushersOf()
	if !ExcludesPushers(repo.RuleFor(q.Branch).Checks) {
		return each, nil
	}
	queuers, err := q.readQueuers(ctx, q.DB.ReadEachNote, c.Commits)
	for id, more := range queuers {
		each[id] = slices.Concat(each[id], more)
	}
	return each, err
}

// Unnoted gathers the pushers of the changes that ended under release 0.5, which wrote no notes of queuers.
type Unnoted map[cluster.RepoID]Queuers

// Take may be shown any record.
func (u Unnoted) Take(r *refdb.Record) {
	if r.Key.Kind != refstore.KindOutcome || !strings.Contains(r.Key.Name, "\x00"+byCommit) {
		return
	}
	if c, err := decodeChange(r); err == nil && !c.IsTraced() {
		if u[r.Key.Repo] == nil {
			u[r.Key.Repo] = Queuers{}
		}
		u[r.Key.Repo].add(Queuers{c.Commit: c.tipPushers()})
	}
}

// Store writes the notes that lack any of them, in the repositories that are served.
func (u Unnoted) Store(ctx context.Context, db *refdb.DB) (failure error) {
	state := db.State()
	permit := func(_ context.Context, watermark int64) (int64, error) {
		if watermark > state.Revision {
			return 0, refdb.ErrOutdated
		}
		return state.Revision, nil
	}
	for repo, each := range u {
		if !state.RepoByID(repo).Served() {
			continue
		}
		q := Queue{DB: db, Repo: repo, Permit: permit}
		known, unread := q.readQueuers(ctx, db.ReadNotesInReach, slices.Collect(maps.Keys(each)))
		maps.DeleteFunc(each, func(id object.ID, pushers []Pusher) bool {
			noted, isRead := known[id]
			return !isRead || len(union(noted, pushers)) == len(noted)
		})
		_, err := q.addQueuers(ctx, db.ReadNotesInReach, each)
		failure = errors.Join(failure, unread, err)
	}
	return failure
}
