package mend_test

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/maintain/mend"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/store/packstore"
)

// answering is pack nodes that all give one answer about every pack.
type answering struct{ err error }

func (d answering) Verify(context.Context, cluster.NodeID, packstore.Location) error { return d.err }

// archiveInPacks gives topic a log that has three packs, and returns its archive.
func (w *world) archiveInPacks() (archive *refdb.Record) {
	ctx, db := w.t.Context(), w.Store.RefDB
	w.Repo.LogRetention = 8 * time.Hour
	tips := []object.ID{w.commit(w.tips[trunk]), w.tips[trunk]}
	w.push(trunk, tips[0])
	for archive == nil || len(archive.Line.Packs) < 3 {
		for i := range 20 {
			w.Push(topic, tips[i%2], nil)
		}
		var err error
		for pin := range db.Pins(ctx, w.Repo.ID, topic) {
			if pin.Kind == refdb.LogTail {
				err = cmp.Or(err, reflog.Archive(ctx, w.Store, w.Repo, []*refdb.Record{pin}))
			}
		}
		if err == nil {
			archive, err = db.Archive(ctx, w.Repo.ID, w.Record(topic).Key.Slot())
		}
		if err != nil {
			w.t.Fatal(err)
		}
		time.Sleep(time.Hour) // Packs of different periods are not merged.
	}
	return archive
}

func TestALostPackOfTheLogIsGivenUpOnlyIfNoMemberMayHaveIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		answer                            error
		leaving, found, givenUp, unsought bool
	}{
		"ItsNodesHaveNone":      {answer: packstore.ErrGone, givenUp: true},
		"ANodeIsSilent":         {answer: packstore.ErrUnavailable},
		"ThatNodeIsToBeRemoved": {answer: packstore.ErrUnavailable, leaving: true, givenUp: true},
		"ItWasNotSought":        {answer: packstore.ErrGone, unsought: true},
		"ACopyIsBack":           {found: true},
		"DamagedCopiesAddUp":    {answer: packstore.ErrDamaged, found: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t)
				readLog := func() ([]reflog.Entry, error) {
					return reflog.Read(t.Context(), w.Store, w.Repo, topic, time.Now(), 1000)
				}
				archive := w.archiveInPacks().Line
				whole, _ := readLog()
				if bringBack := w.loseForNow(archive.Packs[1]); c.found {
					bringBack()
				}
				node := cluster.Node{ID: 1, Name: "n1", Leaving: c.leaving}
				listing := refdb.Relocation{Pack: archive.Packs[1], To: []cluster.NodeID{node.ID}}
				if _, err := w.Store.RefDB.Relocate(t.Context(), archive.Name, listing); err != nil {
					t.Fatal(err)
				}
				state := &cluster.State{Nodes: map[cluster.NodeID]cluster.Node{node.ID: node}}

				chosen := func(name packstore.Name) bool { return (name == archive.Packs[1].Name) != c.unsought }
				missing, err := mend.New(w.Store, "").GiveUpLog(t.Context(), w.Repo, state, answering{c.answer}, chosen)
				if refused := !c.givenUp && !c.found && !c.unsought; errors.Is(err, mend.ErrCannot) != refused || (len(missing) == 1) != c.givenUp {
					t.Fatalf("it gave up %v, with the error %v", missing, err)
				} else if refused || c.unsought {
					return
				}
				left, err := readLog()
				if gap, shown := errors.AsType[*reflog.GapError](err); shown != c.givenUp || shown && !gap.UpTo.Equal(missing[0]) {
					t.Fatalf("after %v was given up, the reader is told: %v", missing, err)
				} else if shown {
					_, err = reflog.Read(t.Context(), w.Store, w.Repo, topic, time.Now(), 1) // This page stops short of the gap.
				}
				if err != nil || (len(left) < len(whole)) != c.givenUp || left[len(left)-1] != whole[len(whole)-1] {
					t.Fatalf("of %d entries %d are left, which should include the oldest (%v)", len(whole), len(left), err)
				}
				for _, e := range left {
					if !slices.Contains(whole, e) {
						t.Errorf("the log now has %+v, which it never had", e)
					}
				}
				for _, e := range whole {
					if !slices.Contains(left, e) && !e.Time.Before(missing[0]) {
						t.Errorf("the entry of %v is missing, and none from %v on should be", e.Time, missing[0])
					}
				}
				if c.givenUp {
					w.expectFsckToPass()
				}
			})
		})
	}
}
