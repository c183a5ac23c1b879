package push

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
)

const (
	headsPrefix = "refs/heads/"
	tagsPrefix  = "refs/tags/"
)

// precheckBatchRefs is how many records are read at a time. A push keeps about keptRecordsBytes of them for its builds,
// which read the others again.
var precheckBatchRefs, keptRecordsBytes = limit.Of(1024, 2), limit.Of(1<<20, 2<<10)

// largeRecordBytes is the memory that it takes to read the record of a busy ref.
const largeRecordBytes = 16 << 10

// precheck finishes the updates that need no build.
//
// The usual push is not stale and races with no other, and its swap will show that (I3). So it reads nothing
// here, and is built on whatever copy of its record is at hand. A copy that disagrees with the push decides
// nothing: only a linearizable read refuses a push or calls it done.
func (p *push) precheck(ctx context.Context, updates []*update) {
	if !p.isSmallAndSingle() {
		p.readAndCompare(ctx, updates)
		return
	}
	u := updates[0]
	key := refstore.Key{Repo: p.Repo.ID, Name: u.Ref}
	var locked bool
	if p.likelyToPass(u) {
		_, locked = p.tryLock(key)
	}
	if !locked {
		p.precheckAndLock(ctx, key, u)
		return
	}
	if !p.restsOnStatuses(p.Repo, u) {
		u.leader = p.leaderFor(u)
	}
	if u.leader == "" {
		p.claimEarly(ctx, u)
	}
}

// claimEarly begins to claim a new ref's directories, and to tell its pusher's rows, beside its build.
func (p *push) claimEarly(ctx context.Context, u *update) {
	claimed, notified := func() {}, func() {}
	if u.Old.IsZero() {
		claimed = p.store.RefDB.ClaimEarly(ctx, p.Repo.ID, u.Ref)
	}
	if p.Owner != (refdb.Owner{}) && !u.New.IsZero() {
		notified = p.pusher.notifier.NotifyEarly(ctx, p.Repo.ID, u.Ref, p.Owner)
	}
	u.awaitClaim = func() { claimed(); notified() }
}

// likelyToPass reports whether an update would pass its precheck, if the ref is where its pusher saw it.
// Clients that contend for a shared line are seldom right about that, and must lose before they cost anything.
func (p *push) likelyToPass(u *update) bool {
	needsRead := p.needsOwner(u) || u.Old == u.New || p.mayRevivePurged(u)
	mustNotExist := p.CreateOnly && !u.Old.IsZero()
	if needsRead || mustNotExist {
		return false
	}
	contended := u.Ref == p.Repo.Trunk || p.store.RefDB.KnownShared(p.Repo.ID, u.Ref)
	return !contended && p.checkRules(p.Repo, u) == nil
}

// readAndCompare reads the record of each ref, and finishes the updates that need no more than that.
func (p *push) readAndCompare(ctx context.Context, updates []*update) {
	watch := startWatch(ctx)
	defer watch.lap(stagePrecheck)
	for _, u := range updates {
		if err := p.checkRules(p.Repo, u); err != nil {
			u.finish(err)
		}
	}
	keptBytes := 0
	for batch := range slices.Chunk(unfinished(updates), precheckBatchRefs) {
		p.compareBatch(ctx, batch)
		for _, u := range batch {
			switch {
			case u.finished || !u.current.Exists():
			case keptBytes < keptRecordsBytes:
				keptBytes += roughBytes(u.current)
			default:
				u.current = nil
			}
		}
	}
}

// compareBatch reads some records in one trip, and compares each with its update.
func (p *push) compareBatch(ctx context.Context, batch []*update) {
	refs := make([]string, len(batch))
	for i, u := range batch {
		refs[i] = u.Ref
	}
	if err := budget.Hold(ctx, len(refs)*largeRecordBytes); err != nil {
		for _, u := range batch {
			u.finish(err)
		}
		return
	}
	defer budget.Release(ctx, len(refs)*largeRecordBytes)
	records, errs := p.store.RefDB.ReadAll(ctx, p.Repo.ID, refs)
	for i, u := range batch {
		u.current = records[i]
		if errs[i] != nil {
			u.finish(errs[i])
		} else {
			p.compare(ctx, u)
		}
	}
	p.refusePurged(ctx, batch)
}

// roughBytes is about the memory that a ref's record takes.
func roughBytes(r *refdb.Record) int {
	const fixedBytes, partBytes = 512, 128
	bytes := fixedBytes + len(r.LogTail) + partBytes*len(r.Line.Packs)
	for _, base := range r.Line.Bases {
		bytes += partBytes + len(base.Ref)
	}
	return bytes
}

// isStrict asks the Visibility once, since that may look at every ref of the push.
func (p *push) isStrict(ctx context.Context) bool {
	p.askedStrict.Do(func() { p.strict = p.Visibility == nil || p.Visibility.Strict(ctx, p.namedRefs()) })
	return p.strict
}

// checkRules applies the rules that do not depend on the ref's state.
func (p *push) checkRules(repo *cluster.Repo, u *update) error {
	if err := protocol.CheckRefName(u.Ref); err != nil {
		return refuse(BadName, "%v", err)
	}
	undeletes := p.Deleted != nil && u.New == p.Deleted.Tip
	moves := !u.New.IsZero() && !undeletes
	switch rule := repo.RuleFor(u.Ref); {
	case strings.HasPrefix(u.Ref, cluster.QueuePrefix):
		return refuse(BadName, "%s is the merge queue, and holds no refs", cluster.QueuePrefix)
	case cluster.KeptForQueue(u.Ref):
		return p.checkQueueRef(u)
	case p.Landed != nil, p.ByQueue:
		return nil // the queue has asked MayPush about each change
	case p.FollowsTrunk:
		return nil
	case rule.QueueOnly && moves:
		return refuse(Policy, "this branch moves only through the merge queue: git push origin HEAD:%s%s",
			cluster.QueuePrefix, strings.TrimPrefix(u.Ref, headsPrefix))
	case rule.NoDelete && u.New.IsZero():
		return p.refuseByRule(rule, "deleting this ref", "--allow-delete")
	}
	return MayPush(repo, u.Ref, p.Pusher)
}

// recheckRules is the last word on a built change. It goes by the catalog as it is now, and returns the repository
// there and that catalog's revision, which the shard refuses if the rules have been changed since.
func (p *push) recheckRules(ctx context.Context, u *update, forced bool, watermark int64) (_ *cluster.Repo, revision int64, _ error) {
	state, err := p.Recheck(ctx, watermark)
	if err != nil {
		return nil, 0, err
	}
	repo := state.Repos.Get(p.Repo.Name)
	if repo == nil || repo.ID != p.Repo.ID {
		return nil, 0, refuse(Policy, "the repository no longer exists")
	}
	if err := cmp.Or(checkFormat(repo, u), p.requireChecks(ctx, repo, u), p.refuseIfOvertaken(ctx, u)); err != nil {
		return nil, 0, err
	}
	if p.restsOnStatuses(repo, u) && !u.expectsHead { // The rule is newer than the attempt.
		u.rules = repo
		return nil, 0, refdb.ErrOutdated
	}
	if repo == p.Repo {
		return repo, state.Revision, nil // These rules have been applied.
	}
	if rule := repo.RuleFor(u.Ref); forced && p.forbidsForce(rule, u) {
		return nil, 0, p.refuseForce(rule)
	}
	return repo, state.Revision, cmp.Or(p.checkRules(repo, u), p.rejudge(repo, u))
}

// checkFormat stops a first push of SHA-1 that one of SHA-256 has overtaken.
func checkFormat(repo *cluster.Repo, u *update) error {
	if repo.SHA256Proposed && !u.New.IsZero() && u.New.Format() == object.SHA1 {
		return refuse(Policy, "another first push is choosing the repository's object format; try again")
	}
	if err := repo.CheckIDs(u.New); err != nil {
		return refuse(Policy, "%v", err)
	}
	return nil
}

func (p *push) refuseForce(rule cluster.Rule) error {
	return p.refuseByRule(rule, "force-pushing this ref", "--allow-force")
}

// MayPush refuses a token that a repository's rules do not let move a ref.
func MayPush(repo *cluster.Repo, ref, token string) error {
	pushers := repo.RuleFor(ref).Pushers
	if len(pushers) == 0 || slices.ContainsFunc(pushers, func(p cluster.Pattern) bool { return p.Match(token) }) {
		return nil
	}
	return refuse(Policy, "only tokens named %v may push to this ref, and yours is named %q", pushers, token)
}

func (p *push) refuseByRule(rule cluster.Rule, what, flag string) error {
	return refuse(Policy, "%s is not allowed; an admin can allow it with: coppice policy set %s '%s' %s",
		what, p.Repo.Name, rule.Refs, flag)
}

// compare finishes an update that is stale, or already done. The second is what makes a replayed
// request harmless.
func (p *push) compare(ctx context.Context, u *update) {
	switch exists := u.current.Exists(); {
	case p.CreateOnly && p.isTaken(u):
		u.finish(refuse(Exists, "the ref already exists, and -o create-only was given"))
	case u.current.Tip == u.New:
		u.finish(nil)
	case p.needsOwner(u) && !owners.Has(u.current, p.Owner):
		u.finish(p.refuseStranger(u))
	case u.current.Tip == u.Old:
		if err := p.requireChecks(ctx, p.Repo, u); err != nil { // This spares the build. recheckRules has the last word.
			u.finish(err)
		}
	case !exists:
		u.finish(errStaleInfo)
	case !u.Old.IsZero() || p.isStrict(ctx):
		u.finish(errFetchFirst)
	case strings.HasPrefix(u.Ref, tagsPrefix) && !u.New.IsZero():
		u.finish(errUnlistedTag)
	case u.New.IsZero() || !p.mayMoveUnshown(u):
		u.finish(errUnlisted)
	}
	// What is left is either up to date, or a push to an unshown branch that the build may let pass: see admitUnshown.
}

// mayMoveUnshown reports whether a fleet has asked that a zero old id may move a branch, and owns this one.
func (p *push) mayMoveUnshown(u *update) bool {
	return p.FastForwardsUnshown && p.Visibility.Shared() && owners.Has(u.current, p.Owner)
}

// isTaken reports whether a ref exists, other than by an earlier try of this very update.
func (p *push) isTaken(u *update) bool {
	isReplay := u.current.Tip == u.New && u.current.Pusher == p.author()
	return u.current.Exists() && !isReplay
}

// needsOwner reports whether only an owner of the ref may make an update. With --prune, Git deletes whatever it is shown
// and the clone lacks, and a hint can show a push a ref that its clone never had. The check is of the record that the swap
// replaces, so it holds whatever was shown.
func (p *push) needsOwner(u *update) bool {
	deletedByGit := u.New.IsZero() && p.Visibility != nil
	return deletedByGit && !p.Visibility.Lists(u.Ref)
}

func (p *push) refuseStranger(u *update) error {
	return refuse(Policy, "this ref is unlisted, and your token and user name are not among its owners; if you mean to delete it, "+
		"push to the URL %s, or run: coppice ref delete %s %s %s", cluster.BranchPath(p.Repo.Name, u.Ref), p.Repo.Name, u.Ref, u.current.Tip)
}

var errUnlisted = &Refusal{Unlisted, "this ref exists but was not listed to you, so Git could not check your push against it; " +
	"it is listed from now on, so run the same command again"}

// Git moves a tag only with --force, and the wire does not say whether that was given.
var errUnlistedTag = &Refusal{Unlisted, "this tag already exists, though it was not listed to you; " +
	"it is listed from now on, so push with --force if you mean to move it"}

func (p *push) author() string { return author(p.Pusher, p.User) }

func author(token, user string) string { return token + ":" + user }
