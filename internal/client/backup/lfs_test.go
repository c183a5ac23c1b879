package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/repo/lfsdb"
	"coppice.dev/coppice/internal/repo/refdb"
)

func anyone(context.Context, int64) (int64, error) { return 0, nil }

func (w *world) addFiles(sizes ...int) (bytesAdded int64) {
	for _, size := range sizes {
		content := make([]byte, size)
		rand.Read(content)
		check(lfsdb.Put(w.t.Context(), w.Store, w.Repo.ID, lfs.PointerTo(content), bytes.NewReader(content), anyone))
		bytesAdded += int64(size)
	}
	return bytesAdded
}

func (w *world) files() []*refdb.Record {
	return must(w.Store.RefDB.LFSFiles(w.t.Context(), w.Repo.ID, "", 0))
}

func TestEachLFSFileIsSavedOnceAndRestored(t *testing.T) {
	w, store := newWorld(t), folder(t.TempDir())
	w.addFiles(0, 1, 5000, 2<<20)
	w.backup(store)
	if added, copied := w.addFiles(3000, 4000), w.backup(store); copied != added {
		t.Errorf("copied %d bytes for %d", copied, added)
	}
	w.at(transfer.Finish.Name, 0, func() error { return errCut })
	_, _ = w.job(store, "copy").Restore(t.Context(), "")
	resumed := w.job(store, "copy")
	must(resumed.Restore(t.Context(), ""))
	if files := w.checked("copy").files(); len(files) != 6 || resumed.Copied.Load() != 0 {
		t.Errorf("restored %d files, and sent %d bytes twice", len(files), resumed.Copied.Load())
	}
}

func TestALostLFSFileFailsABackupUntilItIsDeleted(t *testing.T) {
	w, store := newWorld(t), folder(t.TempDir())
	w.addFiles(5000, 5000, 5000, 5000)
	last := w.files()[3]
	check(w.Packs.Delete(t.Context(), last.Line.Packs[0].Location))
	if _, err := w.job(store, "demo").Backup(t.Context()); err == nil || !strings.Contains(err.Error(), last.Pointer().OID) {
		t.Fatalf("the backup gave %v", err)
	}
	w.at(transfer.ReadLFS, 0, func() error {
		return second(w.Store.RefDB.DeleteLFSFile(t.Context(), w.Repo.ID, last.Pointer().OID, anyone))
	})
	if copied, files := w.backup(store), w.restore(store).files(); copied != 0 || len(files) != 3 {
		t.Errorf("copied %d bytes again, and restored %d files", copied, len(files))
	}
}
