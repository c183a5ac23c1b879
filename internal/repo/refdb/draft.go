package refdb

import (
	"context"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// RenewEvery is how soon a draft takes a WriteLease hold, and how often it renews it. Floors must trail
// the epoch, and such holds must be left alone, for a few times this long, or slow writes never land.
const RenewEvery = 500 * time.Millisecond

// PendingPack is a pack that no record names yet. A quick one relies on the epoch in its name. A slow one
// takes a hold, so that the floor may pass that epoch; if its writer stalls the hold is dropped, and
// the pack can then never be published (I5).
type PendingPack struct {
	packstore.Writer
	at        packstore.Location
	shortfall packstore.Shortfall

	mu      sync.Mutex
	renewal *time.Timer // nil once renewals have stopped
	hold    *Record
}

// NewPendingPack begins a pack for a line of a ref. The caller must Close it.
func (l *DB) NewPendingPack(ctx context.Context, packs packstore.Store, repo cluster.RepoID, ref string) *PendingPack {
	name := packstore.NewName(repo, refKey(repo, ref).Slot(), l.epoch())
	d := &PendingPack{Writer: packs.Create(ctx, name), at: packstore.Location{Name: name}}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.renewal = time.AfterFunc(RenewEvery, func() { l.renew(ctx, d, name, holdKey(repo, ref, name.Nonce)) })
	return d
}

// CommittedElsewhere returns the draft of a pack that another node has committed. It relies on the pack's epoch.
func CommittedElsewhere(at packstore.Location, shortfall packstore.Shortfall) *PendingPack {
	return &PendingPack{at: at, shortfall: shortfall}
}

// Location is where a committed draft is.
func (d *PendingPack) Location() packstore.Location { return d.at }

func (l *DB) renew(ctx context.Context, d *PendingPack, name packstore.Name, key refstore.Key) {
	hold := Record{Key: key, Kind: WriteLease, Time: clock.Now(), Packs: []packstore.Location{{Name: name}}}
	d.mu.Lock()
	if d.hold != nil {
		hold.Version = d.hold.Version
	}
	d.mu.Unlock()
	txn := refstore.Txn{Steps: []refstore.Step{hold.put()}}
	if hold.Version == refstore.Absent {
		txn.Relies.Packs = name.Epoch
	}
	version, found, err := l.swap(ctx, txn)

	d.mu.Lock()
	defer d.mu.Unlock()
	if err == nil {
		hold.Version = version
		d.hold = &hold
	} else if found != nil {
		d.hold = found[0]
	}
	if d.renewal != nil && ctx.Err() == nil {
		d.renewal.Reset(RenewEvery)
	}
}

// Commit returns once the pack is durable (I2).
func (d *PendingPack) Commit() (packstore.Location, error) {
	at, err := d.Writer.Commit()
	if err == nil {
		d.at = at
	}
	return at, err
}

// CommitEarly may return before the pack is durable. A Update that names the pack then waits for that at
// the shard (I2), and fails with refstore.ErrUnmet if it does not come.
func (d *PendingPack) CommitEarly() error {
	at, shortfall, err := packstore.CommitEarly(d.Writer)
	if err == nil {
		d.at, d.shortfall = at, shortfall
	}
	return err
}

// Shortfall is what a draft lacked to be durable when it was committed. A nil PendingPack lacks nothing.
func (d *PendingPack) Shortfall() packstore.Shortfall {
	if d == nil {
		return nil
	}
	return d.shortfall
}

// Close stops renewing the draft, and abandons it unless it was committed.
func (d *PendingPack) Close() {
	d.stopRenewing()
	if d.Writer != nil {
		d.Abort()
	}
}

// stopRenewing returns the draft's hold, if it has one.
func (d *PendingPack) stopRenewing() *Record {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.renewal != nil {
		d.renewal.Stop()
		d.renewal = nil
	}
	if d.hold == nil || d.hold.Kind != WriteLease {
		return nil
	}
	return d.hold
}

// guard makes a transaction that publishes the draft wait until the draft is durable, and fail if it may
// have been reclaimed.
func (d *PendingPack) guard(txn *refstore.Txn) {
	if d == nil {
		return
	}
	txn.After = d.shortfall
	if hold := d.stopRenewing(); hold != nil {
		txn.Steps = append(txn.Steps, hold.remove())
	} else {
		txn.Relies.Packs = d.at.Name.Epoch
	}
}

// observe learns the state of the draft's hold from the records that a swap met.
func (d *PendingPack) observe(found []*Record) {
	if d == nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, r := range found {
		if d.hold != nil && r.Key == d.hold.Key {
			d.hold = r
		}
	}
}
