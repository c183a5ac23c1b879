package catalog

import (
	"context"
	"errors"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
)

// Any two calls of Update conflict, and every node stores every change. That suits an operator. But there are three edits
// that all the nodes may want at once. A node asks the leader for those, and the leader makes all that are waiting in one
// change, a few times a second. So their cost to the catalog does not grow with the cluster, nor with the work that they follow.

const (
	methodAmend rpc.Method = "catalog.amend"

	// amendSpacing is the least time between two such changes. Joins and uploads can go on for long, so they also wait
	// spacingPerNode. The leader then answers about 100 polls a second for them, and from 100 nodes on, one for each node.
	amendSpacing               = 100 * time.Millisecond
	spacingPerNode, maxSpacing = 10 * time.Millisecond, time.Second
	// maxAmendments bounds those that wait, and amendmentsPerChange those in one change (I7).
	maxAmendments, amendmentsPerChange = 1 << 14, 1 << 10
)

var errNotAmended = errors.New("the catalog has changed since this node read it")

// amendment is one such edit. It does no harm if it is made twice.
type amendment struct {
	Enrol  *enrolment           `json:",omitempty"`
	Attest *cluster.Attestation `json:",omitempty"`
	// RenewBucket raises the serial number of the bucket at this address.
	RenewBucket string `json:",omitempty"`
}

// spacing is how long after the last change an amendment may wait to share the next.
func (a amendment) spacing(nodes int) time.Duration {
	bySize := min(time.Duration(nodes)*spacingPerNode, maxSpacing)
	switch {
	case a.Enrol != nil:
		return bySize
	case a.Attest != nil:
		return amendSpacing
	}
	return max(bySize, amendSpacing)
}

// amended is the revision of the change that had an amendment, unless that was refused.
type amended struct {
	Revision int64
	Refused  bool `json:",omitempty"`
}

// amendAll makes some amendments in one change.
func (c *Catalog) amendAll(ctx context.Context, all []amendment) ([]amended, error) {
	outcomes := make([]amended, len(all))
	err := c.Update(ctx, func(s *cluster.State) error {
		serial := s.BucketSerial
		for i, a := range all {
			switch {
			case a.Enrol != nil:
				outcomes[i].Refused = a.Enrol.apply(s) != nil
			case a.Attest != nil:
				s.Redundancy.StrikeOff(*a.Attest)
			case a.RenewBucket == s.Bucket:
				s.BucketSerial = serial + 1
			default:
				outcomes[i].Refused = true
			}
		}
		return nil
	})
	for i := range outcomes {
		outcomes[i].Revision = c.State().Revision
	}
	return outcomes, err
}

// amend returns a State that has an amendment, or fails with errNotAmended.
func (c *Catalog) amend(ctx context.Context, a amendment) (_ *cluster.State, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeouts.CatalogChange)
	defer cancel()
	outcomes := make([]amended, 1)
	if c.agent == nil {
		outcomes, err = c.amendAll(ctx, []amendment{a})
	} else {
		f := c.agent.follower
		err = f.withLeader(ctx, func(leader string) error {
			return f.call(ctx, leaderCall{Leader: leader, Method: methodAmend, Body: encode(a)}, &outcomes[0])
		})
	}
	if err != nil {
		return nil, err
	}
	if outcomes[0].Refused {
		return nil, errNotAmended
	}
	return c.Reach(ctx, outcomes[0].Revision)
}

// Attest strikes slots off the redundancy check.
func (c *Catalog) Attest(ctx context.Context, word cluster.Attestation) error {
	_, err := c.amend(ctx, amendment{Attest: &word})
	return err
}

// RaiseBucketSerial returns a serial number that is higher than any from before the call, unless the bucket has left an address.
func (c *Catalog) RaiseBucketSerial(ctx context.Context, address string) (uint64, error) {
	state, err := c.amend(ctx, amendment{RenewBucket: address})
	if err != nil {
		return 0, err
	}
	return state.BucketSerial, nil
}

// waitingAmendment is one that the leader has been asked for.
type waitingAmendment struct {
	amendment
	outcome amended
	made    chan error
}

// Weight is for batch.Batcher.
func (*waitingAmendment) Weight() int { return 1 }

func (a *Agent) serveAmend(ctx context.Context, wanted amendment) (amended, error) {
	if _, _, err := a.leader.store(ctx); err != nil {
		return amended{}, err
	}
	w := &waitingAmendment{amendment: wanted, made: make(chan error, 1)}
	if !a.amendments.AddUnhurried(w, wanted.spacing(len(a.State().Nodes))) {
		return amended{}, ErrUnavailable
	}
	select {
	case err := <-w.made:
		return w.outcome, err
	case <-ctx.Done():
		return amended{}, ctx.Err()
	}
}

func (a *Agent) makeAmendments(waiting []*waitingAmendment) {
	all := make([]amendment, len(waiting))
	for i, w := range waiting {
		all[i] = w.amendment
	}
	outcomes, err := a.amendAll(context.Background(), all)
	for i, w := range waiting {
		w.outcome = outcomes[i]
		w.made <- err
	}
}
