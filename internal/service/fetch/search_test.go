package fetch_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/fetch"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/wait"
)

// bucketDown fails to read every pack but one, which stands for those that are cached.
type bucketDown struct {
	packstore.Store
	cached   packstore.Name
	failures atomic.Int64
}

func (b *bucketDown) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	if at.Name == b.cached {
		return b.Store.ReadBlocks(ctx, at, first, count)
	}
	b.failures.Add(1)
	return nil, fmt.Errorf("%w: %w", packstore.ErrUnavailable, packstore.ErrBucket)
}

func TestASearchByIDScansNoLinesWhileTheBucketIsDown(t *testing.T) {
	w := newWorld(t, 0)
	base := w.edit(trunk, "README", 0)
	var tips []object.ID
	for i := range 100 {
		tips = append(tips, w.commit(fmt.Sprint("refs/heads/b", i), pushtest.Files{"file": fmt.Sprint(i)}, base))
	}
	w.edit("refs/heads/b0", "file", "so that the commit wanted is no tip")
	for name, lookups := range map[string]index.Store{"with the index": w.Index, "without": index.NewMemory()} {
		bucket := &bucketDown{Store: w.Packs, cached: w.Record(trunk).Line.Packs[0].Name}
		w.reconnect(bucket, lookups)
		_, err := w.ask(&protocol.FetchRequest{Wants: tips[:1], Done: true})
		if err == nil || bucket.failures.Load() != 1 {
			t.Errorf("%s: after %d failed reads the client got %v", name, bucket.failures.Load(), err)
		}
	}
}

func TestASecondExhaustiveSearchReadsNoShortLineAndStillFindsWhatTheyHold(t *testing.T) {
	w := newWorld(t, 0)
	base := w.edit(trunk, "README", 0)
	var buried []object.ID
	for i := range 40 {
		ref := fmt.Sprint("refs/heads/b", i)
		buried = append(buried, w.commit(ref, pushtest.Files{"file": ref}, base))
		w.edit(ref, "file", i)
		if i%2 == 0 {
			w.push(ref, object.ID{})
		}
	}
	w.reconnect(w.Packs, index.NewMemory())
	want := func(id object.ID) (reads int, err error) {
		before := w.Packs.Counts().Reads
		_, err = w.ask(&protocol.FetchRequest{Wants: []object.ID{id}, Done: true})
		return w.Packs.Counts().Reads - before, err
	}
	first, _ := want(object.ID{1})
	if again, err := want(object.ID{2}); err == nil || first < 80 || again > 2 {
		t.Errorf("two searches for nothing made %d and %d reads, and the second ended with %v", first, again, err)
	}
	buried = append(buried, w.edit("refs/heads/b1", "file", "after the line filter was made"))
	w.edit("refs/heads/b1", "file", "so that it is no tip")
	for i, id := range buried {
		if _, err := want(id); err != nil {
			t.Errorf("commit %d: %v", i, err)
		}
	}
}

// readsToMiss asks for an id that does not exist, and returns how many reads of packs that took.
func (w *world) readsToMiss() int {
	w.t.Helper()
	before := w.Packs.Counts().Reads
	if _, err := w.ask(&protocol.FetchRequest{Wants: []object.ID{{1}}, Done: true}); !strings.Contains(fmt.Sprint(err), "not our ref") {
		w.t.Errorf("the client was told: %v", err)
	}
	return w.Packs.Counts().Reads - before
}

func TestASecondExhaustiveSearchReadsOnlyWhatTheLinesHaveGained(t *testing.T) {
	const branches, packs = 60, 6
	w := newWorld(t, 0)
	base := w.edit(trunk, "README", 0)
	for i := range branches {
		w.commit(fmt.Sprint(agents, i), pushtest.Files{"file": fmt.Sprint(i)}, base)
		for version := range packs - 1 {
			w.edit(fmt.Sprint(agents, i), "file", version)
		}
	}
	w.reconnect(w.Packs, w.Index)
	first := w.readsToMiss()
	for i := range branches {
		w.edit(fmt.Sprint(agents, i), "file", "later")
	}
	if again := w.readsToMiss(); again > 2*first/packs {
		t.Errorf("the first search made %d reads, and one after a push to each branch made %d", first, again)
	}
}

func TestARequestReadsAheadNoLineThatItLeavesToASharedSearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const branches, freeLines = 300, 128
		w := newWorld(t, 0)
		base := w.edit(trunk, "README", 0)
		for i := range branches {
			w.commit(fmt.Sprint("refs/heads/b", i), pushtest.Files{"file": fmt.Sprint(i)}, base)
		}
		w.reconnect(w.Packs, w.Index)
		release := fetch.HoldSharedSearches(w.fetcher)
		before := w.Packs.Counts().Reads
		var request sync.WaitGroup
		request.Go(func() { w.readsToMiss() })
		synctest.Wait()
		if reads := w.Packs.Counts().Reads - before; reads > freeLines+2 {
			t.Errorf("it made %d reads before it waited", reads)
		}
		before = w.Packs.Counts().Reads
		request.Go(func() { w.readsToMiss() })
		synctest.Wait()
		if reads := w.Packs.Counts().Reads - before; reads > 2 {
			t.Errorf("the next made %d reads, though it knew that a shared search was to come", reads)
		}
		release()
		request.Wait()
		time.Sleep(time.Hour) // The shared search has its rest.
	})
}

func TestASharedSearchPassesOverFilteredLinesWhereverTheyLeaveTrunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const branches = 60
		w := newWorld(t, 0)
		for i := range branches {
			w.commit(fmt.Sprintf("%s%02d", agents, i), pushtest.Files{"file": fmt.Sprint(i)}, w.edit(trunk, "README", i))
		}
		w.compact(trunk)
		w.reconnect(w.Packs, w.Index)
		w.readsToMiss()
		time.AfterFunc(time.Second, fetch.HoldSharedSearches(w.fetcher))
		if reads := w.readsToMiss(); reads > branches/4 {
			t.Errorf("it made %d reads", reads)
		}
		time.Sleep(time.Hour) // The shared search has its rest.
	})
}

// insist asks for some objects for as long as it is told that the search will go further.
func (w *world) insist(wants ...object.ID) (tries int, err error) {
	for tries = 1; tries < 20; tries++ {
		_, err = w.ask(&protocol.FetchRequest{Wants: wants, Done: true})
		if err == nil || !strings.Contains(err.Error(), "try again to search further") {
			break
		}
	}
	return tries, err
}

func TestAnExhaustiveSearchThatIsCutShortSaysSoAndTheNextGoesOn(t *testing.T) {
	fetch.SetMaxScannedKeys(t, 10)
	w := newWorld(t, 0)
	base := w.edit(trunk, "README", 0)
	var tips []object.ID
	for i := range 30 {
		tips = append(tips, w.commit(fmt.Sprintf("%s%02d", agents, i), pushtest.Files{"file": fmt.Sprint(i)}, base))
	}
	w.push(agents+"00", object.ID{})
	w.reconnect(w.Packs, index.NewMemory())
	// One is found at the first try, one at the second, and the one in a hold at the fourth.
	if tries, err := w.insist(tips[5], tips[15], tips[0]); tries != 4 || err != nil {
		t.Errorf("try %d ended with %v", tries, err)
	}
	for range 2 {
		if tries, err := w.insist(object.ID{1}); tries != 4 || !strings.Contains(fmt.Sprint(err), "was not found") {
			t.Errorf("try %d for what does not exist ended with %v", tries, err)
		}
	}
}

// The index is asked for only so many ids that it lacks, so it does not find again all that an earlier try found.
func TestAnExhaustiveSearchForHundredsOfBlobsGoesOnFromWhereItStopped(t *testing.T) {
	w := newWorld(t, 0)
	base := w.edit(trunk, "README", 0)
	w.crowd()
	var wants []object.ID
	for _, ref := range []string{"z", "a"} {
		files := pushtest.Files{}
		for i := range 300 {
			files[fmt.Sprint(i)] = fmt.Sprint(ref, i)
			wants = append(wants, w.author.Add(object.TypeBlob, fmt.Append(nil, ref, i)))
		}
		w.commit(agents+ref+"-files", files, base)
	}
	if tries, err := w.insist(wants...); tries != 3 || err != nil {
		t.Errorf("try %d ended with %v", tries, err)
	}
}

func TestNotOurRefIsNeverSaidOfWhatWasPushedBehindASearch(t *testing.T) {
	w := newWorld(t, 0)
	base := w.edit(trunk, "README", 0)
	w.crowd()
	blob := w.author.Add(object.TypeBlob, []byte("late"))
	if _, err := w.ask(&protocol.FetchRequest{Wants: []object.ID{blob}, Done: true}); err == nil {
		t.Fatal("the blob was sent before it was pushed")
	}
	w.commit(agents+"0", pushtest.Files{"file": "late"}, base)
	if _, err := w.insist(blob); strings.Contains(fmt.Sprint(err), "not our ref") {
		t.Errorf("the client was told: %v", err)
	}
	if _, err := w.insist(blob); err != nil {
		t.Errorf("the next search ended with %v", err)
	}
}

// partlyDown is a ref store that cannot read the keys of one ref, or cannot list one kind of key.
type partlyDown struct {
	refstore.Store
	ref  string
	kind refstore.Kind
}

func (d partlyDown) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	results := d.Store.Read(ctx, queries...)
	for i, query := range queries {
		if query.Key.Name == d.ref {
			results[i] = refstore.Result{Err: refstore.ErrUnavailable}
		}
	}
	return results
}

func (d partlyDown) List(ctx context.Context, r refstore.Range) iter.Seq2[refstore.Entry, error] {
	if d.ref == "" && r.Kind == d.kind {
		return func(yield func(refstore.Entry, error) bool) { yield(refstore.Entry{}, refstore.ErrUnavailable) }
	}
	return d.Store.List(ctx, r)
}

func TestNotOurRefIsNeverSaidWhileAStoreIsSilent(t *testing.T) {
	w := newWorld(t, 0)
	base := w.edit(trunk, "README", 0)
	w.commit(agents+"down", pushtest.Files{"file": "down"}, base)
	sound := w.commit(agents+"sound", pushtest.Files{"file": "sound"}, base)
	for _, refs := range []partlyDown{
		{Store: w.Refs, ref: agents + "down"}, {Store: w.Refs, kind: refstore.KindRef}, {Store: w.Refs, kind: refstore.KindPin},
	} {
		w.fetcher = fetch.New(w.Gateway(refs, w.Packs).Store, fetch.Config{})
		_, err := w.ask(&protocol.FetchRequest{Wants: []object.ID{{1}}, Done: true})
		if told := fmt.Sprint(err); !strings.Contains(told, "tried again") || !strings.Contains(told, "did not answer") {
			t.Errorf("the client was told: %s", told)
		}
		w.newClone().fetch(protocol.FetchRequest{Wants: []object.ID{sound}})
	}
}

func TestMadeUpIDsCostTheIndexABoundedNumberOfLookups(t *testing.T) {
	w := newWorld(t, 0)
	tip := w.edit(trunk, "README", 0)
	ids := make([]object.ID, 5000)
	for i := range ids {
		ids[i] = object.ID{1, byte(i), byte(i >> 8)}
	}
	before := w.Index.Counts().Gets
	if _, err := w.ask(&protocol.FetchRequest{Wants: ids, Done: true}); !strings.Contains(fmt.Sprint(err), "not our ref") {
		t.Errorf("the client was told: %v", err)
	}
	must(w.ask(&protocol.FetchRequest{Wants: []object.ID{tip}, Shallows: ids, Depth: protocol.InfiniteDepth, Done: true}))
	if gets := w.Index.Counts().Gets - before; gets > 600 {
		t.Errorf("it took %d lookups", gets)
	}
}

func TestSearchesForWhatDoesNotExistAreShared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0)
		base := w.commit(trunk, pushtest.Files{"README": "0"})
		hidden := w.commit(agents+"1", pushtest.Files{"secret": "not in the index"}, base)
		blob, _ := object.Hash(object.TypeBlob, []byte("not in the index"))
		w.fetcher = fetch.New(w.Gateway(slowLists{w.Refs}, w.Packs).Store, fetch.Config{})
		before := w.Refs.Counts().Lists
		var all sync.WaitGroup
		for i := range 100 {
			all.Go(func() {
				time.Sleep(time.Duration(i) * time.Millisecond)
				request := w.request(&protocol.FetchRequest{Wants: []object.ID{{1, byte(i)}}, Done: true})
				request.Listed = nil
				if i == 50 {
					request.Args.Wants = []object.ID{blob}
				}
				_, err := w.fetcher.ServeV2(t.Context(), io.Discard, request)
				if refused := strings.Contains(fmt.Sprint(err), "not our ref"); i == 50 && err != nil || i != 50 && !refused {
					t.Errorf("request %d, beside %s: %v", i, hidden, err)
				}
			})
		}
		all.Wait()
		if lists := w.Refs.Counts().Lists - before; lists > 8 {
			t.Errorf("100 searches made %d listings", lists)
		}
		time.Sleep(time.Minute) // The last shared search has its rest.
	})
}

func TestASharedSearchRunsToItsEndHoweverSlowItIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requests = 20
		w := newWorld(t, 0)
		w.edit(trunk, "README", 0)
		w.fetcher = fetch.New(w.Gateway(stalledLists{w.Refs}, w.Packs).Store, fetch.Config{})
		var all sync.WaitGroup
		for i := range requests {
			all.Go(func() {
				time.Sleep(time.Duration(i) * time.Millisecond)
				request := w.request(&protocol.FetchRequest{Wants: []object.ID{{1, byte(i)}}, Done: true})
				request.Listed = nil
				if _, err := w.fetcher.ServeV2(t.Context(), io.Discard, request); !strings.Contains(fmt.Sprint(err), "not our ref") {
					t.Errorf("request %d: %v", i, err)
				}
			})
		}
		all.Wait()
		time.Sleep(time.Hour) // The shared search has its rest.
	})
}

func TestAFullSharedSearchReadsNoLineThatHasAFilter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const branches, requests = 100, 131
		w := newWorld(t, 0)
		base := w.edit(trunk, "README", 0)
		for i := range branches {
			w.commit(fmt.Sprint(agents, i), pushtest.Files{"file": fmt.Sprint(i)}, base)
		}
		w.fetcher = fetch.New(w.Gateway(stalledLists{w.Refs}, w.Packs).Store, fetch.Config{})
		ask := func(wants ...object.ID) {
			request := w.request(&protocol.FetchRequest{Wants: wants, Done: true})
			request.Listed = nil
			if _, err := w.fetcher.ServeV2(t.Context(), io.Discard, request); !strings.Contains(fmt.Sprint(err), "not our ref") {
				t.Errorf("the client was told: %v", err)
			}
		}
		ask(object.ID{1})
		// The first searches alone, and the second has a shared search to itself. The last takes the next past its bound.
		var all sync.WaitGroup
		for i := range requests {
			wants := []object.ID{{2, byte(i)}, {3, byte(i)}}
			all.Go(func() { ask(wants[:min(max(i-1, 1), 2)]...) })
			synctest.Wait()
		}
		before := w.Refs.Counts().Keys
		all.Wait()
		if keys := w.Refs.Counts().Keys - before; keys >= branches {
			t.Errorf("the searches read %d records", keys)
		}
		time.Sleep(time.Hour) // The shared search has its rest.
	})
}

// Each read takes a second of the bubble's clock, so a wait is a count of the reads that were made in turn.
func TestASharedSearchReadsSideBySideAndTellsAtOnceOfWhatItFinds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const branches = 96
		w := newWorld(t, 0)
		base := w.edit(trunk, "README", 0)
		var lastTip object.ID
		for i := range branches {
			lastTip = w.commit(fmt.Sprintf("%s%03d", agents, i), pushtest.Files{"file": fmt.Sprint(i)}, base)
		}
		fetch.SetRecordsPerRead(t, 1)
		gateway := w.Gateway(slowReads{w.Refs}, w.Packs)
		gateway.Store.Index = index.NewMemory()
		w.fetcher = fetch.New(gateway.Store, fetch.Config{})
		release := fetch.HoldSharedSearches(w.fetcher)
		var all sync.WaitGroup
		var began time.Time
		var readsInTurn [2]int
		for i, want := range []object.ID{{1}, lastTip} {
			all.Go(func() {
				request := w.request(&protocol.FetchRequest{Wants: []object.ID{want}, Done: true})
				request.Listed = nil
				_, err := w.fetcher.ServeV2(t.Context(), io.Discard, request)
				if refused := strings.Contains(fmt.Sprint(err), "not our ref"); want == lastTip && err != nil || want != lastTip && !refused {
					t.Errorf("request %d: %v", i, err)
				}
				readsInTurn[i] = int(time.Since(began) / time.Second)
			})
		}
		time.Sleep(time.Minute) // Both are waiting for the same search.
		began = time.Now()
		release()
		all.Wait()
		if absent, tip := readsInTurn[0], readsInTurn[1]; absent > branches/2 || tip > branches/12 {
			t.Errorf("an absent id waited for %d reads in turn, and an unlisted tip for %d", absent, tip)
		}
		time.Sleep(time.Hour) // The shared search has its rest.
	})
}

type slowReads struct{ refstore.Store }

func (s slowReads) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	time.Sleep(time.Second)
	return s.Store.Read(ctx, queries...)
}

// A search for over four ids is not shared, and so needs a permit for as long as it takes.
func TestOneCredentialCannotTakeEveryExhaustiveSearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0)
		w.edit(trunk, "README", 0)
		w.fetcher = fetch.New(w.Gateway(stalledLists{w.Refs}, w.Packs).Store, fetch.Config{})
		ask := func(who admit.Caller) error {
			request := w.request(&protocol.FetchRequest{Wants: []object.ID{{1}, {2}, {3}, {4}, {5}}, Done: true})
			request.Listed, request.Caller = nil, who
			_, err := w.fetcher.ServeV2(t.Context(), io.Discard, request)
			return err
		}
		var all sync.WaitGroup
		defer all.Wait()
		for i := range 10 {
			all.Go(func() { ask(admit.Caller{Credential: "greedy", User: fmt.Sprint(i)}) })
		}
		synctest.Wait()
		if err := ask(admit.Caller{Credential: "modest"}); !strings.Contains(fmt.Sprint(err), "not our ref") {
			t.Errorf("another was told: %v", err)
		}
	})
}

// The index has no entry for a commit that was pushed to trunk.
func TestATipThatTrunkOnceHadIsFoundWithoutASearchOfTrunksFormerLines(t *testing.T) {
	const forces = 40
	w := newWorld(t, 0)
	base := w.edit(trunk, "README", 0)
	tip := w.commit(trunk, pushtest.Files{"file": "first"}, base)
	w.Push("refs/heads/listed", tip, w.author.Pack(tip, tip))
	for i := range forces {
		w.commit(trunk, pushtest.Files{"file": fmt.Sprint(i)}, base)
	}
	w.fetcher = fetch.New(w.Gateway(w.Refs, w.Packs).Store, fetch.Config{})
	before := w.Refs.Counts().Keys
	must(w.ask(&protocol.FetchRequest{Wants: []object.ID{tip}, Done: true}))
	if keys := w.Refs.Counts().Keys - before; keys > forces/2 {
		t.Errorf("it read %d records", keys)
	}
}

// stalledLists takes a minute over each listing.
type stalledLists struct{ refstore.Store }

func (s stalledLists) List(ctx context.Context, r refstore.Range) iter.Seq2[refstore.Entry, error] {
	if !wait.For(ctx, time.Minute) {
		return func(yield func(refstore.Entry, error) bool) { yield(refstore.Entry{}, ctx.Err()) }
	}
	return s.Store.List(ctx, r)
}

func TestAClosingNodeEndsItsSearchesOfTheWholeRepository(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, closing := newWorld(t, 0), make(chan struct{})
		base := w.commit(trunk, pushtest.Files{"README": "0"})
		w.commit(agents+"1", pushtest.Files{"README": "1"}, base)
		w.fetcher = fetch.New(w.Gateway(slowLists{w.Refs}, w.Packs).Store, fetch.Config{Closing: closing})
		time.AfterFunc(50*time.Millisecond, func() { close(closing) })
		var all sync.WaitGroup
		for i := range 3 { // The first searches, and the others wait for a shared search.
			all.Go(func() {
				time.Sleep(time.Duration(i) * time.Millisecond)
				request := w.request(&protocol.FetchRequest{Wants: []object.ID{{1, byte(i)}}, Done: true})
				request.Listed = nil
				if _, err := w.fetcher.ServeV2(t.Context(), io.Discard, request); !errors.Is(err, admit.ErrOverloaded) {
					t.Errorf("request %d: %v", i, err)
				}
			})
		}
		all.Wait()
		time.Sleep(time.Minute) // The last shared search has its rest.
	})
}

func TestAClosingNodeEndsALongSearchOfTheSharedLines(t *testing.T) {
	const lines, freeLines = 200, 128
	w, closing := newWorld(t, 0), make(chan struct{})
	base := w.edit(trunk, "README", 0)
	for i := range lines {
		w.commit(fmt.Sprint(agents, i), pushtest.Files{"file": fmt.Sprint(i)}, base)
		w.share(fmt.Sprint(agents, i))
	}
	w.fetcher = fetch.New(w.Gateway(w.Refs, w.Packs).Store, fetch.Config{Closing: closing})
	close(closing)
	before := w.Packs.Counts().Reads
	_, err := w.ask(&protocol.FetchRequest{Wants: []object.ID{{1}}, Done: true})
	if reads := w.Packs.Counts().Reads - before; !strings.Contains(fmt.Sprint(err), "is stopping") || reads > freeLines+8 {
		t.Errorf("after %d reads the client was told: %v", reads, err)
	}
}

type slowLists struct{ refstore.Store }

func (s slowLists) List(ctx context.Context, r refstore.Range) iter.Seq2[refstore.Entry, error] {
	time.Sleep(100 * time.Millisecond)
	return s.Store.List(ctx, r)
}
