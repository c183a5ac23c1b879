// Package mergequeue is the merge queue: a push to refs/for/main is rebased on the server and lands in
// arrival order, many changes to one swap.
//
// The gateway that takes a change checks it and sends it to the one node that queues for its branch.
// Having one queue only avoids races. What makes landing safe is that each batch is an ordinary push,
// whose pack records the pushed commits that it landed; so a change that is sent again, to any
// queue, is recognised and never lands twice.
//
//	land.go       check a change
//	offer.go      send it to its queue, or to the next if that is silent
//	queue.go      gather changes into batches, and answer each change
//	turn.go       hold back plain pushes that would starve a queue
//	allowance.go  bound what one change can cost the others
//	rules.go      hold a waiting change to rules on content that are newer than it
//	purge.go      keep a change from bringing back what has been purged
//	batch.go      stack a batch's changes on the branch, in memory (objects.go), and push them
//	bill.go       charge what a batch stores to its senders' quotas
//	sort.go       find which commits of a change are still to land
//	rebase.go     make the commits that Git's rebase, merge or squash would
//	upstream.go   find the patches that the branch has taken already
//	twins.go      find other branches' copies of what has landed
//	bases.go      make the tree that a change with merges is compared with
//	ancestry.go   find merge bases
//
// A branch that requires checks has a durable queue instead, which merges in the same way.
//
//	admit.go      store a change
//	revise.go     have it replace its earlier versions, which names.go finds
//	schedule.go   decide what to test, land and drop
//	tend.go       read a queue, and do as was decided
//	catchup.go    complete the records that earlier releases have saved
//	judge.go      end the changes that may wait no longer
//	beneath.go    find which changes land beneath another
//	overlooked.go the same, for the squashes of earlier releases
//	withdraw.go   end one at its author's request
//	branch.go     find what the branch has, or had, of a change
//	squashes.go   record what a squash holds, and find it there
//	candidate.go  make the commits that are to be tested
//	run.go        find a shard's queues, and keep tending them
package mergequeue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/quota"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/rules"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	methodLand   rpc.Method = "land.submit"
	methodMoving rpc.Method = "land.moving"
	methodTurn   rpc.Method = "land.turn"

	// landWithin bounds a change's wait, in all the queues that it is sent to.
	landWithin = time.Minute
	// maxQueuesTried is how many nodes a change is offered to before its own gateway queues it.
	maxQueuesTried = 3
	// A queue that has not answered after timeouts.Queue, and some more for a large change, is passed
	// over for distrustSpan, unless it shows that it is moving. One whose node answers nothing at all gets only
	// timeouts.SilentQueue.
	slowestBytesPerSecond = 4 << 20
	distrustSpan          = 10 * time.Second
	// lateTimeout is how long a refusal waits for the queues that were passed over, which may yet land
	// the change.
	lateTimeout = 10 * time.Second
	// maxCommits bounds what one change has still to land. maxSentCommits also counts its commits that have landed as copies,
	// which only the queue can tell apart.
	maxCommits     = 1000
	maxSentCommits = 10 * maxCommits

	shutdownPoll = 10 * time.Millisecond
)

// Target returns the branch that a push to ref is to land on, and whether it is such a push.
func Target(ref string) (string, bool) {
	name, ok := strings.CutPrefix(ref, cluster.QueuePrefix)
	return "refs/heads/" + strings.TrimPrefix(name, "refs/heads/"), ok
}

// Config is what a Lander is made of.
type Config struct {
	Store   *objectdb.Store
	Pusher  *push.Pusher
	Catalog cluster.Source
	// Policy, if not nil, has the last word on each change, just before the swap that lands it.
	Policy Policy
	// ConfirmSigner, if not nil, is an auth.Checker's.
	ConfirmSigner func(context.Context, auth.Signer) error
	// Quotas, if not nil, is charged for what the queue stores beyond what it was sent.
	Quotas *quota.Meter
	// Client and Server connect the gateways. Without them, every change queues on this node.
	Client *rpc.Client
	Server *rpc.Server
	Self   cluster.NodeID
	// DiskFailed, if not nil, reports whether this node's disk has stopped taking writes.
	DiskFailed func() bool
}

// Policy is a node's copy of the rules and credentials. *catalog.Catalog is one.
type Policy interface {
	auth.Keyring
	Reach(ctx context.Context, revision int64) (*cluster.State, error)
	Sync(ctx context.Context) error
}

// Lander sends changes to their queues, and runs the queues that fall to this node.
type Lander struct {
	config   Config
	queues   queues
	backlogs backlogs
	patches  *patchCache
	// recollections holds that of each checked queue which this node runs, by its branch's refstore.Key.
	recollections sync.Map
	// namesByRef holds the names of waiting changes whose records lack them, by the refs that keep those changes.
	namesByRef *otter.Cache[keptRef, checks.Versions]
	// queueFailures holds when each node's queue last failed a change, by cluster.NodeID. The node may be Healthy.
	queueFailures sync.Map
	// wasteful holds when each credential last had a costly change refused in a queue.
	wasteful *otter.Cache[string, time.Time]

	// serving counts the changes that gateways have sent here, and have no answer to yet.
	serving  atomic.Int64
	stopping atomic.Bool
	turns    turns
}

// New returns a Lander.
func New(config Config) *Lander {
	l := &Lander{config: config, patches: newPatchCache()}
	l.queues.byRef, l.queues.byCredential = map[refstore.Key]*queue{}, map[string]load{}
	l.turns.byRef = map[refstore.Key]*turn{}
	l.wasteful = otter.Must(&otter.Options[string, time.Time]{MaximumSize: maxQueuedChanges})
	l.namesByRef = otter.Must(&otter.Options[keptRef, checks.Versions]{MaximumSize: namesCached})
	if config.Server != nil {
		config.Server.Handle(methodLand, l.serve)
		config.Server.Handle(methodMoving, l.serveMoving)
		config.Server.Handle(methodTurn, l.serveTurn)
	}
	return l
}

// Land lands the one command of a request, which is to a ref under refs/for/. If it has an old id, the branch must be
// there. The result's Ref is the
// branch, New is the commit that the change became, and Old is the tip that it landed on. If the
// change had landed before, or changes nothing, Old and New are equal. It calls checked when the
// work on this node is over, and only the wait is left.
//
// If the branch requires checks, Land returns once the change is Queued.
func (l *Lander) Land(ctx context.Context, req push.Request, terms Terms, checked func()) push.Result {
	start := time.Now()
	target, _ := Target(req.Commands[0].Ref)
	c := &change{repo: req.Repo, ref: target, style: terms.Style, pusher: req.Pusher, user: req.User, tip: req.Commands[0].New}
	c.onto = req.Commands[0].Old
	c.caller, c.issued, c.limited = budget.CallerOf(ctx), req.Credential.Created, req.Quota != nil
	c.minted, c.options = req.Credential.Minted, req.Options
	c.signer, c.expires = req.Credential.Signer, req.Credential.Expires
	result := push.Result{Err: l.check(ctx, req, c)}
	checked()
	if result.Err == nil {
		ctx, cancel := context.WithTimeout(ctx, landWithin)
		defer cancel()
		c.checked = len(c.repo.RuleFor(target).Checks) > 0
		result = l.acrossPurges(ctx, req, c, func(c *change) push.Result {
			if !c.checked {
				return l.send(ctx, req, c)
			}
			c.line = line.ID{} // Its record orders it, and the queue's head tells of force-pushes.
			return l.admit(ctx, req, terms, c)
		})
	}
	result.Ref = target
	observe(start, result)
	return result
}

// check applies policy, checks the pack, and fills in the change's commits and objects.
func (l *Lander) check(ctx context.Context, req push.Request, c *change) (err error) {
	if err := protocol.CheckRefName(c.ref); err != nil {
		return &push.Refusal{Reason: push.BadName, Message: err.Error()}
	}
	if c.tip.IsZero() {
		return &push.Refusal{Reason: push.BadName, Message: "the merge queue holds no refs to delete"}
	}
	if err := push.MayPush(c.repo, c.ref, c.pusher); err != nil {
		return err
	}
	if req.Recheck != nil {
		state, err := req.Recheck(ctx, 0)
		if err != nil {
			return err
		}
		c.revision, req.Repo = state.Revision, cmp.Or(state.RepoByID(c.repo.ID), c.repo)
	}
	c.meet(req.Repo)
	c.passed = rules.Binding(req.Repo, c.ref, c.pusher).Passed()
	req.Commands = []protocol.Update{{Ref: c.ref, New: c.tip}}
	extracted, err := l.config.Pusher.Extract(ctx, req)
	c.commits, c.pack, c.line = extracted.Commits, extracted.Pack, extracted.Line
	c.taken, c.clean = extracted.Taken, extracted.Clean
	if err == nil && len(c.commits) > maxSentCommits {
		err = &push.Refusal{Reason: push.Policy, Message: fmt.Sprintf(
			"the merge queue takes up to %d commits at a time, and this is %d; if most have landed, rebase the rest onto %s",
			maxCommits, len(c.commits), c.ref)}
	}
	if len(c.commits) == 0 {
		c.commits = []object.ID{c.tip} // the branch has it, as the queue will find
	}
	return err
}

// Shutdown sends the changes that come from now on to the next queue, and waits until those that came before have been
// answered, or ctx ends. A change that this node dropped unanswered could never be refused, only called unknown.
func (l *Lander) Shutdown(ctx context.Context) {
	l.stopping.Store(true)
	for l.serving.Load() > 0 && wait.For(ctx, shutdownPoll) {
	}
}

func (l *Lander) diskFailed() bool { return l.config.DiskFailed != nil && l.config.DiskFailed() }

func (l *Lander) serve(ctx context.Context, message []byte) ([]byte, error) {
	l.serving.Add(1)
	defer l.serving.Add(-1)
	if l.stopping.Load() {
		return encodeResult(push.Result{Err: errors.New("the queue's node is stopping")}), nil
	}
	if l.diskFailed() {
		return encodeResult(push.Result{Err: errors.New("the disk of the queue's node has failed")}), nil
	}
	c, err := decodeChange(message, l.config.Catalog.State())
	if err != nil {
		return encodeResult(push.Result{Err: err}), nil
	}
	return encodeResult(l.enqueue(ctx, c)), nil
}

// change is some checked commits on their way to a branch.
type change struct {
	repo         *cluster.Repo
	ref          string
	style        Style
	pusher, user string
	// options is as in a push.Request.
	options string
	// caller is whose share of the node the merge takes.
	caller admit.Caller
	tip    object.ID
	// onto, unless it is zero, is the only tip of the branch on which the change may land.
	onto object.ID
	// line, unless it is zero, is the one that the branch was on while the change's client was known to wait. A force-push leaves
	// that line, and takes away the only sign that the change has landed. So an offer that is held up lands on no other.
	line line.ID
	// issued says which issue of the caller's credential sent it, and revision is that of a catalog which had that.
	issued, revision int64
	// minted is the ID of the minted token that sent it, if one did.
	minted string
	// signer and expires are as in an auth.Issue.
	signer  auth.Signer
	expires int64
	// commits are those that the branch lacked, parents first, and pack is what they add to it.
	commits []object.ID
	pack    []byte
	// passed lists the rules on content that its commits have passed.
	passed rules.Passed
	// clean is as in a push.Merges.
	clean []object.ID
	// taken is as in a push.Extracted, and stays at the gateway. They were stored when the repository's count of purges was one
	// less than nextPurge, which is zero from a gateway of release 0.5.
	taken     []pack.Root
	nextPurge uint32
	// limited is set if the credential has a quota, which has been charged for pack.
	limited bool
	// large is set once the change has spent the usual allowance.
	large bool

	// checked says that the branch requires checks. The rest is only for that.
	checked bool
	// mustCopy keeps a rebase from landing commits as they were pushed.
	mustCopy bool
	// only, if not nil, are the only commits that may land. Any other is one that a force-push has taken off the branch.
	only []object.ID
	// landedAs, unless it is zero, is the commit in which an earlier push of the tip was said to have landed.
	landedAs object.ID
}

func (c *change) isStranger(pushed commit) bool {
	return c.only != nil && !slices.Contains(c.only, pushed.id)
}

func (c *change) issue() auth.Issue {
	return auth.Issue{ID: c.caller.Credential, Created: c.issued, Minted: c.minted, Signer: c.signer, Expires: c.expires}
}

func (c *change) key() refstore.Key { return refstore.Key{Repo: c.repo.ID, Name: c.ref} }
