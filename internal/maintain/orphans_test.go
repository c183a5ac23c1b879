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
