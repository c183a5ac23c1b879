package push_test

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push"
	. "coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

type everyRef struct{ *refdb.DB }

func (e everyRef) ListedRefs(ctx context.Context, repo *cluster.Repo) iter.Seq2[refdb.Tip, error] {
	return e.List(ctx, refstore.Range{Repo: repo.ID})
}

// farPacks counts its reads, and takes a millisecond over each.
type farPacks struct {
	packstore.Store
	reads atomic.Int64
}

func (f *farPacks) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	f.reads.Add(1)
	time.Sleep(time.Millisecond)
	return f.Store.ReadBlocks(ctx, at, first, count)
}

func TestWhatAPushThatLacksObjectsCosts(t *testing.T) {
	const refs = 256
	for name, want := range map[string]struct {
		mayHaveBeenShown, reads int64
		lacksParent             bool
	}{
		"the listed refs are searched once, side by side": {2 * refs, refs + 32, false},
		"too many to have been shown are not searched":    {refs - 1, 32, false},
		"none makes up for a missing parent":              {2 * refs, 32, true},
	} {
		t.Run(name, func(t *testing.T) {
			shrink(t, push.MaxListedSearched, want.mayHaveBeenShown)
			synctest.Test(t, func(t *testing.T) {
				c, git, first := start(t)
				for i := range refs {
					tip := git.Commit(Files{"file": fmt.Sprint(i)}, first)
					c.Push(fmt.Sprint("refs/heads/other/", i), tip, git.Pack(tip, first))
				}
				one, two := git.Commit(Files{"unsent": "1"}, first), git.Commit(Files{"unsent": "2"}, first)
				request := c.Request("refs/heads/one", object.ID{}, one, git.PackOf(one, two))
				request.Commands = append(request.Commands, c.Request("refs/heads/two", object.ID{}, two, nil).Commands...)
				if want.lacksParent {
					parent := git.Commit(Files{"unsent": Text(1)}, first)
					child := git.Commit(Files{"unsent": Text(2)}, parent)
					request = c.Request("refs/heads/one", object.ID{}, child, git.Pack(child, parent))
				}
				request.Lister = everyRef{c.Store.RefDB}
				far, began := &farPacks{Store: c.Packs}, time.Now()
				err := c.Gateway(c.Refs, far).Pusher.Push(t.Context(), request)[0].Err
				reads, trips := far.reads.Load(), time.Since(began).Milliseconds()
				if err == nil || reads > want.reads || trips > refs/4 {
					t.Errorf("after %d reads in %d round trips: %v", reads, trips, err)
				}
			})
		})
	}
}

// A client with bitmaps sends a commit as the delta that it has stored, if the base is in a history that it was shown.
func TestAParentThatIsSentAsAThinDeltaIsNotTakenForMissing(t *testing.T) {
	c, git, first := start(t)
	shown := git.Commit(Files{"file": "shown"}, first)
	c.Push("refs/heads/other", shown, git.Pack(shown, first))
	tree := git.Tree(Files{"file": "shown"})
	parent := git.CommitTree(tree, first)
	child := git.CommitTree(tree, parent)

	var pack bytes.Buffer
	whole := append([]object.ID{child}, git.Reachable(tree)...)
	w := packfile.NewWriter(&pack, uint32(1+len(whole)))
	w.Write(packfile.AppendDelta(nil, shown, packfile.Diff(git.Object(shown).Data, git.Object(parent).Data)))
	for _, id := range whole {
		w.Write(packfile.AppendWhole(nil, git.Object(id).Type, git.Object(id).Data))
	}
	w.Close()
	request := c.Request(topic, object.ID{}, child, pack.Bytes())
	request.Lister = everyRef{c.Store.RefDB}
	if err := c.Gateway(c.Refs, c.Packs).Pusher.Push(t.Context(), request)[0].Err; err != nil {
		t.Fatal(err)
	}
	c.Check(git, topic)
}
