package maintain

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/repo/lfsdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

func newFile(size int) (lfs.Pointer, []byte) {
	content := make([]byte, size)
	rand.Read(content)
	return lfs.PointerTo(content), content
}

func (w tieredWorld) putFile(file lfs.Pointer, content io.Reader) error {
	return lfsdb.Put(w.t.Context(), w.Store, w.Repo.ID, file, content, refdb.StoreAgain, func(context.Context, int64) (int64, error) { return 0, nil })
}

func (w tieredWorld) file(file lfs.Pointer) *refdb.Record {
	w.t.Helper()
	r, err := lfsdb.Find(w.t.Context(), w.Store, w.Repo.ID, file.OID)
	if err != nil {
		w.t.Fatal(err)
	}
	return r
}

// stall takes ages over its first read or write.
type stall struct {
	bytes.Buffer
	over bool
}

func (s *stall) Read([]byte) (int, error) {
	time.Sleep(ages)
	return 0, io.EOF
}

func (s *stall) Write(p []byte) (int, error) {
	if !s.over {
		time.Sleep(ages)
	}
	s.over = true
	return s.Buffer.Write(p)
}

func TestAnLFSFileMovesToTheBucketUnderItsReader(t *testing.T) {
	t.Parallel()
	inTieredWorld(t, func(w tieredWorld) {
		for _, size := range []int{100, 9 << 20} {
			file, content := newFile(size)
			var slow stall
			err := w.putFile(file, bytes.NewReader(content))
			err = errors.Join(err, lfsdb.Copy(w.t.Context(), w.Store, &slow, w.file(file), 7, file.Size))
			if err != nil || !bytes.Equal(slow.Bytes(), content[7:]) {
				t.Errorf("read %d bytes of %d: %v", slow.Len(), size, err)
			}
		}
		if report, left := w.check(), w.nodes.Names(); !report.OK || report.LFSFiles != 2 || len(left) > 0 {
			t.Errorf("the nodes have %d packs left, and fsck says %+v", len(left), report)
		}
	})
}

func TestAnLFSFileThatTheBucketLosesSoonIsMadeAgain(t *testing.T) {
	t.Parallel()
	inTieredWorld(t, func(w tieredWorld) {
		file, content := newFile(100)
		w.putFile(file, bytes.NewReader(content))
		for began := time.Now(); !w.file(file).Line.Packs[0].InBucket(); time.Sleep(time.Second) {
			if time.Since(began) > ages {
				t.Fatal("the file stays on the nodes")
			}
		}
		w.bucket.Delete(w.t.Context(), w.file(file).Line.Packs[0].Location)
		time.Sleep(2 * ages)
		if report := w.check(); !report.OK {
			t.Errorf("fsck says %+v", report.Failures)
		}
	})
}

func TestASlowUploadIsKeptUnawaitedAndConfirmedBeforeItCounts(t *testing.T) {
	t.Parallel()
	for _, confirmation := range []error{nil, packstore.ErrUnavailable} {
		inTieredWorld(t, func(w tieredWorld) {
			w.Store.ConfirmPack = func(context.Context, packstore.Location) error {
				for _, r := range w.records() {
					if held := refdb.Holdings(refstore.Entry{Key: r.Key, Version: r.Version, Value: r.Encode()}); len(held) > 0 {
						t.Errorf("drains and restarts wait for a %v", r.Kind)
					}
				}
				return confirmation
			}
			file, content := newFile(2 << 20)
			if err := w.putFile(file, io.MultiReader(bytes.NewReader(content), &stall{})); !errors.Is(err, confirmation) {
				t.Fatalf("the upload gave %v, and its confirmation %v", err, confirmation)
			}
			if report := w.check(); !report.OK || (report.LFSFiles == 1) != (confirmation == nil) {
				t.Errorf("after %v, fsck says %+v", confirmation, report)
			}
		})
	}
}
