package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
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

// The slots of a lot are paged through one after another. Each lot asks every shard, so it has slotsPerLot for each, up to maxSlotsPerLot.
const slotsPerLot, maxSlotsPerLot = 32, 128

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
	done cluster.SlotSet
	// compared has, for each slot, an epoch before which the node lacks nothing. It was the slot's watermark, so no writer can add to those.
	compared           [cluster.Slots]cluster.Epoch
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
	failed := map[packstore.Name]bool{}
	unfenced := b.fence(ctx, failed)
	for range maxFollowUps {
		pass := &rebuildPass{ReplicaRebuild: b, failed: failed}
		err := pass.run(ctx)
		if b.done == cluster.AllSlots() {
			b.done, b.compared = cluster.SlotSet{}, [cluster.Slots]cluster.Epoch{}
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
// packs would escape the census, and be published with fewer copies than a quorum (I2). They write again. While it
// gives running writers their time, it makes a first pass, which leaves the next only the latest packs.
//
// Each call gives up soon on a group that is down, since the copying need not wait for it. They share no timeout, which
// on full cores they would miss every time.
func (b *ReplicaRebuild) fence(ctx context.Context, failed map[packstore.Name]bool) error {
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
	raised := make(chan error, 1)
	go func() { raised <- FenceWriters(ctx, b.Refs, b.epoch) }()
	_ = (&rebuildPass{ReplicaRebuild: b, failed: failed}).run(ctx) // The next meets the same failure.
	err := <-raised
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
	state, left := p.Catalog.State(), new(cluster.AllSlots()).Without(p.done)
	covered, err := p.takeCensus(ctx, state, left)
	p.fetch(ctx)
	isCurrent := state.Epoch >= p.epoch && ctx.Err() == nil // An older catalog may not have the node as a keeper.
	for slot, watermark := range covered {
		switch {
		case !isCurrent || p.doubtful.Has(slot):
		case p.fenced:
			p.done.Add(slot)
		default:
			p.compared[slot] = min(watermark.Packs, p.epoch) // It has looked for no lease of a later epoch.
		}
	}
	p.slotsDone.Store(int64(p.done.Len()))
	p.overtaken = p.overtaken || len(covered) < left.Len()
	return cmp.Or(err, ctx.Err())
}

// takeCensus has several pages under way, since on a busy cluster each queues behind requests.
func (p *rebuildPass) takeCensus(ctx context.Context, state *cluster.State, of cluster.SlotSet) (covered map[cluster.Slot]refstore.Fence, failure error) {
	size := min(slotsPerLot*max(len(state.ShardsInUse()), 1), maxSlotsPerLot)
	lots, kept := slices.Collect(slices.Chunk(slices.Collect(of.All), size)), state.KeptBy(p.Self)
	covered = map[cluster.Slot]refstore.Fence{}
	var mu sync.Mutex
	inParallel(ctx, len(lots), lots, func(slots []cluster.Slot) {
		q := refstore.CensusQuery{Node: p.Self, Kept: kept, Since: p.compared[slots[0]]}
		for _, slot := range slots {
			q.Slots.Add(slot)
			q.Since = min(q.Since, p.compared[slot])
		}
		part, err := censusOfAll(ctx, p.Refs, state, q, func(page []refstore.Holding) error { return p.compare(ctx, page) })
		mu.Lock()
		defer mu.Unlock()
		maps.Copy(covered, part)
		failure = cmp.Or(failure, err)
	})
	return covered, failure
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
	if lease.Kind == refdb.WriteLease && eager.served(lease, 0) {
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
