package refdb

import (
	"context"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// A Ticket lets another node make one update of a ref, in such a way that its issuer can always call that off (I3).
//
// The holder may read the ref at any later time, so no version stops it from applying an update that the issuer has given up
// on, or has made itself. Its swap therefore needs the ticket's pin to be absent, and relies on the ticket's epoch. To void the ticket
// is to write that pin, which stays until the watermark has passed the epoch. test/model/forward.pml checks this.
type Ticket struct {
	ID    line.ID
	Epoch cluster.Epoch

	// Only the issuer has these. The update can come only after since.
	ref    refstore.Key
	since  refstore.Checkpoint
	issued time.Time
}

// NewTicket returns a ticket for a ref.
func (db *DB) NewTicket(ctx context.Context, repo cluster.RepoID, ref string) (t Ticket, err error) {
	t = Ticket{ID: line.NewID(), ref: refKey(repo, ref), issued: time.Now()}
	t.since, err = db.store.Earlier(ctx, t.ref)
	t.Epoch = db.epoch()
	return t, err
}

// op returns the id of the ticket's update, or a new one if there is no ticket.
func (t *Ticket) op() Op {
	if t == nil {
		return newOp()
	}
	return Op(t.ID[:])
}

func (t *Ticket) pinKey(ref refstore.Key) refstore.Key { return pinKey(ref.Repo, ref.Name, t.ID) }

// guard makes a ref's transaction fail if the ticket is void.
func (t *Ticket) guard(txn *refstore.Txn) {
	if t != nil {
		txn.Steps = append(txn.Steps, refstore.Step{Key: t.pinKey(txn.Steps[0].Key)})
		txn.Relies.Packs = oldest(txn.Relies.Packs, t.Epoch)
	}
}

// isVoidIn reports whether the records that a swap met have the ticket's pin.
func (t *Ticket) isVoidIn(found []*Record) bool {
	return t != nil && slices.ContainsFunc(found, func(r *Record) bool { return r.Kind != Absent && r.Key == t.pinKey(found[0].Key) })
}

// Void makes sure that a ticket's update will not be applied from now on, and reports whether it has been. Its error
// wraps refstore.ErrUnknown.
func (db *DB) Void(ctx context.Context, t Ticket) (applied bool, _ error) {
	ctx, cancel := timeouts.WithStretched(ctx, timeouts.Resolve)
	defer cancel()
	err := db.writePin(ctx, t)
	if err == nil {
		applied, err = db.hasListed(ctx, t.ref, t.op(), t.since)
	}
	if err == nil {
		return applied, nil
	}
	// The ref's last few updates may still show that it was.
	if now, errs := db.read(ctx, t.ref); errs[0] == nil && slices.Contains(now[0].Ops, t.op()) {
		return true, nil
	}
	return false, fmt.Errorf("%w: %s", refstore.ErrUnknown, err.Error())
}

func (db *DB) writePin(ctx context.Context, t Ticket) error {
	pin := Record{Key: t.pinKey(t.ref), Kind: AbortedLine, Time: clock.Now(), Born: t.Epoch}
	for rest := time.Millisecond; ; rest = min(2*rest, maxResolveRest) {
		_, found, err := db.swap(ctx, refstore.Txn{Steps: []refstore.Step{pin.put()}})
		if err == nil || found != nil {
			return nil
		}
		if isShardGone(err, t.issued) || !wait.For(ctx, rest) {
			return err
		}
	}
}
