package nodes

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/packstore"
)

// replication is the sending of one pack to its nodes.
type replication struct {
	client *Client
	layout *layout
	// send starts getting a durable copy onto a node. That may end after the pack is committed.
	send func(node cluster.Node, done func(error))
	// isBehind, if set, has a node passed over for as long as the others are enough.
	isBehind func(node cluster.Node) bool
	// hedgeAfter is how long to wait for a quorum before trying a further node as well, and limit,
	// if set, how long to wait at all.
	hedgeAfter, limit time.Duration

	tried, confirmed, pending, passedOver []cluster.Node
	results                               chan result
	failures                              []error
}

type result struct {
	id  cluster.NodeID
	err error
}

// run returns the nodes of the pack's Location as soon as it is durable (I2).
func (r *replication) run(ctx context.Context, first []cluster.Node) ([]cluster.NodeID, error) {
	tries := rpc.NewTries[result](r.maxTries(), r.hedgeAfter, r.limit, errSlow)
	defer tries.Stop()
	r.results = tries.Answers
	defer func() { missedCopies.Add(float64(len(r.passedOver))) }()
	r.tried, r.pending, r.confirmed = first, make([]cluster.Node, 0, len(first)), make([]cluster.Node, 0, len(first))
	for _, node := range first {
		r.offer(node)
	}
	for range r.passedOver {
		r.tryAnother()
	}
	for !r.layout.durable(r.confirmed) {
		for !r.hopeful() {
			if !r.tryAnother() && !r.tryPassedOver(func(string) bool { return true }) {
				return nil, r.failure()
			}
		}
		switch result, overdue, err := tries.Next(ctx); {
		case errors.Is(err, errSlow):
			return nil, r.failure()
		case err != nil:
			return nil, err
		case overdue:
			r.hedge()
		default:
			r.note(result)
		}
	}
	r.client.calls.Allowance.Earn()
	return r.holders(), nil
}

// hopeful reports whether the pack will be durable if all the nodes that are awaited confirm it.
func (r *replication) hopeful() bool {
	return r.layout.durable(append(r.confirmed, r.pending...))
}

func (r *replication) maxTries() int { return 3 * r.layout.state.Replicas }

func (r *replication) offer(node cluster.Node) {
	if r.isBehind != nil && r.isBehind(node) {
		r.passedOver = append(r.passedOver, node)
	} else {
		r.start(node)
	}
}

func (r *replication) start(node cluster.Node) {
	r.pending = append(r.pending, node)
	r.send(node, func(err error) {
		if err != nil {
			missedCopies.Inc()
		}
		r.results <- result{node.ID, err}
	})
}

// untried returns the best node that has yet to be offered the pack.
func (r *replication) untried() (_ cluster.Node, ok bool) {
	if len(r.tried) >= r.maxTries() {
		return cluster.Node{}, false
	}
	return r.client.next(r.layout, r.tried, slices.Concat(r.confirmed, r.pending), r.confirmed)
}

func (r *replication) tryAnother() bool {
	node, ok := r.untried()
	if ok {
		fallbacks.Inc()
		r.tried = append(r.tried, node)
		r.offer(node)
	}
	return ok
}

// tryPassedOver sends the pack after all to one node that is behind, if any suits.
func (r *replication) tryPassedOver(suits func(addr string) bool) bool {
	at := slices.IndexFunc(r.passedOver, func(node cluster.Node) bool { return suits(node.Addr) })
	if at >= 0 {
		r.start(r.passedOver[at])
		r.passedOver = slices.Delete(r.passedOver, at, at+1)
	}
	return at >= 0
}

// hedge is for a quorum that is overdue.
func (r *replication) hedge() {
	if _, hasOther := r.untried(); !hasOther && len(r.passedOver) == 0 || !r.client.mayHedge(r.pending...) {
		return
	}
	if !r.tryAnother() {
		r.tryPassedOver(r.client.calls.Alive)
	}
}

func (r *replication) note(result result) {
	i := slices.IndexFunc(r.pending, func(n cluster.Node) bool { return n.ID == result.id })
	node := r.pending[i]
	r.pending = slices.Delete(r.pending, i, i+1)
	if result.err == nil {
		r.confirmed = append(r.confirmed, node)
		return
	}
	r.failures = append(r.failures, result.err)
	if len(r.confirmed)+len(r.pending) < r.layout.state.Replicas {
		r.tryAnother()
	}
}

// holders lists the confirmed nodes, and fills up with the likeliest of the rest. A node that failed
// is listed for want of a better, so that repair can give it its copy without changing a record.
func (r *replication) holders() []cluster.NodeID {
	holders := ids(r.confirmed)
	slices.Reverse(r.pending)
	for _, rest := range [][]cluster.Node{r.pending, r.tried} {
		for _, node := range rest {
			if len(holders) < r.layout.state.Replicas && !slices.Contains(holders, node.ID) {
				holders = append(holders, node.ID)
			}
		}
	}
	return holders
}

func (r *replication) failure() error {
	for _, node := range r.pending {
		r.failures = append(r.failures, blame(node, errSlow))
	}
	return unavailable(fmt.Sprintf("a pack needs %d nodes in %d zones, and too few can store it",
		r.layout.quorum, r.layout.minZones), r.failures)
}

// unavailable explains on one line why storage failed. Of the causes, errors.Is finds only ErrFull:
// that one copy is gone, or that one call timed out, says nothing about the whole.
func unavailable(what string, causes []error) error {
	var reasons []string
	for _, err := range causes {
		reasons = append(reasons, err.Error())
	}
	if errors.Is(errors.Join(causes...), packstore.ErrFull) {
		return fmt.Errorf("%w: %s: %w", packstore.ErrUnavailable, what, packstore.ErrFull)
	}
	return fmt.Errorf("%w: %s (%s)", packstore.ErrUnavailable, what, strings.Join(reasons, "; "))
}
