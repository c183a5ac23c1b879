package mergequeue

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// maxOffers bounds how often one change is sent, while its branch keeps leaving its line.
const maxOffers = 8

// reasonLeftLine is a queue's word to a gateway. A client hears it only after maxOffers.
const reasonLeftLine push.Reason = "left_line"

var errLeftLine = &push.Refusal{Reason: reasonLeftLine, Message: "the branch was rewritten while this change waited; push it again"}

// send offers a change to the queues. It does so again if that turns out to be large, or if the branch has left its line. But a
// change that may have landed is not offered to a new line, since it may be what was forced off.
func (l *Lander) send(ctx context.Context, req push.Request, c *change) (result push.Result) {
	if err := stillWanted(ctx, req); err != nil {
		return push.Result{Err: err}
	}
	mayLand := false
	for offers, again := 1, true; again; offers++ {
		var isOpen bool
		result, isOpen = l.offerInTurn(ctx, c)
		mayLand = mayLand || isOpen
		next := *c // A queue may still be reading c.
		switch reason := push.ReasonOf(result.Err); {
		case reason == reasonLarge && !c.large:
			// The request pays for what the queue spent, and so waits for a permit and has its credential checked.
			next.large, result.Err = true, budget.Work(ctx, usualAllowance.workBytes)
		case reason == reasonLeftLine && !mayLand && offers < maxOffers:
			result.Err = l.follow(ctx, req, &next)
		default:
			again = false
		}
		c, again = &next, again && result.Err == nil
	}
	if mayLand && result.Err != nil {
		result.Err = fmt.Errorf("%w: %s", refstore.ErrUnknown, result.Err.Error())
	}
	return result
}

// follow has a change be meant for the line that its branch is on now, if its client still waits.
func (l *Lander) follow(ctx context.Context, req push.Request, c *change) error {
	branch, err := l.config.Store.RefDB.Read(ctx, c.repo.ID, c.ref)
	if err != nil {
		return err
	}
	if c.line = (line.ID{}); branch.Exists() {
		c.line = branch.Line.ID
	}
	return stillWanted(ctx, req)
}

// stillWanted follows the read of a branch's line.
func stillWanted(ctx context.Context, req push.Request) (err error) {
	if req.Recheck != nil {
		_, err = req.Recheck(ctx, 0)
	}
	return err
}

// offerInTurn offers a change to the queues of its branch until one lands or refuses it. It also reports
// whether a queue went silent, and so may still land it.
func (l *Lander) offerInTurn(ctx context.Context, c *change) (_ push.Result, mayLand bool) {
	ctx, withdraw := context.WithCancel(ctx)
	defer withdraw()
	refstore.DeadlineOf(ctx).Begin()
	defer time.AfterFunc(timeouts.Failover, func() {
		defer panics.Catch(nil)
		l.awaitIsolation(ctx, c)
		withdraw()
	}).Stop()
	result, passedOver := l.firstVerdict(ctx, c)
	if result.Err == nil {
		return result, false
	}
	defer time.AfterFunc(timeouts.Stretched(lateTimeout), withdraw).Stop()
	for _, o := range passedOver {
		<-o.done
		if o.result.Err == nil {
			return o.result, false
		}
		mayLand = mayLand || inDoubt(o.result.Err)
	}
	return result, mayLand
}

// awaitIsolation returns once this node can reach neither a change's branch nor another node's queue, or ctx ends. No verdict
// can then come, and each queue would be waited for in turn. The read is the request's, and so shares its one wait for a shard.
func (l *Lander) awaitIsolation(ctx context.Context, c *change) {
	nodes := l.queueNodes(c)
	mayAnswer := func(node cluster.Node) bool { return node.ID != l.config.Self && l.answers(node) }
	for ok := len(nodes) > 0; ok; ok = wait.For(ctx, timeouts.Failover) {
		if slices.ContainsFunc(nodes, mayAnswer) {
			continue
		}
		_, err := l.config.Store.RefDB.Read(ctx, c.repo.ID, c.ref)
		if errors.Is(err, refstore.ErrUnavailable) && !slices.ContainsFunc(nodes, mayAnswer) {
			return
		}
	}
	<-ctx.Done()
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
	timeout := timeouts.Stretched(timeouts.Queue)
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
	asking, cancel := timeouts.WithStretched(ctx, stalledAfter)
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
	if l.queues.hasStalled(c.key()) || l.diskFailed() {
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
	return l.config.Client.AliveWithin(node.Addr, timeouts.Stretched(timeouts.SilentQueue))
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
