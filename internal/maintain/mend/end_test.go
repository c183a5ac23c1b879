package mend_test

import (
	cryptorand "crypto/rand"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/maintain/mend"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

// These tests are of lines that have been cut, and so have no tip.

// cutAt does to a line that has lost its ref what a worker does once its grace period is over.
func (w *world) cutAt(name line.Name, last object.ID) {
	ctx, db := w.t.Context(), w.Store.RefDB
	r, err := db.Line(ctx, w.Repo.ID, name)
	if err != nil {
		w.t.Fatal(err)
	}
	root, _, err := objectdb.Scope{w.Store.NewReader(w.Repo).Open(r.Line).Whole()}.FindRoot(ctx, last)
	if err == nil {
		r, err = db.Hide(ctx, r, root.Needs, db.Grace())
	}
	if err == nil {
		_, err = db.Cut(ctx, r)
	}
	if err != nil {
		w.t.Fatal(err)
	}
}

// The line has no tip any more, and its borrower has lost the commit that said where it forked.
func TestALineThatWasCutIsMendedThoughItsBorrowersAreLostToo(t *testing.T) {
	t.Parallel()
	eitherWay(t, "trunk was forced", func(w *world, forced bool) {
		lender, borrower := develop, topic
		if forced {
			lender, borrower = trunk, trunk
		}
		early := w.commit(w.tips[trunk])
		fork := w.commit(w.commit(early))
		w.push(lender, w.commit(fork))
		w.share(lender)
		former := w.Record(lender).Line
		w.pushOnto(release, w.commit(early), early)
		w.pushOnto(borrower, w.commit(fork), fork)
		w.push(borrower, w.commit(w.commit(early), w.tips[borrower])) // as `git pull` merges
		if !forced {
			w.Push(lender, object.ID{}, nil)
			delete(w.tips, lender)
		}
		w.cutAt(former.Name, fork)

		w.lose(slices.Concat(former.Packs, w.Record(borrower).Line.Packs, w.Record(release).Line.Packs)...)
		w.expectMended()
	})
}

// loseTwoBorrowers leaves a line of which only release's history tells whether it ended with b or with x.
//
//	develop   a b       deleted, and cut after b
//	topic     x m       m merges b into x, whose parent is a
//	release   r s       r is a child of b, and only s survives
func (w *world) loseTwoBorrowers() (bringBackRelease func()) {
	a, noise := w.commit(w.tips[trunk]), make([]byte, 100<<10) // so that a fetch looks hard for a way to leave x out
	_, _ = cryptorand.Read(noise)
	b, x := w.commit(a), w.client.Commit(pushtest.Files{"noise": string(noise)}, a)
	w.push(develop, b)
	w.push(develop, w.commit(b))
	w.share(develop)
	l := w.Record(develop).Line
	w.pushOnto(topic, w.commit(x, b), b)
	w.pushOnto(release, w.commit(b), b)
	w.push(release, w.commit(w.tips[release]))
	w.Push(develop, object.ID{}, nil)
	delete(w.tips, develop)
	w.cutAt(l.Name, b)

	bringBackRelease = w.loseForNow(w.Record(release).Line.Packs[0])
	w.lose(slices.Concat(l.Packs, w.Record(topic).Line.Packs)...)
	return bringBackRelease
}

// Nothing that a clone of topic has says which of its commits were the line's.
func TestARefIsSalvagedRatherThanTheEndOfALineGuessed(t *testing.T) {
	t.Parallel()
	eitherWay(t, "the other borrower's pack comes back", func(w *world, back bool) {
		bringBack := w.loseTwoBorrowers()
		if err := w.mendFrom([]object.ID{w.tips[topic]}); !errors.Is(err, mend.ErrCannot) {
			w.t.Fatalf("a clone that lacks release gave %v", err)
		}
		if !w.expectClosedFetch(w.Gateway(w.Refs, w.Packs), topic, release) {
			w.t.Error("whoever has release cannot fetch topic")
		}
		if back {
			bringBack()
			l := w.Record(release).Line
			if _, err := w.Store.NoteReadBack(w.t.Context(), l.Name, l.Packs[0], nil); err != nil {
				w.t.Fatal(err)
			}
			w.expectClosedFetch(w.Gateway(w.Refs, w.Packs), release, "")
			if err := w.mendFrom([]object.ID{w.tips[topic]}); err != nil {
				w.t.Fatal(err)
			}
		}
		w.expectMended()
		if !w.expectClosedFetch(w.Gateway(w.Refs, w.Packs), release, "") {
			w.t.Error("release cannot be fetched")
		}
	})
}

// loseAForcedTrunk has trunk forced back and its old line cut, and then loses packs of that and of most of its borrowers.
func (w *world) loseAForcedTrunk(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	w.grow(random, 14)
	w.push(trunk, w.commit(w.tips[trunk]))
	former := w.Record(trunk).Line
	w.push(trunk, w.published[1+random.IntN(len(w.published)-1)])
	w.grow(random, 8)
	var kept line.Position
	var lost []line.Pack
	for _, ref := range slices.Sorted(maps.Keys(w.tips)) {
		l := w.Record(ref).Line
		base, _ := l.Base(former.ID)
		kept = max(kept, base.Position)
		if seed%2 == 0 {
			lost = append(lost, l.Packs...)
		} else if len(l.Packs) > 0 && random.IntN(4) > 0 {
			lost = append(lost, l.Packs[0])
		}
	}
	last, err := w.Store.NewReader(w.Repo).Open(former).Root(w.t.Context(), kept)
	if err != nil {
		w.t.Fatal(err)
	}
	w.cutAt(former.Name, last.ID)
	for _, k := range former.Packs {
		if seed%3 > 0 || random.IntN(3) > 0 || k.Last >= kept {
			lost = append(lost, k)
		}
	}
	w.lose(lost...)
}

func TestACompleteCloneMendsAnyLineThatWasCut(t *testing.T) {
	t.Parallel()
	forSeeds(t, 0, []uint64{3, 8, 11, 16, 25, 56, 112, 145, 172, 195, 364, 470, 584}, func(w *world, seed uint64) {
		w.loseAForcedTrunk(seed)
		w.expectMended()
		w.expectUsable(seed)
	})
}
