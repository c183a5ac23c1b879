package fetch_test

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/fetch"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/limit"
)

const trunk = pushtest.Trunk

// usualLimits is false if batches and caches are tiny. Answers are then checked, but not what those would save.
var usualLimits = limit.Of(true, false)

// world is a cluster in memory, the people who push to it, and a gateway to fetch through.
type world struct {
	*pushtest.Cluster
	t       *testing.T
	author  *pushtest.Client
	fetcher *fetch.Fetcher
	tips    map[string]object.ID
	rand    *rand.Rand
	// caller makes every request.
	caller admit.Caller
	// protected are rules that only fetches go by, as if each were lifted before a push broke it.
	protected []cluster.Rule
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{
		Cluster: pushtest.NewCluster(t), t: t, author: pushtest.NewClient(),
		tips: map[string]object.ID{}, rand: rand.New(rand.NewPCG(seed, 0)),
	}
	w.fetcher = fetch.New(w.Store, fetch.Config{})
	return w
}

func (w *world) request(args *protocol.FetchRequest) fetch.Request {
	list := func(ctx context.Context, prefix string) iter.Seq2[refdb.Tip, error] {
		return func(yield func(refdb.Tip, error) bool) {
			for tip, err := range w.Store.RefDB.List(ctx, refstore.Range{Repo: w.Repo.ID, Prefix: prefix}) {
				if !strings.HasPrefix(tip.Ref, agents) && !yield(tip, err) {
					return
				}
			}
		}
	}
	repo := w.Repo
	if w.protected != nil {
		repo = new(*repo)
		repo.Rules = w.protected
	}
	return fetch.Request{
		Repo: repo, Args: args, Caller: w.caller,
		Listed: func(ctx context.Context) iter.Seq2[refdb.Tip, error] { return list(ctx, "refs/") },
		Tags: func(ctx context.Context) (tags []refdb.Tip, _ error) {
			for tip, err := range list(ctx, "refs/tags/") {
				if !must(tip, err).Peeled.IsZero() {
					tags = append(tags, tip)
				}
			}
			slices.SortStableFunc(tags, refdb.ByPeeled)
			return tags, nil
		},
	}
}

// listed returns the tips of refs, as a listing by name through the gateway does.
func (w *world) listed(refs ...string) (tips []object.ID) {
	for _, ref := range refs {
		w.fetcher.NoteListed(w.Repo, refdb.Tip{Ref: ref, ID: w.tips[ref]})
		tips = append(tips, w.tips[ref])
	}
	return tips
}

// push moves a ref with a thin pack that leans on haves.
func (w *world) push(ref string, tip object.ID, haves ...object.ID) object.ID {
	w.t.Helper()
	if tip.IsZero() {
		w.Push(ref, tip, nil)
		delete(w.tips, ref)
		return tip
	}
	w.Push(ref, tip, w.author.Pack(tip, haves...))
	w.tips[ref] = tip
	return tip
}

// commit pushes one change on top of some parents.
func (w *world) commit(ref string, change pushtest.Files, parents ...object.ID) object.ID {
	w.t.Helper()
	return w.push(ref, w.author.Commit(change, parents...), parents...)
}

// edit pushes a new version of one file on top of a ref.
func (w *world) edit(ref, path string, version any) object.ID {
	w.t.Helper()
	var parents []object.ID
	if tip, ok := w.tips[ref]; ok {
		parents = append(parents, tip)
	}
	return w.commit(ref, pushtest.Files{path: pushtest.Text(fmt.Sprint(path, version))}, parents...)
}

// compact merges all the packs of a ref's line, and returns those that it replaced.
func (w *world) compact(ref string) []line.Pack {
	w.t.Helper()
	ctx, l := w.t.Context(), w.Record(ref).Line
	if len(l.Packs) < 2 {
		return nil
	}
	var packs []*pack.Reader
	for _, k := range l.Packs {
		packs = append(packs, must(pack.Open(ctx, w.Packs, k.Location)))
	}
	// Another node does it, so that this one's copies of the record grow stale.
	worker := w.Gateway(w.Refs, w.Packs).Store.RefDB
	pending := worker.NewPendingPack(ctx, w.Packs, w.Repo.ID, ref)
	defer pending.Close()
	if err := pack.Merge(ctx, pending, packs); err != nil {
		w.t.Fatal(err)
	}
	must(pending.Commit())
	must(worker.Rewrite(ctx, refdb.Rewrite{Line: l.Name, Run: l.Packs}, pending))
	return l.Packs
}

// reclaim removes the pins of a ref, as the end of their grace period does.
func (w *world) reclaim(ref string) {
	for hold, err := range w.Store.RefDB.Pins(w.t.Context(), w.Repo.ID, ref) {
		step := refstore.Step{Key: must(hold, err).Key, Expect: hold.Version, Delete: true}
		must(w.Refs.Swap(w.t.Context(), refstore.Txn{Steps: []refstore.Step{step}}))
		if !hold.IsTombstone() {
			w.Store.RefDB.Forget(w.Repo.ID, hold.Line.Name)
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func pick[T any](w *world, from []T) T { return from[w.rand.IntN(len(from))] }

func (w *world) refs(prefix string) []string {
	all := slices.Sorted(maps.Keys(w.tips))
	return slices.DeleteFunc(all, func(ref string) bool { return !strings.HasPrefix(ref, prefix) })
}

func (w *world) parents(commit object.ID) []object.ID {
	return must(object.ParseCommit(w.author.Object(commit).Data)).Parents
}

// someCommit returns a commit a little way down some branch.
func (w *world) someCommit() object.ID {
	id := w.tips[pick(w, w.refs("refs/heads/"))]
	for w.rand.IntN(3) > 0 && len(w.parents(id)) > 0 {
		id = pick(w, w.parents(id))
	}
	return id
}

// change draws from few paths and few versions, so reverts, renames and cherry-picks are common.
func (w *world) change() pushtest.Files {
	files := pushtest.Files{}
	for range 1 + w.rand.IntN(3) {
		path := pick(w, []string{"a", "b", "d/a", "d/b", "d/e/a", "f/a", "f/e/a"})
		switch version := w.rand.IntN(8); version {
		case 0:
			files[path] = ""
		case 1:
			files[path] = fmt.Sprintln("tiny", w.rand.IntN(3))
		default: // sizes lie on both sides of sizeLimit
			files[path] = pushtest.Text(strings.Repeat("more", version*10))
		}
	}
	return files
}

// sizeLimit parts the versions that change makes.
var sizeLimit = len(pushtest.Text("")) + 4*45

// grow adds some commits to parents, and pushes them at once.
func (w *world) grow(ref string, parents ...object.ID) {
	w.t.Helper()
	tip := w.author.Commit(w.change(), parents...)
	for w.rand.IntN(3) == 0 {
		tip = w.author.Commit(w.change(), tip)
	}
	if w.rand.IntN(4) == 0 {
		parents = parents[:len(parents)/2] // history is resent
	}
	w.push(ref, tip, parents...)
}

// bulk adds and removes so many files that the line is no longer planned with a set of its ids.
func (w *world) bulk(ref string) {
	add, remove := pushtest.Files{}, pushtest.Files{}
	for i := range 4200 {
		path := fmt.Sprintf("bulk/%d/%d", i%50, i)
		add[path], remove[path] = path, ""
	}
	w.push(ref, w.author.Commit(remove, w.author.Commit(add, w.tips[ref])), w.tips[ref])
}

// step does one thing that people or workers do to a repository.
func (w *world) step() {
	w.t.Helper()
	if len(w.tips) == 0 {
		w.grow(trunk)
	}
	branch, other := pick(w, w.refs("refs/heads/")), pick(w, w.refs("refs/heads/"))
	if w.rand.IntN(3) == 0 {
		branch = trunk
	}
	name := fmt.Sprint("b", w.rand.IntN(6))
	switch n := w.rand.IntN(100); {
	case n < 35:
		w.grow(branch, w.tips[branch])
	case n < 52: // a new or stacked branch, or a force-push
		w.grow("refs/heads/"+name, w.someCommit())
	case n < 56:
		id := w.someCommit()
		w.push("refs/heads/"+name, id, id)
	case n < 66 && w.tips[branch] != w.tips[other]:
		w.grow(branch, w.tips[branch], w.tips[other])
	case n < 72 && w.tips[branch] != w.tips[other]: // as git pull merges
		w.grow(branch, w.tips[other], w.tips[branch])
	case n < 74:
		w.grow(trunk, w.someCommit())
	case n < 76:
		w.grow("refs/heads/" + name)
	case n < 80 && branch != trunk:
		w.push(branch, object.ID{})
	case n < 86:
		id := w.someCommit()
		tag := fmt.Sprint("t", len(w.refs("refs/tags/")))
		w.push("refs/tags/"+tag, w.author.Tag(tag, id), id)
	case n < 91:
		must(w.Store.RefDB.Share(w.t.Context(), w.Repo.ID, w.Record(branch).Line.Name))
	default:
		w.compact(branch)
	}
}
