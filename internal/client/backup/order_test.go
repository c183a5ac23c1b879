package backup

import (
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

// reordered is a world whose trunk has b, a and their merge, and then merges c, a child of b. Its backup is of an
// undone future in which a came before b. Side, which is shared, and draft are older than both.
type reordered struct {
	*world
	store           Store
	b, c, all, side object.ID
}

func newReordered(t *testing.T, inSlices bool, inBoth ...func(*reordered)) *reordered {
	w := &reordered{world: newWorld(t), store: folder(t.TempDir())}
	w.grow("main", "main", 1)
	w.grow("side", "side", 1)
	w.share("side")
	w.grow("draft", "draft", 1)
	old, draft := w.Record(full("main")), w.Record(full("draft"))
	a := w.client.Commit(pushtest.Files{"a": "1"}, old.Tip)
	w.b, w.side = w.client.Commit(pushtest.Files{"b": "2"}, old.Tip), w.tip("side")
	w.c = w.client.Commit(pushtest.Files{"c": "3"}, w.b)
	both := w.client.Commit(pushtest.Files{"both": "4"}, a, w.b)
	w.all = w.client.Commit(pushtest.Files{"all": "5"}, both, w.c)
	for _, tip := range []object.ID{a, both, w.all} {
		w.Push(full("main"), tip, w.client.Pack(tip, w.tip("main")))
		if inSlices {
			w.backup(w.store)
		}
	}
	for _, more := range inBoth {
		more(w)
	}
	w.backup(w.store)
	w.rollBack(refstore.Step{Key: draft.Key, Expect: w.Record(full("draft")).Version, Put: draft.Encode()})
	w.rollBack(refstore.Step{Key: old.Key, Expect: w.Record(full("main")).Version, Put: old.Encode()})
	for _, tip := range []object.ID{w.b, both, w.all} {
		w.Push(full("main"), tip, w.client.Pack(tip, w.tip("main")))
	}
	for _, more := range inBoth {
		more(w)
	}
	return w
}

func (w *reordered) pushTopic(parents ...object.ID) {
	tip := w.client.Commit(pushtest.Files{"topic": "6"}, parents...)
	w.Push(full("topic"), tip, w.client.Pack(tip, w.all, w.side))
}

func (w *reordered) loseAll(branch string) (bringBack func()) {
	l := w.Record(full(branch)).Line
	return w.lose(l.Name, l.Packs...)
}

// wantNoHiddenDamage fails if a ref is broken, and nothing is marked as lost. No clone could mend that.
func (w *reordered) wantNoHiddenDamage() {
	w.t.Helper()
	for _, branch := range []string{"main", "side", "draft", "topic"} {
		if r := w.Record(full(branch)); r.Exists() && r.Line.FirstLost() != nil {
			return
		}
	}
	w.t.Errorf("every gap was filled, trunk's in another order, and fsck says %+v", w.fsck().Failures)
}

func (w *reordered) mendTrunkAndThenSide(comesBack bool) {
	w.loseAll("main")
	// Only trunk is listed as lost when the first mend begins.
	var bringBack func()
	w.at(transfer.WritePatches, 0, func() error { bringBack = w.loseAll("side"); return nil })
	w.mend(w.store)
	if comesBack {
		bringBack()
		w.fsck()
	}
	w.mend(w.store)
	w.wantNoHiddenDamage()
}

func TestAMendBreaksNoBranchThatRestsOnTwoLostLines(t *testing.T) {
	for _, comesBack := range []bool{false, true} {
		w := newReordered(t, false)
		w.pushTopic(w.b, w.side)
		w.mendTrunkAndThenSide(comesBack)
	}
}

func TestAMendChecksABranchThatForksWhereASliceEnds(t *testing.T) {
	w := newReordered(t, true)
	w.pushTopic(w.b)
	w.loseAll("main")
	w.mend(w.store)
	w.wantNoHiddenDamage()
}

func TestAMendChecksEveryCommitOfABorrower(t *testing.T) {
	w := newReordered(t, false)
	w.pushTopic(w.all)
	w.pushTopic(w.tip("topic"), w.client.Commit(pushtest.Files{"late": "7"}, w.b))
	w.loseAll("main")
	w.mend(w.store)
	w.wantNoHiddenDamage()
}

func TestAMendChecksTheTipOfALineThatItMakesWhole(t *testing.T) {
	var tip object.ID
	w := newReordered(t, false, func(w *reordered) {
		if tip.IsZero() {
			tip = w.client.Commit(pushtest.Files{"draft": "6"}, w.tip("draft"), w.c)
		}
		w.Push(full("draft"), tip, w.client.Pack(tip, w.all, w.tip("draft")))
	})
	w.loseAll("main")
	w.loseAll("draft")
	w.mend(w.store)
	w.mend(w.store)
	w.wantNoHiddenDamage()
}

func TestAMendKeepsTheOrderForABorrowerWhoseOwnPackComesBack(t *testing.T) {
	for _, inSlices := range []bool{false, true} {
		for _, endSurvives := range []bool{false, true} {
			w := newReordered(t, inSlices)
			w.pushTopic(w.b)
			if endSurvives {
				w.pushTopic(w.tip("topic"), w.all)
			}
			w.loseAll("main")
			topic := w.Record(full("topic")).Line
			bringBack := w.lose(topic.Name, topic.Packs[0])
			w.mend(w.store)
			bringBack()
			w.fsck()
			w.wantNoHiddenDamage()
		}
	}
}
