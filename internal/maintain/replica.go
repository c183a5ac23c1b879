package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/nodes"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// A node that is starting waits for a rebuild that gets nowhere for rebuildPatience, as when all start at once.
// If its disk is empty, it waits for wipedPatience.
const rebuildPatience, wipedPatience = 3 * time.Second, 20 * time.Second

// A rebuild looks so often at the slots that were moving, or whose packs were. A slot has no owner while it is handed over.
const maxFollowUps, followUpPause = 10, 200 * time.Millisecond

// ReplicaRebuild has a pack node that has just started fetch the packs that the census expects of it and that it
// lacks. Workers would get to them too; but whoever is about to stop the next node needs to know that
// it has been done.
type ReplicaRebuild struct {
	Self cluster.NodeID
	// Wiped says that the node came back with an empty disk. Any other may be old, and the node cannot tell.
	Wiped   bool
	Catalog cluster.Catalog
	Refs    refstore.Store
	RefDB   *refdb.DB
	Disks   *nodes.Client

	// epoch began after the node started, or is zero. Once fenced is set, the writes from before it have been stopped.
	epoch  cluster.Epoch
	fenced bool
	// done has the slots in which the node has lacked nothing since then.
	done               cluster.SlotSet
	slotsDone, fetched atomic.Int64
}

// Patience is how long the node puts off being ready for a shard or a node that is down.
func (b *ReplicaRebuild) Patience() time.Duration {
	if b.Wiped {
		return wipedPatience
	}
	return rebuildPatience
}

// Progress may be called during a Run. It does not count the packs that may have been written since the start: under load
// some of those are always on their way.
func (b *ReplicaRebuild) Progress() cluster.RebuildProgress {
	return cluster.RebuildProgress{SlotsDone: min(b.slotsDone.Load(), cluster.Slots), Slots: cluster.Slots, Fetched: b.fetched.Load()}
}

// Run fails unless the node has all its packs. The next Run then looks only at the slots that are left.
func (b *ReplicaRebuild) Run(ctx context.Context) error {
	unfenced := b.fence(ctx)
	failed := map[packstore.Name]bool{}
	for range maxFollowUps {
		pass := &rebuildPass{ReplicaRebuild: b, failed: failed}
		err := pass.run(ctx)
		if b.done == cluster.AllSlots() {
			b.done = cluster.SlotSet{}
			return nil
		}
		if err != nil || !pass.overtaken {
			return cmp.Or(err, unfenced, pass.obstacle, errSlotsMigrated)
		}
		wait.For(ctx, followUpPause)
	}
	return cmp.Or(ctx.Err(), errSlotsMigrated)
}

// fence stops the writers that counted a copy which the disk may have lost, and that have yet to swap. Their
// packs would escape the census, and be published with fewer copies than a quorum (I2). They write again.
//
// Each call gives up soon on a group that is down, since the copying need not wait for it. They share no timeout, which
// on full cores they would miss every time.
func (b *ReplicaRebuild) fence(ctx context.Context) error {
	if b.fenced {
		return nil
	}
	if b.epoch == 0 {
		brief, cancel := context.WithTimeout(ctx, timeouts.CatalogCall)
		epoch, err := b.Catalog.AdvanceEpoch(brief)
		cancel()
		if err != nil {
			return err
		}
		b.epoch = epoch
	}
	err := FenceWriters(ctx, b.Refs, b.epoch)
	b.fenced = err == nil
	return err
}

// rebuildPass compares the disk with the census of the slots that are not done.
type rebuildPass struct {
	*ReplicaRebuild

	mu      sync.Mutex
	lacking []packstore.Location
	// seen has the slots that the census has come to, and doubtful those that are not done, for the obstacle among others.
	seen, doubtful cluster.SlotSet
	obstacle       error
	// failed has some packs that no node would give. Each was either reclaimed or lost, and only the next census can tell which.
	// overtaken says that there is a new one, or that a slot has migrated.
	failed    map[packstore.Name]bool
	overtaken bool
}

func (p *rebuildPass) run(ctx context.Context) error {
	state := p.Catalog.State()
	q := refstore.CensusQuery{Node: p.Self, Slots: new(cluster.AllSlots()).Without(p.done), Kept: state.KeptBy(p.Self)}
	covered, err := censusInLots(ctx, p.Refs, state, q, func(page []refstore.Holding) error { return p.compare(ctx, page) })
	p.fetch(ctx)
	for slot := range covered.All {
		isProof := p.fenced && state.Epoch >= p.epoch && ctx.Err() == nil // An older catalog may not have it as a keeper.
		if isProof && !p.doubtful.Has(slot) {
			p.done.Add(slot)
		}
	}
	p.slotsDone.Store(int64(p.done.Len()))
	p.overtaken = p.overtaken || covered != q.Slots
	return cmp.Or(err, ctx.Err())
}

func (p *rebuildPass) compare(ctx context.Context, page []refstore.Holding) error {
	needed := make([]packstore.Location, 0, len(page))
	var leases []refstore.Holding
	for _, h := range page {
		if h.Need == refstore.Needed {
			needed = append(needed, h.Location)
		} else if h.Need == refstore.Unsettled && h.Name.Epoch < p.epoch {
			leases = append(leases, h)
		}
	}
	each(ctx, "remove", leases, p.dropSilentLease)
	lacking, err := p.Disks.Lacking(needed)

	p.mu.Lock()
	defer p.mu.Unlock()
	for _, h := range leases {
		p.doubt(h.Name, fmt.Errorf("the write of pack %s may be counting on a copy that this node has lost", h.Name))
	}
	if p.lacking = append(p.lacking, lacking...); len(p.lacking) >= maxFindings {
		p.fetch(ctx)
	}
	for _, h := range page {
		p.seen.Add(h.Name.Slot)
	}
	p.publish()
	return err
}

// publish counts a slot as done once it has been seen, and has nothing left to fetch.
func (p *rebuildPass) publish() {
	passed := p.seen
	for _, at := range p.lacking {
		passed.Remove(at.Name.Slot)
	}
	p.slotsDone.Store(int64(p.done.Len() + passed.Len()))
}

func (p *rebuildPass) doubt(name packstore.Name, obstacle error) {
	p.doubtful.Add(name.Slot)
	p.obstacle = obstacle
}

// dropSilentLease does not wait for a minute, as workers would. The writer may well have been this node.
func (p *rebuildPass) dropSilentLease(ctx context.Context, h refstore.Holding) error {
	found := p.Refs.Read(ctx, refstore.Query{Key: refdb.LeaseOf(h)})[0]
	lease, err := refdb.Decode(found.Entry)
	if err := cmp.Or(found.Err, err); err != nil {
		return err
	}
	if lease.Kind == refdb.WriteLease && eager.served(lease) {
		return p.RefDB.Remove(ctx, lease)
	}
	return nil
}

// fetch gets most packs in a few calls, and tries the rest one by one.
func (p *rebuildPass) fetch(ctx context.Context) {
	count := func(name packstore.Name) {
		if name.Epoch < p.epoch {
			p.fetched.Add(1)
		}
	}
	got := p.Disks.Gather(ctx, p.lacking, count)
	left := slices.DeleteFunc(p.lacking, func(at packstore.Location) bool { return got[at.Name] })
	var mu sync.Mutex
	// Copies share their fsyncs, and a node that is not ready has nothing better to do.
	inParallel(ctx, smallRepairLines, left, func(at packstore.Location) {
		err := p.Disks.CopyTo(ctx, p.Self, at)
		if err == nil {
			count(at.Name)
			return
		}
		mu.Lock()
		defer mu.Unlock()
		p.doubt(at.Name, fmt.Errorf("pack %s: %w", at.Name, err))
		mayBeReclaimed := errors.Is(err, packstore.ErrGone) && !p.failed[at.Name]
		if mayBeReclaimed && len(p.failed) < maxFindings {
			p.failed[at.Name], p.overtaken = true, true
		}
	})
	p.lacking = p.lacking[:0]
}
