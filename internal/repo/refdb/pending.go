package refdb

import (
	"context"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/panics"
)

// RenewEvery is how soon a pending pack takes a WriteLease, and how often it renews it. Watermarks must lag the
// epoch, and such leases must be left alone, for a few times this long, or slow writes never land.
const RenewEvery = 500 * time.Millisecond

// PendingPack is a pack that no record names yet. A quick one relies on the epoch in its name. A slow one takes a
// lease, so that the watermark may pass that epoch. If its writer stalls, the lease is dropped, and the pack can
// then never be published (I5).
type PendingPack struct {
	packstore.Writer
	at        packstore.Location
	shortfall packstore.Shortfall
	// bucket is the address that the cluster's bucket had when the pack was begun.
	bucket string

	mu      sync.Mutex
	renewal *time.Timer // nil once renewals have stopped
	lease   *Record
}

// NewPendingPack begins a pack for a line of a ref. The caller must Close it.
func (db *DB) NewPendingPack(ctx context.Context, packs packstore.Store, repo cluster.RepoID, ref string) *PendingPack {
	name := packstore.NewName(repo, refKey(repo, ref).Slot(), db.epoch())
	p := &PendingPack{at: packstore.Location{Name: name}, bucket: db.catalog.State().Bucket}
	p.Writer = packs.Create(ctx, name)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.renewal = time.AfterFunc(RenewEvery, func() { db.renew(ctx, p, name, pinKey(repo, ref, name.Nonce)) })
	return p
}

// CommittedElsewhere returns a pending pack that another node has stored. It relies on the pack's epoch.
func CommittedElsewhere(at packstore.Location, shortfall packstore.Shortfall) *PendingPack {
	return &PendingPack{at: at, shortfall: shortfall}
}

// Location is where a committed pending pack is.
func (p *PendingPack) Location() packstore.Location { return p.at }

func (db *DB) renew(ctx context.Context, p *PendingPack, name packstore.Name, key refstore.Key) {
	defer panics.Catch(nil)
	lease := Record{Key: key, Kind: WriteLease, Time: clock.Now(), Packs: []packstore.Location{{Name: name}}}
	p.mu.Lock()
	if p.lease != nil {
		lease.Version = p.lease.Version
	}
	p.mu.Unlock()
	txn := refstore.Txn{Steps: []refstore.Step{lease.put()}}
	if lease.Version == refstore.Absent {
		txn.Relies.Packs = name.Epoch
	}
	version, found, err := db.swap(ctx, txn)

	p.mu.Lock()
	defer p.mu.Unlock()
	if err == nil {
		lease.Version = version
		p.lease = &lease
	} else if found != nil {
		p.lease = found[0]
	}
	if p.renewal != nil && ctx.Err() == nil {
		p.renewal.Reset(RenewEvery)
	}
}

// Commit returns once the pack is durable (I2).
func (p *PendingPack) Commit() (packstore.Location, error) {
	at, err := p.Writer.Commit()
	if err == nil {
		p.at = at
	}
	return at, err
}

// CommitEarly may return before the pack is durable. An Update that names the pack then waits for that at
// the shard (I2), and fails with refstore.ErrUnmet if it does not come.
func (p *PendingPack) CommitEarly() error {
	at, shortfall, err := packstore.CommitEarly(p.Writer)
	if err == nil {
		p.at, p.shortfall = at, shortfall
	}
	return err
}

// Shortfall is what a pending pack lacked to be durable when it was committed. A nil PendingPack lacks nothing.
func (p *PendingPack) Shortfall() packstore.Shortfall {
	if p == nil {
		return nil
	}
	return p.shortfall
}

// Close stops renewing the lease, and abandons the pack unless it was committed.
func (p *PendingPack) Close() {
	p.stopRenewing()
	if p.Writer != nil {
		p.Abort()
	}
}

// stopRenewing returns the pack's lease, if it has one.
func (p *PendingPack) stopRenewing() *Record {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.renewal != nil {
		p.renewal.Stop()
		p.renewal = nil
	}
	if p.lease == nil || p.lease.Kind != WriteLease {
		return nil
	}
	return p.lease
}

// guard makes a transaction that publishes the pack wait until the pack is durable, and fail if it may
// have been reclaimed.
func (p *PendingPack) guard(txn *refstore.Txn) {
	if p == nil {
		return
	}
	txn.After = p.shortfall
	if lease := p.stopRenewing(); lease != nil {
		txn.Steps = append(txn.Steps, lease.remove())
	} else {
		txn.Relies.Packs = p.at.Name.Epoch
	}
}

// observe learns the state of the pack's lease from the records that a swap met.
func (p *PendingPack) observe(found []*Record) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range found {
		if p.lease != nil && r.Key == p.lease.Key {
			p.lease = r
		}
	}
}
