package nodes

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/packstore"
)

// replication is the sending of one pack to its nodes.
type replication struct {
	client *Client
	layout *layout
	// send gets a durable copy onto a node. It may go on after the pack is committed.
	send func(cluster.Node) error
	// hedgeAfter is how long to wait for a quorum before trying a further node as well.
	hedgeAfter time.Duration

	tried, confirmed, pending []cluster.Node
	results                   chan result
	failures                  []error
}

type result struct {
	node cluster.Node
	err  error
}

// run returns the nodes of the pack's Location as soon as it is durable (I2).
func (r *replication) run(ctx context.Context, first []cluster.Node) ([]cluster.NodeID, error) {
	r.results = make(chan result, r.maxTries())
	for _, node := range first {
		r.try(node)
	}
	hedge := time.NewTicker(r.hedgeAfter)
	defer hedge.Stop()
	for !r.layout.durable(r.confirmed) {
		if !r.layout.durable(slices.Concat(r.confirmed, r.pending)) && !r.tryAnother() {
			return nil, r.failure()
		}
		select {
		case result := <-r.results:
			r.note(result)
		case <-hedge.C:
			for _, node := range r.pending {
				r.client.load(node.ID).shun()
			}
			r.tryAnother()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return r.holders(), nil
}

func (r *replication) maxTries() int { return 3 * r.layout.state.Replicas }

func (r *replication) try(node cluster.Node) {
	r.tried, r.pending = append(r.tried, node), append(r.pending, node)
	go func() {
		err := r.send(node)
		if err != nil {
			missedCopies.Inc()
		}
		r.results <- result{node, err}
	}()
}

func (r *replication) tryAnother() bool {
	if len(r.tried) >= r.maxTries() {
		return false
	}
	node, ok := r.client.next(r.layout, r.tried, slices.Concat(r.confirmed, r.pending))
	if ok {
		standIns.Inc()
		r.try(node)
	}
	return ok
}

func (r *replication) note(result result) {
	r.pending = slices.DeleteFunc(r.pending, func(n cluster.Node) bool { return n.ID == result.node.ID })
	if result.err == nil {
		r.confirmed = append(r.confirmed, result.node)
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
	for _, id := range ids(slices.Concat(r.pending, r.tried)) {
		if len(holders) < r.layout.state.Replicas && !slices.Contains(holders, id) {
			holders = append(holders, id)
		}
	}
	return holders
}

func (r *replication) failure() error {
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
	if errors.Is(errors.Join(causes...), ErrFull) {
		return fmt.Errorf("%w: %s: %w", packstore.ErrUnavailable, what, ErrFull)
	}
	return fmt.Errorf("%w: %s (%s)", packstore.ErrUnavailable, what, strings.Join(reasons, "; "))
}
