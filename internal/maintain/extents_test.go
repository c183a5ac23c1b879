package maintain

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/maintain/fsck"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/nodes"
	"coppice.dev/coppice/internal/store/refstore"
)

// pushLarge adds a pack to trunk that is just large enough to have extents.
func (f *farm) pushLarge() line.Pack {
	f.t.Helper()
	parent, noise := f.tips[trunk], make([]byte, packstore.MinExtentBytes/2)
	rand.NewChaCha8(parent).Read(noise)
	f.tips[trunk] = f.client.Commit(pushtest.Files{fmt.Sprint(parent): string(noise)}, parent)
	packs := f.Push(trunk, f.tips[trunk], f.client.Pack(f.tips[trunk], parent)).Line.Packs
	k := packs[len(packs)-1]
	if len(k.Extents) != 3 {
		f.t.Fatalf("the blobs, structure and index are in %d extents", len(k.Extents))
	}
	for _, x := range k.Extents {
		rpctest.Eventually(f.t, "every copy is written", func() bool { return len(f.holders(x)) >= 3 })
	}
	return k
}

// holders returns the nodes whose disks have a part.
func (f *farm) holders(part packstore.Location) (ids []cluster.NodeID) {
	for _, n := range f.nodes.Nodes {
		if copies, _ := n.Packs.Stat(f.t.Context(), n.ID, part.Name); len(copies) > 0 {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

func (f *farm) scanOnce() { f.scanUntil("a scan ends", func() bool { return true }) }

// dropPins reclaims the pins of replaced packs, as if their time had come.
func (f *farm) dropPins() {
	pins := slices.DeleteFunc(f.records(), func(r *refdb.Record) bool { return r.Kind != refdb.ReplacedPacks })
	f.owner.reclaim(f.t.Context(), 0, groupBySlot(pins))
}

// merge compacts a run of trunk, and calls meanwhile just before its swap.
func (f *farm) merge(run []line.Pack, meanwhile func()) line.Pack {
	f.t.Helper()
	ctx := f.t.Context()
	r, err := f.Store.Rewrite(ctx, refdb.Rewrite{Line: f.Record(trunk).Line.Name, Run: run}, f.Store.Packs, func(out io.Writer) (err error) {
		defer meanwhile()
		packs := make([]*pack.Reader, len(run))
		for i, k := range run {
			if packs[i], err = pack.Open(ctx, f.Store.Packs, k.Location); err != nil {
				return err
			}
		}
		return pack.Merge(ctx, out, packs)
	})
	if err != nil {
		f.t.Fatal(err)
	}
	return r.Line.Packs[r.Line.PackAt(run[0].Last)]
}

func (f *farm) expectWhole() {
	f.t.Helper()
	f.scanUntil("no pack is short of copies", func() bool { r := f.check(); return r.OK && r.ShortPacks == 0 })
}

func TestAMergeSharesExtentsAndTheyOutlastThePacksThatTheyCameFrom(t *testing.T) {
	t.Parallel()
	f := newFarm(t, "abcabc")
	run := []line.Pack{f.pushLarge(), f.pushLarge()}
	leaving := run[0].Extents[0].Nodes[0]
	merged := f.merge(run, func() {
		f.change(leaving, func(n *cluster.Node) { n.Leaving = true })
		rpctest.Eventually(t, "repair moves the extent", func() bool {
			f.owner.scanShard(t.Context(), f.repairer)
			f.repairer.pass(t.Context())
			now, _ := f.Record(trunk).Line.Part(run[0].Extents[0].Name)
			return !slices.Contains(now.Nodes, leaving)
		})
	})
	for i, k := range run {
		if merged.Extents[i].Name != k.Extents[0].Name {
			t.Errorf("the blobs of pack %d were copied", i)
		}
	}
	if slices.Contains(merged.Extents[0].Nodes, leaving) {
		t.Error("the merge listed a node again that repair had dropped")
	}

	f.scanOnce()
	if len(f.holders(run[0].Extents[2])) == 0 {
		t.Error("the index of a replaced pack went while a pin named it")
	}
	f.dropPins()
	f.scanUntil("that index goes", func() bool { return len(f.holders(run[0].Extents[2])) == 0 })
	f.scanUntil("the node is drained", func() bool { return !f.lists(leaving) })
	f.nodes.Node(leaving).Wipe()
	if report := f.check(); !report.OK || report.ShortPacks > 0 {
		t.Errorf("without the drained node, fsck says %+v", report)
	}
}

func TestOversizedPacksOfAnEarlierReleaseAreDividedOneAtATime(t *testing.T) {
	f := newFarm(t, "abc")
	for _, k := range []line.Pack{f.pushLarge(), f.pushLarge()} {
		whole := struct{ packstore.Store }{f.Store.Packs} // Only the usual store gets extents.
		if _, err := f.Store.Compact(t.Context(), f.Record(trunk).Line.Name, []line.Pack{k}, whole); err != nil {
			t.Fatal(err)
		}
	}
	defer func(usual int64) { packstore.MaxExtentBytes = usual }(packstore.MaxExtentBytes)
	packstore.MaxExtentBytes = 1 << 20
	for want, step := range []func(){
		func() {},
		func() { f.nodes.Add("a") },
		func() {
			for range grace / f.owner.pace().tick() {
				f.Refs.Advance()
			}
		},
	} {
		step()
		for f.owner.tend(t.Context(), f.owner.large, lineKey{f.Repo.ID, f.Record(trunk).Line.Name}) {
		}
		divided := slices.DeleteFunc(slices.Clone(f.Record(trunk).Line.Packs), func(k line.Pack) bool { return k.Extents == nil })
		if len(divided) != want || !f.check().OK {
			t.Fatalf("after step %d, %d packs are divided, and fsck says %+v", want, len(divided), f.check())
		}
	}
}

func TestALeaseKeepsTheExtentsThatItDoesNotList(t *testing.T) {
	t.Parallel()
	f := newFarm(t, "abc")
	pending := f.Store.RefDB.NewPendingPack(t.Context(), f.Store.Packs, f.Repo.ID, trunk).Spread(0)
	pending.Write(make([]byte, packstore.MinExtentBytes+1))
	at, err := pending.Commit()
	if err != nil {
		t.Fatal(err)
	}
	rpctest.Eventually(t, "the pack has a lease", func() bool {
		return slices.ContainsFunc(f.records(), func(r *refdb.Record) bool { return r.Kind == refdb.WriteLease })
	})
	f.scanOnce()
	if err := packstore.ReadBack(t.Context(), f.Store.Packs, at, func([][]byte) {}); err != nil {
		t.Fatal(err)
	}
	pending.Close()
	f.scanUntil("the extents go", func() bool { return len(f.holders(at.Extents[0]))+len(f.holders(at.Extents[1])) == 0 })
}

func TestASpoolOnTheNodesLastsUntilItIsClosed(t *testing.T) {
	t.Parallel()
	f, data := newFarm(t, "abcabc"), make([]byte, 3<<20)
	rand.NewChaCha8([32]byte{}).Read(data)
	spool := refdb.New(f.Refs, f.Cache, f).NewSpool(t.Context(), f.Store.Packs, f.Repo.ID, trunk)
	spool.Write(data)
	var lease *refdb.Record
	rpctest.Eventually(t, "the spool has a lease", func() bool {
		return slices.ContainsFunc(f.records(), func(r *refdb.Record) bool { lease = r; return r.Kind == refdb.SpoolLease })
	})
	for _, r := range [][2]int64{{0, 1}, {5, 3 << 20}, {32<<10 - 1, 32<<10 + 1}} {
		if got, err := io.ReadAll(spool.Range(r[0], r[1])); err != nil || !bytes.Equal(got, data[r[0]:r[1]]) {
			t.Errorf("the range %v is wrong (%v)", r, err)
		}
		f.scanOnce()
	}
	spool.Close()
	f.scanUntil("the spool goes", func() bool { return len(f.holders(lease.Packs[0])) == 0 })
}

func TestARecordThatCannotBeReadKeepsItsExtents(t *testing.T) {
	t.Parallel()
	f := newFarm(t, "abc")
	k, r := f.pushLarge(), f.Record(trunk)
	cut := refstore.Step{Key: r.Key, Expect: r.Version, Put: r.Encode()[:refdb.HeadBytes]}
	if _, err := f.Refs.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{cut}}); err != nil {
		t.Fatal(err)
	}
	f.Refs.Raise(t.Context(), refstore.Fence{Packs: f.Refs.Advance()})
	if _, err := f.owner.scanShard(t.Context(), f.repairer); err == nil || len(f.holders(k.Extents[0])) != 3 {
		t.Errorf("the scan left copies on %v, and said %v", f.holders(k.Extents[0]), err)
	}
}

func TestAPackIsLostWithAnyOfItsExtentsAndAMergeDoesNotHideThat(t *testing.T) {
	t.Parallel()
	f := newFarm(t, "abc")
	k := f.merge([]line.Pack{f.pushLarge(), f.pushLarge()}, func() {})
	f.nodes.Packs.DeleteOn(t.Context(), 1, k.Extents[0].Name)
	f.expectRepair()

	f.nodes.Packs.Delete(t.Context(), k.Extents[0])
	f.scanUntil("the pack is marked", func() bool { return f.Record(trunk).Line.FirstLost() != nil })
	if !f.merge([]line.Pack{k}, func() {}).Lost {
		t.Error("a merge that shares the lost extent took the mark off")
	}
}

// balance runs the mover until it has nothing to do.
func (f *farm) balance(ctx context.Context) {
	m := newMover(f.owner)
	f.scanUntil("the disks are even", func() bool { return m.pass(ctx, m.scanned.Load()) == 0 && m.bytesToMove.Load() == 0 })
}

type interruptedDisks struct {
	fsck.Disks
	before func()
}

func (d interruptedDisks) Verify(ctx context.Context, id cluster.NodeID, at packstore.Location) error {
	if nodes.Movable(at) {
		d.before()
	}
	return d.Disks.Verify(ctx, id, at)
}

func TestExtentsMoveToNodesThatJoinAndLeaveNoCopyBehind(t *testing.T) {
	t.Parallel()
	f := newFarm(t, "abc")
	packs := []line.Pack{f.pushLarge(), f.pushLarge()}
	f.nodes.Add("abc")
	// The moves come between fsck's reading of the record and its look at the copies.
	disks := interruptedDisks{f.nodes.Packs, sync.OnceFunc(func() { f.balance(t.Context()) })}
	report := fsck.New(f.Store, disks, f).Check(t.Context(), f.Repo, func(fsck.Report) {})
	holders := slices.Concat(f.holders(packs[0].Extents[0]), f.holders(packs[1].Extents[0]))
	if slices.Sort(holders); !slices.Equal(holders, []cluster.NodeID{1, 2, 3, 4, 5, 6}) {
		t.Errorf("the two extents are on %v", holders)
	}
	if !report.OK || report.ShortPacks > 0 {
		t.Errorf("fsck says %+v", report)
	}
}

func TestAMoveThatWasCutShortIsFinished(t *testing.T) {
	t.Parallel()
	f := newFarm(t, "abc")
	extent := f.pushLarge().Extents[0]
	f.nodes.Add("ab")
	f.nodes.Packs.CopyTo(t.Context(), 4, extent)
	f.nodes.Packs.CopyTo(t.Context(), 5, extent)
	listed := refdb.Relocation{Pack: line.Pack{Location: extent}, To: []cluster.NodeID{2, 3, 4, 1}}
	if _, err := f.Store.RefDB.Relocate(t.Context(), f.Record(trunk).Line.Name, listed); err != nil {
		t.Fatal(err)
	}
	f.balance(t.Context())
	if holders := f.holders(extent); !slices.Equal(holders, listed.To[:3]) {
		t.Errorf("the extent is on %v", holders)
	}
	f.expectWhole()
}
