package maintain

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/maintain/fsck"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/nodes"
	"coppice.dev/coppice/internal/store/packstore/nodes/nodestest"
	"coppice.dev/coppice/internal/store/refstore"
)

// farm is a world whose packs are on real pack nodes, and whose one maintenance owner acts when it is told to.
type farm struct {
	*world
	nodes    *nodestest.Cluster
	owner    *shardOwner
	repairer *repairer

	mu         sync.Mutex
	redundancy cluster.RedundancyCheck
}

func newFarm(t *testing.T, zones string, prepare ...func(*cluster.State)) *farm {
	f := &farm{world: emptyWorld(t), nodes: nodestest.Start(t, nodestest.Config{Zones: zones, Replicas: 3})}
	f.Refs.Keep = func(refstore.Sideload) error { return refstore.ErrNoSideload }
	for _, edit := range prepare {
		f.nodes.Update(edit)
	}
	f.Cluster = f.Gateway(f.Refs, f.nodes.Packs)
	f.RunIndexer()
	f.owner = newShardOwner(New(Config{Catalog: f, Edit: f.edit, Attest: f.attest, Refs: f.Refs, ObjectDB: f.Store, Disks: f.nodes.Packs}), 1)
	f.repairer = newRepairer(f.owner.Worker, 1)
	f.root = f.commit(trunk)
	f.grow("refs/heads/topic", 3)
	rpctest.Eventually(t, "every copy is written", func() bool { return f.check().ShortPacks == 0 })
	return f
}

func (f *farm) State() *cluster.State {
	state := f.world.State()
	members := f.nodes.State()
	state.Replicas, state.Nodes, state.LastNode = 3, members.Nodes, members.LastNode
	if members.Shards != nil {
		state.Shards = members.Shards
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	state.Redundancy = f.redundancy
	return state
}

func (f *farm) check() fsck.Report {
	return fsck.New(f.Store, f.nodes.Packs, f).Check(f.t.Context(), f.Repo, func(fsck.Report) {})
}

// scanUntil scans in one epoch after another. A node that has just come back may take a moment
// to be trusted again.
func (f *farm) scanUntil(what string, holds func() bool) {
	f.t.Helper()
	rpctest.Eventually(f.t, what, func() bool {
		f.Refs.Raise(f.t.Context(), refstore.Fence{Packs: f.Refs.Advance()})
		if _, err := f.owner.scanShard(f.t.Context(), f.repairer); err != nil {
			f.t.Fatal(err)
		}
		if _, err := f.repairer.pass(f.t.Context()); err != nil {
			f.t.Fatal(err)
		}
		return holds()
	})
}

func (f *farm) expectRepair() {
	f.t.Helper()
	if report := f.check(); !report.OK || report.ShortPacks == 0 || len(report.Warnings) == 0 {
		f.t.Fatalf("before repair, fsck says %+v", report)
	}
	f.scanUntil("no pack is short of copies", func() bool { r := f.check(); return r.OK && r.ShortPacks == 0 })
}

func (f *farm) change(id cluster.NodeID, change func(*cluster.Node)) {
	f.nodes.Update(func(s *cluster.State) {
		n := s.Nodes[id]
		change(&n)
		s.Nodes[id] = n
	})
}

func (f *farm) lists(id cluster.NodeID) bool {
	return slices.ContainsFunc(f.records(), func(r *refdb.Record) bool {
		return r.Line != nil && slices.ContainsFunc(r.Line.Parts(), func(k line.Pack) bool { return slices.Contains(k.Nodes, id) })
	})
}

func TestAMissedWriteIsRepaired(t *testing.T) {
	f := newFarm(t, "abc")
	f.nodes.Nodes[2].Stop()
	f.grow("refs/heads/topic", 2)
	f.nodes.Nodes[2].Start()
	f.expectRepair()
}

// A node that finds a file cut short scrubs at once, as it otherwise would within a day. No one else reads the copy.
func TestAFlippedBitIsFoundAndRepairedWithNoFsck(t *testing.T) {
	f := newFarm(t, "abc")
	n, at := f.nodes.Nodes[0], f.Record(trunk).Line.Packs[0].Location
	blocks, err := f.nodes.Packs.ReadBlocks(t.Context(), at, 0, 1)
	if err != nil {
		t.Fatal(err)
	}
	n.Stop()
	paths, _ := filepath.Glob(filepath.Join(n.Dir, "segments", "*"))
	for _, path := range paths {
		segment, _ := os.ReadFile(path)
		if i := bytes.Index(segment, blocks[0]); i >= 0 {
			segment[i] ^= 1
			os.WriteFile(path, segment[:len(segment)-1], 0o600) // The last pack is one of the topic's.
		}
	}
	n.Start()
	listedAs := func(damaged bool) bool {
		copies, err := n.Packs.Stat(t.Context(), n.ID, at.Name)
		return err == nil && len(copies) == 1 && copies[0].Damaged == damaged
	}
	rpctest.Eventually(t, "the node finds the flipped bit", func() bool { return listedAs(true) })
	f.scanUntil("the copy is replaced", func() bool { return listedAs(false) })
	rpctest.Eventually(t, "the new copy is sound", func() bool { return n.Packs.Verify(t.Context(), n.ID, at) == nil })
}

// rottenDisks is pack nodes that report a copy which they lack as damaged.
type rottenDisks struct{ *nodes.Client }

func (d rottenDisks) Verify(ctx context.Context, id cluster.NodeID, at packstore.Location) error {
	if err := d.Client.Verify(ctx, id, at); !errors.Is(err, packstore.ErrGone) {
		return err
	}
	return packstore.ErrDamaged
}

// Repair finds a missing copy unaided, and fsck is how one sees whether it has.
func TestFsckHasADamagedCopyReplacedAndLeavesAMissingOneToRepair(t *testing.T) {
	f := newFarm(t, "abc")
	f.nodes.Packs.DeleteOn(t.Context(), 1, f.Record(trunk).Line.Packs[0].Name)
	for _, disks := range []fsck.Disks{f.nodes.Packs, rottenDisks{f.nodes.Packs}} {
		checker := fsck.New(f.Store, disks, f)
		checker.Replace = f.nodes.Packs.CopyTo
		if report := checker.Check(t.Context(), f.Repo, func(fsck.Report) {}); !report.OK || report.ShortPacks != 1 {
			t.Errorf("the check of %T says %+v", disks, report)
		}
	}
	if report := f.check(); !report.OK || report.ShortPacks != 0 {
		t.Errorf("the last check says %+v", report)
	}
}

func TestEveryDiskMayBeLostInTurn(t *testing.T) {
	f := newFarm(t, "abc")
	for _, n := range f.nodes.Nodes {
		n.Wipe()
		f.expectRepair()
	}
}

func TestADeadNodesCopiesAreMadeElsewhere(t *testing.T) {
	f := newFarm(t, "abc")
	f.nodes.Nodes[0].Stop()
	f.change(1, func(n *cluster.Node) { n.Dead = true })
	f.scanUntil("a scan is over", func() bool { return true })
	if !f.lists(1) {
		t.Fatal("a node was dropped with none to take its place")
	}
	f.nodes.Add("a")
	f.expectRepair()
	if f.lists(1) {
		t.Error("a record still lists the dead node")
	}
}

// badFileSystem is pack nodes of which the first can put no file in the place of a damaged one.
type badFileSystem struct{ Disks }

func (d badFileSystem) CopyTo(ctx context.Context, id cluster.NodeID, at packstore.Location) error {
	if id == 1 {
		return packstore.ErrDamaged
	}
	return d.Disks.CopyTo(ctx, id, at)
}

func TestANodeThatCannotReplaceItsDamagedCopyIsReplacedForThatPack(t *testing.T) {
	f := newFarm(t, "abc")
	f.nodes.Add("a")
	f.owner.Disks = badFileSystem{f.owner.Disks}
	f.nodes.Packs.DeleteOn(t.Context(), 1, f.Record(trunk).Line.Packs[0].Name)
	f.expectRepair()
}

func TestNodesMayAllLeaveAtOnce(t *testing.T) {
	f := newFarm(t, "abc")
	f.nodes.Add("abc")
	for _, n := range f.nodes.Nodes[:3] {
		f.change(n.ID, func(n *cluster.Node) { n.Leaving = true })
	}
	drains := NewDrains(f.Refs, f.Store.RefDB, f.nodes.Packs, f)
	drained := func() bool {
		for id, next := range drains.leaving {
			drains.leaving[id] = beginning{epoch: next.epoch} // look now
		}
		return drains.Drained(t.Context(), f.State().Nodes[1])
	}
	if first, second := drained(), drained(); first || second {
		t.Fatal("a node is drained before its packs have moved")
	}
	f.scanUntil("the first node is drained", drained)
	for _, n := range f.nodes.Nodes[:3] {
		n.Stop()
	}
	if report := f.check(); !report.OK || report.ShortPacks > 0 {
		t.Errorf("fsck says %+v", report)
	}
}

func TestANodeThatMissedADeletionIsCleanedWhenItReturns(t *testing.T) {
	f := newFarm(t, "abc")
	f.nodes.Nodes[2].Stop()
	f.remove("refs/heads/topic")
	for pin := range f.Store.RefDB.Pins(t.Context(), f.Repo.ID, "") {
		f.owner.reclaim(t.Context(), grace, [][]*refdb.Record{{pin}})
	}
	f.nodes.Nodes[2].Start()
	f.scanUntil("only trunk's pack is left", func() bool {
		usage, err := f.nodes.Node(3).Disk.Usage()
		return err == nil && usage.Packs == 1
	})
}

func TestFsckFailsOnceNoCopyIsLeft(t *testing.T) {
	f := newFarm(t, "abc")
	lost := f.Record("refs/heads/topic").Line.Packs[1].Location
	f.nodes.Packs.Delete(t.Context(), lost)
	if report := f.check(); report.OK || len(report.Failures) != 1 || report.Failures[0].Ref != "refs/heads/topic" {
		t.Errorf("fsck says %+v", report)
	}
}

// A write that was slow lists its fallback replica as well as the node that it replaced.
func TestALeavingNodeIsDroppedFromAPackThatListsASpareButNotBeforeThatHasACopy(t *testing.T) {
	f := newFarm(t, "abc")
	f.nodes.Add("a")
	for _, r := range f.records() {
		for _, k := range r.Line.Packs {
			update := refdb.Relocation{Pack: k, To: append(slices.Clone(k.Nodes), 4)}
			if _, err := f.Store.RefDB.Relocate(t.Context(), r.Line.Name, update); err != nil {
				t.Fatal(err)
			}
		}
	}
	f.nodes.Nodes[3].Stop()
	f.change(1, func(n *cluster.Node) { n.Leaving = true })
	f.scanUntil("a scan is over", func() bool { return true })
	if !f.lists(1) {
		t.Fatal("a copy was given up for one that may not exist")
	}
	f.nodes.Nodes[3].Start()
	f.scanUntil("the leaving node is not listed", func() bool { return !f.lists(1) })
	if report := f.check(); !report.OK || report.ShortPacks > 0 {
		t.Errorf("fsck says %+v", report)
	}
}

// inOneZone reports whether some pack lists only nodes of the first zone.
func (f *farm) inOneZone() bool {
	state := f.State()
	return slices.ContainsFunc(f.records(), func(r *refdb.Record) bool {
		return r.Line != nil && slices.ContainsFunc(r.Line.Packs, func(k line.Pack) bool { return state.Zones(k.Nodes) == 1 })
	})
}

func TestAPackIsNeverLeftInOneZoneOfThree(t *testing.T) {
	f := newFarm(t, "aaa")
	f.nodes.Add("bc")
	f.scanUntil("every pack has a copy in a second zone", func() bool { return !f.inOneZone() })

	// Those copies' nodes leave while their zones' other nodes are down. Three copies would remain.
	f.nodes.Add("bc")
	for _, n := range f.nodes.Nodes[5:] {
		n.Stop()
	}
	for _, n := range f.nodes.Nodes[3:5] {
		f.change(n.ID, func(n *cluster.Node) { n.Leaving = true })
	}
	for range 3 {
		f.scanUntil("a scan is over", func() bool { return true })
		if f.inOneZone() {
			t.Fatal("a pack lost its only copy outside one zone")
		}
	}
	for _, n := range f.nodes.Nodes[5:] {
		n.Start()
	}
	f.scanUntil("the nodes are drained", func() bool { return !f.lists(4) && !f.lists(5) })
	if f.inOneZone() {
		t.Error("a pack is in one zone")
	}
}

// forgetful is disks that each lose the first copy of a pack that they are given, as they would if the
// worker were frozen while they were wiped and rebuilt.
type forgetful struct {
	Disks
	given *sync.Map
}

func (d forgetful) CopyTo(ctx context.Context, id cluster.NodeID, at packstore.Location) error {
	if err := d.Disks.CopyTo(ctx, id, at); err != nil {
		return err
	}
	if _, before := d.given.LoadOrStore([2]any{id, at.Name}, true); before {
		return nil
	}
	return d.DeleteOn(ctx, id, at.Name)
}

func TestCopiesThatWereWipedBeforeTheyWereListedDoNotReplaceTheLeavingNodes(t *testing.T) {
	f := newFarm(t, "abc")
	f.owner.Disks = forgetful{f.nodes.Packs, new(sync.Map)}
	f.nodes.Add("abc")
	for _, n := range f.nodes.Nodes[:3] {
		f.change(n.ID, func(n *cluster.Node) { n.Leaving = true })
	}
	f.scanUntil("the nodes are drained", func() bool { return !f.lists(1) && !f.lists(2) && !f.lists(3) })
	if report := f.check(); !report.OK || report.ShortPacks > 0 {
		t.Errorf("fsck says %+v", report)
	}
}

// behind is the catalog of a node that has stopped following the catalog group.
type behind struct {
	cluster.Catalog
	state *cluster.State
}

func (b behind) State() *cluster.State { return b.state }

// Such a worker still answers the others, and so stays its shards' maintenance owner.
func TestAWorkerLeavesAloneAPackOnNodesThatItHasYetToHearOf(t *testing.T) {
	f := newFarm(t, "abc")
	old := behind{f, f.State()}
	f.nodes.Add("abc")
	for _, n := range f.nodes.Nodes[:3] {
		f.change(n.ID, func(n *cluster.Node) { n.Leaving = true })
	}
	f.grow(trunk, 1)
	before := f.Record(trunk)

	disks := nodes.NewClient(f.nodes.Calls, old, 0)
	store := f.Gateway(f.Refs, disks).Store
	f.owner = newShardOwner(New(Config{Catalog: old, Edit: f.edit, Attest: f.attest, Refs: f.Refs, ObjectDB: store, Disks: disks}), 1)
	f.repairer = newRepairer(f.owner.Worker, 1)
	f.scanUntil("a scan is over", func() bool { return true })
	if report := fsck.New(store, disks, old).Check(t.Context(), f.Repo, func(fsck.Report) {}); report.OK || report.LostPacks > 0 {
		t.Errorf("of a pack that it cannot reach, fsck says %+v", report)
	}
	if after := f.Record(trunk); after.Version != before.Version {
		t.Errorf("trunk's packs went from %+v to %+v", before.Line.Packs, after.Line.Packs)
	}
	f.grow(trunk, 1)
}
