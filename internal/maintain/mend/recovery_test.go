package mend_test

import (
	"bytes"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/maintain/mend"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// setBack has a recovery undo all that has happened to one record since.
func (w *world) setBack(to *refdb.Record) {
	w.Recover(refstore.Entry{Key: to.Key, Value: to.Encode()})
	w.tips[to.Ref()] = to.Tip
}

// One disaster takes a pack of trunk, and also trunk's last push, which a branch has borrowed.
func TestABranchThatARecoveryHasSeveredStopsNoMend(t *testing.T) {
	t.Parallel()
	eitherWay(t, "its own pack is lost", func(w *world, ownLost bool) {
		w.push(trunk, w.commit(w.tips[trunk]))
		w.push(topic, w.commit(w.tips[trunk]))
		w.share(topic)
		w.pushOnto(develop, w.commit(w.tips[topic]), w.tips[topic])
		w.push(trunk, w.commit(w.tips[trunk]))
		kept := w.Record(trunk)
		w.push(trunk, w.commit(w.tips[trunk]))
		w.push(topic, w.commit(w.tips[topic], w.tips[trunk]))
		w.setBack(kept)

		w.lose(kept.Line.Packs[1])
		if ownLost {
			w.lose(w.Record(topic).Line.Packs[1])
		}
		w.Push(topic, object.ID{}, nil)
		delete(w.tips, topic)
		w.expectMended()
	})
}

// A branch is made at p while trunk is in its mended order. A recovery then undoes the mend, and the packs come back.
//
//	pushed   a y p r m
//	mended   a p r y m
func TestNoPushRestsOnTheOrderOfAMendThatARecoveryHasUndone(t *testing.T) {
	t.Parallel()
	eitherWay(t, "the packs are still marked as lost", func(w *world, marked bool) {
		ctx, a := w.t.Context(), w.tips[trunk]
		p, y := w.commit(a), w.commit(a)
		w.push(trunk, y)
		w.push(trunk, w.commit(w.commit(p), y))
		earlier := w.Record(trunk)
		name, run := earlier.Line.Name, earlier.Line.Packs[1:]
		for _, k := range run {
			if err := w.Store.RefDB.MarkLost(ctx, name, k); err != nil {
				w.t.Fatal(err)
			}
		}
		if marked {
			earlier = w.Record(trunk)
		}
		clone := w.client.PackOf(w.client.Reachable(w.tips[trunk])...)
		mendTrunk := func() {
			if _, err := mend.New(w.Store, w.t.TempDir()).Mend(ctx, w.Repo, name, bytes.NewReader(clone)); err != nil {
				w.t.Fatal(err)
			}
		}
		mendTrunk()
		w.pushOnto(topic, w.commit(p), p)
		w.share(topic)
		w.setBack(earlier)

		if w.check(); w.Record(trunk).Line.FirstLost() != nil {
			mendTrunk()
		}
		w.push(topic, w.commit(w.tips[topic]))
		w.Check(w.client, topic)
	})
}
