package refdb

import (
	"context"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/panics"
)

// RenewEvery is how soon a pending pack takes a WriteLease, and how often it renews it. Watermarks must lag the
// epoch, and such leases must be left alone, for a few times this long, or slow writes never land.
const RenewEvery = 500 * time.Millisecond

const (
	// heldBytes is how much of a pending pack is held in memory before it is begun.
	heldBytes      = 1 << 20
	releaseTimeout = 2 * time.Second
)

var heldBuffers = sync.Pool{New: func() any { return new([]byte) }}

// PendingPack is a pack that no record names yet. A quick one relies on the epoch in its name. A slow one takes a
// lease, so that the watermark may pass that epoch. If its writer stalls, the lease is dropped, and the pack can
// then never be published (I5).
//
// The redundancy check, a drain and a replica rebuild all wait for leases. So a pack has no name and no lease until it
// leaves memory, however long its first bytes take to make, and its lease ends as soon as its writer gives up.
type PendingPack struct {
	catalog cluster.Source
	// begin names the pack, and sets writer. Until then, held has what was written.
	begin  func()
	held   []byte
	writer packstore.Writer

	// spread, lineBytes and replaced are set by Spread. splicer is writer, if that makes extents.
	spread    bool
	lineBytes int64
	replaced  []line.Pack
	splicer   packstore.Splicer

	at packstore.Location
	// sideloaded is the pack's bytes, for as long as it is up to a swap to store them.
	sideloaded []byte
	// bucket is the address that the cluster's bucket had when the pack was begun.
	bucket string

	mu        sync.Mutex
	renewal   *time.Timer // nil once renewals have stopped
	lease     *Record
	leaseKind Kind
	// confirm is set by AtClientsPace.
	confirm Confirm
	closed  bool
	// release removes a lease, in the background.
	release func(*Record)
}

// NewPendingPack returns an empty pack for a line of a ref. The caller must Close it.
func (db *DB) NewPendingPack(ctx context.Context, packs packstore.Store, repo cluster.RepoID, ref string) *PendingPack {
	p := &PendingPack{catalog: db.catalog, leaseKind: WriteLease, release: func(lease *Record) { go db.release(ctx, lease) }}
	p.begin = func() {
		name := packstore.NewName(repo, refKey(repo, ref).Slot(), db.epoch())
		p.at.Name, p.bucket = name, db.catalog.State().Bucket
		if p.spread {
			extents := packstore.NewExtentWriter(ctx, packs, name, p.lineBytes)
			p.writer, p.splicer = extents, extents
		} else {
			p.writer = packs.Create(ctx, name)
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.renewal = panics.AfterFunc(RenewEvery, func() { db.renew(ctx, p, name, pinKey(repo, ref, name.Nonce)) })
	}
	return p
}

// Spread has the pack stored as extents, should it turn out large for a line of lineBytes. It may share those of the
// packs that it is to replace. Call it before the first write, unless the pack goes to the bucket.
func (p *PendingPack) Spread(lineBytes int64, replaced ...line.Pack) *PendingPack {
	p.spread, p.lineBytes, p.replaced = true, lineBytes, replaced
	return p
}

// ForBucket says that the pack goes to the bucket. No node's loss can affect it, so nothing need wait for its lease.
func (p *PendingPack) ForBucket() *PendingPack {
	p.leaseKind = SpoolLease
	return p
}

// EndSection implements packstore.Splicer.
func (p *PendingPack) EndSection() {
	small := p.writer == nil && int64(len(p.held)) < packstore.MinExtentBytes/2
	if !small && p.splices() {
		p.splicer.EndSection()
	}
}

// MayShare implements packstore.Splicer.
func (p *PendingPack) MayShare(extent packstore.Location) bool {
	_, replaces := (&line.Line{Packs: p.replaced}).Part(extent.Name)
	return replaces && p.splices() && p.splicer.MayShare(extent)
}

// Share implements packstore.Splicer.
func (p *PendingPack) Share(extent packstore.Location) { p.splicer.Share(extent) }

func (p *PendingPack) splices() bool { return p.spread && p.open() == nil }

// Write implements io.Writer.
func (p *PendingPack) Write(data []byte) (int, error) {
	if p.writer == nil && len(p.held)+len(data) <= heldBytes {
		if p.held == nil {
			p.held = *heldBuffers.Get().(*[]byte)
		}
		p.held = append(p.held, data...)
		return len(data), nil
	}
	if err := p.open(); err != nil {
		return 0, err
	}
	return p.writer.Write(data)
}

// open gives the pack its name, and hands what has been written to the store. A commit does so too.
func (p *PendingPack) open() error {
	if p.writer != nil {
		return nil
	}
	p.begin()
	_, err := p.writer.Write(p.held)
	heldBuffers.Put(new(p.held[:0]))
	p.held = nil
	return err
}

// Location is where a committed pending pack is. One that has only begun has just a name.
func (p *PendingPack) Location() packstore.Location { return p.at }

func (db *DB) renew(ctx context.Context, p *PendingPack, name packstore.Name, key refstore.Key) {
	lease := Record{Key: key, Kind: p.leaseKind, Time: clock.Now(), Packs: []packstore.Location{{Name: name}}}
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
	if p.closed && err == nil {
		p.release(&lease)
	}
}

// release removes a lease, unless it has changed or gone, as it has if its pack was published. A swap that relies on
// it and is still on its way then fails.
func (db *DB) release(ctx context.Context, lease *Record) {
	defer panics.Catch(nil)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancel()
	_ = db.Remove(ctx, lease) // A worker removes one that has fallen silent.
}

// Commit returns once the pack is durable (I2).
func (p *PendingPack) Commit() (packstore.Location, error) {
	if err := p.open(); err != nil {
		return packstore.Location{}, err
	}
	at, err := p.writer.Commit()
	if err == nil {
		p.at, p.sideloaded = at, nil
	}
	return at, err
}

// Sideload is Commit for a pack that an Update will name. If it can, it leaves the pack for that swap to store (I2).
func (p *PendingPack) Sideload() error {
	if err := p.open(); err != nil {
		return err
	}
	at, sideloaded := packstore.Sideload(p.writer)
	if sideloaded == nil {
		_, err := p.Commit()
		return err
	}
	p.at, p.sideloaded = at, sideloaded
	return nil
}

// storeInstead stores the pack that a shard has refused as the sideload of an update's transaction. That then takes a second form,
// which does without, and names the nodes that the pack went to. Both expect the same versions, so only one can apply.
func (p *PendingPack) storeInstead(txn *refstore.Txn) {
	own := txn.Steps[0]
	next, err := Decode(refstore.Entry{Key: own.Key, Version: refstore.Absent + 1, Value: own.Put})
	if p.sideloaded == nil || err != nil {
		return
	}
	if _, err := p.Commit(); err == nil {
		p.relocateIn(next)
		own.Put = next.Encode()
		txn.Steps, txn.Sideload = append([]refstore.Step{own}, txn.Steps[1:]...), refstore.Sideload{}
	}
}

// relocateIn has a record that names the pack name the nodes that it is now on.
func (p *PendingPack) relocateIn(r *Record) {
	if p == nil || !r.Exists() {
		return
	}
	if named, ok := r.Line.Part(p.at.Name); ok && !slices.Equal(named.Nodes, p.at.Nodes) {
		r.Line, _ = r.Line.Relocate(named, p.at.Nodes) // It has that part.
	}
}

// Close ends the lease, and abandons the pack unless it was committed.
func (p *PendingPack) Close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	if lease := p.stopRenewing(); lease != nil {
		p.release(lease)
	}
	if p.writer != nil {
		p.writer.Abort()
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
	if p.lease == nil || !p.lease.Kind.IsLease() {
		return nil
	}
	return p.lease
}

// guard makes a transaction that publishes the pack store it if need be, and fail if it may
// have been reclaimed.
func (p *PendingPack) guard(txn *refstore.Txn) {
	if p == nil {
		return
	}
	if p.sideloaded != nil {
		key := p.at.Name.Key()
		txn.Sideload = refstore.Sideload{Name: string(key[:]), Data: p.sideloaded, Nodes: p.at.Nodes}
		if p.at.OnShard() {
			txn.Sideload.Nodes = p.catalog.State().MembersOf(p.at.Name.Slot)
		}
	}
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
