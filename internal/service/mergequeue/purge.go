package mergequeue

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/budget"
)

// A change on its way holds its objects in memory, where no purge can find them. So each swap that stores them fails if the
// repository's count of purges has risen since they were read. A change that waits has a ref, which a purge finds like any other.

// reasonPurged is a queue's word to a gateway. A client hears it only if purges go on for as long as the change may wait.
const reasonPurged push.Reason = "purged"

var errPurged = &push.Refusal{Reason: reasonPurged, Message: "some ref was purged while this change waited; push it again"}

// A purge gives its ref's queue up to roundsForPurge, within roundsForPurgeWithin.
const roundsForPurge, roundsForPurgeWithin = 8, 20 * time.Second

// meet must come before the change's commits are looked for. A repository that has lost its name is left for the push to refuse.
func (c *change) meet(now *cluster.Repo) {
	if now != nil && now.Name == c.repo.Name {
		c.repo = now
	}
	c.nextPurge = c.repo.Purges + 1
}

func refuseIfPurged(now *cluster.Repo, nextPurge uint32) error {
	if nextPurge > 0 && now.Purges >= nextPurge {
		return errPurged
	}
	return nil
}

// acrossPurges submits a change again after each purge that has stopped it, unless that has taken away a commit which was not sent.
func (l *Lander) acrossPurges(ctx context.Context, req push.Request, c *change, submit func(*change) push.Result) push.Result {
	for {
		result := submit(c)
		if push.ReasonOf(result.Err) != reasonPurged || ctx.Err() != nil {
			return result
		}
		if err := l.config.Policy.Sync(ctx); err != nil {
			return result
		}
		next := *c // A queue may still be reading c.
		if next.meet(l.config.Catalog.State().RepoByID(c.repo.ID)); next.nextPurge == c.nextPurge {
			return result
		}
		c = &next
		gone, err := l.config.Store.NewReader(c.repo).FindUnstored(ctx, c.taken)
		if err == nil && !gone.IsZero() {
			err = &push.Refusal{Reason: push.Incomplete, Message: fmt.Sprintf("this change has %s, which was purged while it waited", gone)}
		}
		if err = cmp.Or(err, stillWanted(ctx, req)); err != nil {
			return push.Result{Err: err}
		}
	}
}

// fenceOwn has a push to one of the queue's own refs fail after any purge that its Repo does not count.
func (l *Lander) fenceOwn(req *push.Request) {
	if l.config.Policy == nil {
		return
	}
	id, nextPurge := req.Repo.ID, req.Repo.Purges+1
	req.Recheck = func(ctx context.Context, watermark int64) (*cluster.State, error) {
		state, err := l.reach(ctx, watermark)
		if err != nil {
			return nil, err
		}
		if now := state.RepoByID(id); now != nil { // The push refuses a repository that is gone.
			err = refuseIfPurged(now, nextPurge)
		}
		return state, err
	}
}

// HandleDiscards has a branch's queue deal with its force-pushes now, since a purge is about to hide what that must read.
// Whatever fails, the purge goes on, or one unreadable change would keep a secret in service. The changes that were not checked are then dropped.
func (l *Lander) HandleDiscards(ctx context.Context, repo cluster.RepoID, branch string) {
	ctx, cancel := context.WithTimeout(budget.Exempt(ctx), roundsForPurgeWithin)
	defer cancel()
	q := checks.Queue{DB: l.config.Store.RefDB, Repo: repo, Branch: branch}
	defer l.recollections.Delete(refstore.Key{Repo: repo, Name: branch})
	err := q.ReadHead(ctx)
	for left, acted := roundsForPurge, q.IsOpen(); left > 0 && (acted || err != nil) && ctx.Err() == nil; left-- {
		if acted, err = l.tend(ctx, repo, branch); errors.Is(err, errClosed) {
			return
		}
	}
	if err != nil {
		slog.WarnContext(ctx, "a purge goes on without its branch's merge queue, whose changes may be dropped", "ref", branch, "error", err)
	}
}

// dropDiscardedCandidates takes away each candidate that is built on a commit which the branch has lost, or may have. It would go on
// serving that commit for as long as its change is in review. The batches that are built on one go as litter.
func (t *tending) dropDiscardedCandidates(ctx context.Context, branch *branchView, changes []*checks.Change) error {
	var stale []*checks.Change
	for _, c := range changes {
		if c.Stage != checks.Waiting || !c.Alone() || c.Candidate.Base.IsZero() || len(t.queue.DiscardsSince(c)) == 0 {
			continue
		}
		if !branch.hasItself(ctx, c.Candidate.Base) {
			c.Candidate, c.InReview, stale = nil, false, append(stale, c)
		}
	}
	return t.save(ctx, stale)
}

// hasItself reports whether the branch is known to have a commit, and not merely a copy of it.
func (v *branchView) hasItself(ctx context.Context, id object.ID) bool {
	now, err := v.now(ctx)
	if err != nil {
		return false
	}
	on, _ := now.find(ctx, id, nil)
	return on != nil && on.id == id
}

// BranchOf returns the branch whose queue has made a ref.
func BranchOf(ref string) string {
	name, isCandidate := strings.CutPrefix(ref, cluster.CandidatePrefix)
	if !isCandidate {
		name = strings.TrimPrefix(ref, cluster.EnqueuedPrefix)
	}
	return "refs/heads/" + path.Dir(name)
}

// PartsOf returns the commits that a squash lists as its parts. The caller must know that the queue made it.
func PartsOf(commit []byte) []object.ID {
	headers, _, _ := bytes.Cut(commit, []byte("\n\n"))
	return slices.DeleteFunc(parseParts(string(headers)), object.ID.IsZero)
}
