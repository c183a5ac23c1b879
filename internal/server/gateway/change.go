package gateway

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/advertise"
	"coppice.dev/coppice/internal/service/mergequeue"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/support/panics"
)

// errPrunesUnseen answers each deletion of a push that has asked to delete a canary.
var errPrunesUnseen = Problemf(http.StatusConflict, "nothing was deleted, because --mirror and --prune need every ref to be listed, "+
	"and some were not; add /~ or /~/PREFIX to the URL, and FETCH from it first, since a push there deletes all that your clone lacks")

// change is some updates of refs, from a push or from the API.
type change struct {
	updates []protocol.Update
	options options
	atomic  bool

	// exact says that a zero old id means "create", whatever the caller was shown.
	exact bool
	// renamed is the trunk that it copies for a rename, which makes its own choice of trunk.
	renamed *refdb.Record
	// The rest are as in a push.Request.
	followsTrunk bool
	restore      bool
	deleted      *refdb.Record
	pack         []byte
	upload       io.Reader
	quota        push.Quota
	received     func()
	resent       func(objects, bytes int64)

	// outside is made once, for all the refs that it refuses.
	outside error
}

// Swap updates a ref between objects that the repository has, as a push would and by the same rules.
// It returns the update that was made, which for a change to the merge queue is that of its branch.
// Its ids are equal if the ref was already as asked.
func (g *Gateway) Swap(ctx context.Context, c *Call, update protocol.Update) (protocol.Update, error) {
	return g.swap(ctx, c, change{updates: []protocol.Update{update}, exact: true})
}

// Restore is a Swap that puts back an earlier tip. The pin of what it discards says so. Deleted is as in a push.Request.
func (g *Gateway) Restore(ctx context.Context, c *Call, update protocol.Update, deleted *refdb.Record) (protocol.Update, error) {
	return g.swap(ctx, c, change{updates: []protocol.Update{update}, exact: true, restore: true, deleted: deleted})
}

// FollowTrunk is a Swap that gives a new trunk the tip of the former one.
func (g *Gateway) FollowTrunk(ctx context.Context, c *Call, update protocol.Update) error {
	_, err := g.swap(ctx, c, change{updates: []protocol.Update{update}, exact: true, followsTrunk: true})
	return err
}

// CopyTrunk is a Swap that creates the branch to which trunk is being renamed.
func (g *Gateway) CopyTrunk(ctx context.Context, c *Call, trunk *refdb.Record, to string) error {
	_, err := g.swap(ctx, c, change{updates: []protocol.Update{{Ref: to, New: trunk.Tip}}, exact: true, renamed: trunk})
	return err
}

func (g *Gateway) swap(ctx context.Context, c *Call, ch change) (protocol.Update, error) {
	defer c.permits.end()
	update, result := ch.updates[0], g.update(ctx, &c.permits, ch)[0]
	g.noteSHA1(ctx, c, []push.Result{result})
	if c.Repo.TrunkUnsettled && ch.renamed == nil {
		g.settleTrunk(ctx, c, []push.Result{result})
	}
	if branch, landing := mergequeue.Target(update.Ref); landing {
		update.Ref = cmp.Or(result.Queued, branch)
	}
	if push.ReasonOf(result.Err) == push.Stale {
		return update, Problemf(http.StatusConflict, "%s is not where you expected; read it again", update.Ref)
	}
	return protocol.Update{Ref: update.Ref, Old: result.Old, New: result.New}, result.Err
}

// errWasUnread answers an update from the id that stood in for a tip. It shows no rival, so the update is not stale.
var errWasUnread = Problemf(http.StatusServiceUnavailable, "this ref could not be read when the push began, and nothing was changed; try again")

// update applies the updates that the caller may make, and returns a result for every one, in order.
func (g *Gateway) update(ctx context.Context, p *permits, ch change) []push.Result {
	p.pushes = true
	if len(ch.updates) > 0 { // A push of tags that are all there has none left.
		p.call.ref = ch.updates[0].Ref
	}
	c, results := p.call, make([]push.Result, len(ch.updates))
	prunes := slices.ContainsFunc(ch.updates, func(u protocol.Update) bool { return u.New.IsZero() && advertise.IsCanary(u.Ref) })
	for i, u := range ch.updates {
		results[i] = push.Result{Ref: u.Ref, Err: ch.check(c, u)}
		if prunes && u.New.IsZero() {
			results[i].Err = errPrunesUnseen
		}
	}
	permitted := unrefused(results)
	err := panics.Guard(func() error { return g.updateByCurrentRules(ctx, p, ch, results) })
	for _, i := range permitted {
		if err != nil {
			results[i].Err = err
		}
		if results[i].Err == nil && results[i].Old == results[i].New { // With no swap, it was only a read.
			results[i].Err = g.Confirm(ctx, c)
		}
		if ch.updates[i].Old == advertise.UnreadID(c.Repo.ObjectFormat) && push.ReasonOf(results[i].Err) == push.Stale {
			results[i].Err = errWasUnread
		}
		results[i].Err = withCause(ctx, results[i].Err)
		if g.Activity.Watched() {
			g.Activity.Note(c.Repo.Name, results[i].Ref, results[i].Err == nil)
		}
	}
	return results
}

// updateAllowed fills in the results that hold no refusal yet. An error stands for all of them. It charges the
// quota, waits for permits, and hands the change to the merge queue or to package push.
func (g *Gateway) updateAllowed(ctx context.Context, p *permits, ch change, results []push.Result) error {
	open := unrefused(results)
	if len(open) == 0 {
		return nil
	}
	account := g.Quotas.Account(p.call.Who)
	if err := ch.charge(account, int64(len(open))); err != nil {
		return err
	}
	g.Lander.GiveWay(ctx, p.call.Repo, ch.updates) // It waits before it takes any of the node's permits.
	if err := ch.admit(ctx, p, results); err != nil {
		return err
	}
	if err := g.settleByPush(ctx, p.call, ch.updates, results); err != nil {
		return err
	}
	if p.call.Who.Access != auth.Admin {
		g.Pusher.RefuseReserved(ctx, p.call.Repo, results)
	}
	if open = unrefused(results); len(open) == 0 {
		return nil
	}
	all := ch.updates
	ch.updates = make([]protocol.Update, len(open))
	for k, i := range open {
		ch.updates[k] = all[i]
	}
	if _, landing := mergequeue.Target(ch.updates[0].Ref); landing {
		results[0] = g.land(ctx, p, ch)
		if results[0].Err == nil {
			g.admission.landers.Set(p.call.caller(), struct{}{})
		}
		return nil
	}
	settle, err := ch.chargeRefs(account)
	if err != nil {
		return err
	}
	applied := g.push(ctx, p.call, ch)
	settle(applied)
	for k, result := range applied {
		results[open[k]] = result
	}
	return nil
}

// unrefused returns the indexes of the results that have no error.
func unrefused(results []push.Result) (indexes []int) {
	for i, result := range results {
		if result.Err == nil {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// check refuses what the credential, the URL or the shape of the push rules out. The repository's rules are up to package push.
func (ch *change) check(c *Call, u protocol.Update) error {
	target, landing := mergequeue.Target(u.Ref)
	if landing {
		u.Ref = cluster.QueuePrefix + strings.TrimPrefix(target, "refs/heads/") // It has two spellings.
	}
	if err := cmp.Or(c.Repo.CheckIDs(u.Old, u.New), ch.options.check(landing)); err != nil {
		return err
	}
	switch {
	case landing && len(ch.updates) > 1:
		return Problemf(http.StatusUnprocessableEntity, "a change for the merge queue must be pushed on its own")
	case ch.atomic && len(ch.updates) > 1:
		return Problemf(http.StatusUnprocessableEntity,
			"several refs cannot be updated atomically, so nothing was changed; push without --atomic")
	case advertise.IsCanary(u.Ref):
		return Problemf(http.StatusUnprocessableEntity, "this name is kept for the server's own use; choose another")
	case !landing && c.Hides(u.Ref):
		return Problemf(http.StatusForbidden, "this URL is for trunk and %s alone; push any other ref to /%s.git", c.Branch, c.Repo.Name)
	case !c.Who.MayChange(c.Repo.ID, u.Ref):
		if ch.outside == nil {
			ch.outside = refuseOutside(c)
		}
		return ch.outside
	}
	return nil
}

// refuseOutside is the refusal of a ref that the credential may not change. It is short, since a report repeats it for each.
func refuseOutside(c *Call) error {
	const maxQuotedBytes = 200
	patterns := fmt.Sprint(c.Who.Refs)
	if len(patterns) > maxQuotedBytes {
		patterns = "its patterns, which GET /api/v1/whoami lists"
	}
	return Problemf(http.StatusForbidden, "your token or key may change only the refs that match %s", patterns)
}

// admit waits for the permits that the change needs (admission.go).
func (ch *change) admit(ctx context.Context, p *permits, results []push.Result) error {
	if ch.upload != nil {
		return p.upload(ctx)
	}
	p.gateway.awaitDownShards(ctx, p.call, results)
	var refs []string
	for _, i := range unrefused(results) {
		refs = append(refs, results[i].Ref)
	}
	slices.Sort(refs)
	return p.enterRefs(ctx, slices.Compact(refs))
}

// awaitDownShards has a push that needs live shards and dead ones wait for the dead first, on the share of one of
// those. It would otherwise wait with the permits of its other refs. The refs of a shard that stays down fail.
func (g *Gateway) awaitDownShards(ctx context.Context, c *Call, results []push.Result) {
	open := unrefused(results)
	if len(open) < 2 || g.ShardDown == nil {
		return
	}
	p, owners := permits{gateway: g, call: c}, &g.Catalog.State().Owners
	defer p.end()
	isDown := map[cluster.ShardID]bool{}
	var down []int
	var refs []string
	for _, i := range open {
		shard := owners[p.key(results[i].Ref).Slot()]
		if _, known := isDown[shard]; !known {
			isDown[shard] = g.ShardDown(shard)
		}
		if isDown[shard] {
			down, refs = append(down, i), append(refs, results[i].Ref)
		}
	}
	if len(down) == 0 || len(down) == len(open) {
		return
	}
	if err := p.enterShard(ctx, p.shardOf(refs[0]), p.needsOfUpdate); err != nil {
		for _, i := range down {
			results[i].Err = err
		}
		return
	}
	for k, tip := range g.RefDB.Tips(ctx, c.Repo.ID, refs) {
		results[down[k]].Err = tip.Err
	}
}

// pushRequest returns the part of a request that a plain push and a change for the merge queue have in common.
func (g *Gateway) pushRequest(c *Call, ch change) push.Request {
	return push.Request{
		Repo: c.Repo, Pusher: c.Who.Name, User: c.Who.Person(), Scope: c.Scope, Commands: ch.updates,
		Credential: c.Who.Issue(), Admin: c.Who.Access == auth.Admin, Options: ch.options.passed,
		Pack: ch.pack, Upload: ch.upload, Quota: ch.quota, Received: ch.received, Resent: ch.resent, Lister: g.Lister,
		Nearby: func(ctx context.Context) []string { return g.Lister.Nearby(ctx, c.Caller) },
		Owned:  func(ctx context.Context) []string { return g.Lister.Owned(ctx, c.Caller) },
		Recheck: func(ctx context.Context, revision int64) (*cluster.State, error) {
			return g.recheckAt(ctx, c, revision)
		},
		AwaitService: c.permits.awaiting(theService), Waited: c.waited,
	}
}

// push hands updates to package push.
func (g *Gateway) push(ctx context.Context, c *Call, ch change) []push.Result {
	req := g.pushRequest(c, ch)
	req.Owner, req.Restore, req.Deleted = owners.Caller(c.Who), ch.restore, ch.deleted
	req.FollowsTrunk, req.Renamed = ch.followsTrunk, ch.renamed
	req.ChoosesTrunk = mayChooseAny(c)
	req.CreateOnly, req.FastForwardsUnshown = slices.Contains(ch.options.own, optionCreateOnly), ch.options.fastForwards
	req.Copies = slices.Contains(ch.options.own, optionLenient)
	req.Lenient = req.Copies && req.Admin
	req.Mirrors = slices.Contains(ch.options.own, optionMirror) && req.Admin
	if req.Mirrors || req.Lenient { // A mirror takes over from an import.
		req.Options = cmp.Or(req.Options, push.MirrorMark)
	}
	if !ch.exact {
		req.Visibility = g.Lister.VisibilityOf(&c.Caller)
	}
	req.PayForCopies = func(bytes int64) error { return ch.payForCopies(g.Quotas.CopyAccount(c.Who), bytes) }
	if !req.Admin {
		req.MayCreate = func(ctx context.Context, ref string) error { return g.Lister.MayCreate(ctx, c.Caller, ref) }
	}
	results := g.Pusher.Push(ctx, req)
	g.noteResults(ctx, c, results)
	return results
}

// land hands a change to the merge queue, and gives up its permits while it waits there.
func (g *Gateway) land(ctx context.Context, p *permits, ch change) push.Result {
	c := p.call
	terms, err := mergequeue.TermsOf(ch.options.own, c.Who)
	if err != nil {
		return push.Result{Ref: ch.updates[0].Ref, Err: err}
	}
	result := g.Lander.Land(ctx, g.pushRequest(c, ch), terms, p.end)
	// The caller does not own a commit that the queue made, so that must not count as served to them.
	landed := result.Err == nil && result.Old != result.New && result.Queued == ""
	if landed && result.New == ch.updates[0].New {
		g.Lister.NotePushed(ctx, c.Caller, []protocol.Update{{Ref: result.Ref, Old: result.Old, New: result.New}})
	}
	result.Ref = ch.updates[0].Ref
	return result
}
