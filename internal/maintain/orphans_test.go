package maintain

import (
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/store/packstore"
)

func TestAnOrphanStaysWhileAMissingMemberMayHaveARecordOfIt(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		name := packstore.NewName(w.Repo.ID, 0, w.Refs.Epoch())
		pack := w.Packs.Create(t.Context(), name)
		pack.Write([]byte("of a push that a resume has lost"))
		if _, err := pack.Commit(); err != nil {
			t.Fatal(err)
		}
		w.mayHaveForked.Store(true)
		w.startWorker(&process{})
		time.Sleep(2 * ages)
		if !slices.Contains(w.Packs.Names(), name) {
			t.Fatal("the pack was deleted")
		}
		w.mayHaveForked.Store(false)
		time.Sleep(2 * ages)
		w.expectClean()
	})
}

func TestWhatAMissingMemberMayNameOutlastsCompactionAndDeletion(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.grow("refs/heads/main", 1)
		w.grow("refs/heads/compacted", 2)
		w.grow("refs/heads/shared", 2)
		w.share("refs/heads/shared")
		old := w.Packs.Names()
		w.mayHaveForked.Store(true)
		w.startWorker(&process{})
		w.grow("refs/heads/compacted", 40)
		w.remove("refs/heads/shared")
		time.Sleep(2 * ages)
		held := w.Packs.Names()
		for _, name := range old {
			if !slices.Contains(held, name) {
				t.Errorf("%v was deleted", name)
			}
		}
		w.grow("refs/heads/later", 1)
		later := w.Record("refs/heads/later").Line.Packs[0].Name
		w.remove("refs/heads/later")
		time.Sleep(2 * ages)
		if slices.Contains(w.Packs.Names(), later) {
			t.Error("a pack from after the fork was kept")
		}
		w.mayHaveForked.Store(false)
		time.Sleep(2 * ages)
		w.expectClean()
	})
}
