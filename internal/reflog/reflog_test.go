package reflog_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/hint"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/line"
	"coppice.dev/coppice/internal/push/pushtest"
	"coppice.dev/coppice/internal/reflog"
	"coppice.dev/coppice/internal/refstore"
)

const topic = "refs/heads/topic"

// world moves a ref between two commits of trunk, which writes no pack and so no hint but the log's.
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

func (w *world) toggle(moves int) {
	for range moves {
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

func TestEveryMoveIsLoggedAtOnceAndFewCostAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // The clock stands still, and the order holds all the same.
		w := newWorld(t)
		before := w.Hints.Counts().Puts
		if w.toggle(16); w.Hints.Counts().Puts != before {
			t.Error("the log of a short-lived branch cost a write")
		}
		for range 100 {
			w.toggle(1)
			w.expectLog(w.wanted)
		}
		if size := len(w.Record(topic).Trail); size > 1200 {
			t.Errorf("the record carries %d bytes of log", size)
		}
		if time.Sleep(time.Hour + time.Second); len(w.log(topic, 1)) > 0 {
			t.Error("entries outlasted the retention")
		}
	})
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

func TestACreationIsLoggedAfterALifeOfTheRefThatOvertookIt(t *testing.T) {
	w := newWorld(t)
	remove := func() {
		if err := w.move(w.Cluster, object.ID{}); err != nil {
			t.Fatal(err)
		}
	}
	slow := w.Gateway(overtaken{w.Refs, func() { w.toggle(20); remove() }}, w.Packs)
	if err := slow.Pusher.Push(t.Context(), w.Request(topic, object.ID{}, w.tips[1], nil))[0].Err; err != nil {
		t.Fatal(err)
	}
	w.wanted = append(w.wanted, reflog.Entry{New: w.tips[1], Pusher: ":"})
	w.expectLog(w.wanted)
	w.toggle(40)
	remove()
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

type unwritable struct{ hint.Store }

func (unwritable) Put(context.Context, ...hint.Hint) error { return hint.ErrUnavailable }

func TestARecordKeepsWhatTheArchiveCannotTakeUpToABound(t *testing.T) {
	w := newWorld(t)
	w.Store.Hints = unwritable{w.Hints}
	w.toggle(140)
	w.Store.Hints = w.Hints
	w.toggle(1)
	w.expectLog(w.wanted[140-128:])
}

func TestTrunkKeepsMoreMovesThanOneSetOfHintsCouldAndReadsFewOfThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const moves = 17 * hint.MaxMembers
		w, ref := newWorld(t), "refs/heads/busy"
		r := &ledger.Record{Key: refstore.Key{Repo: w.Repo.ID, Name: ref}, Line: line.New(ref)}
		tip := func(i int) object.ID { return object.ID{byte(i >> 16), byte(i >> 8), byte(i)} }
		before := w.Hints.Counts()
		for i := range moves {
			r.Tip, r.Line.Packs = tip(i), []line.Pack{{Last: line.Position(i)}}
			saving := reflog.SaveIfLong(t.Context(), w.Hints, w.Repo, r)
			time.Sleep(time.Millisecond)
			r.Trail = reflog.Extend(w.Repo, ledger.Move{From: r, Tip: tip(i + 1), Pusher: "ci:alice"}, saving)
		}
		if puts := w.Hints.Counts().Puts - before.Puts; puts > moves/16 {
			t.Errorf("%d moves took %d writes", moves, puts)
		}
		w.Hints.Put(t.Context(), reflog.Archive(w.Repo, r)...)

		middle := time.Now().Add(-moves / 2 * time.Millisecond)
		reflog.Read(t.Context(), w.Store, w.Repo, ref, middle, 100)
		if gets := w.Hints.Counts().Gets - before.Gets; gets > 3 {
			t.Errorf("a page of the log took %d reads", gets)
		}
		log := w.log(ref, 1000)
		for i, e := range log {
			if len(log) != moves || e.Old != tip(i) || e.New != tip(i+1) {
				t.Fatalf("entry %d of %d is %+v", i, len(log), e)
			}
		}
	})
}
