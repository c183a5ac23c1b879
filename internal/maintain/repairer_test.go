package maintain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// runOwner runs all the loops of the farm's shard until the test ends.
func (f *farm) runOwner() {
	var running sync.WaitGroup
	running.Go(func() { f.owner.runOwnerLoops(f.t.Context(), 1) })
	f.t.Cleanup(running.Wait)
}

// stuck is disks on which some copies, and every deletion, last for ever.
type stuck struct {
	Disks
	copying func(packstore.Location) bool
	waiting *atomic.Int64
}

func (d stuck) hang(ctx context.Context) error {
	d.waiting.Add(1)
	<-ctx.Done()
	return ctx.Err()
}

func (d stuck) CopyTo(ctx context.Context, id cluster.NodeID, at packstore.Location) error {
	if d.copying(at) {
		return d.hang(ctx)
	}
	return d.Disks.CopyTo(ctx, id, at)
}

func (d stuck) DeleteOn(ctx context.Context, _ cluster.NodeID, _ ...packstore.Name) error {
	return d.hang(ctx)
}

// stick makes the farm's disks stuck, and returns a wait until some call is.
func (f *farm) stick(copying func(packstore.Location) bool) (await func()) {
	d := stuck{f.nodes.Packs, copying, new(atomic.Int64)}
	f.owner.Disks = d
	return func() { rpctest.Eventually(f.t, "a call hangs", func() bool { return d.waiting.Load() > 0 }) }
}

func TestARefExpiresWhileARepairHangs(t *testing.T) {
	f := newFarm(t, "abc")
	f.nodes.Nodes[0].Wipe()
	f.Refs.Advance()
	awaitHang := f.stick(func(packstore.Location) bool { return true })
	f.Repo.Rules = []cluster.Rule{{Refs: "refs/heads/brief", TTL: time.Nanosecond}}
	f.runOwner()
	awaitHang()
	f.commit("refs/heads/brief", f.root)
	rpctest.Eventually(t, "the ref expires", func() bool { return !f.Record("refs/heads/brief").Exists() })
}

// hangShardScan runs the shard's owner, and returns once its scan is stuck in deleting an orphan.
func (f *farm) hangShardScan() {
	orphan := f.nodes.Packs.Create(f.t.Context(), packstore.NewName(f.Repo.ID, 0, f.Refs.Epoch()))
	orphan.Write([]byte("a pack"))
	if _, err := orphan.Commit(); err != nil {
		f.t.Fatal(err)
	}
	f.Refs.Raise(f.t.Context(), refstore.Fence{Packs: f.Refs.Advance()})
	awaitHang := f.stick(func(packstore.Location) bool { return false })
	f.runOwner()
	awaitHang()
}

func TestARefExpiresWhileTheShardScanHangs(t *testing.T) {
	t.Parallel()
	f := newFarm(t, "abc")
	f.Repo.Rules = []cluster.Rule{{Refs: "refs/heads/brief", TTL: time.Nanosecond}}
	f.hangShardScan()
	f.commit("refs/heads/brief", f.root)
	rpctest.Eventually(t, "the ref expires", func() bool { return !f.Record("refs/heads/brief").Exists() })
}

func TestARedundancyCheckEndsWhileOtherWorkHangs(t *testing.T) {
	f := newFarm(t, "aaa")
	f.hangShardScan()
	f.nodes.Add("bc")
	f.beginCheck()
	rpctest.Eventually(t, "the redundancy check is done", f.checked)
	if f.inOneZone() {
		t.Error("a pack is in one zone")
	}
}

func TestLargeRepairsLeaveRoomForSmallOnes(t *testing.T) {
	f := newFarm(t, "abc")
	var fixes []repair
	for i := range 2 * smallRepairLines {
		fix := repair{lacking: []cluster.NodeID{1}}
		fix.line.Ref, fix.pack.Size = fmt.Sprint(i), largeRepairBytes
		fixes = append(fixes, fix)
	}
	r := f.Record(trunk)
	small := r.Line.Packs[0]
	fixes = append(fixes, repair{line: lineKey{f.Repo.ID, r.Line.Name}, pack: small, lacking: []cluster.NodeID{1}})
	f.nodes.Packs.DeleteOn(t.Context(), 1, small.Name)
	f.stick(func(at packstore.Location) bool { return at.Size >= largeRepairBytes })

	var running sync.WaitGroup
	running.Go(func() { f.repairer.repairAll(t.Context(), fixes) })
	t.Cleanup(running.Wait)
	rpctest.Eventually(t, "the small pack is repaired", func() bool {
		return f.nodes.Packs.Verify(t.Context(), 1, small.Location) == nil
	})
}

// metered is a store that counts its swaps, and takes some time over each.
type metered struct {
	*refstore.Memory
	swaps *atomic.Int64
	takes time.Duration
}

func (s metered) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	if txn.Steps[0].Key.Kind != refstore.KindCopy {
		s.swaps.Add(1)
	}
	time.Sleep(s.takes)
	return s.Memory.Swap(ctx, txn)
}

// oneSpare offers the fourth node, even at a moment when a busy machine makes it seem slow.
type oneSpare struct{ Disks }

func (oneSpare) Spares(context.Context, packstore.Location, []cluster.NodeID) []cluster.NodeID {
	return []cluster.NodeID{4}
}

func TestDrainingALineTakesTwoSwapsHoweverManyItsPacks(t *testing.T) {
	f := newFarm(t, "abc")
	refs := metered{Memory: f.Refs, swaps: new(atomic.Int64)}
	f.owner.ObjectDB = f.Gateway(refs, f.nodes.Packs).Store
	f.owner.Disks = oneSpare{f.nodes.Packs}
	f.nodes.Add("a")
	rpctest.Eventually(t, "the new node can take packs", func() bool {
		_, err := f.nodes.Packs.Stat(t.Context(), 4, packstore.Name{})
		return err == nil
	})
	f.change(1, func(n *cluster.Node) { n.Leaving = true })
	f.scanUntil("the node is drained", func() bool { return !f.lists(1) })
	if swaps := refs.swaps.Load(); swaps != 2*2 {
		t.Errorf("%d swaps for two lines, of four packs in all", swaps)
	}
}

// refusesToDrop fails each swap that would take the first node off a record, while it is set.
type refusesToDrop struct {
	*refstore.Memory
	set *atomic.Bool
}

func (s refusesToDrop) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	step := txn.Steps[0]
	r, err := refdb.Decode(refstore.Entry{Key: step.Key, Version: refstore.Absent + 1, Value: step.Put})
	if s.set.Load() && err == nil && r.Line != nil && !slices.Contains(r.Line.Packs[0].Nodes, 1) {
		return 0, refstore.ErrUnavailable
	}
	return s.Memory.Swap(ctx, txn)
}

func TestADrainWhoseLastSwapFailsWaitsForNoScan(t *testing.T) {
	f := newFarm(t, "abc")
	refs := refusesToDrop{f.Refs, new(atomic.Bool)}
	refs.set.Store(true)
	f.owner.ObjectDB, f.owner.Disks = f.Gateway(refs, f.nodes.Packs).Store, oneSpare{f.nodes.Packs}
	f.nodes.Add("a")
	f.change(1, func(n *cluster.Node) { n.Leaving = true })
	f.beginCheck()
	passUntil := func(what string, holds func() bool) {
		rpctest.Eventually(t, what, func() bool { _, _ = f.repairer.pass(t.Context()); return holds() })
	}
	passUntil("every pack has enough copies", f.checked)
	refs.set.Store(false)
	passUntil("the node is drained", func() bool { return !f.lists(1) })
}

func TestAScanDoesNotWaitForAllPinsToExpire(t *testing.T) {
	defer func(usual int) { removalsPerBatch = usual }(removalsPerBatch)
	removalsPerBatch = 1
	inWorld(t, func(t *testing.T, w *world) {
		const swap, rounds = time.Second, 4
		var groups [][]*refdb.Record
		for i := range rounds * sideBySide {
			ref := fmt.Sprint("refs/heads/topic", i)
			w.Push(ref, w.root, w.client.Pack(w.root, w.root))
			w.remove(ref)
			for pin := range w.Store.RefDB.Pins(t.Context(), w.Repo.ID, ref) {
				if pin.Kind == refdb.FormerLine && pin.Ref() == ref {
					groups = append(groups, []*refdb.Record{pin})
				}
			}
		}
		slow := w.Gateway(metered{w.Refs, new(atomic.Int64), swap}, w.Packs)
		s := newShardOwner(New(Config{Catalog: w, Refs: w.Refs, ObjectDB: slow.Store}), 1)
		began, expired := time.Now(), make(chan int)
		go func() { expired <- s.reclaimBetweenScans(t.Context(), grace, groups, 0) }()
		time.Sleep(swap / 2)
		for _, err := range s.scanSlots(t.Context(), nil, s.slots(w.State()), s.examineLine) {
			if err != nil {
				t.Error(err)
			}
		}
		if waited := time.Since(began); waited != swap {
			t.Errorf("the scan ended after %v", waited)
		}
		if removed := <-expired; removed != rounds*sideBySide || time.Since(began) != rounds*swap {
			t.Errorf("%d pins were removed in %v", removed, time.Since(began))
		}
	})
}

// trickling is a store whose census has one holding to a page.
type trickling struct{ *refstore.Memory }

func (s trickling) Census(
	ctx context.Context, shard cluster.ShardID, q refstore.CensusQuery, visit func([]refstore.Holding) error,
) (map[cluster.Slot]refstore.Fence, error) {
	return s.Memory.Census(ctx, shard, q, func(all []refstore.Holding) (err error) {
		for page := range slices.Chunk(all, 1) {
			err = errors.Join(err, visit(page))
		}
		return err
	})
}

func TestThePassThatDrainsALineStrikesOffItsSlotHoweverTheCensusIsPaged(t *testing.T) {
	f := newFarm(t, "abc")
	refs := metered{Memory: f.Refs, swaps: new(atomic.Int64)}
	f.owner.ObjectDB = f.Gateway(refs, f.nodes.Packs).Store
	f.owner.Disks, f.owner.Refs = oneSpare{f.nodes.Packs}, trickling{f.Refs}
	f.nodes.Add("a")
	rpctest.Eventually(t, "the new node can take packs", func() bool {
		_, err := f.nodes.Packs.Stat(t.Context(), 4, packstore.Name{})
		return err == nil
	})
	f.change(1, func(n *cluster.Node) { n.Leaving = true })
	f.beginCheck()
	rpctest.Eventually(t, "the node is drained", func() bool { f.repairer.pass(t.Context()); return !f.lists(1) })
	if swaps := refs.swaps.Load(); swaps != 2*2 || !f.checked() {
		t.Errorf("after %d swaps for two lines, that the check is done is %v", swaps, f.checked())
	}
}

// asked is a store that notes the size of each census.
type asked struct {
	*refstore.Memory
	sizes chan int
}

func (s asked) Census(
	ctx context.Context, shard cluster.ShardID, q refstore.CensusQuery, visit func([]refstore.Holding) error,
) (map[cluster.Slot]refstore.Fence, error) {
	select {
	case s.sizes <- q.Slots.Len():
	case <-ctx.Done():
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAPassOverAQuarterOfTheSlotsHasEightPagesUnderWay(t *testing.T) {
	f := newFarm(t, "abc")
	refs := asked{f.Refs, make(chan int)}
	f.repairer.pass(t.Context())
	f.owner.Refs = refs
	var due cluster.SlotSet
	for slot := range cluster.Slot(cluster.Slots / 4) {
		due.Add(slot)
	}
	f.repairer.request(due)
	ctx, cancel := context.WithCancel(t.Context())
	var passing sync.WaitGroup
	defer passing.Wait()
	defer cancel()
	passing.Go(func() { f.repairer.pass(ctx) })
	for range pagesAtOnce { // None of them is answered.
		if size := <-refs.sizes; size != due.Len()/pagesAtOnce {
			t.Fatalf("one census is of %d slots", size)
		}
	}
}
