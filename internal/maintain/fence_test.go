package maintain

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// shardDown fails every call that concerns one key.
type shardDown struct {
	*refstore.Memory
	name string
}

func (s shardDown) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	results := s.Memory.Read(ctx, queries...)
	for i, q := range queries {
		if q.Key.Name == s.name {
			results[i] = refstore.Result{Err: refstore.ErrUnavailable}
		}
	}
	return results
}

func TestPushesSurviveTheLossOfTrunksShardJustAfterTheWatermarksRise(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		// No maintenance owner runs, as in a cluster so large that their scans are far apart.
		retirer := &retirement{Worker: New(Config{Catalog: w, Refs: w.Refs, ObjectDB: w.Store})}
		w.grow("refs/heads/release", 1)
		w.share("refs/heads/release")
		w.remove("refs/heads/release")
		for retirer.marked == nil {
			time.Sleep(grace)
			retirer.round(t.Context())
			retirer.removals.Wait()
		}
		tip := w.client.Commit(pushtest.Files{"new": "file"}, w.root)
		w.Gateway(shardDown{w.Refs, trunk}, w.Packs).Push("refs/heads/topic", tip, w.client.Pack(tip, w.root))
	})
}

func TestABorrowerWithAnOldCopyOfAReclaimedLineIsFenced(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const release, fix = "refs/heads/release", "refs/heads/fix"
		tip := w.grow(release, 1)
		w.share(release)
		shared := w.Record(release).Line
		w.remove(release)
		w.startWorker(&process{})

		// It pauses having seen the line open. Its update has no pack, so only the lines watermark can stop it.
		p := &process{at: 2, matters: func(call string) bool { return call == "read" }}
		paused := w.Gateway(p.refs(w), w.Packs).Store.RefDB
		w.grow(fix, 1)
		borrowing, _ := w.Record(fix).Line.Borrow(shared, shared.Needs(), shared.Covers())
		_, err := paused.Update(t.Context(), refdb.Update{From: w.Record(fix), Tip: tip, Line: borrowing})
		if !errors.Is(err, refdb.ErrOutdated) {
			t.Errorf("borrowing ended in %v", err)
		}
		w.expectSound()
	})
}

func TestAHoldThatOutlastsItsPushDoesNotTakeThePackWithIt(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		tip := w.client.Commit(pushtest.Files{"slow": "push"}, w.root)
		// The pack takes long enough to be given a pin, whose own reply is slower still.
		gateway := w.Gateway(slowHolds{w.Refs}, slowCommits{w.Packs})
		gateway.Push("refs/heads/topic", tip, w.client.Pack(tip, w.root))
		w.tips["refs/heads/topic"] = tip
		if len(w.records()) != 3 {
			t.Fatal("no pin was left behind")
		}
		w.startWorker(&process{})
		time.Sleep(ages)
		w.expectSound()
		w.expectClean()
	})
}

type slowHolds struct{ *refstore.Memory }

func (s slowHolds) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	if txn.Steps[0].Key.Kind == refstore.KindPin {
		defer time.Sleep(time.Second)
	}
	return s.Memory.Swap(ctx, txn)
}

type slowCommits struct{ *packstore.Memory }

func (s slowCommits) Create(ctx context.Context, name packstore.Name) packstore.Writer {
	return slowCommit{s.Memory.Create(ctx, name)}
}

type slowCommit struct{ packstore.Writer }

func (w slowCommit) Commit() (packstore.Location, error) {
	time.Sleep(refdb.RenewEvery + time.Millisecond)
	return w.Writer.Commit()
}

func TestABarStaysUntilTheWatermarkHasPassedItsLine(t *testing.T) {
	bar, err := refdb.Decode(refstore.Entry{Version: 1, Value: (&refdb.Record{Kind: refdb.AbortedLine, Born: 7}).Encode()})
	if err != nil {
		t.Fatal(err)
	}
	if unrepeatable(bar, refstore.Fence{Packs: 7}) || !unrepeatable(bar, refstore.Fence{Packs: 8}) {
		t.Errorf("%+v must go when the watermark is 8, and not before", bar)
	}
}

func TestTrunksCopyIsNotCrowdedOutByOtherSharedLines(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		for i := range refdb.MaxSharedLines + 10 {
			time.Sleep(time.Second)
			w.grow(fmt.Sprint("refs/heads/release", i), 1)
			w.share(fmt.Sprint("refs/heads/release", i))
		}
		w.startWorker(&process{})
		time.Sleep(grace)
		tip := w.client.Commit(pushtest.Files{"new": "file"}, w.root)
		w.Gateway(shardDown{w.Refs, trunk}, w.Packs).Push("refs/heads/topic", tip, w.client.Pack(tip, w.root))
	})
}
