package maintain

import (
	"bytes"
	"context"
	"crypto/rand"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
)

// longWorld has a worker, and a trunk that is long enough for a snapshot.
func longWorld(t *testing.T) *world {
	w, bulk := newWorld(t), make([]byte, line.LargePackBytes)
	rand.Read(bulk)
	w.SetGrace(grace)
	w.startWorker(&process{})
	w.change(pushtest.Files{"bulk": string(bulk)}, w.root)
	return w
}

func (w *world) change(files pushtest.Files, parent object.ID) object.ID {
	tip := w.client.Commit(files, parent)
	w.Push(trunk, tip, w.client.Pack(tip, parent))
	w.tips[trunk] = tip
	return tip
}

// inSnapshot asks a gateway that has nothing cached.
func (w *world) inSnapshot(content string) bool {
	l := w.Gateway(w.Refs, w.Packs).Store.NewReader(w.Repo).Open(w.Record(trunk).Line)
	o, _ := objectdb.Scope{l.Whole()}.FromSnapshot(w.t.Context(), w.client.Add(object.TypeBlob, []byte(content)))
	return string(o.Data) == content
}

func TestTheSnapshotFollowsTrunkAndIsMadeAgainIfLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := longWorld(t)
		for i := range 3 {
			w.change(pushtest.Files{"file": pushtest.Text(i)}, w.tips[trunk])
			time.Sleep(time.Second)
		}
		time.Sleep(minSnapshotRest)
		if !w.inSnapshot(pushtest.Text(2)) {
			t.Fatal("the snapshot lacks trunk's latest file")
		}
		w.Packs.Delete(t.Context(), w.Record(trunk).Line.Snapshot.Layers...)
		w.expectSound()
		w.inSnapshot(pushtest.Text(2))
		time.Sleep(ages)
		if !w.inSnapshot(pushtest.Text(2)) {
			t.Error("the snapshot was not made again")
		}
		w.expectClean()
	})
}

func TestASnapshotKeepsNothingThatWasForcedOffTrunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, secret := longWorld(t), pushtest.Text("secret")
		before := w.tips[trunk]
		leaked := w.change(pushtest.Files{"secret": secret}, before)
		time.Sleep(2 * minSnapshotRest)
		if !w.inSnapshot(secret) {
			t.Fatal("the snapshot lacks trunk's latest file")
		}
		w.change(pushtest.Files{"file": "after"}, before)
		time.Sleep(ages)
		if w.inSnapshot(secret) || !w.inSnapshot("after") {
			t.Error("the snapshot is not that of the new tip")
		}
		guess := w.client.Commit(pushtest.Files{"secret": secret + "?"}, leaked)
		if err := w.Gateway(w.Refs, w.Packs).Try("refs/heads/guess", guess, w.client.Pack(guess, leaked)); err == nil {
			t.Error("a push could build on the secret")
		}
		w.expectSound()
		w.expectClean()
		id := w.client.Add(object.TypeBlob, []byte(secret))
		for _, r := range w.records() {
			for _, at := range r.Locations() {
				blocks, err := w.Packs.ReadBlocks(t.Context(), at, 0, int(at.Blocks()))
				if err != nil || bytes.Contains(bytes.Join(blocks, nil), object.SHA1.Bytes(&id)) {
					t.Errorf("a pack of a %s record has the secret (%v)", r.Kind, err)
				}
			}
		}
	})
}

func TestASlowReaderKeepsTheLayersThatItBeganWith(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := longWorld(t)
		time.Sleep(2 * minSnapshotRest)
		reader := w.Store.NewReader(w.Repo)
		layer := reader.Open(w.Record(trunk).Line).Snapshot.Layers[0]
		_, endLease := reader.LeaseIfSlow(t.Context())
		w.grow(trunk, 1)
		time.Sleep(ages)
		if _, err := w.Packs.ReadBlocks(t.Context(), layer, 0, 1); err != nil || w.Record(trunk).Line.Snapshot.Layer(layer.Name) >= 0 {
			t.Errorf("the layer should have been replaced, and kept (%v)", err)
		}
		endLease()
		time.Sleep(ages)
		w.expectClean()
	})
}

// noRoom takes a second to find that a pack does not fit.
type noRoom struct {
	packstore.Store
	tries atomic.Int64
}

func (s *noRoom) Create(ctx context.Context, name packstore.Name) packstore.Writer {
	s.tries.Add(1)
	return unfitting{s.Store.Create(ctx, name)}
}

type unfitting struct{ packstore.Writer }

func (unfitting) Commit() (packstore.Location, error) {
	time.Sleep(time.Second)
	return packstore.Location{}, packstore.ErrFull
}

func TestASnapshotThatCannotFitSeldomTakesTheRoomAndIsMadeOnceThereIsSome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, bulk := newWorld(t), make([]byte, line.LargePackBytes)
		rand.Read(bulk)
		w.change(pushtest.Files{"bulk": string(bulk), "file": "text"}, w.root)
		full := &noRoom{Store: w.Packs}
		worker := New(Config{Self: 1, Catalog: w, Refs: w.Refs, ObjectDB: w.Gateway(w.Refs, full).Store})
		for range 5 {
			worker.tendSnapshot(t.Context(), w.Record(trunk))
			time.Sleep(6 * time.Second)
		}
		if tries := full.tries.Load(); tries != 1 {
			t.Errorf("it took the room %d times in half a minute", tries)
		}
		time.Sleep(time.Minute)
		worker.ObjectDB = w.Store
		worker.tendSnapshot(t.Context(), w.Record(trunk))
		if !w.inSnapshot("text") {
			t.Error("the snapshot was not made")
		}
	})
}
