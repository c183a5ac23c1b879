package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/store/refstore"
)

// weighing notes the largest request or answer of a world.
type weighing struct {
	*world
	largest int
}

func (w *weighing) Open(ctx context.Context, method, path string, in any) (io.ReadCloser, error) {
	if !strings.HasSuffix(path, "-notes") {
		return w.world.Open(ctx, method, path, in)
	}
	request := must(io.ReadAll(in.(io.Reader)))
	answer := must(io.ReadAll(must(w.world.Open(ctx, method, path, bytes.NewReader(request)))))
	w.largest = max(w.largest, len(request), len(answer))
	return io.NopCloser(bytes.NewReader(answer)), nil
}

func TestLongNotesTravelInPagesOfBoundedSize(t *testing.T) {
	defer func(usual int) { restoredPageBytes = usual }(restoredPageBytes)
	restoredPageBytes = 1 << 20
	const statuses, statusBytes = 50, 200 << 10
	ctx, w, store := t.Context(), &weighing{world: newWorld(t)}, folder(t.TempDir())
	w.grow("main", "main", 1)
	for i := range statuses {
		status := checks.Status{Commit: w.tip("main"), Name: fmt.Sprint(i), Description: strings.Repeat("x", statusBytes)}
		must(checks.Report(ctx, w.Store.RefDB, w.Repo, status, nil))
	}
	must((&Job{Cluster: w, Store: store, Repo: "demo"}).Backup(ctx))
	if w.largest >= statuses*statusBytes {
		t.Errorf("a page of the backup had %d bytes", w.largest)
	}
	w.largest = 0
	must((&Job{Cluster: w, Store: store, Repo: "copy"}).Restore(ctx, ""))
	restored := 0
	for r, err := range w.Store.RefDB.Notes(ctx, refstore.Range{Kind: refstore.KindStatus, Repo: w.checked("copy").Repo.ID}) {
		must(r, err)
		restored++
	}
	if w.largest > 2*restoredPageBytes || restored < statuses {
		t.Errorf("%d statuses were restored, in pages of up to %d bytes", restored, w.largest)
	}
}
