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
		answer                  error
		leaving, found, givenUp bool
	}{
		"ItsNodesHaveNone":      {answer: packstore.ErrGone, givenUp: true},
		"ANodeIsSilent":         {answer: packstore.ErrUnavailable},
		"ThatNodeIsToBeRemoved": {answer: packstore.ErrUnavailable, leaving: true, givenUp: true},
		"ACopyIsBack":           {found: true},
		"DamagedCopiesAddUp":    {answer: packstore.ErrDamaged, found: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t)
				readLog := func() ([]reflog.Entry, error) {
					return reflog.Read(t.Context(), w.Store, w.Repo, topic, time.Now(), 1000)
				}
				packs := w.archiveInPacks().Line.Packs
				whole, _ := readLog()
				if bringBack := w.loseForNow(packs[1]); c.found {
					bringBack()
				}
				node := cluster.Node{ID: packs[1].Nodes[0], Name: "n1", Leaving: c.leaving}
				state := &cluster.State{Nodes: map[cluster.NodeID]cluster.Node{node.ID: node}}

				missing, err := mend.New(w.Store, "").GiveUpLog(t.Context(), w.Repo, state, answering{c.answer})
				if refused := !c.givenUp && !c.found; errors.Is(err, mend.ErrCannot) != refused || (len(missing) == 1) != c.givenUp {
					t.Fatalf("it gave up %v, with the error %v", missing, err)
				} else if refused {
					return
				}
				if c.givenUp {
					whole = slices.DeleteFunc(whole, func(e reflog.Entry) bool {
						return e.Time.After(missing[0].From) && e.Time.Before(missing[0].To)
					})
				}
				left, err := readLog()
				for _, e := range whole {
					if !slices.Contains(left, e) {
						t.Fatalf("the entry of %v is missing too (%v)", e.Time, err)
					}
				}
				w.expectFsckToPass()
			})
		})
	}
}
