package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/maintain/mend"
	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
)

// wornDisks are slow. The last blocks of some packs have rotted.
type wornDisks struct {
	packstore.Store
	delay  time.Duration
	rotten []packstore.Location
}

func (d wornDisks) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	time.Sleep(d.delay)
	if slices.ContainsFunc(d.rotten, at.Equal) && first+int64(count) == at.Blocks() {
		return nil, &packstore.NoCopyError{Name: at.Name, Cause: packstore.ErrDamaged}
	}
	return d.Store.ReadBlocks(ctx, at, first, count)
}

func TestARestoreThatIsRunAgainReadsBackEveryBlock(t *testing.T) {
	for _, rots := range []string{"nothing", "history", "file"} {
		for _, finished := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				ctx, w, store := t.Context(), newWorld(t), folder(t.TempDir())
				noise := make([]byte, 3<<19)
				rand.Read(noise)
				tip := w.client.Commit(pushtest.Files{"large": string(noise)})
				w.Push(full("main"), tip, w.client.Pack(tip))
				w.addFiles(len(noise))
				w.backup(store)
				if !finished {
					w.at(transfer.Finish.Name, 0, func() error { return errCut })
				}
				_, _ = w.job(store, "copy").Restore(ctx, "")
				id, disks := w.catalog.State().LastRepo, wornDisks{Store: w.Packs, delay: 40 * time.Second} // No step has time for two reads.
				switch rots {
				case "history":
					base := must(w.Store.RefDB.Read(ctx, id, full("main"))).Line.Bases[0]
					disks.rotten = append(disks.rotten, must(w.Store.RefDB.Line(ctx, id, base.Name)).Line.Packs[0].Location)
				case "file":
					disks.rotten = append(disks.rotten, must(w.Store.RefDB.LFSFiles(ctx, id, "", 0))[0].Line.Packs[0].Location)
				}
				worn := w.checked("demo")
				worn.Store = objectdb.NewStore(w.Store.RefDB, disks, 1<<20)
				again := worn.job(store, "copy")
				_, err := again.Restore(ctx, "")
				resends := rots == "file" && !finished
				if succeeds := resends || rots == "nothing"; succeeds != (err == nil) || resends != (again.Copied.Load() > 0) {
					t.Errorf("%s has rotted, and finished is %v: it sent %d bytes, and gave %v", rots, finished, again.Copied.Load(), err)
				}
			})
		}
	}
}

func TestARestoreThatIsRunAgainReadsBackTheLog(t *testing.T) {
	for _, rots := range []bool{false, true} {
		for _, finished := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				ctx, w, store := t.Context(), newWorld(t), folder(t.TempDir())
				w.grow("main", "main", 120)
				w.reclaim()
				w.backup(store)
				if !finished {
					w.at(transfer.Finish.Name, 0, func() error { return errCut })
				}
				_, _ = w.job(store, "copy").Restore(ctx, "")
				disks := wornDisks{Store: w.Packs, delay: time.Second}
				for r, err := range w.Store.RefDB.Archives(ctx, w.catalog.State().LastRepo) {
					if isInUse := must(r, err).Kind == refdb.Archive; isInUse == rots { // Packs that were replaced do not matter.
						disks.rotten = append(disks.rotten, r.Locations()...)
					}
				}
				worn := w.checked("demo")
				worn.Store = objectdb.NewStore(w.Store.RefDB, disks, 1<<20)
				_, err := worn.job(store, "copy").Restore(ctx, "")
				if rots != (err != nil) || rots && !strings.Contains(err.Error(), "ref log") {
					t.Fatalf("rots is %v, and finished is %v: it gave %v", rots, finished, err)
				}
				if !finished {
					must(worn.job(store, "copy").Restore(ctx, ""))
					if got := w.checked("copy").log("main"); !slices.Equal(got, w.log("main")) {
						t.Errorf("rots is %v: the log has %d entries", rots, len(got))
					}
				}
			})
		}
	}
}

func TestARestoreThatIsRunAgainRefusesAGapInTheLogThatItsBackupLacks(t *testing.T) {
	for _, inPack := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, w, store := t.Context(), newWorld(t), folder(t.TempDir())
			archiveOf := func(w *world) *refdb.Record {
				return must(w.Store.RefDB.Archive(ctx, w.Repo.ID, w.Record(full("main")).Key.Slot()))
			}
			w.grow("main", "main", 120)
			w.reclaim()
			must(reflog.Drop(ctx, w.Store.RefDB, archiveOf(w), 0))
			w.grow("main", "main", 120)
			w.reclaim()
			w.backup(store)
			time.Sleep(time.Hour)
			must(w.job(store, "copy").Restore(ctx, ""))
			if _, err := w.job(store, "copy").Restore(ctx, ""); err != nil {
				t.Fatalf("with only the backup's own gap: %v", err)
			}

			restored := w.checked("copy")
			archive := archiveOf(restored)
			rows := must(reflog.ReadRows(ctx, w.Packs, archive.Line.Packs[0].Location))
			must(reflog.Drop(ctx, w.Store.RefDB, archive, 0))
			for inPack && len(archiveOf(restored).LogTail) > 0 {
				check(reflog.Restore(ctx, w.Store, restored.Repo, w.catalog.State().Revision, archive.Key.Slot(), rows))
			}
			if _, err := w.job(store, "copy").Restore(ctx, ""); err == nil || !strings.Contains(err.Error(), "ref log") {
				t.Errorf("inPack is %v: it gave %v", inPack, err)
			}
		})
	}
}

func TestARestoreThatIsRunAgainAcceptsHistoryThatWasMendedFromAClone(t *testing.T) {
	ctx, w, store := t.Context(), newWorld(t), folder(t.TempDir())
	w.grow("main", "main", 3)
	w.share("main")
	w.Push(full("pointer"), w.tip("main"), w.client.PackOf())
	w.backup(store)
	must(w.job(store, "copy").Restore(ctx, ""))
	restored, mender := w.checked("copy"), mend.New(w.Store, t.TempDir())
	shared := must(w.Store.RefDB.Line(ctx, restored.Repo.ID, restored.Record(full("pointer")).Line.Bases[0].Name)).Line
	restored.lose(shared.Name, shared.Packs...)
	if _, err := w.job(store, "copy").Restore(ctx, ""); err == nil {
		t.Error("it succeeded before the mend")
	}
	for _, branch := range []string{"main", "pointer"} {
		r := restored.Record(full(branch))
		check(mender.Salvage(ctx, restored.Repo, r.Line.Name, bytes.NewReader(w.client.Pack(r.Tip))))
	}
	check(mender.WriteOff(ctx, restored.Repo))
	if _, err := w.job(store, "copy").Restore(ctx, ""); err != nil {
		t.Error(err)
	}
}
