package fetch_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/fetch"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/support/budget"
)

// cost is what one command of stock Git was sent.
type cost struct{ bytes, objects, lazyFetches int }

func measure(t *testing.T, r *gittest.Repo, args ...string) cost {
	t.Helper()
	packPath, tracePath := filepath.Join(t.TempDir(), "pack"), filepath.Join(t.TempDir(), "trace")
	cmd := r.Command(args...)
	cmd.Env = append(cmd.Env, "GIT_TRACE_PACKFILE="+packPath, "GIT_TRACE="+tracePath)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("git %v: %v: %s", args, err, out)
	}
	packs, trace := must(os.ReadFile(packPath)), must(os.ReadFile(tracePath))
	return cost{len(packs), int(binary.BigEndian.Uint32(packs[8:])), bytes.Count(trace, []byte("negotiationAlgorithm=noop"))}
}

// monorepo pushes many files and then a second version of each, so that all are stored as deltas. It
// returns twins that have cloned them with some flags.
func (w *world) monorepo(flags ...string) (*twins, pushtest.Files) {
	files := pushtest.Files{}
	w.edit(trunk, "README", 0)
	for version := range 2 {
		for i := range 300 {
			files[monorepoPath(i)] = noise(500+i) + fmt.Sprint(version)
		}
		w.commit(trunk, files, w.tips[trunk])
	}
	tw := w.newTwins(w.serveHTTP(), "2")
	tw.server.Run("config", "uploadpack.allowFilter", "true")
	tw.mirror()
	tw.measureFetch(flags...)
	return tw, files
}

func monorepoPath(i int) string { return fmt.Sprintf("src/folder-%d/part-%d/file-%d", i%5, i%3, i) }

// measureFetch fails if a fetch causes a lazy one, or costs over twice the bytes that it does with Git's own server.
func (tw *twins) measureFetch(flags ...string) (ours, theirs cost) {
	tw.t.Helper()
	args := append([]string{"fetch", "--quiet", "--no-auto-maintenance", "origin"}, flags...)
	ours, theirs = measure(tw.t, tw.ours, args...), measure(tw.t, tw.theirs, args...)
	if ours.lazyFetches > 0 || ours.bytes > 2*theirs.bytes+1000 {
		tw.t.Errorf("git %v cost %+v, and with Git's own server %+v", args, ours, theirs)
	}
	tw.ours.Run("fsck", "--connectivity-only")
	return ours, theirs
}

func TestFetchInAPartialCloneCausesNoLazyFetch(t *testing.T) {
	for _, flags := range [][]string{
		{"--filter=blob:none"}, {"--filter=tree:0"}, {"--filter=blob:limit=650"}, {"--filter=blob:none", "--depth=1"},
	} {
		t.Run(fmt.Sprint(flags), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 0)
			tw, files := w.monorepo(flags...)
			for i := range 6 {
				path := monorepoPath(i % 2 * 299)
				w.commit(trunk, pushtest.Files{path: fmt.Sprint(files[path], i)}, w.tips[trunk])
			}
			tw.mirror()
			if ours, theirs := tw.measureFetch(); ours.objects != theirs.objects {
				t.Errorf("sent %d objects, and Git's own server %d", ours.objects, theirs.objects)
			}
		})
	}
}

func TestShallowFetchOfARenamedFolderSendsOnlyWhatIsNew(t *testing.T) {
	w := newWorld(t, 0)
	tw, files := w.monorepo("--depth=1")
	for _, move := range []struct {
		from, to, edit string
		objects        int
	}{
		{from: "src/", to: "lib/", objects: 2},
		{from: "lib/folder-1/", to: "other/place/", objects: 4},
		{from: "lib/folder-0/", to: "lib/renamed/", edit: "lib/renamed/part-0/file-0", objects: 6},
	} {
		change := pushtest.Files{}
		for path, content := range files {
			if rest, moved := strings.CutPrefix(path, move.from); moved && content != "" {
				change[path], change[move.to+rest] = "", content
			}
		}
		if move.edit != "" {
			change[move.edit] += "more"
		}
		maps.Copy(files, change)
		w.commit(trunk, change, w.tips[trunk])
		tw.mirror()
		if ours, _ := tw.measureFetch(); ours.objects != move.objects {
			t.Errorf("%+v: sent %d objects", move, ours.objects)
		}
	}
}

// The line holds each object once, so the old version is in no position that the client is sent.
func TestShallowFetchOfARevertBringsWhatLiesBehindTheBoundary(t *testing.T) {
	w := newWorld(t, 0)
	tw, files := w.monorepo("--depth=1")
	w.commit(trunk, pushtest.Files{monorepoPath(0): noise(500) + "0", monorepoPath(1): files[monorepoPath(1)] + "2"}, w.tips[trunk])
	tw.mirror()
	if ours, theirs := tw.measureFetch(); ours.objects != theirs.objects {
		t.Errorf("sent %d objects, and Git's own server %d", ours.objects, theirs.objects)
	}
}

func TestShallowFetchFromFarBehindSendsNoOldHistory(t *testing.T) {
	const behind = 17_000
	w := newWorld(t, 0)
	w.longTrunk(10)
	c, old := w.newClone(), w.tips[trunk]
	c.fetch(protocol.FetchRequest{Wants: w.listed(trunk), Depth: 1})
	tip, tree := old, must(object.ParseCommit(w.author.Object(old).Data)).Tree
	for range behind {
		tip = w.author.CommitTree(tree, tip)
	}
	w.push(trunk, tip, old)
	if sent := c.fetchRefs(trunk); len(sent) != behind {
		t.Errorf("sent %d objects for %d commits that change nothing", len(sent), behind)
	}
}

// The files go back and forth between a few versions, so that a walk must know what it sent long before.
func TestShallowFetchOfMoreObjectsThanAWalkHoldsSendsEachOnce(t *testing.T) {
	const behind, memory = 300, 120
	w := newWorld(t, 0)
	for i := range 5 {
		w.edit(trunk, "README", i)
	}
	thin, thick, partial := w.newClone(), w.newClone(), w.newClone()
	thick.thick, partial.filter = true, "blob:none"
	clones, boundary := []*clone{thin, thick, partial}, w.tips[trunk]
	for _, c := range clones {
		c.fetch(protocol.FetchRequest{Wants: w.listed(trunk), Depth: 1})
	}
	for i := range behind {
		w.commit(trunk, pushtest.Files{
			fmt.Sprint("src/new-", i%7): noise(400) + fmt.Sprint(i), "src/again": noise(300) + fmt.Sprint(i%50),
		}, w.tips[trunk])
	}
	tag := w.push("refs/tags/v1", w.author.Tag("v1", w.firstAfter(boundary)), w.tips[trunk])
	fetch.SetWalkMemory(t, memory)
	for _, c := range clones {
		lacked := len(c.missing([]object.ID{w.tips[trunk], tag}))
		if sent := c.fetch(protocol.FetchRequest{Wants: w.listed(trunk), IncludeTag: true}); len(sent) != lacked || !c.owns[tag] {
			t.Errorf("a client (thick: %v, filter: %q) lacked %d objects, and was sent %d", c.thick, c.filter, lacked, len(sent))
		}
	}
}

// firstAfter returns the commit of trunk whose first parent is given.
func (w *world) firstAfter(parent object.ID) object.ID {
	id := w.tips[trunk]
	for w.parents(id)[0] != parent {
		id = w.parents(id)[0]
	}
	return id
}

// A revert is not complete, so a walk would compare its trees.
func TestShallowFetchAroundItsBoundaryInflatesNoOldHistory(t *testing.T) {
	w := newWorld(t, 0)
	tip := w.edit(trunk, "README", 0)
	first := tip
	for i := range 1100 {
		tip = w.author.Commit(pushtest.Files{"old/file": fmt.Sprint(i % 2)}, tip)
	}
	oldFolder := w.author.Reachable(w.treeOf(tip))
	fork := w.push(trunk, w.author.Commit(pushtest.Files{"old/file": ""}, tip), first)
	c, boundary := w.newClone(), w.edit(trunk, "README", 1)
	c.fetch(protocol.FetchRequest{Wants: w.listed(trunk), Depth: 1})
	side := w.author.Commit(pushtest.Files{"side": "1"}, fork)
	w.push(trunk, w.author.Commit(pushtest.Files{"side": "1"}, boundary, side), boundary)
	store := w.reconnect(w.Packs)
	c.fetchRefs(trunk)
	for _, id := range oldFolder {
		if o, inflated := store.NewReader(w.Repo).Cached(id); inflated {
			t.Errorf("%s %s was inflated", o.Type, id)
		}
	}
}

func TestShallowFetchOfACopiedFolderSendsOnlyWhatIsNew(t *testing.T) { fetchCopies(t, "--depth=1") }

func TestAFullClonesFetchOfACopiedFolderSendsOnlyWhatIsNew(t *testing.T) { fetchCopies(t) }

func fetchCopies(t *testing.T, cloneFlags ...string) {
	w := newWorld(t, 0)
	tw, files := w.monorepo(cloneFlags...)
	for _, copied := range []struct {
		from, to, edit string
		objects        int
	}{
		{from: "src/", to: "vendor/src/", objects: 3},
		{from: "src/folder-1/", to: "elsewhere/", edit: "elsewhere/part-1/file-1", objects: 5},
	} {
		change := pushtest.Files{}
		for path, content := range files {
			if rest, ok := strings.CutPrefix(path, copied.from); ok {
				change[copied.to+rest] = content
			}
		}
		if copied.edit != "" {
			change[copied.edit] += "more"
		}
		w.commit(trunk, change, w.tips[trunk])
		tw.mirror()
		if ours, _ := tw.measureFetch(); ours.objects != copied.objects {
			t.Errorf("%+v: sent %d objects", copied, ours.objects)
		}
	}
}

func TestShallowFetchOfNewWorkInflatesNothing(t *testing.T) {
	w := newWorld(t, 0)
	w.edit(trunk, "README", 0)
	version := func(n int) pushtest.Files { return pushtest.Files{"src/file": noise(400) + fmt.Sprint(n)} }
	w.commit(trunk, version(0), w.tips[trunk])
	c := w.newClone()
	c.fetch(protocol.FetchRequest{Wants: w.listed(trunk), Depth: 1})
	for i := range 3 {
		w.commit(trunk, version(i+1), w.tips[trunk])
	}
	w.compact(trunk)
	store := w.reconnect(w.Packs)
	sent := c.fetchRefs(trunk)
	if len(sent) != 3*4 {
		t.Errorf("sent %d objects, want a commit, two trees and a blob for each push", len(sent))
	}
	for _, id := range w.author.Reachable(w.tips[trunk]) {
		if o, inflated := store.NewReader(w.Repo).Cached(id); inflated {
			t.Errorf("%s %s was inflated", o.Type, id)
		}
	}
}

// The ids of long lines can be looked up, and those of short ones must be remembered.
func TestMirrorOfLongLinesLeavesRoomForTheShortOnes(t *testing.T) {
	w := newWorld(t, 0)
	base := w.edit(trunk, "README", 0)
	for i := range 10 {
		ref, files := fmt.Sprint("refs/heads/long-", i), pushtest.Files{}
		for j := range 30 {
			files[fmt.Sprint(j)] = noise(400) + fmt.Sprint(i, j)
		}
		w.commit(ref, files, base)
		w.share(ref)
	}
	for i := range 100 {
		w.commit(fmt.Sprint("refs/heads/short-", i), pushtest.Files{"file": fmt.Sprint(i)}, base)
	}
	fetch.SetCopyMemory(t, 400)
	w.newClone().fetchRefs(w.refs("refs/")...)
}

// A mirror is the backup of a repository, however many objects its branches have together, or repeat of each other.
func TestAMirrorMayHaveMoreIDsThanFitInMemory(t *testing.T) {
	const inMemory = 400
	w := newWorld(t, 0)
	base := w.edit(trunk, "README", 0)
	for i := range inMemory {
		w.commit(fmt.Sprint("refs/heads/topic-", i), pushtest.Files{"own": fmt.Sprint(i), "repeated": fmt.Sprint("r", i%150)}, base)
	}
	fetch.SetCopyMemory(t, inMemory)
	w.newClone().fetchRefs(w.refs("refs/")...)

	w.fetcher = fetch.New(w.Store, fetch.Config{ScratchDir: os.DevNull})
	if _, err := w.ask(&protocol.FetchRequest{Wants: w.listed(w.refs("refs/")...), Done: true}); err == nil {
		t.Error("with nowhere to put its ids, the mirror was served all the same")
	}
}

// addFiles pushes a commit that has so many new files, and no others.
func (w *world) addFiles(ref string, count int, parents ...object.ID) object.ID {
	files := pushtest.Files{}
	for i := range count {
		files[fmt.Sprint(i)] = fmt.Sprint(ref, parents, i)
	}
	return w.push(ref, w.author.CommitTree(w.author.Tree(files), parents...), parents...)
}

// The budget and the history are a thousandth of their real size. So trunk has 24 million objects, in the 20 packs
// that compaction leaves, and 4 million more come after them.
func TestSizeAloneDoesNotSpendTheBudgetOfAClone(t *testing.T) {
	const scale = 1024
	for name, grow := range map[string]func(w *world, tip object.ID){
		"on trunk": func(w *world, tip object.ID) { w.addFiles(trunk, 4200, tip) },
		"on trunk, after a force-push": func(w *world, tip object.ID) {
			w.addFiles(trunk, 1, tip)
			w.addFiles(trunk, 4200, w.addFiles(trunk, 2, tip))
		},
		"on branches": func(w *world, tip object.ID) {
			for i := range 100 {
				w.addFiles(fmt.Sprint("refs/heads/topic-", i), 40, tip)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 0)
			tip := w.addFiles(trunk, 1200)
			for range 19 {
				tip = w.addFiles(trunk, 1200, tip)
			}
			grow(w, tip)

			limits := budget.Fetch
			limits.WorkBytes /= scale
			ctx, spending := budget.Start(t.Context(), budget.Request{Limits: limits})
			defer spending.End()
			args := &protocol.FetchRequest{Wants: w.listed(w.refs("refs/")...), ThinPack: true, Done: true}
			if _, err := w.fetcher.ServeV2(ctx, io.Discard, w.request(args)); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestDistanceAloneDoesNotSpendTheBudgetOfAShallowFetch(t *testing.T) {
	w := newWorld(t, 0)
	old := w.edit(trunk, "README", 0)
	tip := old
	for i := range 200 {
		tip = w.author.Commit(pushtest.Files{"a/b/c/d/e/f/g/h/file": fmt.Sprint(i)}, tip)
	}
	w.push(trunk, tip, old)
	limits := budget.Fetch
	limits.WorkBytes = 200 * 5 * budget.StepBytes // enough to find the commits, and not to plan their entries
	ctx, spending := budget.Start(t.Context(), budget.Request{Limits: limits})
	defer spending.End()
	at := []object.ID{old}
	args := &protocol.FetchRequest{Wants: w.listed(trunk), Haves: at, Shallows: at, ThinPack: true, Done: true}
	if _, err := w.fetcher.ServeV2(ctx, io.Discard, w.request(args)); err != nil {
		t.Error(err)
	}
}

// Each of these fetches is of commits that add what the client has checked out.
func TestShallowFetchDoesNotResendTheClientsCheckout(t *testing.T) {
	folder := func(name string) (added, removed pushtest.Files) {
		added, removed = pushtest.Files{}, pushtest.Files{}
		for i := range 20 {
			path := fmt.Sprintf("%s/%d/%d", name, i%3, i)
			added[path], removed[path] = noise(5000+i), ""
		}
		return added, removed
	}
	added, removed := folder("src")
	elsewhere, _ := folder("lib")
	fetch.SetResendAllowance(t, 200)
	for name, next := range map[string]func(w *world, fork object.ID) (flags []string){
		"deepened": func(*world, object.ID) []string { return []string{"--deepen=2"} },
		"restored": func(w *world, _ object.ID) []string {
			w.commit(trunk, removed, w.tips[trunk])
			w.commit(trunk, added, w.edit(trunk, "README", 1))
			return nil
		},
		"restored elsewhere": func(w *world, _ object.ID) []string {
			w.commit(trunk, elsewhere, w.commit(trunk, removed, w.tips[trunk]))
			return nil
		},
		"merged around the boundary": func(w *world, fork object.ID) []string {
			side := w.author.Commit(pushtest.Files{"side": "1"}, fork)
			w.push(trunk, w.author.Commit(pushtest.Files{"side": "1"}, w.tips[trunk], side), w.tips[trunk])
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			if !usualLimits && strings.HasPrefix(name, "merged") {
				t.Skip("a long start of history is copied as it lies")
			}
			w := newWorld(t, 0)
			w.edit(trunk, "README", 0)
			fork := w.commit(trunk, added, w.edit(trunk, "second", 0))
			w.edit(trunk, "third", 0)
			tw := w.newTwins(w.serveHTTP(), "2")
			tw.mirror()
			tw.measureFetch("--depth=1")
			flags := next(w, fork)
			tw.mirror()
			tw.measureFetch(flags...)
		})
	}
}

// The first version of a file is stored whole, and the client's version as a delta against it.
func TestDeepeningSendsFirstVersionsAsDeltasAgainstTheClients(t *testing.T) {
	w := newWorld(t, 0)
	w.edit(trunk, "README", 0)
	for version := range 2 {
		files := pushtest.Files{}
		for i := range 20 {
			files[fmt.Sprint("src/", i)] = noise(900+i) + fmt.Sprint(version)
		}
		w.commit(trunk, files, w.tips[trunk])
	}
	tw := w.newTwins(w.serveHTTP(), "2")
	tw.mirror()
	tw.measureFetch("--depth=1")
	tw.measureFetch("--deepen=1")
}
