package fetch_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/service/fetch"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
)

// wideTrunk pushes 60 files in 20 folders, and then a second version of each, so that all are stored as deltas. It
// ends with a snapshot.
func (w *world) wideTrunk() {
	w.edit(trunk, "README", 0)
	for version := range 2 {
		files := pushtest.Files{}
		for i := range 60 {
			files[fmt.Sprintf("src/%d/%d/%d", i%5, i%20, i)] = noise(300+i) + fmt.Sprint(version)
		}
		w.commit(trunk, files, w.tips[trunk])
	}
	w.Snapshot()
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
	for i, change := range []pushtest.Files{
		{"a/x": same, "b/x": same, "c/y": same, "big": noise(1<<20 + 1)},
		{"a/x": ""}, // Its blob and its tree are still elsewhere.
		{"b/x": "", "c/y": "", "src/0/0/0": ""},
		{"d/x": same},
	} {
		w.commit(trunk, change, w.tips[trunk])
		if i%2 == 0 {
			w.Snapshot()
		}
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
	w.Snapshot()
	w.start(trunk, "", 1)
	w.commit(trunk, pushtest.Files{"README": "after"}, before)
	w.start(trunk, "", 1)
	w.Snapshot()
	w.start(trunk, "", 1)
}

func TestAGatewaysFirstStartsRebuildOnlyWhatChangedSinceTheSnapshot(t *testing.T) {
	w := newWorld(t, 0)
	w.wideTrunk()
	w.edit(trunk, "src/0/0/0", 2)
	w.commit(topic, pushtest.Files{"src/1/1/1": "mine"}, w.tips[trunk])
	store := w.reconnect(w.Packs)
	w.start(trunk, "blob:none", 1)
	w.start(trunk, "", 2)
	w.start(topic, "", 1)
	c := w.start(trunk, "tree:0", 1)
	c.fill(w.tips[trunk])
	// That allows for a few versions of each tree on the two paths.
	if n := w.inflated(store); n > 16 {
		t.Errorf("the clones rebuilt %d objects", n)
	}
}

// flawed fails every read of one block.
type flawed struct {
	packstore.Store
	name  packstore.Name
	block int64
	err   error
}

func (s flawed) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	if at.Name == s.name && first <= s.block && s.block < first+int64(count) {
		return nil, s.err
	}
	return s.Store.ReadBlocks(ctx, at, first, count)
}

// layeredTrunk has a snapshot of two layers, the first of which is partly out of date.
func (w *world) layeredTrunk() []packstore.Location {
	w.edit(trunk, "README", 0)
	for version, count := range []int{1500, 20} {
		files := pushtest.Files{}
		for i := range count {
			files[fmt.Sprintf("src/%d/%d", i%50, i)] = noise(100+i%100) + fmt.Sprint(i, version)
		}
		w.commit(trunk, files, w.tips[trunk])
		w.Snapshot()
	}
	layers := w.Record(trunk).Line.Snapshot.Layers
	if len(layers) != 2 {
		w.t.Fatalf("the snapshot has %d layers", len(layers))
	}
	return layers
}

func TestStartsOutliveTheLossOfAnyBlockOfTheSnapshot(t *testing.T) {
	w := newWorld(t, 0)
	for _, layer := range w.layeredTrunk() {
		for block := range layer.Blocks() {
			w.reconnect(flawed{w.Packs, layer.Name, block, packstore.ErrUnavailable})
			var out bytes.Buffer
			request := w.request(&protocol.FetchRequest{Wants: w.listed(trunk), Depth: 1, Done: true})
			if _, err := w.fetcher.ServeV2(t.Context(), &out, request); err != nil && !bytes.Contains(out.Bytes(), []byte("PACK")) {
				t.Errorf("without block %d, a clone failed before it had begun: %v", block, err)
			}
			w.start(trunk, "", 1)
		}
	}
}

func TestASnapshotThatIsOftenRenewedStaysSmallAndExact(t *testing.T) {
	w := newWorld(t, 0)
	first := w.layeredTrunk()[0].Size
	for round := range 40 {
		files := pushtest.Files{}
		for range 10 {
			i := w.rand.IntN(1 + w.rand.IntN(1500))
			files[fmt.Sprintf("src/%d/%d", i%50, i)] = noise(100+i%100) + fmt.Sprint(i, round%3)
		}
		w.commit(trunk, files, w.tips[trunk])
		w.Snapshot()
		var size int64
		for _, layer := range w.Record(trunk).Line.Snapshot.Layers {
			size += layer.Size
		}
		if size > first*3/2 {
			t.Fatalf("after %d renewals the snapshot has grown from %d bytes to %d", round, first, size)
		}
		if round%10 == 9 {
			w.start(trunk, "", 1)
		}
	}
}

func TestStartsAtOnceShareOneSnapshot(t *testing.T) {
	w := newWorld(t, 0)
	w.wideTrunk()
	var tips []object.ID
	for i := range 4 {
		tips = append(tips, w.edit(trunk, "src/0/0/0", i))
	}
	w.reconnect(w.Packs)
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
		_ = object.SHA1.Added(folder, nil, func(e object.TreeEntry, _ []object.TreeEntry) error {
			if string(e.Name) == name {
				tree = e.ID
			}
			return nil
		})
		folder = w.author.Object(tree).Data
	}
	c.fetch(protocol.FetchRequest{Wants: []object.ID{tree, w.tips[trunk]}})
}

func TestAStartThatIsTooLargeToWalkWaitsForTheSnapshot(t *testing.T) {
	fetch.SetWalkMemory(t, 40)
	synctest.Test(t, func(t *testing.T) {
		w, files := newWorld(t, 0), pushtest.Files{"large": noise(int(line.LargePackBytes))}
		for i := range 100 {
			files[fmt.Sprint(i)] = fmt.Sprint(i)
		}
		w.commit(trunk, files)
		time.AfterFunc(time.Minute, w.Snapshot)
		w.start(trunk, "", 1)
	})
}
