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
	// hedgeAfter is how long to wait for a quorum before trying a further node as well, and limit,
	// if set, how long to wait at all.
	hedgeAfter, limit time.Duration

	tried, confirmed, pending []cluster.Node
	results                   chan result
	failures                  []error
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
	r.tried, r.pending, r.confirmed = first, slices.Clone(first), make([]cluster.Node, 0, len(first))
	for _, node := range first {
		r.start(node)
	}
	for !r.layout.durable(r.confirmed) {
		if !r.hopeful() && !r.tryAnother() {
			return nil, r.failure()
		}
		switch result, overdue, err := tries.Next(ctx); {
		case errors.Is(err, errSlow):
			return nil, r.failure()
		case err != nil:
			return nil, err
		case overdue:
			r.tryAnother()
		default:
			r.note(result)
		}
	}
	return r.holders(), nil
}

// hopeful reports whether the pack will be durable if all the nodes that are awaited confirm it.
func (r *replication) hopeful() bool {
	return r.layout.durable(append(r.confirmed, r.pending...))
}

func (r *replication) maxTries() int { return 3 * r.layout.state.Replicas }

func (r *replication) start(node cluster.Node) {
	r.send(node, func(err error) {
		if err != nil {
			missedCopies.Inc()
		}
		r.results <- result{node.ID, err}
	})
}

func (r *replication) tryAnother() bool {
	if len(r.tried) >= r.maxTries() {
		return false
	}
	node, ok := r.client.next(r.layout, r.tried, slices.Concat(r.confirmed, r.pending), r.confirmed)
	if ok {
		fallbacks.Inc()
		r.tried, r.pending = append(r.tried, node), append(r.pending, node)
		r.start(node)
	}
	return ok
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
