package maintain

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/fetch"
	"coppice.dev/coppice/internal/service/mergequeue"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/wait"
	"coppice.dev/coppice/test/knownbug"
)

// slowClient is held up once, when its answer has begun.
type slowClient struct {
	*httptest.ResponseRecorder
	holdUp func()
}

func newSlowClient(holdUp func()) slowClient {
	return slowClient{httptest.NewRecorder(), sync.OnceFunc(holdUp)}
}

func (c slowClient) Write(p []byte) (int, error) {
	c.holdUp()
	return c.ResponseRecorder.Write(p)
}

// growLarge pushes a commit that takes many reads to send.
func (w *world) growLarge(ref string, parent object.ID) object.ID {
	file := make([]byte, 3<<19)
	rand.Read(file)
	w.tips[ref] = w.client.Commit(pushtest.Files{"large": string(file)}, parent)
	w.Push(ref, w.tips[ref], w.client.Pack(w.tips[ref], parent))
	return w.tips[ref]
}

// outgrow pushes enough to a ref to have its large pack replaced.
func (w *world) outgrow(ref string) {
	for range 8 {
		w.growLarge(ref, w.tips[ref])
	}
}

// fetch goes through a gateway that has nothing cached.
func (w *world) fetch(ctx context.Context, out io.Writer, args protocol.FetchRequest) error {
	args.Done = true
	_, err := w.fetcher().ServeV2(ctx, out, fetch.Request{Repo: w.Repo, Args: &args, Origin: "http://coppice"})
	return err
}

func (w *world) fetcher() *fetch.Fetcher {
	return fetch.New(w.Gateway(w.Refs, w.Packs).Store, fetch.Config{LinkKey: func() []byte { return []byte("a secret") }})
}

func inWorldWithReaders(t *testing.T, test func(t *testing.T, w *world)) {
	inWorld(t, func(t *testing.T, w *world) {
		w.SetGrace(grace)
		w.startWorker(&process{})
		test(t, w)
	})
}

func TestASlowCloneOutlastsCompactionsAndKeepsOnlyItsOwnPacks(t *testing.T) {
	inWorldWithReaders(t, func(t *testing.T, w *world) {
		const private, other = "refs/heads/private", "refs/heads/other"
		w.growLarge(trunk, w.root)
		wants := []object.ID{w.grow(trunk, 2), w.growLarge(private, w.root)}
		w.grow(other, 1)
		unread := w.Record(other).Line.Packs[0].Location
		client := newSlowClient(func() {
			w.grow(trunk, 40)
			w.outgrow(private)
			w.grow(other, 40)
			time.Sleep(2*grace + ages)
			if _, err := w.Packs.ReadBlocks(t.Context(), unread, 0, 1); !errors.Is(err, packstore.ErrGone) {
				t.Errorf("a pack that the clone does not read is kept: %v", err)
			}
		})
		if err := w.fetch(t.Context(), client, protocol.FetchRequest{Wants: wants}); err != nil {
			t.Error(err)
		}
		time.Sleep(ages)
		w.expectSound()
		w.expectClean()
	})
}

func TestASlowReaderKeepsNoDroppedHistory(t *testing.T) {
	const ref = "refs/heads/topic"
	for _, c := range []struct{ shared, compacted bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		inWorldWithReaders(t, func(t *testing.T, w *world) {
			before := len(w.Packs.Names())
			wants := []object.ID{w.growLarge(ref, w.root)}
			if c.shared {
				w.share(ref)
			}
			client := newSlowClient(func() {
				if c.compacted {
					w.outgrow(ref)
				}
				time.Sleep(2 * grace)
				w.remove(ref)
				time.Sleep(2 * grace)
				if kept := len(w.Packs.Names()) - before; kept > 0 {
					t.Errorf("%+v: %d packs are kept two grace periods after they were dropped", c, kept)
				}
			})
			if err := w.fetch(t.Context(), client, protocol.FetchRequest{Wants: wants}); err == nil {
				t.Errorf("%+v: a fetch is sent history that was dropped two grace periods before", c)
			}
		})
	}
}

func TestALeaseIsJudgedByTheLineOfItsOwnRepository(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const ref = "refs/heads/topic"
		w.SetGrace(grace)
		w.grow(ref, 1)
		pin := *w.Record(ref)
		pin.Kind, pin.Packs = refdb.ReplacedPacks, pin.Locations()
		w.CopyRecord(ref, 0)
		w.remove(ref)
		repos := []cluster.RepoID{0, w.Repo.ID}
		for _, repo := range repos {
			pin.Key.Repo = repo
			leased := packstore.Name{Slot: pin.Key.Slot(), Nonce: pin.Packs[0].Name.Nonce}
			packs := map[packstore.Name]refdb.Reach{leased: {Line: pin.Line.Name, Position: 1}}
			_, end := w.Store.RefDB.LeaseIfSlow(t.Context(), repo, maps.All(packs))
			t.Cleanup(end)
		}
		time.Sleep(2 * grace)
		leases := w.Store.RefDB.ReadLeases()
		for _, repo := range repos {
			pin.Key.Repo = repo
			if kept, err := leases.Keep(t.Context(), &pin); err != nil || kept != (repo == 0) {
				t.Errorf("in repository %d, kept: %t (%v)", repo, kept, err)
			}
		}
	})
}

// link clones trunk as a client that takes packfile-uris, and returns the link that it is given.
func (w *world) link() string {
	var answer bytes.Buffer
	clone := protocol.FetchRequest{Wants: []object.ID{w.tips[trunk]}, URIProtocols: []string{"http"}}
	if err := w.fetch(w.t.Context(), &answer, clone); err != nil {
		w.t.Fatal(err)
	}
	return regexp.MustCompile(`/-/packs/[\w-]+\.pack`).FindString(answer.String())
}

// The gateway has the packs in its cache, and so may a CDN.
func TestALinkGivesOutNoHistoryTwoGracePeriodsAfterItWasDropped(t *testing.T) {
	inWorldWithReaders(t, func(t *testing.T, w *world) {
		w.growLarge(trunk, w.root)
		cached, err := packstore.NewCache(w.Packs, packstore.CacheConfig{MemoryBytes: 64 << 20})
		if err != nil {
			t.Fatal(err)
		}
		link, gateway := w.link(), fetch.New(w.Gateway(w.Refs, cached).Store, fetch.Config{LinkKey: func() []byte { return []byte("a secret") }})
		w.commit(trunk, w.root)
		dropped, served := time.Now(), 0
		for ; time.Since(dropped) < 3*grace; time.Sleep(time.Second) {
			response := httptest.NewRecorder()
			gateway.Download(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, link, nil))
			if response.Code != http.StatusOK {
				continue
			}
			served++
			var maxAge int
			_, _ = fmt.Sscanf(response.Header().Get("Cache-Control"), "public, immutable, max-age=%d", &maxAge)
			if until := time.Since(dropped) + time.Duration(maxAge)*time.Second; until > 2*grace {
				t.Fatalf("history can be downloaded %v after it was dropped", until)
			}
		}
		if served < int(grace/time.Second) {
			t.Errorf("the link held for only %d seconds", served)
		}
	})
}

func TestAMirrorsCopyIsKeptUntilItsHistoryHasBeenDroppedForAGracePeriod(t *testing.T) {
	inWorldWithReaders(t, func(t *testing.T, w *world) {
		w.growLarge(trunk, w.root)
		source := w.link()
		w.outgrow(trunk)
		time.Sleep(ages)
		w.commit(trunk, w.root)
		time.Sleep(grace - time.Second)
		if w.fetcher().Dropped(t.Context(), source) {
			t.Error("the copy goes while a clone may be reading it")
		}
		time.Sleep(grace)
		if !w.fetcher().Dropped(t.Context(), source) {
			t.Error("the copy is kept two grace periods after its history was dropped")
		}
	})
}

func TestASlowDownloadOfALinkOutlastsCompaction(t *testing.T) {
	inWorldWithReaders(t, func(t *testing.T, w *world) {
		w.growLarge(trunk, w.root)
		link, linked := w.link(), w.Record(trunk).Line.Packs[1]
		client := newSlowClient(func() {
			w.outgrow(trunk)
			time.Sleep(ages)
		})
		w.fetcher().Download(client, httptest.NewRequestWithContext(t.Context(), http.MethodGet, link, nil))
		if now := w.Record(trunk).Line; now.Packs[now.PackAt(linked.Last)].Name == linked.Name || client.Body.Len() < 3<<19 {
			t.Errorf("the pack was not replaced, or only %d bytes came", client.Body.Len())
		}
	})
}

func TestAReaderThatNeverEndsKeepsNoPackForEver(t *testing.T) {
	inWorldWithReaders(t, func(t *testing.T, w *world) {
		const ref = "refs/heads/topic"
		client := newSlowClient(func() {
			w.outgrow(ref)
			time.Sleep(24*grace + ages)
			w.expectClean()
		})
		if err := w.fetch(t.Context(), client, protocol.FetchRequest{Wants: []object.ID{w.growLarge(ref, w.root)}}); err == nil {
			t.Error("the fetch succeeded")
		}
	})
}

// The one pack of a deleted branch has a borrowed commit and a dropped one, and is trimmed under its reader.
func TestASlowCloneKeepsWhatItBorrowsFromADeletedBranchAndNoMore(t *testing.T) {
	const lower, upper = "refs/heads/lower", "refs/heads/upper"
	for _, cloned := range []string{upper, lower} {
		inWorldWithReaders(t, func(t *testing.T, w *world) {
			borrowed := w.growLarge(lower, w.root)
			w.growLarge(lower, borrowed)
			if _, err := w.Store.Compact(t.Context(), w.Record(lower).Line.Name, w.Record(lower).Line.Packs, w.Packs); err != nil {
				t.Fatal(err)
			}
			w.share(lower)
			w.commit(upper, borrowed)
			client := newSlowClient(func() {
				w.remove(lower)
				time.Sleep(ages)
			})
			if err := w.fetch(t.Context(), client, protocol.FetchRequest{Wants: []object.ID{w.tips[cloned]}}); (err == nil) != (cloned == upper) {
				t.Errorf("the clone of %s ended with %v", cloned, err)
			}
		})
	}
}

func TestAReaderOfDroppedHistoryLosesItsOwnLeaseAndNoOthers(t *testing.T) {
	const lower, upper = "refs/heads/lower", "refs/heads/upper"
	inWorldWithReaders(t, func(t *testing.T, w *world) {
		borrowed := w.growLarge(lower, w.root)
		dropped := w.growLarge(lower, borrowed)
		if _, err := w.Store.Compact(t.Context(), w.Record(lower).Line.Name, w.Record(lower).Line.Packs, w.Packs); err != nil {
			t.Fatal(err)
		}
		w.share(lower)
		untouched := w.commit(upper, borrowed)
		stranger := newSlowClient(func() {
			w.remove(lower)
			time.Sleep(ages)
		})
		client := newSlowClient(func() {
			if err := w.fetch(t.Context(), stranger, protocol.FetchRequest{Wants: []object.ID{dropped}}); err == nil {
				t.Error("another's lease kept dropped history for its reader")
			}
		})
		if err := w.fetch(t.Context(), client, protocol.FetchRequest{Wants: []object.ID{untouched}}); err != nil {
			t.Error(err)
		}
	})
}

// heldUpPacks is held up in its first read.
type heldUpPacks struct {
	packstore.Store
	first  *atomic.Bool
	holdUp func()
}

func (s heldUpPacks) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	if !s.first.Swap(true) {
		s.holdUp()
	}
	return s.Store.ReadBlocks(ctx, at, first, count)
}

func TestACloneHasItsLeaseWhileItIsPlanned(t *testing.T) {
	inWorldWithReaders(t, func(t *testing.T, w *world) {
		args := protocol.FetchRequest{Done: true, Wants: []object.ID{w.growLarge(trunk, w.root)}}
		large := w.Record(trunk).Line.Packs[1].Location
		slow := w.Gateway(w.Refs, heldUpPacks{w.Packs, new(atomic.Bool), func() {
			w.outgrow(trunk)
			time.Sleep(ages)
			if _, err := w.Packs.ReadBlocks(t.Context(), large, 0, 1); err != nil {
				t.Errorf("a pack went while its clone was planned: %v", err)
			}
		}})
		if _, err := fetch.New(slow.Store, fetch.Config{}).ServeV2(t.Context(), io.Discard, fetch.Request{Repo: w.Repo, Args: &args}); err != nil {
			t.Error(err)
		}
	})
}

// farLeases is a ref store whose calls take a while. Writes take put longer for every three grace periods since it began.
type farLeases struct {
	refstore.Store
	get, put time.Duration
	began    time.Time
}

func (s farLeases) ScanShard(
	ctx context.Context, shard cluster.ShardID, kind refstore.Kind, visit func(refstore.Entry) error, only ...cluster.Slot,
) (map[cluster.Slot]refstore.Fence, error) {
	wait.For(ctx, s.get)
	return s.Store.ScanShard(ctx, shard, kind, visit, only...)
}

func (s farLeases) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	version, err := s.Store.Swap(ctx, txn)
	wait.For(ctx, s.put*time.Duration(1+int(time.Since(s.began)/(3*grace))))
	return version, err
}

func TestALeaseOverManySlotsNeverLapsesThoughTheShardsAreSlow(t *testing.T) {
	for _, far := range []farLeases{{get: 2 * grace}, {put: grace}} {
		inWorld(t, func(t *testing.T, w *world) {
			w.SetGrace(grace)
			pin := *w.Record(trunk)
			pin.Kind, pin.Packs = refdb.ReplacedPacks, pin.Locations()
			packs := map[packstore.Name]refdb.Reach{pin.Packs[0].Name: {Line: pin.Line.Name, Position: 1}}
			for slot := range cluster.Slot(127) {
				packs[packstore.Name{Slot: slot}] = refdb.Reach{Line: line.New(fmt.Sprint(trunk, slot)).Name, Position: 1}
			}
			far.Store, far.began = w.Refs, time.Now()
			_, end := refdb.New(far, w.Cache, w.Cluster).LeaseIfSlow(t.Context(), w.Repo.ID, maps.All(packs))
			defer end()
			time.Sleep(grace)
			for began := time.Now(); time.Since(began) < 23*grace; time.Sleep(grace / 32) {
				if kept, err := w.Store.RefDB.ReadLeases().Keep(t.Context(), &pin); !kept {
					t.Errorf("with reads of %v and writes of %v, the lease lapsed after %v (%v)", far.get, far.put, grace+time.Since(began), err)
					return
				}
			}
		})
	}
}

func TestAPinIsNotJudgedByLeasesThatWereReadBeforeItsReadersHadTheirGrace(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.SetGrace(grace)
		pin := *w.Record(trunk)
		pin.Kind, pin.Packs = refdb.ReplacedPacks, pin.Locations()
		slowPass := w.Store.RefDB.ReadLeases()
		if kept, err := slowPass.Keep(t.Context(), &pin); kept || err != nil {
			t.Fatalf("with no reader, kept: %t (%v)", kept, err)
		}
		reader := w.Store.NewReader(w.Repo)
		reader.Open(pin.Line)
		_, end := reader.LeaseIfSlow(t.Context())
		defer end()
		pin.Time = clock.Now()
		time.Sleep(grace)
		if kept, err := slowPass.Keep(t.Context(), &pin); !kept {
			t.Errorf("a leased pin is given up (%v)", err)
		}
	})
}

// churningPacks is so slow that, before each read of trunk, trunk is compacted and the grace period passes.
type churningPacks struct {
	packstore.Store
	w *world
}

func (s churningPacks) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	if l := s.w.Record(trunk).Line; at.Name.Slot == l.Packs[0].Name.Slot {
		if _, err := s.w.Store.Compact(ctx, l.Name, l.Packs, s.Store); err != nil {
			return nil, err
		}
		time.Sleep(2 * grace)
	}
	return s.Store.ReadBlocks(ctx, at, first, count)
}

func TestASlowPushOutlastsTheCompactionsOfTrunk(t *testing.T) {
	for _, file := range []string{"new", "file"} { // Trunk has the second, which is sent as a thin delta.
		inWorldWithReaders(t, func(t *testing.T, w *world) {
			base := w.grow(trunk, 2)
			w.grow(trunk, 2)
			tip := w.client.Commit(pushtest.Files{file: pushtest.Text("mine")}, base)
			if err := w.Gateway(w.Refs, churningPacks{w.Packs, w}).Try("refs/heads/topic", tip, w.client.Pack(tip, base)); err != nil {
				t.Errorf("the push of %q: %v", file, err)
			}
		})
	}
}

// hastyChurn is churningPacks with no worker, and so for a grace period of any length.
type hastyChurn churningPacks

func (s hastyChurn) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	pin, db := *s.w.Record(trunk), s.w.Store.RefDB
	pin.Kind, pin.Packs = refdb.ReplacedPacks, pin.Locations()
	if _, err := s.w.Store.Compact(ctx, pin.Line.Name, pin.Line.Packs, s.Store); err != nil {
		return nil, err
	}
	time.Sleep(db.Grace())
	if !isBeingRead(ctx, db.ReadLeases(), &pin) {
		s.w.Packs.Delete(ctx, pin.Packs...)
	}
	return s.Store.ReadBlocks(ctx, at, first, count)
}

func TestASlowLandingOutlastsTheCompactionsOfTrunk(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.SetGrace(time.Second) // Many must pass before the queue runs out of time.
		base := w.grow(trunk, 2)
		w.grow(trunk, 2)
		tip := w.client.Commit(pushtest.Files{"new": "mine"}, base)
		slow := w.Gateway(w.Refs, hastyChurn{w.Packs, w})
		lander := mergequeue.New(mergequeue.Config{Store: slow.Store, Pusher: slow.Pusher})
		request := w.Request("refs/for/main", object.ID{}, tip, w.client.Pack(tip, base))
		if err := lander.Land(t.Context(), request, mergequeue.Terms{}, func() {}).Err; err != nil {
			t.Error(err)
		}
	})
}

// slowRefs answers for refs, but too late for a reader who can do with a copy.
type slowRefs struct{ refstore.Store }

func (s slowRefs) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	isCopy := len(queries) > 0 && queries[0].Key.Kind == refstore.KindCopy
	if !isCopy && !wait.For(ctx, time.Second) {
		return slices.Repeat([]refstore.Result{{Err: ctx.Err()}}, len(queries))
	}
	return s.Store.Read(ctx, queries...)
}

func TestARequestThatACopyKeepsLeadingToNoPackWaitsForTheShard(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		base := w.grow(trunk, 2)
		w.grow(trunk, 2)
		wanted, old := w.commit("refs/heads/wanted", base), w.Record(trunk)
		_, err := w.Gateway(copiesFail{w.Refs}, w.Packs).Store.Compact(t.Context(), old.Line.Name, old.Line.Packs, w.Packs)
		time.Sleep(time.Second)
		for _, at := range old.Locations() {
			err = errors.Join(err, w.Packs.Delete(t.Context(), at))
		}
		if err != nil {
			t.Fatal(err)
		}
		for _, file := range []string{"new", "file"} {
			tip := w.client.Commit(pushtest.Files{file: pushtest.Text("mine")}, base)
			if err := w.Gateway(slowRefs{w.Refs}, w.Packs).Try("refs/heads/"+file, tip, w.client.Pack(tip, base)); err != nil {
				t.Errorf("the push of %q: %v", file, err)
			}
		}
		request := fetch.Request{Repo: w.Repo, Args: &protocol.FetchRequest{Done: true, Wants: []object.ID{wanted}}}
		if _, err := fetch.New(w.Gateway(slowRefs{w.Refs}, w.Packs).Store, fetch.Config{}).ServeV2(t.Context(), io.Discard, request); err != nil {
			t.Errorf("the fetch: %v", err)
		}
	})
}

func TestAPlanKeepsWhatItBorrowsFromABranchThatIsDeletedMeanwhile(t *testing.T) {
	const lower, upper = "refs/heads/lower", "refs/heads/upper"
	for _, opened := range [][]string{{upper}, {upper, lower}} {
		inWorldWithReaders(t, func(t *testing.T, w *world) {
			borrowed := w.growLarge(lower, w.root)
			w.growLarge(lower, borrowed)
			both, err := w.Store.Compact(t.Context(), w.Record(lower).Line.Name, w.Record(lower).Line.Packs, w.Packs)
			if err != nil {
				t.Fatal(err)
			}
			w.share(lower)
			w.commit(upper, borrowed)
			reader := w.Store.NewReader(w.Repo)
			ctx, end := reader.LeaseIfSlow(t.Context())
			defer end()
			for _, ref := range opened {
				if _, err := reader.Open(w.Record(ref).Line).Closure(ctx); err != nil {
					t.Fatal(err)
				}
			}
			w.remove(lower)
			time.Sleep(ages)
			if _, err := packstore.Read(ctx, w.Packs, both.Line.Packs[0].Location, 0, 1); (err == nil) != (len(opened) == 1) {
				t.Errorf("the reader of %v is told %v", opened, err)
			}
		})
	}
}

func TestASlowCloneOutlastsItsBranchsMoveToAnotherLine(t *testing.T) {
	var err error
	inWorldWithReaders(t, func(t *testing.T, w *world) {
		const ref = "refs/heads/topic"
		base, file := w.growLarge(trunk, w.root), make([]byte, 1<<19)
		rand.Read(file)
		tip := w.client.Commit(pushtest.Files{"mine": string(file)}, base)
		w.Push(ref, tip, w.client.Pack(tip, base))
		client := newSlowClient(func() {
			if err := w.Pusher.Rebuild(t.Context(), w.Repo, w.Record(ref)); err != nil {
				t.Error(err)
			}
			time.Sleep(ages)
		})
		err = w.fetch(t.Context(), client, protocol.FetchRequest{Wants: []object.ID{tip}})
	})
	if err != nil {
		t.Error(err)
	}
}

func TestASlowCloneOutlastsAFastForwardToTrunkUntilThatHistoryIsDropped(t *testing.T) {
	const ref = "refs/heads/topic"
	for _, then := range []string{"kept", "forced", "deleted"} {
		for _, compacted := range []bool{false, true} {
			inWorldWithReaders(t, func(t *testing.T, w *world) {
				tip := w.growLarge(ref, w.root)
				left := w.Record(ref).Line
				client := newSlowClient(func() {
					if compacted {
						w.outgrow(ref)
					}
					w.point(ref, w.commit(trunk, w.root, w.tips[ref]))
					if w.Record(ref).Line.ID == left.ID {
						t.Error("the branch has kept its line")
					}
					time.Sleep(ages)
					switch then {
					case "forced":
						w.point(ref, w.root)
					case "deleted":
						w.remove(ref)
					}
					time.Sleep(2 * grace)
				})
				if err := w.fetch(t.Context(), client, protocol.FetchRequest{Wants: []object.ID{tip}}); (err == nil) != (then == "kept") {
					t.Errorf("the branch was %s (compacted: %t), and the clone ended with %v", then, compacted, err)
				}
				time.Sleep(ages)
				w.expectSound()
				w.expectClean()
			})
		}
	}
}

func TestASlowCloneOutlastsTheLossOfItsBranchsSurplus(t *testing.T) {
	knownbug.ExpectRace(t, "slow-clone-fails-when-its-branch-changes-line", "pack no longer exists")
	var err error
	inWorldWithReaders(t, func(t *testing.T, w *world) {
		const ref = "refs/heads/topic"
		side, _, _ := w.mergeSideBranch()
		tip := w.growLarge(ref, side)
		client := newSlowClient(func() {
			w.point(trunk, w.root)
			time.Sleep(ages)
		})
		err = w.fetch(t.Context(), client, protocol.FetchRequest{Wants: []object.ID{tip}})
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAShortGracePeriodStillLeavesAReaderMinutes(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.SetGrace(2 * time.Second)
		pin := *w.Record(trunk)
		pin.Kind, pin.Packs = refdb.ReplacedPacks, pin.Locations()
		reader := w.Store.NewReader(w.Repo)
		reader.Open(pin.Line)
		_, end := reader.LeaseIfSlow(t.Context())
		defer end()
		for _, want := range []bool{true, false} {
			time.Sleep(3 * time.Minute)
			if kept, err := w.Store.RefDB.ReadLeases().Keep(t.Context(), &pin); kept != want || err != nil {
				t.Errorf("kept: %t, want %t (%v)", kept, want, err)
			}
		}
	})
}

func TestOnlyASlowReaderWritesALeaseAndAWorkerRemovesIt(t *testing.T) {
	inWorldWithReaders(t, func(t *testing.T, w *world) {
		leases := func() (n int) {
			for range w.Store.RefDB.Page(t.Context(), w.Repo.ID, refstore.KindLease, "", 0) {
				n++
			}
			return n
		}
		args := protocol.FetchRequest{Wants: []object.ID{w.growLarge(trunk, w.root)}}
		for held, want := range []int{0, 1} {
			err := w.fetch(t.Context(), newSlowClient(func() { time.Sleep(time.Duration(held) * grace) }), args)
			if time.Sleep(grace / 2); err != nil || leases() != want {
				t.Errorf("a fetch of %d grace periods left %d leases (%v)", held, leases(), err)
			}
		}
		time.Sleep(ages)
		if leases() > 0 {
			t.Error("the lease has outlasted its reader")
		}
	})
}
