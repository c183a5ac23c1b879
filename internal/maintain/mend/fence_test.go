package mend_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/maintain/mend"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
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
//	mended   a y b c x m     unless some ref is known to rest on b, c or x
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

// mendThrough mends one gap of a ref, from a clone that has only what some commits reach.
func (w *world) mendThrough(gateway *pushtest.Cluster, ref string, clone ...object.ID) error {
	upload := bytes.NewReader(w.client.PackOf(w.client.Reachable(clone...)...))
	_, err := mend.New(gateway.Store, w.t.TempDir()).Mend(w.t.Context(), w.Repo, w.Record(ref).Line.Name, upload)
	return err
}

func TestAPushThatIsPausedWhileTrunkIsMendedGoesByTheNewOrder(t *testing.T) {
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
						w.expectMendedInPlace()
					}
				})
				paused.Push(ref, tip, pack)
				w.tips[ref] = tip
				w.expectSound()
				w.expectFsckToPass()
			})
		})
	}
}

func TestNoPushSlipsInBetweenTheScanAndTheSwapOfAMend(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		p := w.pull()
		scanned, pushed, mended := make(chan struct{}), make(chan struct{}), make(chan error)
		err := w.pausedDuring(func() {
			w.lose(p.packs...)
			mender := w.pausedDuring(func() {
				close(scanned)
				<-pushed
			})
			go func() { mended <- w.mendThrough(mender, trunk, w.tips[trunk]) }()
			<-scanned
		}).Try(release, p.c, nil)
		close(pushed)
		if !errors.Is(err, line.ErrLost) {
			t.Errorf("the push gave %v", err)
		}
		if err := <-mended; err != nil {
			t.Fatal(err)
		}
		w.expectSound()
	})
}

func TestAMendGivesWayIfItsPacksWereFoundMeanwhile(t *testing.T) {
	t.Parallel()
	eitherWay(t, "lostAgain", func(w *world, lostAgain bool) {
		p := w.pull()
		bringBack := w.loseForNow(p.packs...)
		slow := w.pausedDuring(func() {
			bringBack()
			w.expectFsckToPass()
			w.Gateway(w.Refs, w.Packs).Push(release, p.c, nil)
			w.tips[release] = p.c
			if lostAgain {
				w.lose(p.packs...)
			}
		})
		if err := w.mendThrough(slow, trunk, w.tips[trunk]); !errors.Is(err, refdb.ErrOutdated) {
			w.t.Errorf("the mend gave %v", err)
		}
		w.expectMendedInPlace()
	})
}

// A gateway has a copy of trunk from before the mend, and can still read the old packs. The branch is newer.
func TestNoReaderMixesTheOldOrderWithTheNew(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		p := w.pull()
		old, bringBack := w.Record(trunk), w.loseForNow(p.packs...)
		w.expectMendedInPlace()
		w.Gateway(w.Refs, w.Packs).Push(release, p.y, nil)
		bringBack()

		reader := w.Store.NewReader(w.Repo)
		reader.Open(old.Line)
		err := reader.Replan(2, func() error {
			_, err := reader.TipRoot(t.Context(), w.Record(release))
			return err
		}, nil)
		if err != nil {
			t.Error(err)
		}
	})
}

// Topic's last commit rests on two lost packs, so the mend of either passes over it while the other is marked. One is
// develop's, whose clone lacks topic. The other is release's, which topic has merged, or else topic's own.
//
//	develop as pushed   y p m z n     topic has merged p
//	as mended           z y p m n
func TestTwoMendsAtOnceDoNotBothPassOverARoot(t *testing.T) {
	t.Parallel()
	for _, other := range []string{release, topic} {
		t.Run(other, func(t *testing.T) {
			eitherWay(t, "develop's is the slow one", func(w *world, developIsSlow bool) {
				a := w.tips[trunk]
				y, p, side := w.commit(a), w.commit(a), w.commit(a)
				w.push(develop, y)
				w.push(develop, w.commit(y, p))
				w.share(develop)
				w.push(other, side)
				if other == release {
					w.share(release)
				} else {
					side = w.commit(side)
					w.push(topic, side)
				}
				w.pushOnto(topic, w.commit(side, p), side, p)
				w.push(develop, w.commit(w.commit(a), w.tips[develop]))
				lost := w.Record(other).Line
				w.lose(slices.Concat(w.Record(develop).Line.Packs, lost.Packs[:1])...)
				if err := w.Store.RefDB.MarkLost(w.t.Context(), lost.Name, lost.Packs[0]); err != nil {
					w.t.Fatal(err)
				}

				try := func(gateway *pushtest.Cluster, ref string) {
					err := w.mendThrough(gateway, ref, w.tips[ref])
					if err != nil && !errors.Is(err, refdb.ErrOutdated) && !errors.Is(err, mend.ErrCannot) {
						w.t.Fatal(err)
					}
				}
				slow, quick := other, develop
				if developIsSlow {
					slow, quick = develop, other
				}
				try(w.Gateway(&dropping{w.Refs, func() { try(w.Gateway(w.Refs, w.Packs), quick) }}, w.Packs), slow)
				w.expectClosedFetch(w.Gateway(w.Refs, w.Packs), topic, "")
				w.expectMended()
			})
		})
	}
}

// dropping is a ref store whose first swap gets no answer, and is not applied. Its sender then builds it again.
type dropping struct {
	refstore.Store
	meanwhile func()
}

func (s *dropping) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	if s.meanwhile == nil {
		return s.Store.Swap(ctx, txn)
	}
	s.meanwhile()
	s.meanwhile = nil
	return 0, refstore.ErrUnknown
}
