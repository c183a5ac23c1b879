package fetch_test

import (
	"context"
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
	"coppice.dev/coppice/internal/store/cache"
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
	for _, name := range []string{"with the cache", "without"} {
		bucket := &bucketDown{Store: w.Packs, cached: w.Record(trunk).Line.Packs[0].Name}
		w.reconnect(bucket)
		_, err := w.ask(&protocol.FetchRequest{Wants: tips[:1], Done: true})
		if err == nil || bucket.failures.Load() != 1 {
			t.Errorf("%s: after %d failed reads the client got %v", name, bucket.failures.Load(), err)
		}
		w.Cache.Lose()
	}
}

func TestOneRequestFindsAnyCommitAmongACrowdThoughTheIndexIsLost(t *testing.T) {
	w := newWorld(t, 0)
	base := w.edit(trunk, "README", 0)
	w.crowd()
	var buried []object.ID
	for i := range 40 {
		ref := fmt.Sprint(agents, "b", i)
		buried = append(buried, w.commit(ref, pushtest.Files{"file": ref}, base))
		w.edit(ref, "file", i)
		if i%2 == 0 {
			w.push(ref, object.ID{})
		}
	}
	w.readsToMiss() // The indexer's cursor passes them all.
	w.Cache.Lose()
	w.reconnect(w.Packs)
	w.newClone().fetch(protocol.FetchRequest{Wants: buried})
	w.readsToMiss()
}

func TestAMistypedIDCostsNoMoreAmongMoreBranches(t *testing.T) {
	w := newWorld(t, 0)
	base := w.edit(trunk, "README", 0)
	var reads [2]int
	for round := range reads {
		for i := range 150 {
			w.commit(fmt.Sprint("refs/heads/b", round, "-", i), pushtest.Files{"file": fmt.Sprint(round, i)}, base)
		}
		w.readsToMiss() // The indexer reads the new packs.
		reads[round] = w.readsToMiss()
	}
	if reads[1] > reads[0] {
		t.Errorf("it took %d reads, and among twice the branches %d", reads[0], reads[1])
	}
}

func TestATreelessCloneOfAnUnlistedBranchFindsItsTreesThoughTheIndexIsLost(t *testing.T) {
	w := newWorld(t, 0)
	tip := w.commit(agents+"topic", pushtest.Files{"dir/mine": "1"}, w.edit(trunk, "README", 0))
	c := w.newClone()
	c.filter = "tree:0"
	c.fetchRefs(agents + "topic")
	w.Cache.Lose()
	w.reconnect(w.Packs)
	c.fill(w.treeOf(tip))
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

func TestACommitIsFoundThoughItsPushCouldWriteNoHint(t *testing.T) {
	w := newWorld(t, 0)
	tip := w.edit(trunk, "README", 0)
	w.crowd()
	w.readsToMiss()
	cutOff := w.Gateway(w.Refs, w.Packs)
	cutOff.Store.Cache = cache.NewMemory()
	for i, commits := range []int{1, 1, 3} {
		var wants []object.ID
		old := tip
		for k := range commits {
			tip = w.author.Commit(pushtest.Files{"file": fmt.Sprint(i, k)}, tip)
			wants = append(wants, tip)
		}
		cutOff.Push(agents+"late", tip, w.author.Pack(tip, old))
		for _, id := range wants {
			if _, found, err := w.Store.NewReader(w.Repo).LocateRoot(t.Context(), id); !found {
				t.Errorf("a commit of push %d was not found (%v)", i, err)
			}
		}
	}
}

// partlyDown is a ref store that cannot read the keys of one ref, nor ask its shard for commits, or else cannot list one kind of key.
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

func (d partlyDown) FindRoots(ctx context.Context, q refstore.RootQuery) iter.Seq2[refstore.FoundRoots, error] {
	if d.ref != "" {
		return func(yield func(refstore.FoundRoots, error) bool) {
			yield(refstore.FoundRoots{}, refstore.ErrUnavailable)
		}
	}
	return d.Store.FindRoots(ctx, q)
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
		{Store: w.Refs, ref: agents + "down"}, {Store: w.Refs, kind: refstore.KindRef},
	} {
		w.fetcher = fetch.New(w.Gateway(refs, w.Packs).Store, fetch.Config{})
		_, err := w.ask(&protocol.FetchRequest{Wants: []object.ID{{1}}, Done: true})
		if told := fmt.Sprint(err); !strings.Contains(told, "tried again") || !strings.Contains(told, "did not answer") {
			t.Errorf("the client was told: %s", told)
		}
		w.newClone().fetch(protocol.FetchRequest{Wants: []object.ID{sound}})
	}
}

func TestMadeUpIDsCostTheShardsABoundedNumberOfLookups(t *testing.T) {
	w := newWorld(t, 0)
	tip := w.edit(trunk, "README", 0)
	ids := make([]object.ID, 5000)
	for i := range ids {
		ids[i] = object.ID{1, byte(i), byte(i >> 8)}
	}
	before := w.Refs.Counts().Searches
	if _, err := w.ask(&protocol.FetchRequest{Wants: ids, Done: true}); !strings.Contains(fmt.Sprint(err), "not our ref") {
		t.Errorf("the client was told: %v", err)
	}
	must(w.ask(&protocol.FetchRequest{Wants: []object.ID{tip}, Shallows: ids, Depth: protocol.InfiniteDepth, Done: true}))
	if gets := w.Refs.Counts().Searches - before; gets > 5 {
		t.Errorf("it took %d lookups", gets)
	}
}

func TestOneCredentialCannotTakeEveryLongScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0)
		base := w.edit(trunk, "README", 0)
		for i := range 200 {
			w.Push(fmt.Sprint(agents, i), base, w.author.PackOf())
		}
		w.fetcher = fetch.New(w.Gateway(stalledLists{w.Refs}, w.Packs).Store, fetch.Config{})
		ask := func(who admit.Caller) error {
			request := w.request(&protocol.FetchRequest{Wants: []object.ID{{1}}, Filter: "blob:none", Done: true})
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

// The cache has no entry for a commit that was pushed to trunk.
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
	w.LinesWith(base) // The table's reads are not the fetch's.
	before := w.Packs.Counts().Reads
	_, err := w.ask(&protocol.FetchRequest{Wants: []object.ID{{1}}, Filter: "blob:none", Done: true})
	if reads := w.Packs.Counts().Reads - before; !strings.Contains(fmt.Sprint(err), "is stopping") || reads > freeLines+8 {
		t.Errorf("after %d reads the client was told: %v", reads, err)
	}
}

func TestACommitThatDoesNotExistCostsNoSearchOfTheSharedLines(t *testing.T) {
	w := newWorld(t, 0)
	base := w.edit(trunk, "README", 0)
	for i := range 140 {
		w.commit(fmt.Sprint(agents, i), pushtest.Files{"file": fmt.Sprint(i)}, base)
		w.share(fmt.Sprint(agents, i))
	}
	absent := &protocol.FetchRequest{Wants: []object.ID{{1}}, Done: true}
	_, _ = w.ask(absent) // The indexer catches up.
	w.fetcher = fetch.New(w.Gateway(w.Refs, w.Packs).Store, fetch.Config{})
	before := w.Packs.Counts().Reads
	_, err := w.ask(absent)
	if reads := w.Packs.Counts().Reads - before; !strings.Contains(fmt.Sprint(err), "not our ref") || reads > 4 {
		t.Errorf("after %d reads the client was told: %v", reads, err)
	}
}

// unwritable is an index that cannot be written.

func TestAFetchOfACommitWhoseShardIsDownWalksNoOtherLines(t *testing.T) {
	w := newWorld(t, 0)
	base := w.edit(trunk, "README", 0)
	for i := range 40 {
		w.commit(fmt.Sprint("refs/heads/b", i), pushtest.Files{"file": fmt.Sprint(i)}, base)
		w.share(fmt.Sprint("refs/heads/b", i))
	}
	down := w.commit(agents+"down", pushtest.Files{"file": "down"}, base)
	w.fetcher = fetch.New(w.Gateway(partlyDown{Store: w.Refs, ref: agents + "down"}, w.Packs).Store, fetch.Config{})
	before := w.Packs.Counts().Reads
	_, err := w.ask(&protocol.FetchRequest{Wants: []object.ID{down}, Done: true})
	if reads := w.Packs.Counts().Reads - before; !strings.Contains(fmt.Sprint(err), "did not answer") || reads > 8 {
		t.Errorf("after %d reads the client was told: %v", reads, err)
	}
}

func TestAFetchByIDAsksTheShardsOnlyForWhatTheCacheLacksAndOnlyOnce(t *testing.T) {
	w := newWorld(t, 0)
	tip := w.commit(agents+"sought", pushtest.Files{"file": "a"}, w.edit(trunk, "README", 0))
	w.crowd()
	for i, c := range []struct {
		id       object.ID
		lose     bool
		searches int
	}{{tip, false, 0}, {tip, true, 1}, {tip, false, 0}, {object.ID{1}, false, 1}} {
		if c.lose {
			w.Cache.Lose()
		}
		w.fetcher = fetch.New(w.Gateway(w.Refs, w.Packs).Store, fetch.Config{})
		before := w.Refs.Counts()
		_, err := w.ask(&protocol.FetchRequest{Wants: []object.ID{c.id}, Done: true})
		after := w.Refs.Counts()
		if isServed := err == nil; isServed != (c.id == tip) || after.Searches-before.Searches != c.searches || isServed && after.Lists > before.Lists {
			t.Errorf("fetch %d went from %+v to %+v (%v)", i, before, after, err)
		}
	}
}
