package backup

import (
	"context"
	"strings"
	"testing"
)

func stored(t *testing.T, store Store) (bytes int64) {
	for _, size := range must(store.List(t.Context(), dataDir)) {
		bytes += size
	}
	return bytes
}

func TestAPruneFreesWhatOnlyOlderBackupsNeed(t *testing.T) {
	w, store := newWorld(t), folder(t.TempDir())
	w.grow("main", "main", 1)
	w.backup(store)
	w.grow("large", "main", 30)
	large := w.backup(store)
	w.remove("large")
	w.backup(store)
	check(store.Put(t.Context(), dataDir+"notes.txt", []byte("someone else's")))
	before := stored(t, store)
	done := must(Prune(t.Context(), store, 1))
	if len(done.Removed) != 2 || done.Bytes < large || done.Bytes != before-stored(t, store) {
		t.Errorf("with %d bytes to free of %d: %+v", large, before, done)
	}
	must(store.Get(t.Context(), dataDir+"notes.txt", 0, whole))
	w.restore(store).wantTips(w.tips())
}

func TestAPruneDoesNotTradeASoundBackupForADamagedOne(t *testing.T) {
	w, store := sample(t), folder(t.TempDir())
	w.backup(store)
	w.backup(store)
	check(store.Delete(t.Context(), must(openWhole(t.Context(), store, "2")).Table.Name))
	if _, err := Prune(t.Context(), store, 1); !isDamage(err) {
		t.Errorf("pruning: %v", err)
	}
	must(w.job(store, "copy").Restore(t.Context(), "1"))
}

// pausing is a Store that has something happen before its first Put or Delete in a folder.
type pausing struct {
	Store
	put, delete string
	happen      func()
}

func (p *pausing) pause(name, dir string) {
	if dir == "" || !strings.HasPrefix(name, dir) {
		return
	}
	if happen := p.happen; happen != nil {
		p.happen = nil
		happen()
	}
}

func (p *pausing) Put(ctx context.Context, name string, data []byte) error {
	p.pause(name, p.put)
	return p.Store.Put(ctx, name, data)
}

func (p *pausing) Delete(ctx context.Context, names ...string) error {
	p.pause(strings.Join(names, " "), p.delete)
	return p.Store.Delete(ctx, names...)
}

func TestAPruneBesideABackupDamagesNothing(t *testing.T) {
	for _, backupPause := range []string{partialDir, backupsDir} {
		for _, prunePause := range []pausing{{}, {put: condemnedDir}, {delete: dataDir}} {
			w, store := newWorld(t), folder(t.TempDir())
			for range 2 {
				w.backup(store)
				w.grow("main", "main", 1)
			}
			// The prune gets as far as its pause while the backup waits, and goes on once that has ended.
			paused, resume, pruned := make(chan struct{}), make(chan struct{}), make(chan struct{})
			prunePause.Store, prunePause.happen = store, func() { close(paused); <-resume }
			w.backup(&pausing{Store: store, put: backupPause, happen: func() {
				go func() {
					defer close(pruned)
					must(Prune(t.Context(), &prunePause, 1))
				}()
				select {
				case <-paused:
				case <-pruned:
				}
			}})
			close(resume)
			<-pruned
			w.restore(store).wantTips(w.tips())
		}
	}
}
