package fetch_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/fetch"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/cache"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/space"
)

// agents is a prefix that the world's listings leave out, as a large repository's do.
const agents = "refs/heads/agents/"

// share makes a ref's line shared, and protects the ref, so that filters omit its files.
func (w *world) share(ref string) {
	w.protected = append(w.protected, cluster.Rule{Refs: cluster.Pattern(ref), NoForce: true, NoDelete: true})
	must(w.Store.RefDB.Share(w.t.Context(), w.Repo.ID, w.Record(ref).Line.Name))
}

func (w *world) treeOf(commit object.ID) object.ID {
	return must(object.ParseCommit(w.author.Object(commit).Data)).Tree
}

// withoutListings fails the test if do lists refs or pins, which a repository of any size must be spared.
func (w *world) withoutListings(do func()) {
	w.t.Helper()
	before := w.Refs.Counts().Lists
	do()
	if w.Refs.Counts().Lists != before {
		w.t.Error("refs or pins were listed")
	}
}

func TestThousandsOfUnlistedTipsAreFoundInTheIndex(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	base := w.commit(trunk, pushtest.Files{"README": "0"})
	var tips []object.ID
	for i := range 4200 {
		tip := w.author.CommitTree(w.treeOf(base), base)
		w.Push(fmt.Sprint(agents, i), tip, w.author.PackOf(tip))
		tips = append(tips, tip)
	}
	before := w.Refs.Counts()
	w.newClone().fetch(protocol.FetchRequest{Wants: tips})
	if now := w.Refs.Counts(); now.Lists-before.Lists > 1 || usualLimits && now.Reads-before.Reads > len(tips)/32 {
		t.Errorf("it took %d listings and %d reads", now.Lists-before.Lists, now.Reads-before.Reads)
	}
}

func TestPartialCloneFindsBlobsOnHundredsOfSharedLines(t *testing.T) {
	w := newWorld(t, 0)
	base := w.edit(trunk, "README", 0)
	first := w.commit(agents+"first", pushtest.Files{"file": "first"}, base)
	w.share(agents + "first")
	c := w.newClone()
	c.filter = "blob:none"
	c.fetchRefs(agents + "first")
	for i := range 300 {
		w.commit(fmt.Sprint(agents, i), pushtest.Files{"file": fmt.Sprint(i)}, base)
		w.share(fmt.Sprint(agents, i))
	}
	w.withoutListings(func() { c.fill(w.treeOf(first)) })
}

func TestPartialCloneFindsWhatADeletedTopicLeftToAnotherBranch(t *testing.T) {
	for _, filter := range []string{"blob:none", "tree:0"} {
		w := newWorld(t, 0)
		tip := w.commit(topic, pushtest.Files{"dir/mine": "1"}, w.edit(trunk, "README", 0))
		w.commit(agents+"stacked", pushtest.Files{"more": "1"}, tip) // It copies the topic, which is small.
		w.share(topic)
		c := w.newClone()
		c.filter = filter
		c.fetchRefs(topic)
		w.push(topic, object.ID{})
		w.reclaim(topic)
		c.fill(w.treeOf(tip))
	}
}

// Trunk borrows the topic's first commit, whose file a clone can do without.
func TestDeletingATopicWhoseLineIsSharedBreaksNoBloblessClone(t *testing.T) {
	for _, protected := range []bool{false, true} {
		for _, depth := range []int{0, 1, 2} {
			w := newWorld(t, 0)
			merged := w.commit(topic, pushtest.Files{"dir/merged": "1"})
			tip := w.commit(topic, pushtest.Files{"dir/mine": "2"}, merged)
			w.share(topic)
			if !protected {
				w.protected = nil
			}
			w.push(trunk, merged, merged)
			c := w.newClone()
			c.filter = "blob:none"
			sent := c.fetch(protocol.FetchRequest{Wants: w.listed(topic), Depth: depth})
			var files []string
			for _, id := range sent {
				if o := w.author.Object(id); o.Type == object.TypeBlob {
					files = append(files, string(o.Data))
				}
			}
			if want := map[bool]string{false: "2"}[protected]; strings.Join(files, " ") != want {
				t.Errorf("with protection %v and depth %d, the files sent are %q", protected, depth, files)
			}
			c.fill(w.treeOf(tip))
		}
	}
}

// No branch borrows from it, and its rule came after its last push.
func TestAFilterLeavesOutTheFilesOfAProtectedBranchAndTheyCanBeFetchedLater(t *testing.T) {
	const release = agents + "release"
	for _, filter := range []string{"blob:none", "tree:0"} {
		for _, depth := range []int{0, 1} {
			w := newWorld(t, 0)
			tip := w.commit(release, pushtest.Files{"dir/mine": "1"}, w.edit(trunk, "README", 0))
			w.crowd()
			w.protected = []cluster.Rule{{Refs: release, NoForce: true, NoDelete: true}}
			c := w.newClone()
			c.filter = filter
			for _, id := range c.fetch(protocol.FetchRequest{Wants: w.listed(release), Depth: depth}) {
				if w.author.Object(id).Type == object.TypeBlob {
					t.Errorf("with %s and depth %d, the file %s was sent", filter, depth, id)
				}
			}
			w.reconnect(w.Packs)
			c.fill(w.treeOf(tip))
		}
	}
}

// Work goes to a protected ref by mistake, is moved to a topic, and the ref is forced back. Trunk's first file still lasts.
func TestABloblessCloneIsSentTheFilesThatAProtectedRefHasDropped(t *testing.T) {
	for _, ref := range []string{trunk, "refs/heads/release"} {
		for _, depth := range []int{0, 1, 2} {
			w := newWorld(t, 0)
			base := w.commit(trunk, pushtest.Files{"dir/kept": "1"})
			tip := w.commit(ref, pushtest.Files{"dir/mine": "2"}, base)
			w.share(ref)
			w.push(topic, tip, tip)
			w.push(ref, base, base)
			c := w.newClone()
			c.filter = "blob:none"
			var files []string
			for _, id := range c.fetch(protocol.FetchRequest{Wants: w.listed(topic), Depth: depth}) {
				if o := w.author.Object(id); o.Type == object.TypeBlob {
					files = append(files, string(o.Data))
				}
			}
			if strings.Join(files, " ") != "2" {
				t.Errorf("with %s forced back and depth %d, the files sent are %q", ref, depth, files)
			}
		}
	}
}

func TestATreelessCloneThatAsksForATreeIsSentNoFileOfAProtectedBranch(t *testing.T) {
	w := newWorld(t, 0)
	tip := w.commit(topic, pushtest.Files{"dir/mine": "1"}, w.edit(trunk, "README", 0))
	w.share(topic)
	c := w.newClone()
	c.filter = "tree:0"
	c.fetchRefs(topic)
	r := must(c.ask(&protocol.FetchRequest{Wants: []object.ID{w.treeOf(tip)}, Filter: "blob:none", ThinPack: true, Done: true}))
	for _, id := range c.receive(r.pack, false) {
		if w.author.Object(id).Type == object.TypeBlob {
			t.Errorf("the file %s was sent", id)
		}
	}
	c.fill(w.treeOf(tip))
}

// crowd adds more unlisted refs than one request scans. They sort before any other.
func (w *world) crowd() {
	const scanned = 10 // in place of 32,768
	fetch.SetMaxScannedKeys(w.t, scanned)
	for i := range 2 * scanned {
		w.Push(fmt.Sprint(agents, "a/", i), w.tips[trunk], w.author.PackOf())
	}
}

func TestPartialCloneOfACrowdedRepositoryFindsTheFilesOfAQuietSharedBranch(t *testing.T) {
	const quiet = agents + "quiet"
	w := newWorld(t, 0)
	base := w.edit(trunk, "README", 0)
	w.crowd()
	tip := w.commit(quiet, pushtest.Files{"file": "quiet"}, base)
	w.share(quiet)
	for _, asker := range []admit.Caller{{Credential: "old", User: "other"}, {Credential: "renewed", User: "ci"}} {
		c := w.newClone()
		c.filter, w.caller = "blob:none", admit.Caller{Credential: "old", User: "ci"}
		c.fetchRefs(quiet)
		w.caller = asker
		w.Cache.Lose()
		c.fill(w.treeOf(tip))
	}
}

// withoutFiles is a cache that loses the notes of trees and blobs.
type withoutFiles struct{ cache.Cache }

func (w withoutFiles) Put(ctx context.Context, entries ...cache.Entry) {
	w.Cache.Put(ctx, slices.DeleteFunc(slices.Clone(entries), func(e cache.Entry) bool { return e.Key.Kind == cache.KindContent })...)
}

// cloneOfAnOrphanedStack returns a partial clone of a branch whose files it was denied as those of a shared topic,
// which has since been reclaimed.
func cloneOfAnOrphanedStack(w *world, filter string) (c *clone, trees []object.ID) {
	const stacked = agents + "stacked"
	base := w.edit(trunk, "README", 0)
	w.crowd()
	tip := w.commit(topic, pushtest.Files{"dir/mine": "1"}, base)
	w.commit(stacked, pushtest.Files{"more": "1"}, tip) // It copies the topic, which is small.
	w.share(topic)
	c = w.newClone()
	c.filter = filter
	c.fetchRefs(topic)
	w.push(topic, object.ID{})
	w.reclaim(topic)
	c.fetchRefs(stacked)
	return c, []object.ID{w.treeOf(w.tips[stacked]), w.treeOf(tip)}
}

func TestPartialCloneOfACrowdedRepositoryFindsWhatADeletedTopicLeftToAnotherBranch(t *testing.T) {
	for _, filter := range []string{"blob:none", "tree:0"} {
		w := newWorld(t, 0)
		w.reconnect(w.Packs).Cache = withoutFiles{w.Cache}
		c, trees := cloneOfAnOrphanedStack(w, filter)
		c.fill(trees...)
	}
}

func fillUnderNewNames(t *testing.T, filter string) {
	c, trees := cloneOfAnOrphanedStack(newWorld(t, 0), filter)
	c.caller = admit.Caller{Credential: "renewed", User: "renamed"}
	c.fill(trees...)
}

func TestPartialCloneAmongACrowdFindsItsFilesUnderNewNames(t *testing.T) {
	fillUnderNewNames(t, "blob:none")
	fillUnderNewNames(t, "tree:0")
}

func TestPartialCloneAmongACrowdFindsTheFilesOfALongLineUnderNewNames(t *testing.T) {
	const quiet = agents + "quiet"
	w, many := newWorld(t, 0), pushtest.Files{}
	for i := range 17_000 {
		many[fmt.Sprint(i%100, "/", i)] = fmt.Sprint(i)
	}
	base := w.edit(trunk, "README", 0)
	w.crowd()
	w.commit(quiet, many, base)
	last := w.author.Tree(pushtest.Files{"last": "past the first step"})
	w.push(quiet, w.author.CommitTree(last, w.tips[quiet]), w.tips[quiet])
	w.share(quiet)
	c := w.newClone()
	c.filter = "blob:none"
	c.fetchRefs(quiet)
	w.Cache.Lose()
	c.caller = admit.Caller{Credential: "renewed", User: "renamed"}
	c.fill(last)
}

// writesOf counts the entries that are written to a cache, and drops them if it is full.
type writesOf struct {
	cache.Cache
	full    bool
	entries int
}

func (w *writesOf) Put(ctx context.Context, entries ...cache.Entry) {
	if !w.full {
		w.entries += len(entries)
		w.Cache.Put(ctx, entries...)
	}
}

func TestTheFilesOfASharedLineAreNotedOnceAndNoFetchDependsOnThat(t *testing.T) {
	w, files := newWorld(t, 0), pushtest.Files{}
	for i := range 20 {
		files[fmt.Sprint(i)] = fmt.Sprint(i)
	}
	w.commit(topic, files, w.edit(trunk, "README", 0))
	w.share(topic)
	writes := &writesOf{Cache: w.Cache}
	w.reconnect(w.Packs).Cache = writes
	clone := func(full bool) (entries int) {
		writes.full, writes.entries = full, 0
		c := w.newClone()
		c.filter = "blob:none"
		c.fetchRefs(topic)
		return writes.entries
	}
	clone(true)
	first := clone(false)
	w.edit(topic, "notes", 0)
	if next := clone(false); first < 20 || next > 5 {
		t.Errorf("two clones wrote %d and %d entries", first, next)
	}
}

func TestUnlistedCommitIsFoundThoughItsIndexEntryIsLost(t *testing.T) {
	w := newWorld(t, 0)
	inner := w.commit(agents+"a", pushtest.Files{"mine": "1"}, w.edit(trunk, "README", 0))
	w.edit(agents+"a", "mine", 2)
	w.Cache.Lose()
	w.reconnect(w.Packs)
	want := func() { w.newClone().fetch(protocol.FetchRequest{Wants: []object.ID{inner}}) }
	want()
	w.withoutListings(want) // The first search has told the cache.
}

func TestRefusedPushesDoNotCrowdACommitOutOfTheIndex(t *testing.T) {
	w := newWorld(t, 0)
	base := w.edit(trunk, "README", 0)
	commit := w.commit(agents+"x/y", pushtest.Files{"mine": "1"}, base)
	for range 100 {
		// The clash of names is found after the commit has been copied and indexed.
		if err := w.Try(agents+"x", commit, w.author.Pack(commit, base)); err == nil {
			t.Fatal("the push went through")
		}
	}
	w.withoutListings(func() { w.newClone().fetch(protocol.FetchRequest{Wants: []object.ID{commit}}) })
	w.push("refs/heads/copy", commit, commit)
}

func TestTreelessCloneOfATopicGetsAllItsTreesAtOnce(t *testing.T) {
	w := newWorld(t, 0)
	base := w.commit(trunk, pushtest.Files{"a/file": "a", "b/file": "b", "c/d/file": "d"})
	inner := w.commit(agents+"topic", pushtest.Files{"a/file": "mine"}, base)
	tip := w.edit(agents+"topic", "b/file", 1)
	for _, depth := range []int{0, 2} {
		for _, commit := range []object.ID{inner, tip} {
			c := w.newClone()
			c.filter = "tree:0"
			if sent := c.fetch(protocol.FetchRequest{Wants: []object.ID{tip}, Depth: depth}); len(sent) > 3 {
				t.Errorf("at depth %d, %d objects came for 3 commits", depth, len(sent))
			}
			lazy := protocol.FetchRequest{Wants: []object.ID{w.treeOf(commit)}, Filter: "blob:none", Done: true}
			w.withoutListings(func() { c.receive(must(w.ask(&lazy)).pack, false) })
			c.filter = "blob:none"
			if len(c.missing(lazy.Wants)) > 0 {
				t.Errorf("at depth %d, one lazy fetch left trees missing", depth)
			}
		}
	}
}

func TestTagsOfSentBlobsAndTreesAreIncluded(t *testing.T) {
	w := newWorld(t, 0)
	tip := w.commit(trunk, pushtest.Files{"key": "public"})
	blob, unsent := w.author.Add(object.TypeBlob, []byte("public")), w.author.Add(object.TypeBlob, []byte("other"))
	tags := map[object.ID]bool{}
	for name, target := range map[string]object.ID{"blob": blob, "tree": w.treeOf(tip), "unsent": unsent} {
		tags[w.push("refs/tags/"+name, w.author.Tag(name, target), tip)] = target != unsent
	}
	for _, depth := range []int{0, 1} {
		sent := w.newClone().fetch(protocol.FetchRequest{Wants: []object.ID{tip}, IncludeTag: true, Depth: depth})
		for tag, want := range tags {
			if slices.Contains(sent, tag) != want {
				t.Errorf("at depth %d, sent is %t for\n%s", depth, !want, w.author.Object(tag).Data)
			}
		}
	}
}

func TestDeepeningLeavesTheBoundaryOfADeletedBranch(t *testing.T) {
	for _, shared := range []bool{false, true} {
		w := newWorld(t, 0)
		commits := w.longTrunk(3)
		tip := w.commit(topic, pushtest.Files{"mine": "1"}, commits[3])
		if shared {
			w.share(topic)
		}
		c := w.newClone()
		c.fetchRefs(trunk)
		c.fetch(protocol.FetchRequest{Wants: []object.ID{tip}, Depth: 1})
		w.push(topic, object.ID{})
		c.fetch(protocol.FetchRequest{Wants: commits[3:], Depth: 1, DeepenRelative: true})
		if len(c.shallow) != 1 || !c.shallow[tip] {
			t.Errorf("the boundary moved to %v", c.shallow)
		}
	}
}

func TestDeepeningAmongACrowdCutsNoHistoryBehindADeletedBranch(t *testing.T) {
	w := newWorld(t, 0)
	commits := w.longTrunk(3)
	w.crowd()
	tip := w.commit(topic, pushtest.Files{"mine": "1"}, commits[3])
	w.share(topic)
	c := w.newClone()
	c.fetchRefs(trunk)
	c.fetch(protocol.FetchRequest{Wants: []object.ID{tip}, Depth: 1})
	w.push(topic, object.ID{})
	c.fetch(protocol.FetchRequest{Wants: commits[3:], Depth: 2, DeepenRelative: true})
	for i, commit := range commits {
		if c.shallow[commit] {
			t.Errorf("trunk now ends at its commit %d", i)
		}
	}
}

func TestDeepeningPastAMergeHidesNothingThatTheClientHad(t *testing.T) {
	w := newWorld(t, 0)
	commits := w.longTrunk(3)
	side := w.commit(topic, pushtest.Files{"side": "2"}, w.commit(topic, pushtest.Files{"side": "1"}, commits[3]))
	w.commit(trunk, pushtest.Files{"side": "2"}, commits[3], side)
	c := w.newClone()
	c.fetch(protocol.FetchRequest{Wants: w.listed(trunk), Depth: 3})
	c.fetch(protocol.FetchRequest{Wants: w.listed(trunk), Depth: 1, DeepenRelative: true})
	if len(c.shallow) != 1 || !c.shallow[commits[1]] {
		t.Errorf("the boundary is %v, and not %v", c.shallow, commits[1])
	}
}

func TestExclusionsCostOneReadHoweverOftenTheyAreRepeated(t *testing.T) {
	w := newWorld(t, 0)
	commits := w.longTrunk(3)
	w.push("refs/tags/v1", commits[1], commits[1])
	c, before := w.newClone(), w.Refs.Counts().Reads
	c.fetch(protocol.FetchRequest{Wants: commits[3:], DeepenNot: slices.Repeat([]string{"v1", "tags/v1"}, 100)})
	if reads := w.Refs.Counts().Reads - before; reads > 3 || !c.shallow[commits[2]] {
		t.Errorf("after %d reads the boundary is %v", reads, c.shallow)
	}
}

// stalled is a client that stops reading.
type stalled struct {
	arrived func()
	resume  <-chan struct{}
}

func (s stalled) Write([]byte) (int, error) {
	s.arrived()
	<-s.resume
	return 0, io.ErrClosedPipe
}

func liveHeapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // Pools empty at the second.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestStalledReadersKeepNoPlanInMemory(t *testing.T) {
	const files, readers = 33_000, 4
	w, many := newWorld(t, 0), pushtest.Files{}
	for i := range files {
		many[fmt.Sprint(i%100, "/", i)] = fmt.Sprint(i)
	}
	clone := protocol.FetchRequest{Wants: []object.ID{w.commit(trunk, many)}, Depth: 1, Done: true}
	w.newClone().fetch(clone)

	before := liveHeapBytes()
	stallReaders(t, w, &clone, readers)
	must(w.ask(&clone)) // There are more of them than planners.
	if each := (liveHeapBytes() - before) / readers; each > files*32 {
		t.Errorf("each stalled reader keeps %d bytes for its %d objects", each, files)
	}
}

func TestDeepTreesNeedNoDeepStack(t *testing.T) {
	w := newWorld(t, 0)
	path := strings.Repeat("d/", 1000) + "file"
	w.edit(trunk, path, 0)
	tip := w.edit(trunk, path, 1)
	defer debug.SetMaxStack(debug.SetMaxStack(128 << 10))
	done := make(chan error)
	go func() { // with a stack that has not grown yet
		_, err := w.ask(&protocol.FetchRequest{Wants: []object.ID{tip}, Depth: 2, Done: true})
		done <- err
	}()
	if err := <-done; err != nil {
		t.Error(err)
	}
}

func TestStalledReadersKeepNoLargeFileInMemory(t *testing.T) {
	const fileBytes, readers = 4 << 20, 4
	w, text := newWorld(t, 0), noise(fileBytes)
	tip := w.commit(trunk, pushtest.Files{"large": text + "2"}, w.commit(trunk, pushtest.Files{"large": text + "1"}))
	clone := protocol.FetchRequest{Wants: []object.ID{tip}, Depth: 1, Done: true}
	w.newClone().fetch(clone)

	before := liveHeapBytes()
	stallReaders(t, w, &clone, readers)
	if each := (liveHeapBytes() - before) / readers; each > fileBytes/4 {
		t.Errorf("each stalled reader keeps %d bytes", each)
	}
}

// Stalled readers could otherwise fill the disk until the node's members stepped out of their groups.
func TestALargeFileAndALargePlanWaitInMemoryIfTheDiskIsNearlyFull(t *testing.T) {
	const full = "/proc"
	if space.Check(full, 0) == nil {
		t.Skip("no folder here reports that it has no room")
	}
	fetch.SetLargePlanItems(t, 32)
	w, text := newWorld(t, 0), noise(2<<20)
	tip := w.commit(trunk, pushtest.Files{"large": text + "2"}, w.commit(trunk, pushtest.Files{"large": text + "1"}))
	w.fetcher = fetch.New(w.Store, fetch.Config{ScratchDir: full})
	w.newClone().fetch(protocol.FetchRequest{Wants: []object.ID{tip}, Depth: 1, Done: true})
}

func TestTreesThatAreComparedCountAsMemory(t *testing.T) {
	w, files := newWorld(t, 0), pushtest.Files{}
	for i := range 1000 {
		files[fmt.Sprintf("%072d", i)] = "text" // 100 bytes of its tree
	}
	old := w.commit(trunk, files)
	fetch := protocol.FetchRequest{Wants: []object.ID{w.commit(trunk, pushtest.Files{"new": "text"}, old)}, Haves: []object.ID{old}, Depth: 2, Done: true}
	for memory, want := range map[int64]error{150_000: budget.ErrSpent, 500_000: nil} {
		ctx, spent := budget.Start(t.Context(), budget.Request{Limits: budget.Limits{WorkBytes: 1 << 30, MemoryBytes: memory}})
		if _, err := w.fetcher.ServeV2(ctx, io.Discard, w.request(&fetch)); !errors.Is(err, want) {
			t.Errorf("with %d bytes, got %v", memory, err)
		}
		spent.End()
	}
}

// The excluded branch reaches a copy of the commit, through the oldest of many parents.
func TestShallowExcludeSeesACopyBehindAWideMerge(t *testing.T) {
	w := newWorld(t, 0)
	const early, late, merged = "refs/heads/early", "refs/heads/late", "refs/heads/merged"
	w.edit(trunk, "README", 0)
	copied := w.edit(topic, "file", 0)
	edge := w.edit(topic, "file", 1)
	parents := []object.ID{w.commit(early, pushtest.Files{"early": "1"}, copied)}
	w.share(early)
	for i := range 70 {
		parents = append(parents, w.edit(late, "late", i))
	}
	w.share(late)
	w.commit(merged, pushtest.Files{"merged": "1"}, parents...)
	r := must(w.ask(&protocol.FetchRequest{Wants: w.listed(topic), DeepenNot: []string{merged}, Done: true}))
	if got := r.sections["shallow-info"]; !slices.Equal(got, []string{"shallow " + edge.String()}) {
		t.Errorf("the boundary is %q", got)
	}
}

// stallReaders returns once some clients have each begun to get an answer. They read none of it until the test ends.
func stallReaders(t *testing.T, w *world, request *protocol.FetchRequest, readers int) {
	var waiting, running sync.WaitGroup
	t.Cleanup(running.Wait)
	for range readers {
		waiting.Add(1)
		client := stalled{arrived: sync.OnceFunc(waiting.Done), resume: t.Context().Done()}
		running.Go(func() { _, _ = w.fetcher.ServeV2(t.Context(), client, w.request(request)) })
	}
	waiting.Wait()
}

func TestTheFilesOfABrowsedBranchAreFoundAmongACrowdThoughTheCacheIsLost(t *testing.T) {
	w := newWorld(t, 0)
	base := w.edit(trunk, "README", 0)
	w.crowd()
	request := fetch.Request{Repo: w.Repo}
	for i := range 20 {
		ref, reader := fmt.Sprint(agents, i), w.Store.NewReader(w.Repo)
		w.commit(ref, pushtest.Files{"file": ref}, base)
		w.fetcher.NoteContent(t.Context(), request, reader, must(reader.Open(w.Record(ref).Line).Closure(t.Context())))
		w.Cache.Lose()
		blob := w.author.Add(object.TypeBlob, []byte(ref))
		if scope, err := w.fetcher.Find(t.Context(), request, w.Store.NewReader(w.Repo), blob); scope == nil {
			t.Fatalf("the file of %s is not found (%v)", ref, err)
		}
	}
}

func TestATreelessCloneOfACommitAmongACrowdFindsItsTreeThoughTheCacheIsLost(t *testing.T) {
	w := newWorld(t, 0)
	base := w.edit(trunk, "README", 0)
	w.crowd()
	tip := w.commit(agents+"topic", pushtest.Files{"dir/mine": "1"}, base)
	c := w.newClone()
	c.filter = "tree:0"
	c.fetch(protocol.FetchRequest{Wants: []object.ID{tip}})
	w.Cache.Lose()
	c.fill(w.treeOf(tip))
}
