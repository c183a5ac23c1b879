package reflog_test

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

const topic = "refs/heads/topic"

// world moves a ref between two commits of trunk, which writes no pack and so no index entry.
type world struct {
	*pushtest.Cluster
	t      *testing.T
	tips   [2]object.ID
	wanted []reflog.Entry
}

func newWorld(t *testing.T) *world {
	w, git := &world{Cluster: pushtest.NewCluster(t), t: t}, pushtest.NewClient()
	w.tips[0] = git.Commit(pushtest.Files{"a": "1"})
	w.tips[1] = git.Commit(pushtest.Files{"a": "2"}, w.tips[0])
	w.Push(pushtest.Trunk, w.tips[1], git.Pack(w.tips[1]))
	w.Repo.LogRetention = time.Hour
	return w
}

func (w *world) move(through *pushtest.Cluster, to object.ID) error {
	from, user := w.Record(topic).Tip, fmt.Sprint("agent", len(w.wanted)/3)
	req := through.Request(topic, from, to, nil)
	req.Pusher, req.User = "ci", user
	forced := from == w.tips[1] && to == w.tips[0]
	w.wanted = append(w.wanted, reflog.Entry{Old: from, New: to, Forced: forced, Pusher: "ci:" + user})
	return through.Pusher.Push(context.Background(), req)[0].Err
}

func (w *world) toggle(updates int) {
	for range updates {
		if err := w.move(w.Cluster, w.tips[len(w.wanted)%2]); err != nil {
			w.t.Fatal(err)
		}
	}
}

// log reads a ref's whole log in pages, and returns it oldest first and without its times.
func (w *world) log(ref string, pageSize int) (all []reflog.Entry) {
	for before := time.Now().Add(time.Minute); ; {
		page, err := reflog.Read(context.Background(), w.Store, w.Repo, ref, before, pageSize)
		if err != nil {
			w.t.Fatal(err)
		}
		if len(page) == 0 {
			slices.Reverse(all)
			return all
		}
		for _, e := range page {
			before, e.Time = e.Time, time.Time{}
			all = append(all, e)
		}
	}
}

func (w *world) expectLog(want []reflog.Entry) {
	w.t.Helper()
	if got := w.log(topic, 7); !slices.Equal(got, want) {
		w.t.Errorf("the log has %d entries, want %d:\n%+v", len(got), len(want), got)
	}
}

// archive does what a worker does for a ref's LogTail pins, and returns the ref's archive.
func (w *world) archive(ref string) *refdb.Record {
	var tails []*refdb.Record
	for pin := range w.Store.RefDB.Pins(w.t.Context(), w.Repo.ID, ref) {
		if pin.Kind == refdb.LogTail {
			tails = append(tails, pin)
		}
	}
	for batch := range slices.Chunk(tails, refdb.MaxArchived) {
		if err := reflog.Archive(w.t.Context(), w.Store, w.Repo, batch); err != nil {
			w.t.Log(err)
		}
	}
	archive, err := w.Store.RefDB.Archive(w.t.Context(), w.Repo.ID, w.Record(ref).Key.Slot())
	if err != nil {
		w.t.Fatal(err)
	}
	return archive
}

func TestEveryMoveIsLoggedAtOnceWhereverItsEntryHasGot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // The clock stands still, and the order holds all the same.
		w := newWorld(t)
		for i := range 200 {
			w.toggle(1)
			if i%25 == 0 {
				w.archive(topic)
			}
			w.expectLog(w.wanted)
		}
		if len(w.archive(topic).Line.Packs) == 0 {
			t.Error("the log never went to a pack")
		}
		if size := len(w.Record(topic).LogTail); size > 600 {
			t.Errorf("the record carries %d bytes of log", size)
		}
		time.Sleep(time.Hour + time.Second)
		if len(w.log(topic, 1)) > 0 {
			t.Error("entries outlasted the retention")
		}
	})
}

func TestAMoveIsLoggedThoughItBeganBeforeTheLogWasTurnedOn(t *testing.T) {
	w := newWorld(t)
	w.toggle(2)
	before := *w.Repo
	before.LogRetention = 0
	req := w.Request(topic, w.tips[1], w.tips[0], nil)
	req.Pusher, req.User = "ci", "late"
	req.Repo, req.Recheck = &before, func(context.Context, int64) (*cluster.State, error) { return w.State(), nil }
	if err := w.Pusher.Push(t.Context(), req)[0].Err; err != nil {
		t.Fatal(err)
	}
	w.expectLog(append(w.wanted, reflog.Entry{Old: w.tips[1], New: w.tips[0], Forced: true, Pusher: "ci:late"}))
}

func TestALogGoesOnAcrossADeletion(t *testing.T) {
	w := newWorld(t)
	w.toggle(3)
	if err := w.move(w.Cluster, object.ID{}); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Millisecond)
	w.toggle(2)
	w.expectLog(w.wanted)
}

// overtaken is the records as seen by a gateway whose swap is slow to arrive.
type overtaken struct {
	refstore.Store
	meanwhile func()
}

func (o overtaken) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	o.meanwhile()
	return o.Store.Swap(ctx, txn)
}

// leaveNoTombstone makes the last deletion one of release 0.5, which a slow creation does not notice.
func (w *world) leaveNoTombstone() {
	for pin, err := range w.Store.RefDB.Pins(w.t.Context(), w.Repo.ID, topic) {
		if err == nil && pin.IsTombstone() {
			err = w.Store.RefDB.Remove(w.t.Context(), pin)
		}
		if err != nil {
			w.t.Fatal(err)
		}
	}
}

func TestACreationIsLoggedAfterALifeOfTheRefThatOvertookIt(t *testing.T) {
	w := newWorld(t)
	remove := func() {
		if err := w.move(w.Cluster, object.ID{}); err != nil {
			t.Fatal(err)
		}
	}
	slow := w.Gateway(overtaken{w.Refs, func() { w.toggle(20); remove(); w.leaveNoTombstone() }}, w.Packs)
	if err := slow.Pusher.Push(t.Context(), w.Request(topic, object.ID{}, w.tips[1], nil))[0].Err; err != nil {
		t.Fatal(err)
	}
	w.wanted = append(w.wanted, reflog.Entry{New: w.tips[1], Pusher: ":"})
	w.expectLog(w.wanted)
	w.toggle(40)
	remove()
	w.expectLog(w.wanted)
}

func TestPagesOfAnArchivedLogKeepALifeOfTheRefThatOvertookItsCreation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		slow := w.Gateway(overtaken{w.Refs, func() {
			time.Sleep(time.Minute)
			w.toggle(120)
			if err := w.move(w.Cluster, object.ID{}); err != nil {
				t.Fatal(err)
			}
			w.leaveNoTombstone()
			w.archive(topic)
			time.Sleep(10 * time.Minute) // so that the next life is archived in another pack
		}}, w.Packs)
		if err := slow.Pusher.Push(t.Context(), w.Request(topic, object.ID{}, w.tips[1], nil))[0].Err; err != nil {
			t.Fatal(err)
		}
		w.wanted = append(w.wanted, reflog.Entry{New: w.tips[1], Pusher: ":"})
		w.expectLog(w.wanted)
		w.toggle(120)
		w.archive(topic)
		w.expectLog(w.wanted)
	})
}

// lateLister is the records as seen by a reader whose listings something overtakes.
type lateLister overtaken

func (l lateLister) List(ctx context.Context, r refstore.Range) iter.Seq2[refstore.Entry, error] {
	l.meanwhile()
	return l.Store.List(ctx, r)
}

func TestALogIsInOrderThoughItsRefComesAndGoesWhileItIsRead(t *testing.T) {
	w := newWorld(t)
	move := func(to ...object.ID) {
		for _, tip := range to {
			time.Sleep(time.Millisecond) // Only their times order two lives of a ref.
			if err := w.move(w.Cluster, tip); err != nil {
				t.Fatal(err)
			}
		}
	}
	move(w.tips[0])
	slow := w.Gateway(lateLister{w.Refs, sync.OnceFunc(func() { move(object.ID{}, w.tips[1], object.ID{}) })}, w.Packs)
	got, err := reflog.Read(t.Context(), slow.Store, w.Repo, topic, time.Now().Add(time.Minute), 100)
	if err != nil || len(got) == 0 {
		t.Fatal(got, err)
	}
	// The read may end at any of the updates, but has all before that one, latest first.
	for i, e := range got {
		if want := w.wanted[len(got)-1-i]; e.Old != want.Old || e.New != want.New {
			t.Errorf("entry %d is from %.7s to %.7s, and should be from %.7s to %.7s", i, e.Old, e.New, want.Old, want.New)
		}
	}
	w.expectLog(w.wanted)
}

// dying is the records as seen by a gateway that is cut off for good just after a swap is applied.
type dying struct {
	refstore.Store
	cancel func()
}

func (d dying) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	_, _ = d.Store.Swap(ctx, txn)
	d.cancel()
	return 0, refstore.ErrUnknown
}

func TestAMoveIsLoggedThoughItsGatewayNeverLearnsOfIt(t *testing.T) {
	w := newWorld(t)
	w.toggle(1)
	ctx, cancel := context.WithCancel(t.Context())
	gateway := w.Gateway(dying{w.Refs, cancel}, w.Packs)
	if gateway.Pusher.Push(ctx, w.Request(topic, w.tips[0], w.tips[1], nil))[0].Err == nil {
		t.Fatal("the gateway knew the outcome")
	}
	w.expectLog(append(w.wanted, reflog.Entry{Old: w.tips[0], New: w.tips[1], Pusher: ":"}))
}

// watchedPacks counts the blocks that are read, and can lose every pack or take none.
type watchedPacks struct {
	packstore.Store
	down bool
	read int
}

func (p *watchedPacks) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	if p.down {
		return nil, packstore.ErrUnavailable
	}
	p.read += count
	return p.Store.ReadBlocks(ctx, at, first, count)
}

func (p *watchedPacks) Create(ctx context.Context, name packstore.Name) packstore.Writer {
	if p.down {
		return failingWriter{p.Store.Create(ctx, name)}
	}
	return p.Store.Create(ctx, name)
}

type failingWriter struct{ packstore.Writer }

func (failingWriter) Commit() (packstore.Location, error) {
	return packstore.Location{}, packstore.ErrUnavailable
}

func TestAnOutageOfPacksLosesNoEntryAndShortensNoRead(t *testing.T) {
	w := newWorld(t)
	packs := &watchedPacks{Store: w.Packs}
	w.toggle(300)
	packs.down = true
	archiver := *w
	archiver.Cluster = w.Gateway(w.Refs, packs)
	archiver.archive(topic)
	w.expectLog(w.wanted)

	w.archive(topic)
	w.expectLog(w.wanted)
	if log, err := reflog.Read(t.Context(), archiver.Store, w.Repo, topic, time.Now().Add(time.Hour), 1000); err == nil {
		t.Errorf("without its packs the log was read as %d entries", len(log))
	}
}

func TestALongLogIsFewPacksOfWhichAPageReadsLittleAndTheOldestExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const updates, ref = 40_000, "refs/heads/busy"
		w := newWorld(t)
		tip := func(i int) object.ID { return object.ID{byte(i >> 16), byte(i >> 8), byte(i)} }
		r, own := w.Record(ref), line.New(ref)
		for i := range updates {
			move := refdb.Update{From: r, Tip: tip(i + 1), Pusher: "ci:alice", Line: own}
			move.Log = reflog.Of(w.Repo, move)
			var err error
			if r, err = w.Store.RefDB.Update(t.Context(), move); err != nil {
				t.Fatal(err)
			}
			time.Sleep(50 * time.Millisecond)
			if i%200 == 0 {
				w.archive(ref)
			}
		}
		archive, packs := w.archive(ref), &watchedPacks{Store: w.Packs}
		middle := time.Now().Add(-updates / 2 * 50 * time.Millisecond)
		page, err := reflog.Read(t.Context(), w.Gateway(w.Refs, packs).Store, w.Repo, ref, middle, 100)
		t.Logf("%d packs of %d bytes; a page read %d blocks", len(archive.Line.Packs), line.Size(archive.Line.Packs), packs.read)
		if len(page) != 100 || len(archive.Line.Packs) > 24 || packs.read > 2*len(archive.Line.Packs)+4 {
			t.Errorf("the page has %d entries: %v", len(page), err)
		}
		log := w.log(ref, 1000)
		for i, e := range log {
			if len(log) != updates || e.Old != tip(i) || e.New != tip(i+1) {
				t.Fatalf("entry %d of %d is %+v", i, len(log), e)
			}
		}

		time.Sleep(w.Repo.LogRetention - time.Since(middle))
		kept := len(w.log(ref, 1000))
		if err := reflog.Expire(t.Context(), w.Store.RefDB, w.Repo, 1, archive); err != nil {
			t.Fatal(err)
		}
		if left := w.archive(ref); len(left.Line.Packs) >= len(archive.Line.Packs) || len(w.log(ref, 1000)) != kept {
			t.Errorf("expiry left %d packs, and %d of %d entries", len(left.Line.Packs), len(w.log(ref, 1000)), kept)
		}
	})
}
