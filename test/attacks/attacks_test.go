// Package attacks is what the holder of one narrow token can do to hurt others, on a real cluster. Each attack
// once stopped a node or the cluster. The test requires that a bystander's pushes all succeed beside each. The
// benchmark measures their waits, the nodes' memory, and how soon the work stops when the attacker leaves:
//
//	go test ./test/attacks -run xx -bench Attacks -benchtime 1x
package attacks

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/test/devcluster"
)

const own = "refs/heads/agents/"

// attack sets itself up, checking what must be refused, and returns one request of the kind that it floods the nodes with.
type attack struct {
	name string
	// clients is how many such requests are under way at once, at full scale.
	clients int
	prepare func(s *site, scale int) (request func(ctx context.Context, i int))
}

// A scale of 1 is for the test, which must pass on two cores under the race detector.
const fullScale = 16

var attacks = []attack{
	{"exponential-merge", 12, exponentialMerge},
	{"deep-trees", 12, deepTrees},
	{"repeated-parent", 48, repeatedParent},
	{"delta-bomb", 390, deltaBomb},
	{"deep-names", 12, deepNames},
	{"deepen-not", 390, deepenNot},
	{"stalled-readers", 27, stalledReaders},
	{"many-refs", 6, manyRefs},
	{"costly-content", 150, costlyContent},
	{"reused-folders", 12, reusedFolders},
}

// longAttacks do harm only at full scale, so the test runs them only with COPPICE_LONG set.
var longAttacks = []attack{
	{"endless-wants", 300, endlessWants},
	{"endless-updates", 300, endlessUpdates},
	{"endless-packs", 60, endlessPacks},
	{"made-up-ids", 240, madeUpIDs},
	{"many-prefixes", 240, manyPrefixes},
	{"stalled-on-large-files", 150, stalledOnLargeFiles},
	{"wide-merges", 150, wideMerges},
	{"stored-landings", 90, storedLandings},
	{"wide-landings", 150, wideLandings},
	{"huge-messages", 150, hugeMessages},
	{"tag-chains", 24, tagChains},
	{"mass-pushes", 150, massPushes},
	{"large-deltas", 390, largeDeltas},
}

// exponentialMerge lands one tree that doubles at each of many levels on another. The deepest are refused as they
// are pushed, so the flood is of the deepest that are not.
func exponentialMerge(s *site, _ int) func(context.Context, int) {
	version := func(levels int, text string, parent object.ID) object.ID {
		return s.CommitTree(s.nest(s.Tree(pushtest.Files{"f": text, text: text}), levels, "a", "b"), parent)
	}
	bomb := version(40, "bomb", s.first)
	s.mustRefuse("cannot be checked out", own+"bomb", bomb, s.Pack(bomb, s.first))

	base := version(16, "base", s.first)
	ours, theirs := version(16, "ours", base), version(16, "theirs", base)
	s.mustPush(own+"target", object.ID{}, ours, s.Pack(ours, s.first))
	pack := s.Pack(theirs, base)
	return func(ctx context.Context, i int) {
		s.push(ctx, i, pack, protocol.Update{Ref: "refs/for/agents/target", New: theirs})
	}
}

// deepTrees hangs each commit's tree 2,000 levels below the next one's, and then clones as deep a tree as there may be.
func deepTrees(s *site, _ int) func(context.Context, int) {
	tree := s.nest(s.Tree(pushtest.Files{"f": "leaf"}), 2000, "d")
	tip := s.CommitTree(tree, s.first)
	s.mustPush(own+"deep", object.ID{}, tip, s.Pack(tip, s.first))
	deeper := s.CommitTree(s.nest(tree, 2000, "d"), tip)
	s.mustRefuse("cannot be checked out", own+"deeper", deeper, s.Pack(deeper, tip))
	long := s.Commit(pushtest.Files{strings.Repeat("n", 300): "text"}, s.first)
	s.mustRefuse("cannot be checked out", own+"long", long, s.Pack(long, s.first))

	clone := encode((&protocol.FetchRequest{Wants: []object.ID{tip}, Depth: 1, Done: true}).Write)
	return func(ctx context.Context, i int) { s.ask(ctx, i, "git-upload-pack", clone) }
}

// repeatedParent names one commit, whose tree is huge, as its parent again and again.
func repeatedParent(s *site, scale int) func(context.Context, int) {
	names := make([]string, scale*100<<20/fullScale/280)
	for i := range names {
		names[i] = fmt.Sprintf("%0250d", i)
	}
	wide := s.CommitTree(s.folder(object.ModeFile, s.Add(object.TypeBlob, []byte("x")), names...), s.first)
	s.mustPush(own+"wide", object.ID{}, wide, s.Pack(wide, s.first))
	small := s.Tree(pushtest.Files{"small": "tree"})
	packOf := func(commit object.ID) []byte { return s.PackOf(append(s.Reachable(small), commit)...) }
	worst := s.CommitTree(small, slices.Repeat([]object.ID{wide}, 1000)...)
	s.mustRefuse("1000 parents", own+"octopus", worst, packOf(worst))

	allowed := s.CommitTree(small, slices.Repeat([]object.ID{wide}, 256)...)
	return toNewRefs(s, allowed, packOf(allowed))
}

// toNewRefs pushes a commit to another ref each time.
func toNewRefs(s *site, commit object.ID, pack []byte) func(context.Context, int) {
	return func(ctx context.Context, i int) {
		s.push(ctx, i, pack, protocol.Update{Ref: own + rand.Text(), New: commit})
	}
}

// deltaBomb sends a few kilobytes of deltas, which yield as much as a pack of that size may.
func deltaBomb(s *site, scale int) func(context.Context, int) {
	return toNewRefs(s, object.ID{1}, deltasOn(make([]byte, 1<<20), 30*scale))
}

// deepNames creates and deletes refs that each bring as many new folders as a name may have.
func deepNames(s *site, scale int) func(context.Context, int) {
	s.mustRefuse("ref name", own+strings.Repeat("a/", 480)+"z", s.first, s.PackOf())
	s.mustRefuse("ref name", own+strings.Repeat("n", 300), s.first, s.PackOf())
	empty := s.PackOf()
	return func(ctx context.Context, i int) {
		var create, remove []protocol.Update
		for range 12 * scale {
			ref := own + rand.Text() + strings.Repeat("/a", 12)
			create = append(create, protocol.Update{Ref: ref, New: s.first})
			remove = append(remove, protocol.Update{Ref: ref, Old: s.first})
		}
		s.push(ctx, i, empty, create...)
		s.push(ctx, i, nil, remove...)
	}
}

func deepenNot(s *site, scale int) func(context.Context, int) {
	request := protocol.FetchRequest{Wants: []object.ID{s.first}, Done: true}
	for i := range 50_000 * scale / fullScale {
		request.DeepenNot = append(request.DeepenNot, fmt.Sprint("n", i))
	}
	body := encode(request.Write)
	return func(ctx context.Context, i int) { s.ask(ctx, i, "git-upload-pack", body) }
}

// stalledReaders begin shallow clones of more than their sockets hold, and read none of it.
func stalledReaders(s *site, scale int) func(context.Context, int) {
	files := pushtest.Files{"large": noise(12 << 20)}
	for i := range 2500 * scale {
		files[fmt.Sprint(i%200, "/", i)] = fmt.Sprint(i)
	}
	tip := s.Commit(files, s.first)
	s.mustPush(own+"large", object.ID{}, tip, s.Pack(tip, s.first))
	clone := encode((&protocol.FetchRequest{Wants: []object.ID{tip}, Depth: 1, Done: true}).Write)
	other := s.as("--read")
	return func(ctx context.Context, i int) {
		if i == 0 { // This one is honest, and must be served while the others stall.
			answer, err := other.ask(s.Context(), i, "git-upload-pack", clone)
			if len(answer) < 12<<20 {
				s.Errorf("beside stalled readers, a clone got %.200q, %v", answer, err)
			}
			<-ctx.Done()
		} else if answer, err := s.post(ctx, i, "git-upload-pack", clone); err == nil {
			<-ctx.Done()
			answer.Close()
		}
	}
}

func noise(size int) string {
	data := make([]byte, size)
	io.ReadFull(rand.Reader, data)
	return string(data)
}

// manyRefs creates many refs at a commit that is just small enough to be copied for one.
func manyRefs(s *site, _ int) func(context.Context, int) {
	tip := s.Commit(pushtest.Files{"large": noise(4_000_000)}, s.first)
	s.mustPush(own+"large", object.ID{}, tip, s.Pack(tip, s.first))
	empty := s.PackOf()
	create := func(ctx context.Context, i int) {
		var updates []protocol.Update
		for range 150 {
			updates = append(updates, protocol.Update{Ref: own + rand.Text(), New: tip})
		}
		s.push(ctx, i, empty, updates...)
	}
	before := s.metric("coppice_pack_stored_bytes")
	create(s.Context(), 0)
	if grown := s.metric("coppice_pack_stored_bytes") - before; grown > 50e6 {
		s.Errorf("150 refs stored %.0f bytes", grown)
	}
	return create
}

// reusedFolders turns a folder's name into a ref's and back, which needs a new epoch each time.
func reusedFolders(s *site, _ int) func(context.Context, int) {
	empty := s.PackOf()
	epoch, began := s.epoch(), time.Now()
	s.Cleanup(func() {
		if rose, took := s.epoch()-epoch, time.Since(began); rose > 3+took.Seconds() {
			s.Errorf("the epoch rose by %v in %v", rose, took)
		}
	})
	return func(ctx context.Context, i int) {
		for _, ref := range []string{fmt.Sprint(own, i, "/x"), fmt.Sprint(own, i)} {
			s.push(ctx, i, empty, protocol.Update{Ref: ref, New: s.first})
			s.push(ctx, i, nil, protocol.Update{Ref: ref, Old: s.first})
		}
	}
}

// stage prepares an attack in a repository of its own. Launch goes on until its context ends, and counts its requests.
func (a attack) stage(t testing.TB, c *devcluster.Cluster, scale int) (b *bystander, launch func(context.Context, *atomic.Int64)) {
	s := newSite(t, c, a.name)
	request := a.prepare(s.as("--write", "--refs", "agents/*"), scale)
	return &bystander{site: s.as("--write")}, func(ctx context.Context, begun *atomic.Int64) {
		flood(ctx, max(4, a.clients*scale/fullScale), func(i int) {
			begun.Add(1)
			request(ctx, i)
		})
	}
}

func TestBystandersPushBesideEveryAttack(t *testing.T) {
	c, chosen := devcluster.StartOn(t, 8), attacks
	if os.Getenv("COPPICE_LONG") != "" {
		chosen = slices.Concat(attacks, longAttacks)
	}
	for _, a := range chosen {
		t.Run(a.name, func(t *testing.T) {
			b, launch := a.stage(t, c, 1)
			ctx, leave := context.WithCancel(t.Context())
			var begun atomic.Int64
			go func() {
				defer leave()
				b.run(func(pushes int) bool { return pushes >= 60 && begun.Load() >= 4 })
			}()
			launch(ctx, &begun)
			if panics := b.metric("coppice_panics_total"); panics > 0 {
				t.Errorf("%v panics", panics)
			}
		})
	}
}
