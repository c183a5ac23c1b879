package maintain

import (
	"bytes"
	"testing"
	"time"

	"coppice.dev/coppice/internal/maintain/fsck"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

// A mend from a backup puts back only the positions that are still visible.
func TestWhatALateMendLeavesOfALostPackIsCutAway(t *testing.T) {
	const base = "refs/heads/base"
	inWorld(t, func(t *testing.T, w *world) {
		ctx := t.Context()
		check := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		borrowed := w.client.Commit(pushtest.Files{"a": pushtest.Text("kept")}, w.root)
		tip := w.client.Commit(pushtest.Files{"b": pushtest.Text("dropped")}, borrowed)
		w.Push(base, tip, w.client.Pack(tip, w.root))
		w.share(base)
		w.commit("refs/heads/topic", borrowed)
		l := w.Record(base).Line
		var saved bytes.Buffer
		p, err := pack.Open(ctx, w.Packs, l.Packs[0].Location)
		check(err)
		check(p.WritePrefix(ctx, &saved, 1))
		check(w.Packs.Delete(ctx, l.Packs[0].Location))
		fsck.New(w.Gateway(w.Refs, w.Packs).Store, nil, w).Check(ctx, w.Repo, func(fsck.Report) {})
		w.remove(base)
		w.startWorker(&process{})
		time.Sleep(ages)

		pending := w.Store.RefDB.NewPendingPack(ctx, w.Packs, w.Repo.ID, base)
		_, err = saved.WriteTo(pending)
		check(err)
		_, err = pending.Commit()
		check(err)
		_, err = w.Store.RefDB.Refill(ctx, l.Name, pending, 0, 1)
		pending.Close()
		check(err)
		time.Sleep(ages)
		w.expectSound()
		w.expectClean()
	})
}
