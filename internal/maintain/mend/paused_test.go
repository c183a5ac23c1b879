package mend_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// These tests are of whoever knew a line before it was mended, and acts afterwards.

// pausing is the ref store as seen by a process that stands still before its first swap.
type pausing struct {
	refstore.Store
	pause func()
}

func (s pausing) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	s.pause()
	return s.Store.Swap(ctx, txn)
}

// pausedDuring returns a gateway whose first swap waits for meanwhile.
func (w *world) pausedDuring(meanwhile func()) *pushtest.Cluster {
	return w.Gateway(pausing{w.Refs, sync.OnceFunc(meanwhile)}, w.Packs)
}

// pulled is a trunk whose last commit is a merge as `git pull` makes it, so that mending changes its order.
//
//	pushed   a b c x y m
//	mended   a y b c x m
type pulled struct {
	a, b, c, x, y object.ID
	// packs hold all but a.
	packs []line.Pack
}

func (w *world) pull() (p pulled) {
	p.a = w.tips[trunk]
	p.b, p.y = w.commit(p.a), w.commit(p.a)
	p.c = w.commit(p.b)
	p.x = w.commit(p.c)
	w.push(trunk, p.x)
	w.push(trunk, w.commit(p.y, p.x))
	p.packs = w.Record(trunk).Line.Packs[1:]
	return p
}

// loseForNow loses some packs, and returns the function that brings their copies back.
func (w *world) loseForNow(packs ...line.Pack) (bringBack func()) {
	ctx, copies := w.t.Context(), make([]bytes.Buffer, len(packs))
	for i, k := range packs {
		packstore.ReadBack(ctx, w.Packs, k.Location, func(blocks [][]byte) { copies[i].Write(slices.Concat(blocks...)) })
	}
	w.lose(packs...)
	return func() {
		for i, k := range packs {
			out := w.Packs.Create(ctx, k.Name)
			out.Write(copies[i].Bytes())
			out.Commit()
		}
	}
}

func TestAPushThatIsPausedWhileTrunkIsMendedRestsOnNothingLost(t *testing.T) {
	t.Parallel()
	// Each scene returns the push that is to be paused.
	for name, scene := range map[string]func(*world, pulled) (ref string, tip object.ID, pack []byte){
		"ItTakesANewBase": func(_ *world, p pulled) (string, object.ID, []byte) { return release, p.c, nil },
		// The branch borrows trunk up to y already, so a merge of x asks for no more of it.
		//
		//	pushed   a b c x y m z n
		//	mended   a z y b c x m n
		"ItHasTheBaseAlready": func(w *world, p pulled) (string, object.ID, []byte) {
			w.push(trunk, w.commit(w.commit(p.a), w.tips[trunk]))
			w.push(release, p.y)
			merge := w.commit(p.y, p.x)
			return release, merge, w.client.Pack(merge, p.y, p.x)
		},
		// The child of c would be said to cover position 3.
		"ItIsToTrunkItself": func(w *world, p pulled) (string, object.ID, []byte) {
			merge := w.commit(w.tips[trunk], w.commit(p.c))
			return trunk, merge, w.client.Pack(merge, w.tips[trunk])
		},
		"ItForcesTrunkBack": func(_ *world, p pulled) (string, object.ID, []byte) { return trunk, p.c, nil },
	} {
		t.Run(name, func(t *testing.T) {
			eitherWay(t, "mended", func(w *world, mended bool) {
				ref, tip, pack := scene(w, w.pull())
				paused := w.pausedDuring(func() {
					if mended {
						w.lose(w.Record(trunk).Line.Packs[1:]...)
						w.expectMended()
					}
				})
				paused.Push(ref, tip, pack)
				w.tips[ref] = tip
				w.expectFsckToPass()
				w.expectSound()
			})
		})
	}
}

func TestOneCheckFindsAllThePacksThatComeBackTogether(t *testing.T) {
	t.Parallel()
	eitherWay(t, "onceMended", func(w *world, onceMended bool) {
		w.grow(rand.New(rand.NewPCG(1, 1)), 60)
		if onceMended {
			w.lose(w.Record(trunk).Line.Packs...)
			w.expectMended()
			w.Cluster = w.Gateway(w.Refs, w.Packs)
			w.grow(rand.New(rand.NewPCG(2, 1)), 20)
		}
		for ref := range w.tips {
			l := w.Record(ref).Line
			for _, k := range l.Packs {
				if err := w.Store.RefDB.MarkLost(w.t.Context(), l.Name, k); err != nil {
					w.t.Fatal(err)
				}
			}
		}
		w.expectFsckToPass()
		w.expectSound()
	})
}
