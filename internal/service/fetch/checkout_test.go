package fetch_test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/checkout"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/service/fetch"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/support/limit"
)

// wideTrunk pushes 60 files in 20 folders, and then a second version of each, so that all are stored as deltas.
func (w *world) wideTrunk() {
	w.edit(trunk, "README", 0)
	for version := range 2 {
		files := pushtest.Files{}
		for i := range 60 {
			files[fmt.Sprintf("src/%d/%d/%d", i%5, i%20, i)] = noise(300+i) + fmt.Sprint(version)
		}
		w.commit(trunk, files, w.tips[trunk])
	}
}

// restart goes to a gateway that has nothing but what is in a folder of checkouts.
func (w *world) restart(dir string, bytes int64) *objectdb.Store {
	store := w.reconnect(w.Packs, w.Index)
	store.Checkouts = checkout.Open(dir, bytes)
	w.fetcher = fetch.New(store, fetch.Config{})
	return store
}

// start makes a shallow clone, which must be sent nothing that it does not reach or that its filter omits.
func (w *world) start(ref, filter string, depth int) *clone {
	w.t.Helper()
	c := w.newClone()
	c.filter = filter
	sent := c.fetch(protocol.FetchRequest{Wants: w.listed(ref), Depth: depth})
	reached := ids{}
	for _, id := range c.reachable(w.listed(ref)) {
		reached[id] = true
	}
	for _, id := range sent {
		if !reached[id] || c.excused(id) && ref == trunk {
			w.t.Errorf("a clone of %s with the filter %q was sent the %s %s", ref, filter, w.author.Object(id).Type, id)
		}
	}
	return c
}

// inflated counts the trees and blobs of trunk that a gateway has rebuilt.
func (w *world) inflated(store *objectdb.Store) (n int) {
	for _, id := range w.author.Reachable(w.tips[trunk]) {
		if _, cached := store.NewReader(w.Repo).Cached(id); cached {
			n++
		}
	}
	return n
}

func TestStartsAreSentExactlyWhatTheyReach(t *testing.T) {
	w := newWorld(t, 0)
	w.wideTrunk()
	same := pushtest.Text("in two places")
	for _, change := range []pushtest.Files{
		{"a/x": same, "b/x": same, "c/y": same, "big": noise(int(checkout.MaxObjectBytes) + 1)},
		{"a/x": ""}, // Its blob and its tree are still elsewhere.
		{"b/x": "", "c/y": "", "src/0/0/0": ""},
		{"d/x": same},
	} {
		w.commit(trunk, change, w.tips[trunk])
		w.commit(topic+fmt.Sprint(len(w.tips)), pushtest.Files{"src/1/1/mine": noise(2000), "e/x": same}, w.tips[trunk])
		for _, filter := range []string{"", "blob:none", fmt.Sprint("blob:limit=", sizeLimit)} {
			for depth := 1; depth <= 3; depth += 2 {
				w.start(trunk, filter, depth)
				w.start(topic+fmt.Sprint(len(w.tips)-1), filter, depth)
			}
		}
	}
}

func TestStartIsNotSentWhatWasForcedOffTrunk(t *testing.T) {
	w := newWorld(t, 0)
	w.wideTrunk()
	before := w.tips[trunk]
	w.edit(trunk, "src/0/0/secret", 0)
	w.start(trunk, "", 1)
	w.commit(trunk, pushtest.Files{"README": "after"}, before)
	w.start(trunk, "", 1)
}

func TestStartAfterARestartReadsOnlyWhatChanged(t *testing.T) {
	if os.Getenv(limit.TinyVariable) != "" {
		t.Skip("a tiny cache does not hold the checkout")
	}
	w, dir := newWorld(t, 0), t.TempDir()
	w.wideTrunk()
	store := w.restart(dir, checkout.DefaultBytes)
	w.start(trunk, "", 1)
	if n := w.inflated(store); n < 60 {
		t.Fatalf("the first clone rebuilt only %d objects", n)
	}
	w.edit(trunk, "src/0/0/0", 2)
	w.commit(topic, pushtest.Files{"src/1/1/1": "mine"}, w.tips[trunk])
	store = w.restart(dir, checkout.DefaultBytes)
	w.start(trunk, "blob:none", 1)
	w.start(trunk, "", 2)
	w.start(topic, "", 1)
	c := w.start(trunk, "tree:0", 1)
	c.fill(w.tips[trunk])
	// That allows for a few versions of each tree on the two paths.
	if n := w.inflated(store); n > 16 {
		t.Errorf("clones after a restart rebuilt %d objects", n)
	}
}

func TestStartsOutliveAnyDamageToTheCache(t *testing.T) {
	w := newWorld(t, 0)
	w.wideTrunk()
	for name, damage := range map[string]func([]byte) []byte{
		"flipped":   func(b []byte) []byte { b[w.rand.IntN(len(b))] ^= 1 << w.rand.IntN(8); return b },
		"truncated": func(b []byte) []byte { return b[:len(b)/2+1] },
		"zeroed":    func(b []byte) []byte { clear(b[len(b)/3:][:len(b)/3]); return b },
		// The last row is that of the root. It comes to name the first row in place of a subtree.
		"redirected": func(b []byte) []byte { clear(b[len(b)-12:]); return b },
		"emptied":    func([]byte) []byte { return nil },
	} {
		for _, suffix := range []string{".rows", ".entries"} {
			t.Log(name, suffix)
			dir := t.TempDir()
			w.restart(dir, checkout.DefaultBytes)
			w.start(trunk, "", 1)
			path := must(filepath.Glob(filepath.Join(dir, "*"+suffix)))[0]
			if err := os.WriteFile(path, damage(must(os.ReadFile(path))), 0o600); err != nil {
				t.Fatal(err)
			}
			w.restart(dir, checkout.DefaultBytes)
			w.start(trunk, "", 1)
			w.start(trunk, "", 1)
		}
	}
}

func TestStartsNeedNoRoomInTheCache(t *testing.T) {
	w := newWorld(t, 0)
	w.wideTrunk()
	const bytes = 3000
	small, blocked := t.TempDir(), filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(blocked, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, dir := range []string{small, blocked} {
		for range 3 {
			w.restart(dir, bytes) // A full generation is replaced at a restart, if not before.
			w.start(trunk, "", 1)
		}
	}
	newest := must(fs.Glob(os.DirFS(small), "*.entries"))
	if size := len(must(os.ReadFile(filepath.Join(small, newest[len(newest)-1])))); size > 4*bytes {
		t.Errorf("a cache of %d bytes has a file of %d", bytes, size)
	}
}

func TestStartsAtOnceShareOneCache(t *testing.T) {
	w := newWorld(t, 0)
	w.wideTrunk()
	var tips []object.ID
	for i := range 4 {
		tips = append(tips, w.edit(trunk, "src/0/0/0", i))
	}
	w.restart(t.TempDir(), checkout.DefaultBytes)
	var starts sync.WaitGroup
	for i := range 12 {
		starts.Go(func() {
			c := w.newClone()
			c.filter = []string{"", "blob:none", "blob:none"}[i%3]
			c.fetch(protocol.FetchRequest{Wants: []object.ID{tips[i%4]}, Depth: 1})
		})
	}
	starts.Wait()
}

func TestTreelessCloneOfALongLineGetsItsCommitsAndWhatRefsPointAt(t *testing.T) {
	w := newWorld(t, 0)
	commits := w.longTrunk(1100)
	c := w.newClone()
	c.filter = "tree:0"
	if sent := c.fetchRefs(trunk); len(sent) != len(commits) {
		t.Errorf("sent %d objects for %d commits", len(sent), len(commits))
	}
	tree := must(object.ParseCommit(w.author.Object(commits[500]).Data)).Tree
	w.push("refs/tags/tree", tree, w.tips[trunk])
	c = w.newClone()
	c.filter = "tree:0"
	if sent := c.fetchRefs(trunk, "refs/tags/tree"); !slices.Contains(sent, tree) {
		t.Error("a tree that a ref points at was not sent")
	}
}

// The offsets of a checkout's entries are not known, and a base that is named by id would be fetched lazily.
func TestPartialFetchLeansOnNoTreeOfACheckout(t *testing.T) {
	w := newWorld(t, 0)
	w.wideTrunk()
	c := w.start(trunk, "blob:none", 1)
	middle := w.edit(trunk, "src/0/0/0", 2)
	w.commit(trunk, pushtest.Files{"src/0/0/20": "again", "src/1/1/1": "first"}, middle)
	tree := must(object.ParseCommit(w.author.Object(middle).Data)).Tree
	folder := w.author.Object(tree).Data
	for _, name := range []string{"src", "0"} {
		_ = object.Added(folder, nil, func(e object.TreeEntry, _ []object.TreeEntry) error {
			if string(e.Name) == name {
				tree = e.ID
			}
			return nil
		})
		folder = w.author.Object(tree).Data
	}
	c.fetch(protocol.FetchRequest{Wants: []object.ID{tree, w.tips[trunk]}})
}

// To read past the end of a mapped file raises the same signal as a disk that fails to read.
func TestStartsOutliveACacheThatCannotBeRead(t *testing.T) {
	w, dir := newWorld(t, 0), t.TempDir()
	w.wideTrunk()
	w.restart(dir, checkout.DefaultBytes)
	w.start(trunk, "", 1)
	for _, path := range must(filepath.Glob(filepath.Join(dir, "*.rows"))) {
		if err := os.Truncate(path, 0); err != nil {
			t.Fatal(err)
		}
	}
	w.start(trunk, "", 1)
	w.start(trunk, "", 1)
}
