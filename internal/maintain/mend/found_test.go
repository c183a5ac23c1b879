package mend_test

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

// These tests are of a lost pack that comes back, and on which rest roots that the mending of another line passed over.

// Staging begins at develop's tip, and moves on to trunk, which has copied that. Trunk does not borrow from develop.
//
//	develop as pushed   d1 d2 y m     staging's commit covers develop up to 2
//	as mended           y d1 d2 m
func TestAPackThatComesBackIsCheckedAgainstTheOtherBasesOfItsBorrowers(t *testing.T) {
	t.Parallel()
	eitherWay(t, "foundLate", func(w *world, foundLate bool) {
		a, d2 := w.stageDevelop()
		w.push(trunk, w.commit(w.commit(a), d2))
		w.push(staging, w.commit(w.tips[trunk]))
		w.push(develop, w.commit(w.commit(a), d2))

		bringBack := w.loseForNow(w.Record(trunk).Line.Packs[1:]...)
		if !foundLate {
			bringBack()
			w.expectFsckToPass()
		}
		w.lose(w.Record(develop).Line.Packs...)
		if err := w.mendThrough(w.Gateway(w.Refs, w.Packs), develop, w.tips[develop]); err != nil {
			w.t.Fatal(err)
		}
		if foundLate {
			bringBack()
		}
		w.check()
		if !w.expectClosedFetch(w.Gateway(w.Refs, w.Packs), develop, staging) {
			w.t.Error("whoever has staging cannot fetch develop")
		}

		// Trunk does not wait for staging, and that takes the guide's way out.
		w.Cluster = w.Gateway(w.Refs, w.Packs)
		w.push(trunk, w.commit(w.tips[trunk]))
		if report := w.check(); report.OK == foundLate {
			w.t.Errorf("fsck says %+v", report)
		}
		w.Push(staging, object.ID{}, nil)
		w.pushOnto(staging, w.tips[staging], a)
		w.expectFsckToPass()
		w.expectSound()
	})
}

// Topic has lost its first pack, and begins at x.
//
//	pushed   a b c x y m     topic's second commit covers trunk up to 4
//	mended   a y b c x m     from a clone that lacks topic
func TestNoMarkComesOffUncheckedWhileABaseIsBeingMended(t *testing.T) {
	t.Parallel()
	find := func(w *world, gateway *pushtest.Cluster) {
		l := w.Record(topic).Line
		gateway.Store.NoteReadBack(w.t.Context(), l.Name, l.Packs[0], nil)
	}
	for name, race := range map[string]func(w *world, mend func(*pushtest.Cluster), before *refdb.Record){
		"TheMendIsPaused": func(w *world, mend func(*pushtest.Cluster), _ *refdb.Record) {
			mend(w.pausedDuring(func() { find(w, w.Gateway(w.Refs, w.Packs)) }))
		},
		"TheFinderIsPaused": func(w *world, mend func(*pushtest.Cluster), _ *refdb.Record) {
			find(w, w.pausedDuring(func() { mend(w.Gateway(w.Refs, w.Packs)) }))
		},
		"ACompactionNeverSawTheMark": func(w *world, mend func(*pushtest.Cluster), before *refdb.Record) {
			mend(w.Gateway(w.Refs, w.Packs))
			if _, err := w.Store.Compact(w.t.Context(), before.Line.Name, before.Line.Packs, w.Packs); err != nil {
				w.t.Fatal(err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			eitherWay(t, "mended", func(w *world, mended bool) {
				p := w.pull()
				w.pushOnto(topic, w.commit(p.x), p.x)
				w.push(topic, w.commit(w.tips[topic]))
				before := w.Record(topic)
				bringBack := w.loseForNow(before.Line.Packs[0])
				bringTrunkBack := w.loseForNow(p.packs...)
				bringBack()
				race(w, func(gateway *pushtest.Cluster) {
					if !mended {
						bringTrunkBack()
						w.expectFsckToPass()
						return
					}
					err := w.mendThrough(gateway, trunk, w.tips[trunk])
					if errors.Is(err, refdb.ErrOutdated) {
						err = w.mendThrough(w.Gateway(w.Refs, w.Packs), trunk, w.tips[trunk])
					}
					if err != nil {
						w.t.Fatal(err)
					}
				}, before)
				w.check()
				if !w.expectClosedFetch(w.Gateway(w.Refs, w.Packs), trunk, topic) {
					w.t.Error("whoever has the branch cannot fetch trunk")
				}
			})
		})
	}
}

// Each finder interrupts any mend of trunk, and must not trip up the others by that.
func TestOneCheckFindsAllThePacksThatComeBackTogether(t *testing.T) {
	t.Parallel()
	eitherWay(t, "onceMended", func(w *world, onceMended bool) {
		w.grow(rand.New(rand.NewPCG(1, 1)), 60)
		if onceMended {
			w.lose(w.Record(trunk).Line.Packs...)
			w.expectMendedInPlace()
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

// As in the first of these tests, but staging has no commit of its own, and so no pack that the mark could move to.
func TestAPackThatComesBackWaitsForNoBorrowerThatHasBeenDeleted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		a, d2 := w.stageDevelop()
		w.push(trunk, w.commit(w.commit(a), d2))
		w.push(staging, w.tips[trunk])
		w.push(develop, w.commit(w.commit(a), d2))

		bringBack := w.loseForNow(w.Record(trunk).Line.Packs[1:]...)
		w.lose(w.Record(develop).Line.Packs...)
		if err := w.mendThrough(w.Gateway(w.Refs, w.Packs), develop, w.tips[develop]); err != nil {
			t.Fatal(err)
		}
		bringBack()
		if report := w.check(); report.OK || !strings.Contains(report.Failures[0].Message, staging+": it does not fit") {
			t.Fatalf("fsck says %+v", report)
		}

		w.Push(staging, object.ID{}, nil)
		w.expectFsckToPass()
		w.Cluster = w.Gateway(w.Refs, w.Packs)
		w.pushOnto(staging, w.tips[staging], a)
		w.push(trunk, w.commit(w.tips[trunk]))
		w.expectSound()
		w.expectClosedFetch(w.Gateway(w.Refs, w.Packs), develop, staging)
	})
}

// stageDevelop gives develop two commits on trunk's tip, and begins staging at the second.
func (w *world) stageDevelop() (a, d2 object.ID) {
	a = w.tips[trunk]
	d2 = w.commit(w.commit(a))
	w.push(develop, d2)
	w.share(develop)
	w.pushOnto(staging, d2, d2)
	return a, d2
}
