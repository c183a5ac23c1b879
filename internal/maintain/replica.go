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

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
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

// maxAwaitedLeases is how many slow writes a rebuild follows one by one. For more it scans again.
const maxAwaitedLeases = 64

// A rebuild looks so often for the slots that its scan has missed. A slot has no owner while it is handed over.
const maxFollowUps, followUpPause = 10, 200 * time.Millisecond

// ReplicaRebuild has a pack node that has just started fetch the packs that records expect of it and that it
// lacks. Workers would get to them too; but whoever is about to stop the next node needs to know that
// it has been done.
type ReplicaRebuild struct {
	Self cluster.NodeID
	// Wiped says that the node came back with an empty disk. Any other may be old, and the node cannot tell.
	Wiped bool
	// Empty says that the disk had no pack when this process started. The first scan then looks up none, and clears it.
	Empty   bool
	Catalog cluster.Catalog
	Refs    refstore.Store
	RefDB   *refdb.DB
	Disks   *nodes.Client

	copied atomic.Int64
	// epoch began after the node started, or is zero. Once fenced is set, the writes from before it have been stopped.
	epoch  cluster.Epoch
	fenced bool
	// awaited, unless it is empty, has the leases of all the slow writes that are left to look at.
	awaited []*refdb.Record
}

// Patience is how long the node puts off being ready for a shard or a node that is down.
func (b *ReplicaRebuild) Patience() time.Duration {
	if b.Wiped {
		return wipedPatience
	}
	return rebuildPatience
}

// Run returns how many packs it fetched, not counting those that may have been written since the start. Under load
// some of those are always on their way, so they are no sign of progress.
//
// It scans the records once, unless they are too many to remember: what is written after that is sent to this
// node as to any other. If that leaves only some slow writes to wait for, the next Run looks at their refs alone.
func (b *ReplicaRebuild) Run(ctx context.Context) (copied int64, err error) {
	unfinished := b.fence(ctx)
	for more := true; more && err == nil; {
		var short findings[shortLine]
		var leases findings[*refdb.Record]
		err = b.scan(ctx, func(r *refdb.Record, listed map[packstore.Name]*stock) error {
			if b.fenced && r.Kind == refdb.WriteLease && r.Packs[0].Name.Epoch < b.epoch {
				unfinished = fmt.Errorf("a write to %s may be counting on a copy that this node has lost", r.Ref())
				leases.add(r)
			}
			lacking, err := b.lacking(ctx, r.Line, listed)
			if len(lacking) > 0 {
				short.add(shortLine{lineKey{r.Key.Repo, r.Line.Name}, lacking})
			}
			return err
		})
		b.Empty = false
		// Workers would wait a minute for these, whose writer may well have been this node.
		silent := slices.DeleteFunc(slices.Clone(leases.items), func(r *refdb.Record) bool { return !eager.served(r) })
		each(ctx, "remove", silent, func(ctx context.Context, r *refdb.Record) error { return b.RefDB.Remove(ctx, r) })
		b.gather(ctx, short.items)
		// Copies share their fsyncs, and a node that is not ready has nothing better to do.
		if failed := len(short.items) - eachAtMost(ctx, smallRepairLines, "replica_rebuild", short.items, b.fill); failed > 0 {
			err = cmp.Or(err, ctx.Err(), fmt.Errorf("%d lines have a pack that no node can give", failed))
		}
		more = short.total > len(short.items)
		b.awaited = nil
		if err == nil && !more && leases.total <= maxAwaitedLeases {
			b.awaited = leases.items
		}
	}
	return b.copied.Swap(0), cmp.Or(err, unfinished)
}

// scan visits every record that may name a pack which this node lacks, with any copies that it is known to have.
func (b *ReplicaRebuild) scan(ctx context.Context, visit func(*refdb.Record, map[packstore.Name]*stock) error) error {
	if len(b.awaited) == 0 {
		listed := b.list(ctx)
		return b.scanEverySlot(ctx, func(r *refdb.Record) error { return visit(r, listed) })
	}
	var mu sync.Mutex
	var reads errgroup.Group
	for _, lease := range b.awaited {
		reads.Go(func() error {
			heirs, err := b.heirs(ctx, lease)
			mu.Lock()
			defer mu.Unlock()
			for i := 0; i < len(heirs) && err == nil; i++ {
				err = visit(heirs[i], nil)
			}
			return err
		})
	}
	return reads.Wait()
}

// scanEverySlot goes after the slots that migrate while it scans. After a join they do so one lot after another, so
// whole scans would fail one after another, until the node gave up waiting and was ready without its packs.
func (b *ReplicaRebuild) scanEverySlot(ctx context.Context, visit func(*refdb.Record) error) error {
	seen, err := scanShards(ctx, b.Refs, shardsOf(b.Catalog.State()), visit)
	missed := allSlots()
	for try := 0; err == nil; try++ {
		missed = slices.DeleteFunc(missed, func(slot cluster.Slot) bool { _, ok := seen[slot]; return ok })
		if len(missed) == 0 {
			return nil
		}
		if try == maxFollowUps || !wait.For(ctx, followUpPause) {
			return cmp.Or(ctx.Err(), errSlotsMigrated)
		}
		seen, err = scanShards(ctx, b.Refs, shardsOf(b.Catalog.State()), visit, missed...)
	}
	return err
}

func allSlots() []cluster.Slot {
	slots := make([]cluster.Slot, cluster.Slots)
	for i := range slots {
		slots[i] = cluster.Slot(i)
	}
	return slots
}

// heirs returns a write lease if it is still there, and otherwise every record that may have come to name its pack.
// It reads them in the order in which a pack moves: from its lease to its ref, and from there to a pin.
func (b *ReplicaRebuild) heirs(ctx context.Context, lease *refdb.Record) ([]*refdb.Record, error) {
	pins := b.RefDB.Pins(ctx, lease.Key.Repo, lease.Ref())
	for pin, err := range pins {
		if err != nil || pin.Kind == refdb.WriteLease && pin.Key == lease.Key {
			return []*refdb.Record{pin}, err
		}
	}
	ref, err := b.RefDB.Read(ctx, lease.Key.Repo, lease.Ref())
	if err != nil {
		return nil, err
	}
	heirs := []*refdb.Record{ref}
	for pin, err := range pins {
		if err != nil {
			return nil, err
		}
		heirs = append(heirs, pin)
	}
	return heirs, nil
}

// fence stops the writers that counted a copy which the disk may have lost, and that have yet to swap. Their
// packs would escape the scan, and be published with fewer copies than a quorum (I2). They write again.
//
// It gives up soon on a group that is down, since the copying need not wait for it.
func (b *ReplicaRebuild) fence(ctx context.Context) error {
	if b.fenced {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeouts.CatalogCall)
	defer cancel()
	if b.epoch == 0 {
		epoch, err := b.Catalog.AdvanceEpoch(ctx)
		if err != nil {
			return err
		}
		b.epoch = epoch
	}
	err := FenceWriters(ctx, b.Refs, b.epoch)
	b.fenced = err == nil
	return err
}

// list returns this node's copies, or as many as an inventory holds. That is far quicker than to look each one up.
func (b *ReplicaRebuild) list(ctx context.Context) map[packstore.Name]*stock {
	if b.Empty {
		return nil
	}
	lister := &Worker{Config: Config{Refs: b.Refs, Disks: b.Disks}}
	return lister.takeInventory(ctx, []cluster.NodeID{b.Self}, allSlots(), false).packs
}

// lacking returns the packs of a line that list this node, and of which it has no sound copy. It looks up those that
// are not known to be sound.
func (b *ReplicaRebuild) lacking(ctx context.Context, l *line.Line, known map[packstore.Name]*stock) ([]packstore.Location, error) {
	if l == nil {
		return nil, nil
	}
	var doubted []packstore.Location
	var names []packstore.Name
	for _, k := range l.Awaited() {
		if stock := known[k.Name]; slices.Contains(k.Nodes, b.Self) && (stock == nil || len(stock.sound) == 0) {
			doubted, names = append(doubted, k.Location), append(names, k.Name)
		}
	}
	if b.Empty {
		return doubted, nil
	}
	held, err := b.Disks.Stat(ctx, b.Self, names...) // A call to oneself stays in the process.
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(doubted, func(at packstore.Location) bool {
		return slices.ContainsFunc(held, func(c nodes.Copy) bool { return c.Name == at.Name && !c.Damaged })
	}), nil
}

// shortLine is a line, and those of its packs that this node lacked.
type shortLine struct {
	lineKey
	lacking []packstore.Location
}

// gather fetches most packs, the small ones in a few calls, and strikes them off their lines.
func (b *ReplicaRebuild) gather(ctx context.Context, lines []shortLine) {
	var lacking []packstore.Location
	for _, short := range lines {
		lacking = append(lacking, short.lacking...)
	}
	got := b.Disks.Gather(ctx, lacking)
	for name := range got {
		b.count(name)
	}
	for i := range lines {
		lines[i].lacking = slices.DeleteFunc(lines[i].lacking, func(at packstore.Location) bool { return got[at.Name] })
	}
}

func (b *ReplicaRebuild) count(fetched packstore.Name) {
	if fetched.Epoch < b.epoch {
		b.copied.Add(1)
	}
}

// fill gives this node its share of a line. A pack that no node has was either reclaimed or lost, and only the
// record as it is now can tell which.
func (b *ReplicaRebuild) fill(ctx context.Context, short shortLine) error {
	failures := map[packstore.Name]error{}
	for lacking := short.lacking; ; {
		var lost error
		known := len(failures)
		for _, at := range lacking {
			if failure := failures[at.Name]; failure != nil {
				lost = fmt.Errorf("pack %s of %s: %w", at.Name, short.Ref, failure)
			} else if failure = b.Disks.CopyTo(ctx, b.Self, at); failure != nil {
				failures[at.Name] = failure
			} else {
				b.count(at.Name)
			}
		}
		if len(failures) == known {
			return lost
		}
		r, err := b.RefDB.Line(ctx, short.repo, short.Name)
		if err == nil {
			lacking, err = b.lacking(ctx, r.Line, nil)
		}
		if errors.Is(err, refdb.ErrNoLine) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
