package mend_test

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/maintain/mend"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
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

// Develop borrows topic as far as y. A recovery makes topic private again, so its mend takes no notice of develop.
//
//	pushed   y p r m
//	mended   p r y m
func TestNoPushRestsOnASeveredLineWhoseBaseHasSinceBeenMended(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const beside = "refs/heads/beside"
		w := newWorld(t)
		large := make([]byte, 2<<20) // too much to copy
		rand.NewChaCha8([32]byte{}).Read(large)
		a := w.tips[trunk]
		y := w.client.Commit(pushtest.Files{"large": string(large)}, a)
		w.push(topic, y)
		w.push(topic, w.commit(w.commit(w.commit(a)), y))
		kept, severed := w.Record(topic), w.commit(y)
		w.pushOnto(develop, severed, y)
		w.share(develop)
		w.setBack(kept)

		w.lose(kept.Line.Packs...)
		clone := bytes.NewReader(w.client.PackOf(w.client.Reachable(kept.Tip)...))
		if err := mend.New(w.Store, t.TempDir()).Salvage(t.Context(), w.Repo, kept.Line.Name, clone); err != nil {
			t.Fatal(err)
		}
		w.pushOnto(beside, w.commit(kept.Tip), kept.Tip)
		w.Check(w.client, beside)
		if w.try(develop, w.commit(severed)) == nil {
			w.Check(w.client, develop)
		}
		w.Push(develop, object.ID{}, nil)
		w.pushOnto(develop, severed, y)
		w.expectSound()
	})
}

func TestFsckCallsEveryBranchSeveredThatIsThoughItsBaseHasALostPack(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.push(trunk, w.commit(w.tips[trunk]))
	kept := w.Record(trunk)
	w.push(topic, w.commit(kept.Tip))
	w.share(topic)
	w.push(trunk, w.commit(kept.Tip))
	w.pushOnto(develop, w.commit(w.tips[topic], w.tips[trunk]), w.tips[topic], w.tips[trunk])
	w.setBack(kept)
	w.lose(w.Record(topic).Line.Packs...)

	failures := w.check().Failures
	for _, failure := range failures {
		if failure.Ref == develop && strings.Contains(failure.Message, "too short") {
			return
		}
	}
	t.Errorf("fsck says: %v", failures)
}

func TestABranchIsMendedFromACloneWhileAnotherIsSevered(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		kept := w.Record(trunk)
		w.push(topic, w.commit(w.commit(kept.Tip)))
		w.push(trunk, w.commit(kept.Tip))
		w.push(develop, w.commit(w.tips[trunk]))
		w.share(develop)
		w.setBack(kept)
		w.lose(w.Record(topic).Line.Packs...)

		if err := w.salvageFrom(mend.New(w.Store, t.TempDir()), w.Record(topic).Line.Name, nil); err != nil {
			t.Fatal(err)
		}
		w.Push(develop, object.ID{}, nil)
		delete(w.tips, develop)
		w.expectSound()
	})
}

func TestABranchIsMendedFromACloneWhileTrunkIsSevered(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		large := make([]byte, 2<<20) // too much to copy
		rand.NewChaCha8([32]byte{}).Read(large)
		w.push(topic, w.commit(w.commit(w.tips[trunk])))
		w.push(develop, w.commit(w.tips[trunk]))
		kept := w.Record(develop)
		w.push(develop, w.client.Commit(pushtest.Files{"large": string(large)}, kept.Tip))
		w.share(develop)
		w.push(trunk, w.commit(w.tips[trunk])) // It is forced next, since only a new line can outrank its lender.
		w.pushOnto(trunk, w.commit(w.tips[develop]), w.tips[develop])
		w.setBack(kept)
		w.lose(w.Record(topic).Line.Packs...)
		if failures := w.check().Failures; len(failures) != 2 {
			t.Fatalf("fsck says: %v", failures)
		}

		if err := w.salvageFrom(w.mender(), w.Record(topic).Line.Name, nil); err != nil {
			t.Fatal(err)
		}
		w.Check(w.client, topic)
		if failures := w.check().Failures; len(failures) != 1 || failures[0].Ref != trunk {
			t.Errorf("fsck says: %v", failures)
		}
	})
}
