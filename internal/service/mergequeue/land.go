// Package mergequeue is the merge queue: a push to refs/for/main is rebased on the server and lands in
// arrival order, many changes to one swap.
//
// The gateway that takes a change checks it and sends it to the one node that queues for its branch.
// Having one queue only avoids races. What makes landing safe is that each batch is an ordinary push,
// whose pack records the pushed commits that it landed; so a change that is sent again, to any
// queue, is recognised and never lands twice.
//
//	land.go       check a change, and send it to its queue
//	queue.go      gather changes into batches, and answer each change
//	turn.go       hold back plain pushes that would starve a queue
//	allowance.go  bound what one change can cost the others
//	batch.go      stack a batch's changes on the branch, in memory (objects.go), and push them
//	bill.go       charge what a batch stores to its senders' quotas
//	sort.go       find which commits of a change are still to land
//	rebase.go     make the commits that Git's rebase, merge or squash would
//	upstream.go   find the patches that the branch has taken already
//	bases.go      make the tree that a change with merges is compared with
//	ancestry.go   find merge bases
//
// A branch that requires checks has a durable queue instead, which merges in the same way.
//
//	admit.go      store a change
//	schedule.go   decide what to test, land and drop
//	tend.go       read a queue, and do as was decided
//	candidate.go  make the commits that are to be tested
//	run.go        find a shard's queues, and keep tending them
package mergequeue

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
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
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/timeouts"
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

// Style is the form in which a change lands.
type Style byte

// The styles.
const (
	// Rebase lands a copy of each commit, unless the change already sits on the tip.
	Rebase Style = iota
	// Merge lands the commits as they are, signatures included, under a merge commit.
	Merge
	// Squash lands one commit.
	Squash
)

// The push options that choose a style.
const (
	OptionMerge  = "merge"
	OptionSquash = "squash"
)

// StyleOf returns the style that a push's options ask for.
func StyleOf(options []string) (Style, error) {
	switch merge, squash := slices.Contains(options, OptionMerge), slices.Contains(options, OptionSquash); {
	case merge && squash:
		return 0, &push.Refusal{Reason: push.Policy, Message: "give -o merge or -o squash, and not both"}
	case merge:
		return Merge, nil
	case squash:
		return Squash, nil
	}
	return Rebase, nil
}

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
	// Quotas, if not nil, is charged for what the queue stores beyond what it was sent.
	Quotas *quota.Meter
	// Client and Server connect the gateways. Without them, every change queues on this node.
	Client *rpc.Client
	Server *rpc.Server
}

// Policy is a node's copy of the rules and credentials. *catalog.Catalog is one.
type Policy interface {
	auth.Keyring
	Reach(ctx context.Context, revision int64) (*cluster.State, error)
	Sync(ctx context.Context) error
}

// Lander sends changes to their queues, and runs the queues that fall to this node.
type Lander struct {
	config  Config
	queues  queues
	patches *patchCache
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
func (l *Lander) Land(ctx context.Context, req push.Request, style Style, checked func()) push.Result {
	start := time.Now()
	target, _ := Target(req.Commands[0].Ref)
	c := &change{repo: req.Repo, ref: target, style: style, pusher: req.Pusher, user: req.User, tip: req.Commands[0].New}
	c.onto = req.Commands[0].Old
	c.caller, c.issued, c.limited = budget.CallerOf(ctx), req.Credential.Created, req.Quota != nil
	c.minted, c.options = req.Credential.Minted, req.Options
	result := push.Result{Err: l.check(ctx, req, c)}
	checked()
	if result.Err == nil {
		ctx, cancel := context.WithTimeout(ctx, landWithin)
		defer cancel()
		if len(c.repo.RuleFor(target).Checks) > 0 {
			result = l.admit(ctx, req, c)
		} else {
			result = l.send(ctx, c)
		}
	}
	result.Ref = target
	observe(start, result.Err)
	return result
}

// check applies policy, checks the pack, and fills in the change's commits and objects.
func (l *Lander) check(ctx context.Context, req push.Request, c *change) (err error) {
	if err := protocol.CheckRefName(c.ref); err != nil {
		return &push.Refusal{Reason: push.BadName, Message: err.Error()}
	}
	if c.tip.IsZero() {
		return &push.Refusal{Reason: push.BadName, Message: "the landing queue holds no refs to delete"}
	}
	if err := push.MayPush(c.repo, c.ref, c.pusher); err != nil {
		return err
	}
	if req.Recheck != nil {
		state, err := req.Recheck(ctx, 0)
		if err != nil {
			return err
		}
		c.revision = state.Revision
	}
	req.Commands = []protocol.Update{{Ref: c.ref, New: c.tip}}
	if c.commits, c.pack, err = l.config.Pusher.Extract(ctx, req); err == nil && len(c.commits) > maxSentCommits {
		err = &push.Refusal{Reason: push.Policy, Message: fmt.Sprintf(
			"the landing queue takes up to %d commits at a time, and this is %d; if most have landed, rebase the rest onto %s",
			maxCommits, len(c.commits), c.ref)}
	}
	if len(c.commits) == 0 {
		c.commits = []object.ID{c.tip} // the branch has it, as the queue will find
	}
	return err
}

// send offers a change to the queues, and once more if it turns out to be large.
func (l *Lander) send(ctx context.Context, c *change) push.Result {
	result, mayLand := l.offerInTurn(ctx, c)
	if push.ReasonOf(result.Err) == reasonLarge {
		// The request pays for what the queue spent, and so waits for a permit and has its credential checked.
		result.Err = budget.Work(ctx, usualAllowance.workBytes)
		if result.Err == nil {
			large, before := *c, mayLand // A queue may still be reading c.
			large.large = true
			result, mayLand = l.offerInTurn(ctx, &large)
			mayLand = mayLand || before
		}
	}
	if mayLand && result.Err != nil {
		result.Err = fmt.Errorf("%w: %s", refstore.ErrUnknown, result.Err.Error())
	}
	return result
}

// offerInTurn offers a change to the queues of its branch until one lands or refuses it. It also reports
// whether a queue went silent, and so may still land it.
func (l *Lander) offerInTurn(ctx context.Context, c *change) (_ push.Result, mayLand bool) {
	ctx, withdraw := context.WithCancel(ctx)
	defer withdraw()
	result, passedOver := l.firstVerdict(ctx, c)
	if result.Err == nil {
		return result, false
	}
	defer time.AfterFunc(lateTimeout, withdraw).Stop()
	for _, o := range passedOver {
		<-o.done
		if o.result.Err == nil {
			return o.result, false
		}
		mayLand = mayLand || inDoubt(o.result.Err)
	}
	return result, mayLand
}

// firstVerdict returns the first landing or refusal, and the other offers, which may still be open.
//
// Of two queues that race for a branch, the last to win begins its next batch first, and so wins again. So a change
// that is kept waiting is always offered to the first queue that is trusted now, where the others will go too.
func (l *Lander) firstVerdict(ctx context.Context, c *change) (_ push.Result, others []*offer) {
	message, nodes := c.encode(), l.queueNodes(c)
	if len(nodes) == 0 || len(message) > rpc.MaxMessageBytes {
		return l.enqueue(ctx, c), nil
	}
	open, ended := map[cluster.NodeID]*offer{}, make(chan *offer)
	for ctx.Err() == nil {
		node := ownQueue
		if i := slices.IndexFunc(nodes, l.trusts); i >= 0 {
			node = nodes[i]
		}
		if open[node.ID] == nil {
			open[node.ID] = l.offer(ctx, node, c, message, ended)
			others = append(others, open[node.ID])
		}
		o := l.listen(ctx, node, c, transferTime(message), ended)
		if o == nil {
			continue
		}
		if isVerdict(o.result.Err) || o.node == ownQueue || ctx.Err() != nil {
			return o.result, slices.DeleteFunc(others, func(other *offer) bool { return other == o })
		}
		delete(open, o.node.ID)
		l.distrust(o.node)
	}
	return push.Result{Err: refstore.ErrUnknown}, others
}

// listen returns the next offer to end, or nil once it is time to choose a queue again. The offer to a node that is no longer
// trusted stays open. The node may only be busy, and nothing but its answer can end the doubt.
func (l *Lander) listen(ctx context.Context, node cluster.Node, c *change, transfer time.Duration, ended <-chan *offer) *offer {
	trusted, stop := rpc.WhileHealthy(ctx, func(string) bool { return l.trusts(node) }, node.Addr, timeouts.Silence+transfer)
	defer stop()
	timeout := timeouts.Queue
	if c.large {
		timeout = landWithin
	}
	select {
	case o := <-ended:
		return o
	case <-time.After(timeout + transfer):
		if node != ownQueue {
			panics.Go(func() { l.askIfMoving(ctx, node, c) })
		}
	case <-trusted.Done():
	}
	return nil
}

// askIfMoving distrusts a node unless its queue for a change's branch is only slow. In that case another would be no quicker:
// the two would race for the branch, and so both be slow for good. An answer that is merely late does not count against it.
func (l *Lander) askIfMoving(ctx context.Context, node cluster.Node, c *change) {
	asking, cancel := context.WithTimeout(ctx, stalledAfter)
	defer cancel()
	_, err := l.config.Client.Call(asking, node.Addr, methodMoving, (&change{repo: c.repo, ref: c.ref}).encode())
	if err != nil && ctx.Err() == nil {
		l.distrust(node)
	}
}

// distrust passes a node over for distrustSpan. But one that has fallen silent is trusted as soon as it answers.
func (l *Lander) distrust(node cluster.Node) {
	if l.answers(node) {
		l.queueFailures.Store(node.ID, time.Now())
	}
}

// serveMoving fails if a branch's queue has stalled, or this node cannot read the branch.
func (l *Lander) serveMoving(ctx context.Context, message []byte) ([]byte, error) {
	c, err := decodeChange(message, l.config.Catalog.State())
	if err != nil {
		return nil, err
	}
	if l.queues.hasStalled(c.key()) {
		return nil, errors.New("the queue has stalled")
	}
	_, err = l.config.Store.RefDB.Read(ctx, c.repo.ID, c.ref)
	return nil, err
}

// ownQueue stands for the queue of the gateway that took a change, which is the last resort.
var ownQueue cluster.Node

// offer is a change that was sent to one queue. Its result is set once done is closed.
type offer struct {
	node   cluster.Node
	done   chan struct{}
	result push.Result
}

// offer returns at once, and sends the offer to ended when it has its result.
func (l *Lander) offer(ctx context.Context, node cluster.Node, c *change, message []byte, ended chan<- *offer) *offer {
	o := &offer{node: node, done: make(chan struct{})}
	go func() {
		o.result.Err = panics.Guard(func() error {
			if node == ownQueue {
				o.result = l.enqueue(ctx, c)
			} else {
				o.result = l.call(ctx, node, message)
			}
			return o.result.Err
		})
		close(o.done)
		select {
		case ended <- o:
		case <-ctx.Done():
		}
	}()
	return o
}

// call waits for another node's queue.
func (l *Lander) call(ctx context.Context, node cluster.Node, message []byte) push.Result {
	switch reply, err := l.config.Client.Call(ctx, node.Addr, methodLand, message); {
	case err == nil:
		return decodeResult(reply)
	case errors.Is(err, rpc.ErrNotSent):
		return push.Result{Err: err}
	default: // Only a result can say that a queue which got the change did not land it.
		return push.Result{Err: fmt.Errorf("%w: %w", refstore.ErrUnknown, err)}
	}
}

func transferTime(message []byte) time.Duration {
	return time.Duration(len(message)) * time.Second / slowestBytesPerSecond
}

// trusts reports whether a node's queue is worth trying. One that answers calls may yet be unable to
// land anything, as when its own calls get no replies. One that is merely slow will do, since gateways disagree about that.
func (l *Lander) trusts(node cluster.Node) bool {
	when, failed := l.queueFailures.Load(node.ID)
	return (!failed || time.Since(when.(time.Time)) > distrustSpan) && l.answers(node)
}

func (l *Lander) answers(node cluster.Node) bool {
	return l.config.Client.AliveWithin(node.Addr, timeouts.SilentQueue)
}

// queueNodes returns the gateways that may queue for a change's branch, in an order that all agree on.
func (l *Lander) queueNodes(c *change) []cluster.Node {
	if l.config.Client == nil {
		return nil
	}
	seed := fnv.New64a()
	fmt.Fprint(seed, c.repo.ID, c.ref)
	return cluster.Rendezvous(l.config.Catalog.State().Working(cluster.RoleGateway), seed.Sum64(), maxQueuesTried)
}

// Shutdown sends the changes that come from now on to the next queue, and waits until those that came before have been
// answered, or ctx ends. A change that this node dropped unanswered could never be refused, only called unknown.
func (l *Lander) Shutdown(ctx context.Context) {
	l.stopping.Store(true)
	for l.serving.Load() > 0 && wait.For(ctx, shutdownPoll) {
	}
}

func (l *Lander) serve(ctx context.Context, message []byte) ([]byte, error) {
	l.serving.Add(1)
	defer l.serving.Add(-1)
	if l.stopping.Load() {
		return encodeResult(push.Result{Err: errors.New("the queue's node is stopping")}), nil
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
	// issued says which issue of the caller's credential sent it, and revision is that of a catalog which had that.
	issued, revision int64
	// minted is the ID of the minted token that sent it, if one did.
	minted string
	// commits are those that the branch lacked, parents first, and pack is what they add to it.
	commits []object.ID
	pack    []byte
	// limited is set if the credential has a quota, which has been charged for pack.
	limited bool
	// large is set once the change has spent the usual allowance.
	large bool

	// The rest is for a checked queue. mustCopy keeps a rebase from landing commits as they were pushed.
	mustCopy bool
	// only, if not nil, are the only commits that may land. Any other is one that a force-push has taken off the branch.
	only []object.ID
}

func (c *change) isStranger(pushed commit) bool {
	return c.only != nil && !slices.Contains(c.only, pushed.id)
}

func (c *change) issue() auth.Issue {
	return auth.Issue{ID: c.caller.Credential, Created: c.issued, Minted: c.minted}
}

func (c *change) key() refstore.Key { return refstore.Key{Repo: c.repo.ID, Name: c.ref} }
