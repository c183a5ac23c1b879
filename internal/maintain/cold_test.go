package maintain

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

func noise(random *rand.Rand, lines int) []string {
	text := make([]string, lines)
	for i := range text {
		text[i] = fmt.Sprintf("%x %x\n", random.Uint64(), random.Uint64())
	}
	return text
}

// pushWhole pushes a change to trunk as a client that makes no deltas would.
func (w *world) pushWhole(change pushtest.Files) {
	old := w.tips[trunk]
	w.tips[trunk] = w.client.Commit(change, old)
	w.Push(trunk, w.tips[trunk], w.client.Pack(w.tips[trunk], old, old))
}

// depths checks the recorded depth and base of every entry of a line, and returns the greatest.
func (w *world) depths(l *line.Line) (deepest uint8) {
	ctx, open := w.t.Context(), w.Store.NewReader(w.Repo).Open(l)
	depths := map[object.ID]uint8{}
	for i, k := range l.Packs {
		p, _ := open.Pack(ctx, i)
		all, _ := p.Stretch(ctx, k.After, k.Last)
		for e := range p.Entries(ctx, all) {
			base, _ := objectdb.Entry{Entry: e, Pack: p}.Base(ctx)
			if below, earlier := depths[base]; !base.IsZero() && (!earlier || e.Depth != below+1) {
				w.t.Fatalf("%+v rests on an entry of depth %d", e, below)
			}
			if e.OnPrevious && !w.parentHas(open, e.Position, base) {
				w.t.Fatalf("%+v is said to rest on its previous version, and does not", e)
			}
			depths[e.ID], deepest = e.Depth, max(deepest, e.Depth)
		}
	}
	return deepest
}

// parentHas reports whether an object is in the tree of the commit before a position.
func (w *world) parentHas(l *objectdb.Line, at line.Position, id object.ID) bool {
	parent, err := l.Root(w.t.Context(), at-1)
	return err == nil && slices.Contains(w.client.Reachable(parent.Tree), id)
}

func TestColdHistoryIsCompressedOnce(t *testing.T) {
	t.Parallel()
	inWorld(t, func(t *testing.T, w *world) {
		random := rand.New(rand.NewPCG(1, 2))
		file := noise(random, 1000)
		// Three times the deepest chain, with a rename now and then, and then enough to make a large tier.
		for i := range 3 * pack.MaxDepth {
			file[random.IntN(len(file))] = noise(random, 1)[0]
			w.pushWhole(pushtest.Files{fmt.Sprint("name", i/20-1): "", fmt.Sprint("name", i/20): strings.Join(file, "")})
		}
		// The last version of this one comes as a delta against the second, and is more like the first.
		first := noise(random, 200)
		for _, lines := range [][]string{first, slices.Concat(first[:150], noise(random, 50)), first[1:]} {
			old := w.tips[trunk]
			w.tips[trunk] = w.client.Commit(pushtest.Files{"undone": strings.Join(lines, "")}, old)
			w.Push(trunk, w.tips[trunk], w.client.Pack(w.tips[trunk], old))
		}
		w.pushWhole(pushtest.Files{"large": strings.Join(noise(random, 280_000), "")})
		w.grow("refs/heads/topic", 1)
		w.commit("refs/heads/topic", w.tips[trunk])
		before := w.Record(trunk).Line
		compacted, err := w.Store.Compact(t.Context(), before.Name, before.Packs, w.Packs)
		if err != nil {
			t.Fatal(err)
		}
		large := before.Packs[len(before.Packs)-1].Size

		w.startWorker(&process{})
		time.Sleep(ages)
		after := w.Record(trunk).Line
		if was, is := line.Size(compacted.Line.Packs)-large, line.Size(after.Packs)-large; is > was/10 {
			t.Errorf("the versions of one file went from %d bytes to %d", was, is)
		}
		if deepest := w.depths(after); deepest != pack.MaxDepth {
			t.Errorf("the deepest entry is at %d", deepest)
		}
		w.grow(trunk, 1)
		time.Sleep(ages)
		if now := w.Record(trunk).Line; !slices.EqualFunc(now.LargeTier(), after.LargeTier(), func(a, b line.Pack) bool {
			return a.Name == b.Name
		}) {
			t.Error("cold history was rewritten again")
		}
		w.expectSound()
		w.expectClean()
	})
}
