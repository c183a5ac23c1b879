package maintain

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// eventful is a store in which something happens as each census is on its way.
type eventful struct {
	*refstore.Memory
	taken func(refstore.CensusQuery)
}

func (s eventful) Census(
	ctx context.Context, shard cluster.ShardID, q refstore.CensusQuery, visit func([]refstore.Holding) error,
) (map[cluster.Slot]refstore.Fence, error) {
	return s.Memory.Census(ctx, shard, q, func(page []refstore.Holding) error {
		s.taken(q)
		return visit(page)
	})
}

// wipe empties the first node, and returns its ReplicaRebuild.
func (f *farm) wipe(refs refstore.Store) *ReplicaRebuild {
	n := f.nodes.Nodes[0]
	n.Wipe()
	return &ReplicaRebuild{Self: n.ID, Wiped: true, Catalog: f, Refs: refs, RefDB: refdb.New(refs, f.Store.Cache, f), Disks: n.Packs}
}

// compactAway compacts a ref's packs behind the first node's back, and deletes the old ones at once.
func (f *farm) compactAway(ref string) {
	ctx, r := f.t.Context(), f.Record(ref)
	f.Store.Compact(ctx, r.Line.Name, r.Line.Packs, f.nodes.Packs)
	f.nodes.Packs.Delete(ctx, r.Locations()...)
	compacted := f.Record(ref).Line.Packs[0].Location
	rpctest.Eventually(f.t, "the compacted pack is on every node", func() bool {
		return !slices.ContainsFunc(compacted.Nodes, func(id cluster.NodeID) bool {
			return f.nodes.Packs.Verify(ctx, id, compacted) != nil
		})
	})
	f.nodes.Packs.DeleteOn(ctx, 1, compacted.Name)
}

func TestAReplicaRebuildFetchesWhatReplacedAReclaimedPack(t *testing.T) {
	f := newFarm(t, "abc")
	var slots []int
	var total atomic.Int64
	topic := f.Record("refs/heads/topic").Key.Slot()
	err := f.wipe(eventful{f.Refs, func(q refstore.CensusQuery) {
		total.Add(int64(q.Slots.Len()))
		if !q.Slots.Has(topic) {
			return
		}
		if slots = append(slots, q.Slots.Len()); len(slots) <= 2 {
			f.compactAway("refs/heads/topic")
		}
	}}).Run(t.Context())
	if total.Load() != 2*cluster.Slots+1 { // One pass comes before the fence, and one after it.
		t.Errorf("the rebuild looked at %d slots in all", total.Load())
	}
	if report := f.check(); err != nil || !slices.Equal(slots, []int{slotsPerLot, slotsPerLot, 1}) || !report.OK || report.ShortPacks > 0 {
		t.Errorf("after looking at %v slots the rebuild ended in %v, and fsck says %+v", slots, err, report)
	}
}

// migrating is a store in which the topic branch's slot is on the move during every census of several slots.
type migrating struct {
	*refstore.Memory
	slot cluster.Slot
}

func (s migrating) Census(
	ctx context.Context, shard cluster.ShardID, q refstore.CensusQuery, visit func([]refstore.Holding) error,
) (map[cluster.Slot]refstore.Fence, error) {
	if q.Slots.Len() > 1 {
		q.Slots.Remove(s.slot)
	}
	return s.Memory.Census(ctx, shard, q, visit)
}

// A node whose tries keep failing says that it is ready all the same.
func TestAReplicaRebuildGetsThePacksOfSlotsThatMigrateWhileItScans(t *testing.T) {
	f := newFarm(t, "abc")
	topic := f.Record("refs/heads/topic")
	err := f.wipe(migrating{f.Refs, topic.Key.Slot()}).Run(t.Context())
	if err = errors.Join(err, f.nodes.Packs.Verify(t.Context(), 1, topic.Line.Packs[0].Location)); err != nil {
		t.Error(err)
	}
}

func TestOnceWritersAreFencedAReplicaRebuildComparesOnlyTheLatestPacks(t *testing.T) {
	f := newFarm(t, "abc")
	old := f.Record(trunk).Line.Packs[0].Name
	f.Refs.Raise(t.Context(), refstore.Fence{Packs: f.Refs.Advance()})
	late := f.pendingUpdate()
	var sightings atomic.Int64
	rebuild := f.wipe(eventful{f.Refs, func(q refstore.CensusQuery) {
		if q.Slots.Has(old.Slot) && q.Since <= old.Epoch {
			sightings.Add(1)
		}
	}})
	rebuild.epoch = f.Refs.Advance()
	rpctest.Eventually(t, "a first pass has compared trunk", func() bool {
		_ = (&rebuildPass{ReplicaRebuild: rebuild, failed: map[packstore.Name]bool{}}).run(t.Context())
		return !slices.Contains(rebuild.compared[:], 0)
	})
	r, err := f.Store.RefDB.Update(t.Context(), late)
	if err != nil {
		t.Fatal(err)
	}
	sightings.Store(0)
	rpctest.Eventually(t, "the node is rebuilt", func() bool { return rebuild.Run(t.Context()) == nil })
	if err := f.nodes.Packs.Verify(t.Context(), 1, r.Line.Packs[len(r.Line.Packs)-1].Location); err != nil || sightings.Load() > 0 {
		t.Errorf("it compared an old pack %d times, and its copy of the one that was named since gives %v", sightings.Load(), err)
	}
}

func TestAReplicaRebuildDoesNotTakeALostPackForAReclaimedOne(t *testing.T) {
	f := newFarm(t, "abc")
	f.nodes.Packs.Delete(t.Context(), f.Record("refs/heads/topic").Line.Packs[0].Location)
	rebuild := f.wipe(f.Refs)
	err := rebuild.Run(t.Context())
	if copied := rebuild.Progress().Fetched; err == nil || copied != 3 {
		t.Errorf("the rebuild copied %d of the 3 packs that are left, and ended in %v", copied, err)
	}
}

func TestARecordThatCannotBeReadHoldsUpItsSlotAlone(t *testing.T) {
	t.Parallel()
	f := newFarm(t, "abc")
	step := refstore.Step{Key: refstore.Key{Kind: refstore.KindRef, Repo: f.Repo.ID, Name: "refs/heads/later"}, Put: []byte{0xff}}
	if _, err := f.Refs.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{step}}); err != nil {
		t.Fatal(err)
	}
	rebuild := f.wipe(f.Refs)
	f.beginCheck()
	rpctest.Eventually(t, "one slot is left", func() bool {
		f.repairer.pass(t.Context())
		if rebuild.Run(t.Context()) == nil || f.checked() {
			t.Fatal("the record was taken to name no pack")
		}
		pending := f.State().Redundancy.Pending
		return rebuild.Progress().SlotsDone == cluster.Slots-1 && pending.Len() == 1
	})
}

func TestWorkersLeaveANodeThatIsRefillingToItself(t *testing.T) {
	f := newFarm(t, "abc")
	n := f.nodes.Nodes[0]
	n.Wipe()
	n.Disk.SetRefilling(true)
	f.beginCheck()
	for range 3 {
		f.repairer.pass(t.Context())
	}
	at := f.Record(trunk).Line.Packs[0].Location
	if f.nodes.Packs.Verify(t.Context(), n.ID, at) == nil || f.State().Redundancy.Done() {
		t.Fatal("a worker copied a pack to it, or took it to have them all")
	}
	n.Disk.SetRefilling(false)
	rpctest.Eventually(t, "what it still lacks is repaired", func() bool {
		f.repairer.pass(t.Context())
		return f.nodes.Packs.Verify(t.Context(), n.ID, at) == nil
	})
}

// pendingUpdate commits a pack for the topic branch, and returns the update that would publish it.
func (f *farm) pendingUpdate() refdb.Update { return f.pendingUpdateUntil(f.t.Context()) }

// pendingUpdateUntil is pendingUpdate by a writer that falls silent when ctx ends.
func (f *farm) pendingUpdateUntil(ctx context.Context) refdb.Update {
	r := f.Record("refs/heads/topic")
	d := f.Store.RefDB.NewPendingPack(ctx, f.nodes.Packs, f.Repo.ID, r.Ref())
	f.t.Cleanup(d.Close)
	d.Write([]byte("a pack"))
	if _, err := d.Commit(); err != nil {
		f.t.Fatal(err)
	}
	return refdb.Update{From: r, Tip: f.root, Line: r.Line, PendingPack: d, Positions: 1}
}

// An old disk has forgotten a copy just as an empty one has. No record names the pack, so no rebuild fetches it.
func TestAWriterThatWasFrozenWhileADiskWasWipedOrRolledBackCannotPublishItsPack(t *testing.T) {
	for name, wiped := range map[string]bool{"Wiped": true, "RolledBack": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFarm(t, "abc")
			update := f.pendingUpdate()
			update.PendingPack.Close() // It takes no pin, as if it were frozen.
			rebuild := f.wipe(f.Refs)
			rebuild.Wiped = wiped
			rpctest.Eventually(t, "the node is rebuilt", func() bool { return rebuild.Run(t.Context()) == nil })
			if _, err := f.Store.RefDB.Update(t.Context(), update); !errors.Is(err, refdb.ErrOutdated) {
				t.Errorf("a swap that counted on the lost copy ended in %v", err)
			}
		})
	}
}

func TestAReplicaRebuildDropsTheLeaseOfAWriterThatHasFallenSilent(t *testing.T) {
	t.Parallel()
	f := newFarm(t, "abc")
	ctx, fallSilent := context.WithCancel(t.Context())
	update := f.pendingUpdateUntil(ctx)
	rpctest.Eventually(t, "the pending pack has a pin", func() bool {
		return slices.ContainsFunc(f.records(), func(r *refdb.Record) bool { return r.Kind == refdb.WriteLease })
	})
	fallSilent()
	rebuild := f.wipe(f.Refs)
	rpctest.Eventually(t, "the node is rebuilt", func() bool { return rebuild.Run(t.Context()) == nil })
	if _, err := f.Store.RefDB.Update(t.Context(), update); !errors.Is(err, refdb.ErrOutdated) {
		t.Errorf("a swap that counted on the lost copy ended in %v", err)
	}
}

func TestAReplicaRebuildIsNotDoneUntilASlowWriteThatBeganBeforeTheWipeIs(t *testing.T) {
	for name, deleted := range map[string]bool{"to a ref": false, "to a ref that is then deleted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, slots := newFarm(t, "abc"), new(atomic.Int64)
			update := f.pendingUpdate()
			rpctest.Eventually(t, "the pending pack has a pin", func() bool {
				return slices.ContainsFunc(f.records(), func(r *refdb.Record) bool { return r.Kind == refdb.WriteLease })
			})
			rebuild := f.wipe(eventful{f.Refs, func(q refstore.CensusQuery) { slots.Add(int64(q.Slots.Len())) }})
			rpctest.Eventually(t, "only the write is left to wait for", func() bool {
				err := rebuild.Run(t.Context())
				if err == nil {
					t.Fatal("the rebuild ended without the pack that is about to be published")
				}
				return strings.Contains(err.Error(), "may be counting")
			})
			slots.Store(0)
			if err := rebuild.Run(t.Context()); err == nil || slots.Load() > 1 {
				t.Fatalf("after looking at %d more slots the rebuild ended in %v", slots.Load(), err)
			}
			rpctest.Eventually(t, "the pack is published", func() bool {
				_, err := f.Store.RefDB.Update(t.Context(), update)
				return err == nil
			})
			if deleted {
				f.Push(update.From.Ref(), object.ID{}, nil)
			}
			rpctest.Eventually(t, "the node is rebuilt", func() bool { return rebuild.Run(t.Context()) == nil })
			if err := f.nodes.Packs.Verify(t.Context(), 1, update.PendingPack.Location()); err != nil {
				t.Error(err)
			}
		})
	}
}

// A node that waits for a slow write scans again and again. It would never give up waiting, and be ready, if it
// took the packs of other pushes for progress.
func TestPacksWrittenSinceTheWipeAreNotProgressOfAReplicaRebuild(t *testing.T) {
	f := newFarm(t, "abc")
	rebuild := f.wipe(f.Refs)
	rpctest.Eventually(t, "the node is rebuilt", func() bool { return rebuild.Run(t.Context()) == nil })
	f.compactAway("refs/heads/topic")
	later := f.Record("refs/heads/topic").Line.Packs[0].Location
	before := rebuild.Progress().Fetched
	err := rebuild.Run(t.Context())
	if copied := rebuild.Progress().Fetched - before; err != nil || copied != 0 {
		t.Errorf("the rebuild counted %d packs, and ended in %v", copied, err)
	}
	if err := f.nodes.Packs.Verify(t.Context(), 1, later); err != nil {
		t.Error(err)
	}
}

// distantShards each own a quarter of the slots, and take a second of a bubble's clock over a scan.
type distantShards struct{ refstore.Store }

func (distantShards) ScanShard(
	_ context.Context, shard cluster.ShardID, _ refstore.Kind, _ func(refstore.Entry) error, _ ...cluster.Slot,
) (map[cluster.Slot]refstore.Fence, error) {
	time.Sleep(time.Second)
	watermarks := map[cluster.Slot]refstore.Fence{}
	for slot := cluster.Slot(shard - 1); slot < cluster.Slots; slot += 4 {
		watermarks[slot] = refstore.Fence{}
	}
	return watermarks, nil
}

func TestAScanOfAllShardsDoesNotWaitForEachInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state, began := &cluster.State{Shards: map[cluster.ShardID]cluster.Shard{}}, time.Now()
		for slot := range state.Owners {
			id := cluster.ShardID(1 + slot%4)
			state.Owners[slot], state.Shards[id] = id, cluster.Shard{ID: id, Founded: true}
		}
		if _, err := scanAllShards(t.Context(), distantShards{}, state, nil); err != nil || time.Since(began) > time.Second {
			t.Errorf("after %d scans in turn it ended in %v", time.Since(began)/time.Second, err)
		}
	})
}

// crowdedCensus takes a second of a bubble's clock for each lot of slots that it is asked about.
type crowdedCensus struct{ refstore.Store }

func (crowdedCensus) Census(
	_ context.Context, _ cluster.ShardID, q refstore.CensusQuery, _ func([]refstore.Holding) error,
) (map[cluster.Slot]refstore.Fence, error) {
	time.Sleep(time.Duration(q.Slots.Len()) * time.Second / slotsPerLot)
	watermarks := map[cluster.Slot]refstore.Fence{}
	for slot := range q.Slots.All {
		watermarks[slot] = refstore.Fence{}
	}
	return watermarks, nil
}

func TestAReplicaRebuildDoesNotWaitForEachPageInTurn(t *testing.T) {
	f := newFarm(t, "abc")
	pass := &rebuildPass{ReplicaRebuild: f.wipe(f.Refs)}
	pass.Refs, pass.fenced = crowdedCensus{}, true
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		if err := pass.run(t.Context()); err != nil || pass.done != cluster.AllSlots() || time.Since(began) > time.Second {
			t.Errorf("after %v it had done %d slots, and ended in %v", time.Since(began), pass.done.Len(), err)
		}
	})
}
