package mend_test

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
	"unicode/utf8"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/maintain/mend"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/test/knownbug"
)

// mendPinsFrom does as the command does once the refs are mended.
func (w *world) mendPinsFrom(clone []object.ID) (failure error) {
	ctx, mender := w.t.Context(), w.mender()
	for after, more := "", true; more; {
		pins, next, err := mender.DamagedPins(ctx, w.Repo, after)
		if !utf8.ValidString(next) {
			w.t.Errorf("the next page, %q, would not survive JSON", next)
		}
		for _, r := range pins {
			err = errors.Join(err, w.salvageFrom(mender, r.Line.Name, clone))
		}
		failure, after, more = errors.Join(failure, err), next, next != ""
	}
	return errors.Join(failure, mender.WriteOff(ctx, w.Repo))
}

func (w *world) restorable(ref string) (pins []*refdb.Record) {
	for pin, err := range w.Store.RefDB.Pins(w.t.Context(), w.Repo.ID, ref) {
		if err != nil {
			w.t.Fatal(err)
		} else if pin.Discarded {
			pins = append(pins, pin)
		}
	}
	return pins
}

func (w *world) restore(ref string) {
	w.t.Helper()
	if err := w.Gateway(w.Refs, w.Packs).Try(ref, w.tips[ref], nil); err != nil {
		w.t.Fatalf("the restore of %s fails: %v", ref, err)
	}
}

func TestAMendFromACloneLetsADeletedBranchBeRestored(t *testing.T) {
	eitherWay(t, "forced", func(w *world, forced bool) {
		w.SetGrace(time.Hour)
		w.push(topic, w.commit(w.tips[trunk]))
		clone := []object.ID{w.tips[topic]}
		w.push(topic, w.commit(w.tips[topic]))
		w.lose(w.Record(topic).Line.Packs[0])
		var left object.ID
		if forced {
			left = w.tips[trunk]
		}
		w.Push(topic, left, nil)
		before := w.restorable(topic)[0]
		time.Sleep(time.Minute)

		if err := w.mendPinsFrom([]object.ID{w.tips[trunk]}); !errors.Is(err, mend.ErrCannot) {
			w.t.Errorf("a clone that lacks the commit gave %v", err)
		}
		if err := w.mendPinsFrom(clone); err != nil {
			w.t.Fatal(err)
		}
		if after := w.restorable(topic); len(after) != 1 || !after[0].Time.Equal(before.Time) || w.Record(topic).Tip != left {
			w.t.Errorf("the mend moved the ref, or changed what can be undone, or until when: %+v", after)
		}
		w.restore(topic)
		w.expectSound()
	})
}

func TestEveryDeletedBranchCanBeRestoredAfterAMendFromAFullClone(t *testing.T) {
	forSeeds(t, 6, nil, func(w *world, seed uint64) {
		w.SetGrace(time.Hour)
		random := rand.New(rand.NewPCG(seed, 0))
		w.grow(random, 30)
		w.push(topic, w.commit(w.tips[trunk]))
		var lost []line.Pack
		var deleted []string
		for _, ref := range slices.Sorted(maps.Keys(w.tips)) {
			for _, k := range w.Record(ref).Line.Packs {
				if random.IntN(4) == 0 || ref == topic {
					lost = append(lost, k)
				}
			}
			if ref != trunk && random.IntN(2) == 0 {
				deleted = append(deleted, ref)
			}
		}
		w.lose(lost...)
		for _, ref := range deleted {
			w.Push(ref, object.ID{}, nil)
		}
		if err := errors.Join(w.mend(), w.mendPinsFrom(nil)); err != nil {
			w.t.Fatal(err)
		}
		for _, ref := range deleted {
			w.restore(ref)
		}
		w.expectSound()
	})
}

func TestAMendFromACloneLetsAForcedTrunkBeRestored(t *testing.T) {
	eitherWay(t, "with a borrower", func(w *world, borrowed bool) {
		w.SetGrace(time.Hour)
		first := w.tips[trunk]
		w.push(trunk, w.commit(first))
		clone := []object.ID{w.tips[trunk]}
		w.push(trunk, w.commit(w.tips[trunk]))
		if borrowed {
			w.push(topic, w.commit(clone[0]))
		}
		w.lose(w.Record(trunk).Line.Packs[1])
		w.Push(trunk, first, nil)
		if err := errors.Join(w.mendFrom(clone), w.mendPinsFrom(clone)); err != nil {
			w.t.Fatal(err)
		}
		w.restore(trunk)
		w.expectSound()
	})
}

// The redundancy check and a node's removal both wait for the packs that a record needs.
func TestAfterAMendNothingWaitsForTheLostPackOfADeletedBranch(t *testing.T) {
	knownbug.Expect(t, "lost-undo-holds-up-the-cluster", "the lost pack is still awaited")
	w := newWorld(t)
	w.SetGrace(time.Hour)
	w.push(topic, w.commit(w.tips[trunk]))
	w.lose(w.Record(topic).Line.Packs[0])
	w.Push(topic, object.ID{}, nil)
	if err := w.mendPinsFrom([]object.ID{w.tips[trunk]}); !errors.Is(err, mend.ErrCannot) {
		t.Fatalf("a clone that lacks the commit gave %v", err)
	}
	pins := w.restorable(topic)
	if len(pins) != 1 || pins[0].Tip != w.tips[topic] {
		t.Fatalf("the branch was given up, though its pack may come back: %+v", pins)
	}
	if slices.ContainsFunc(pins[0].Needed(), func(k line.Pack) bool { return k.Lost }) {
		t.Error("the lost pack is still awaited")
	}
}

func TestOnlyTheDeletedBranchesThatAreNotMendedAreWarnedOf(t *testing.T) {
	eitherWay(t, "the borrower is deleted too", func(w *world, deleted bool) {
		w.SetGrace(time.Hour)
		w.push(topic, w.commit(w.tips[trunk]))
		w.share(topic)
		w.pushOnto(develop, w.commit(w.tips[topic]), w.tips[topic])
		w.lose(w.Record(topic).Line.Packs[0])
		w.Push(topic, object.ID{}, nil)
		var want, got []string
		if deleted {
			w.Push(develop, object.ID{}, nil)
			want = []string{develop}
		}
		if err := errors.Join(w.mend(), w.salvageFrom(w.mender(), w.restorable(topic)[0].Line.Name, nil)); err != nil {
			w.t.Fatal(err)
		}
		for _, warning := range w.check().Warnings {
			got = append(got, warning.Ref)
		}
		if !slices.Equal(slices.Compact(got), want) {
			w.t.Errorf("fsck warns of %v, and should of %v", got, want)
		}
		w.restore(topic)
	})
}
