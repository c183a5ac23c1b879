package maintain

import (
	"slices"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
)

// No repair moves a lost pack that is hidden, or those that follow it.
func TestARemovalWaitsForAHiddenGapOnlyWhileARefRestsOnIt(t *testing.T) {
	const topic, borrower = "refs/heads/topic", "refs/heads/borrower"
	f, ctx := newFarm(t, "abc"), t.Context()
	f.nodes.Add("a")
	f.share(topic)
	f.commit(borrower, f.tips[topic])
	lender, borrowing := f.Record(topic).Line, f.Record(borrower).Line
	if len(borrowing.Bases) != 2 {
		t.Fatalf("the borrower has the bases %v", borrowing.Bases)
	}
	f.remove(topic)
	rpctest.Eventually(t, "every copy is written", func() bool { return f.check().ShortPacks == 0 })
	rpctest.Eventually(t, "a pack is lost", func() bool {
		lost := lender.Packs[0]
		return !slices.ContainsFunc(lost.Nodes, func(id cluster.NodeID) bool { return f.nodes.Packs.DeleteOn(ctx, id, lost.Name) != nil })
	})
	if err := f.Store.RefDB.MarkLost(ctx, lender.Name, lender.Packs[0]); err != nil {
		t.Fatal(err)
	}
	f.hideWhole(lender.Name)

	f.change(1, func(n *cluster.Node) { n.Leaving = true })
	drains := NewDrains(f.Refs, f.Store.RefDB, f.nodes.Packs, f)
	drained := func() bool {
		for id, next := range drains.leaving {
			drains.leaving[id] = beginning{epoch: next.epoch} // look now
		}
		return drains.Drained(ctx, f.State().Nodes[1])
	}
	f.scanUntil("the other packs have moved", func() bool {
		return !slices.ContainsFunc(f.records(), func(r *refdb.Record) bool {
			return slices.ContainsFunc(r.Needed(), func(k line.Pack) bool { return slices.Contains(k.Nodes, 1) })
		})
	})
	if first, second := drained(), drained(); first || second {
		t.Fatal("the node is drained, though it has a pack that a ref rests on")
	}
	f.remove(borrower)
	if drained() {
		t.Fatal("the node is drained, though that ref can be restored")
	}
	f.hideWhole(borrowing.Name)
	if !drained() {
		t.Error("the removal waits for packs that nothing needs")
	}
}

func (f *farm) hideWhole(name line.Name) {
	f.t.Helper()
	db := f.Store.RefDB
	r, err := db.Line(f.t.Context(), f.Repo.ID, name)
	if err == nil {
		_, err = db.Hide(f.t.Context(), r, nil, db.Grace())
	}
	if err != nil {
		f.t.Fatal(err)
	}
}
