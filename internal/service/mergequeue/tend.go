package mergequeue

import (
	"context"
	"errors"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/panics"
)

// A round makes linksPerRound links at most. It deletes refsPerRound refs, refsAtOnce at a time.
const linksPerRound, refsPerRound, refsAtOnce = 8, 1024, 16

// tending is one round of work on a checked queue. It begins from the records alone, and each of its writes is conditional.
// So a round may stop anywhere, and two nodes may do one at once.
type tending struct {
	*Lander
	queue checks.Queue
	// state is the catalog that the whole round goes by. The shard refuses its writes if the rules have changed since.
	state *cluster.State
	repo  *cluster.Repo
	// listed are the queue's refs, as of before its records were read. unlisted says why it may have more.
	listed   map[string]object.ID
	unlisted error
	memory   *recollection
	// putOff says what the round has left for a later one.
	putOff error
	// unread are the changes that sit the round out.
	unread []*entry
	// acted is set once the round has changed anything, and landed once it has moved the branch.
	acted, landed bool
}

// errClosed ends the rounds of a queue that has nothing left.
var errClosed = errors.New("the queue is closed")

// tend lands what it can and then makes candidates, and reports whether that changed anything. A landing ends its round, and
// is followed by one that lands nothing. So neither landings nor merges can starve the other.
func (l *Lander) tend(ctx context.Context, repo cluster.RepoID, branch string) (acted bool, err error) {
	memory, putBack := l.recall(refstore.Key{Repo: repo, Name: branch})
	defer putBack()
	for _, mayLand := range []bool{true, false} {
		t := &tending{Lander: l, memory: memory, listed: map[string]object.ID{}}
		t.queue = checks.Queue{DB: l.config.Store.RefDB, Repo: repo, Branch: branch, Permit: t.permit}
		err = t.round(ctx, mayLand)
		err = errors.Join(err, t.unlisted, t.putOff)
		if len(t.unread) > 0 {
			err = errors.Join(err, t.unread[0].unread)
		}
		acted = acted || t.acted
		if !t.landed {
			break
		}
	}
	return acted, err
}

func (t *tending) round(ctx context.Context, mayLand bool) error {
	changes, err := t.read(ctx)
	switch {
	case err != nil:
		return err
	case t.searchSquashes(ctx):
		return nil
	case len(changes)+len(t.listed) == 0 && t.unlisted == nil && !t.queue.MayOverlook():
		return errors.Join(errClosed, t.queue.Close(ctx)) // If the head stays, the queue is found again.
	case !t.queue.IsOpen():
		t.acted = true
		return t.queue.Open(ctx)
	}
	if err := t.catchUp(ctx, changes); err != nil {
		return err
	}
	branch, err := t.viewBranch(ctx, t.repo, &t.queue)
	if err == nil {
		err = t.dropOutdated(ctx, branch, changes)
	}
	if err != nil {
		return err
	}
	changes = slices.DeleteFunc(changes, (*checks.Change).HasLeft)
	if err := t.dropDiscardedCandidates(ctx, branch, changes); err != nil {
		return err
	}
	entries, err := t.judge(ctx, branch, changes)
	if err != nil {
		return err
	}
	p := schedule(branch.Tip, entries)
	if mayLand {
		if err = t.land(ctx, p.chain[:p.landing]); t.landed {
			return nil
		}
		if push.ReasonOf(err) == push.Rule {
			return t.remake(ctx, p.chain[:p.landing])
		}
	}
	return errors.Join(err, t.advance(ctx, branch.Tip, entries, p, t.litter(changes, p.chain)))
}

// advance does all of a plan but its landing.
func (t *tending) advance(ctx context.Context, tip object.ID, entries []*entry, p plan, litter []protocol.Update) error {
	for _, e := range p.failed {
		e.dropFailed()
	}
	for _, e := range p.suspects {
		e.Candidate, e.Strikes = nil, e.Strikes+1
	}
	if err := t.save(ctx, changesOf(slices.Concat(p.failed, p.suspects))); err != nil {
		return err
	}
	var sweeping panics.Group
	sweeping.Go(func() error { return t.sweep(ctx, litter) })
	t.acted = t.acted || len(litter) > 0
	return errors.Join(t.addLinks(ctx, tip, entries), t.testEachAlone(ctx, p.untested), sweeping.Wait())
}

// read lists the queue's refs, reads its changes, and finds a catalog that knows of all their credentials.
func (t *tending) read(ctx context.Context) ([]*checks.Change, error) {
	for _, namespace := range []string{cluster.CandidatePrefix, cluster.EnqueuedPrefix} {
		folder := queueFolder(namespace, t.queue.Branch)
		for tip, err := range t.queue.DB.List(ctx, refstore.Range{Repo: t.queue.Repo, Prefix: folder, Partial: true}) {
			if err != nil {
				t.unlisted = err
			} else if cluster.MadeByQueue(tip.Ref) && !strings.Contains(tip.Ref[len(folder):], "/") {
				t.listed[tip.Ref] = tip.ID
			}
		}
	}
	changes, err := t.queue.Read(ctx)
	if err != nil {
		return nil, err
	}
	t.backlogs.set(refstore.Key{Repo: t.queue.Repo, Name: t.queue.Branch}, changes)
	t.state = t.config.Catalog.State()
	if t.repo = t.state.RepoByID(t.queue.Repo); !t.repo.Served() {
		return nil, errClosed
	}
	return changes, t.bindCredentials(ctx, changes)
}

func (t *tending) permit(_ context.Context, watermark int64) (int64, error) {
	if watermark > t.state.Revision {
		return 0, refdb.ErrOutdated
	}
	return t.state.Revision, nil
}

func changesOf(entries []*entry) []*checks.Change {
	changes := make([]*checks.Change, len(entries))
	for i, e := range entries {
		changes[i] = e.Change
	}
	return changes
}

func (t *tending) save(ctx context.Context, changes []*checks.Change) error {
	if err := t.queue.Save(ctx, changes...); err != nil {
		return err
	}
	for _, c := range changes {
		t.acted = true
		observeChecked(c)
	}
	return nil
}

func (t *tending) testEachAlone(ctx context.Context, entries []*entry) error {
	entries = entries[:min(len(entries), maxLinkChanges)]
	var merging panics.Group
	merging.SetLimit(4) // Each may hold a large change in memory.
	for _, e := range entries {
		merging.Go(func() error { return t.testAlone(ctx, e) })
	}
	return errors.Join(merging.Wait(), t.save(ctx, changesOf(entries)))
}

// addLinks makes the links that are due. It makes several, or a backlog would slow the rounds that are to clear it.
func (t *tending) addLinks(ctx context.Context, tip object.ID, entries []*entry) error {
	for range linksPerRound {
		entries = slices.DeleteFunc(entries, func(e *entry) bool { return e.Stage != checks.Waiting })
		p, onto := schedule(tip, entries), t.queue.Branch
		if len(p.next) == 0 {
			break
		}
		if len(p.chain) > 0 {
			onto = p.chain[len(p.chain)-1][0].Candidate.Ref
		}
		if err := errors.Join(t.extend(ctx, onto, p.next), t.save(ctx, changesOf(p.next))); err != nil {
			return err
		}
	}
	return nil
}

// land moves the branch to the last of some links. The next round finds their changes Unsettled.
func (t *tending) land(ctx context.Context, links []link) error {
	if len(links) == 0 {
		return nil
	}
	changes := changesOf(slices.Concat(links...))
	first, last := changes[0], changes[len(changes)-1]
	move := protocol.Update{Ref: t.queue.Branch, Old: first.Candidate.Base, New: last.Candidate.Commit}
	req := queueRequest(t.repo, move, last.Candidate.Ref)
	req.Pusher, req.User, req.Also = last.Pusher, last.User, t.queue.Landing(changes)
	req.Options = sharedOptions(changes)
	req.Branch, req.Onto = move.Ref, move.Old
	for _, c := range changes {
		req.Steps = append(req.Steps, push.Step{Tip: c.Became, Pusher: c.Pusher, User: c.User})
	}
	req.Recheck = func(ctx context.Context, watermark int64) (*cluster.State, error) {
		_, err := t.permit(ctx, watermark)
		return t.state, err
	}
	err := t.config.Pusher.Push(ctx, req)[0].Err
	if err == nil {
		t.acted, t.landed = true, true
		swaps.Inc()
	}
	return err
}

// sharedOptions returns the push options that every change has. One change's ci.skip must not speak for a whole batch.
func sharedOptions(changes []*checks.Change) string {
	shared := strings.Split(changes[0].Options, "\n")
	for _, c := range changes[1:] {
		own := strings.Split(c.Options, "\n")
		shared = slices.DeleteFunc(shared, func(option string) bool { return !slices.Contains(own, option) })
	}
	return strings.Join(shared, "\n")
}

// litter returns the deletions of the refs that nothing needs. They were listed before the records were read, and a change has a
// record before it has a ref, so no change loses its commits. A candidate that another node has just made may go, and is made again.
func (t *tending) litter(changes []*checks.Change, chain []link) (deletions []protocol.Update) {
	needed := map[string]bool{}
	for _, k := range chain {
		needed[k[0].Candidate.Ref] = true
	}
	for _, c := range changes {
		needed[c.Ref] = c.Stage == checks.Waiting || c.Stage == checks.Arriving
		if needed[c.Ref] && c.Alone() {
			needed[c.Candidate.Ref] = true
		}
	}
	for _, e := range t.unread {
		if e.Candidate != nil {
			needed[e.Candidate.Ref] = true
		}
	}
	for ref, tip := range t.listed {
		if !needed[ref] && len(deletions) < refsPerRound {
			deletions = append(deletions, protocol.Update{Ref: ref, Old: tip})
		}
	}
	return deletions
}

func (t *tending) sweep(ctx context.Context, deletions []protocol.Update) error {
	var deleting panics.Group
	deleting.SetLimit(refsAtOnce)
	for _, u := range deletions {
		deleting.Go(func() error { return t.config.Pusher.Push(ctx, queueRequest(t.repo, u))[0].Err })
	}
	return deleting.Wait()
}
