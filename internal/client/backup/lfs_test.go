package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"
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
		check(lfsdb.Put(w.t.Context(), w.Store, w.Repo.ID, lfs.PointerTo(content), bytes.NewReader(content), refdb.StoreAgain, anyone))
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

func TestALostLFSFileIsLeftOutOfBackupsUntilItIsDeleted(t *testing.T) {
	w, store := newWorld(t), folder(t.TempDir())
	w.addFiles(5000, 5000, 5000, 5000)
	lost := w.files()[1]
	check(w.Packs.Delete(t.Context(), lost.Line.Packs[0].Location))
	if saved := must(w.job(store, "demo").Backup(t.Context())); saved.LFSFiles != 3 || !slices.Equal(saved.LeftOut, []string{lost.Pointer().OID}) {
		t.Fatalf("the backup gave %+v", saved)
	}
	w.at(transfer.ReadLFS, 0, func() error {
		return second(w.Store.RefDB.DeleteLFSFile(t.Context(), w.Repo.ID, lost.Pointer().OID, anyone))
	})
	if copied, files := w.backup(store), w.restore(store).files(); copied != 0 || len(files) != 3 {
		t.Errorf("copied %d bytes again, and restored %d files", copied, len(files))
	}
	if latest := must(List(t.Context(), store))[1]; latest.LeftOut != nil {
		t.Errorf("the second backup left out %q", latest.LeftOut)
	}
}

func TestAFileThatIsDeletedDuringABackupStaysDeletedUntilItIsMeantToComeBack(t *testing.T) {
	w, store, file := newWorld(t), folder(t.TempDir()), lfs.PointerTo([]byte("secret"))
	put := func(w *world, ifDeleted refdb.IfDeleted) error {
		return lfsdb.Put(t.Context(), w.Store, w.Repo.ID, file, strings.NewReader("secret"), ifDeleted, anyone)
	}
	check(put(w, refdb.KeepDeleted))
	w.at(transfer.ListLFS.Name, 0, func() error { return second(w.Store.RefDB.DeleteLFSFile(t.Context(), w.Repo.ID, file.OID, anyone)) })
	w.backup(store)
	for _, w := range []*world{w, w.restore(store)} {
		if err := put(w, refdb.KeepDeleted); !errors.Is(err, refdb.ErrFileDeleted) || len(w.files()) > 0 {
			t.Errorf("a copy gave %v, and left %d files", err, len(w.files()))
		}
	}
	check(put(w, refdb.StoreAgain))
	w.backup(store)
	restored := w.restore(store)
	l := restored.files()[0].Line
	restored.lose(l.Name, l.Packs...)
	if err := put(restored, refdb.KeepDeleted); err != nil || !restored.files()[0].IsSoundFile() {
		t.Errorf("a copy does not mend the file that came back: %v", err)
	}
}
