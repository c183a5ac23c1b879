package mend_test

import (
	"testing"
	"testing/synctest"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/maintain/migrate"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

// These tests are of what a mend left before format 3, when it could put a line in another order.

// overwrite stores a ref's record as it is given.
func (w *world) overwrite(r *refdb.Record) {
	step := refstore.Step{Key: r.Key, Expect: w.Record(r.Ref()).Version, Put: r.Encode()}
	if _, err := w.Refs.Swap(w.t.Context(), refstore.Txn{Steps: []refstore.Step{step}}); err != nil {
		w.t.Fatal(err)
	}
	w.Cluster = w.Gateway(w.Refs, w.Packs)
}

// renumber gives all that trunk has gained since an earlier record the order of one push, as such a mend did.
func (w *world) renumber(since *refdb.Record) {
	w.overwrite(since)
	mended := *w.Push(trunk, w.tips[trunk], w.client.Pack(w.tips[trunk], since.Tip))
	mended.Line = new(*mended.Line)
	mended.Line.Renumbered = mended.Line.Len()
	w.overwrite(&mended)
}

// migrate runs the step twice, as after a crash, and returns the refs that it wrote to.
func (w *world) migrate() (written []string) {
	before := map[string]refstore.Version{}
	for ref := range w.tips {
		before[ref] = w.Record(ref).Version
	}
	for range 2 {
		if err := migrate.SettleDoubts(w.t.Context(), w.Gateway(w.Refs, w.Packs).Store, w.Repo); err != nil {
			w.t.Fatal(err)
		}
	}
	for ref, version := range before {
		if w.Record(ref).Version != version {
			written = append(written, ref)
		}
	}
	w.Cluster = w.Gateway(w.Refs, w.Packs)
	return written
}

// Topic has lost its first pack, and trunk was mended from a clone that lacked topic. Its second commit survives, and
// like the branch on top of it goes by the old order. If topic begins at y, that commit uses a blob of b.
//
//	pushed   a b c y x m z n
//	mended   a z y b c x m n
func TestABranchThatGoesByTheOldOrderIsServedRightlyOnceMigrated(t *testing.T) {
	t.Parallel()
	const child = "refs/heads/child"
	for _, at := range []string{"a", "c", "x", "y"} {
		eitherWay(t, at+",found", func(w *world, found bool) {
			first, lent := w.Record(trunk), pushtest.Files{"lent": "text"}
			a := first.Tip
			c := w.commit(w.client.Commit(lent, a))
			x, y := w.commit(c), w.commit(a)
			w.push(trunk, c)
			w.push(trunk, w.commit(y, x))
			w.push(trunk, w.commit(w.commit(a), w.tips[trunk]))
			fork := map[string]object.ID{"a": a, "c": c, "x": x, "y": y}[at]
			w.pushOnto(topic, w.commit(fork), fork)
			w.pushOnto(topic, w.client.Commit(lent, w.tips[topic]), w.tips[topic], c)
			w.share(topic)
			w.pushOnto(child, w.commit(w.tips[topic]), w.tips[topic])
			w.pushOnto("refs/tags/v1", w.tips[topic], w.tips[topic])
			bringBack := w.loseForNow(w.Record(topic).Line.Packs[0])
			w.renumber(first)

			w.migrate()
			if found {
				bringBack()
				w.expectFsckToPass()
			}
			for ref := range w.tips {
				if !w.expectClosedFetch(w.Gateway(w.Refs, w.Packs), trunk, ref) {
					w.t.Errorf("whoever has %s cannot fetch trunk", ref)
				}
				if served := w.expectClosedFetch(w.Gateway(w.Refs, w.Packs), ref, ""); found && !served {
					w.t.Errorf("%s cannot be fetched, though the pack is back", ref)
				}
				w.expectClosedClones(w.Gateway(w.Refs, w.Packs), ref)
			}
			w.expectMended()
			w.Cluster = w.Gateway(w.Refs, w.Packs)
			w.push(topic, w.commit(w.tips[topic], w.tips[trunk]))
			w.expectUsable(0)
			w.expectFsckToPass()
			w.expectSound()
		})
	}
}

func TestTheMigrationWritesNothingWhereNoPackIsLost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		first, p := w.Record(trunk), w.pull()
		w.renumber(first)
		w.pushOnto(topic, w.commit(p.c), p.c)
		if written := w.migrate(); written != nil {
			t.Errorf("it wrote to %v", written)
		}
		w.expectSound()
	})
}
