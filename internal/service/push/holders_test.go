package push_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/git/protocol"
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

func (everyRef) Unlisted(*cluster.Repo) []cluster.Unlisted { return nil }

// noRef is the Lister of a repository whose branches have just been unlisted.
type noRef struct{}

func (noRef) ListedRefs(context.Context, *cluster.Repo) iter.Seq2[refdb.Tip, error] {
	return func(func(refdb.Tip, error) bool) {}
}

func (noRef) Unlisted(*cluster.Repo) []cluster.Unlisted {
	return []cluster.Unlisted{{Prefix: "refs/heads/crowd/"}, {Prefix: "refs/heads/agents/"}}
}

func TestAPushMayRestOnARefThatWasUnlistedAfterItWasShown(t *testing.T) {
	shrink(t, push.MaxListedSearched, 2)
	c, git, first := start(t)
	for i := range 3 {
		c.Push(fmt.Sprint("refs/heads/crowd/", i), first, nil)
	}
	other := git.Commit(Files{"picked": "1"}, first)
	c.Push("refs/heads/agents/other", other, git.Pack(other, first))
	picked := git.Commit(Files{"picked": "1"}, first)
	request := c.Request("refs/heads/topic", object.ID{}, picked, git.PackOf(picked))
	request.Lister = noRef{}
	if err := c.Gateway(c.Refs, c.Packs).Pusher.Push(t.Context(), request)[0].Err; err != nil {
		t.Error(err)
	}
}

func TestAPushMayRestOnAnyOfTheCallersOwnRefs(t *testing.T) {
	shrink(t, push.MaxListedSearched, 2)
	c, git, first := start(t)
	var owned []string
	for i := range 8 {
		tip := git.Commit(Files{"picked": fmt.Sprint(i)}, first)
		owned = append(owned, fmt.Sprint("refs/heads/agents/", i))
		c.Push(owned[i], tip, git.Pack(tip, first))
	}
	for name, refs := range map[string]refstore.Store{"healthy": c.Refs, "outage": oneRefDown{c.Refs, owned[0]}} {
		picked := git.Commit(Files{"picked": "7"}, first)
		request := c.Request("refs/heads/"+name, object.ID{}, picked, git.PackOf(picked))
		request.Lister, request.Nearby = noRef{}, func(context.Context) []string { return owned[:1] }
		request.Owned = func(context.Context) []string { return owned }
		if err := c.Gateway(refs, c.Packs).Pusher.Push(t.Context(), request)[0].Err; err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// oneRefDown has lost the shard of a ref.
type oneRefDown struct {
	refstore.Store
	ref string
}

func (o oneRefDown) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	results := o.Store.Read(ctx, queries...)
	for i, query := range queries {
		if query.Key.Name == o.ref {
			results[i] = refstore.Result{Err: refstore.ErrUnavailable}
		}
	}
	return results
}

func TestAPushThatAShardHasFailedSearchesNoUnlistedRefs(t *testing.T) {
	const refs, down = 64, "refs/heads/down"
	c, git, first := start(t)
	for i := range refs {
		tip := git.Commit(Files{"file": fmt.Sprint(i)}, first)
		c.Push(fmt.Sprint("refs/heads/agents/", i), tip, git.Pack(tip, first))
	}
	tip := git.Commit(Files{"unsent": "1"}, first)
	request := c.Request("refs/heads/topic", object.ID{}, tip, git.PackOf(tip))
	request.Lister, request.Nearby = noRef{}, func(context.Context) []string { return []string{down} }
	far := &farPacks{Store: c.Packs}
	err := c.Gateway(oneRefDown{c.Refs, down}, far).Pusher.Push(t.Context(), request)[0].Err
	if reads := far.reads.Load(); !errors.Is(err, refstore.ErrUnavailable) || reads >= refs/2 {
		t.Errorf("after %d reads: %v", reads, err)
	}
}

func TestAPushThatRestsOnWhatADisasterTookSearchesNoOtherRefs(t *testing.T) {
	const refs = 64
	for name, is := range map[string]struct{ lost, listed, thin, several, unsent bool }{
		"a branch at an undone commit":       {unsent: true, listed: true},
		"a branch at a lost commit":          {unsent: true, lost: true, listed: true},
		"on a lost pack":                     {lost: true},
		"on a lost pack, among listed refs":  {lost: true, listed: true},
		"thin, on a lost pack":               {lost: true, thin: true},
		"thin, on a lost pack, among listed": {lost: true, listed: true, thin: true},
		"of two refs, on a lost pack":        {lost: true, thin: true, several: true},
		"of two refs, on an undone commit":   {thin: true, several: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, git, first := start(t)
			for i := range refs {
				tip := git.Commit(Files{"file": fmt.Sprint(i)}, first)
				c.Push(fmt.Sprint("refs/heads/agents/", i), tip, git.Pack(tip, first))
			}
			parent := git.Commit(Files{"gone": Text(1)}, first)
			if is.lost {
				c.Push(Trunk, parent, git.Pack(parent, first))
				c.LinesWith(parent)
				trunk := c.Record(Trunk).Line
				last := trunk.Packs[len(trunk.Packs)-1]
				c.Packs.Delete(t.Context(), last.Location)
				if err := c.Store.RefDB.MarkLost(t.Context(), trunk.Name, last); err != nil {
					t.Fatal(err)
				}
			}
			child := git.Commit(Files{"gone": Text(2)}, parent)
			pack := git.Pack(child, parent)
			if !is.thin {
				pack = git.PackOf(child)
			}
			if is.unsent {
				child, pack = parent, git.Pack(parent, parent)
			}
			request := c.Request("refs/heads/one", object.ID{}, child, pack)
			if is.several {
				request.Commands = append(request.Commands, c.Request("refs/heads/two", object.ID{}, child, nil).Commands...)
			}
			if request.Lister = (noRef{}); is.listed {
				request.Lister = everyRef{c.Store.RefDB}
			}
			request.Nearby = func(context.Context) (shown []string) {
				for i := range refs {
					shown = append(shown, fmt.Sprint("refs/heads/agents/", i))
				}
				return shown
			}
			far := &farPacks{Store: c.Packs}
			err := c.Gateway(c.Refs, far).Pusher.Push(t.Context(), request)[0].Err
			if reads := far.reads.Load(); err == nil || reads >= refs/2 {
				t.Errorf("after %d reads: %v", reads, err)
			}
		})
	}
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
		mayHaveBeenShown, reads, trips  int64
		lacksParent, lackDifferentTrees bool
	}{
		"the listed refs are searched once, side by side": {2 * refs, refs + 32, refs / 4, false, false},
		"or once for each ref that lacks its own":         {2 * refs, 2*refs + 32, refs / 2, false, true},
		"too many to have been shown are not searched":    {refs - 1, 32, refs / 4, false, false},
		"none makes up for a missing parent":              {2 * refs, 32, refs / 4, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			shrink(t, push.MaxListedSearched, want.mayHaveBeenShown)
			synctest.Test(t, func(t *testing.T) {
				c, git, first := start(t)
				for i := range refs {
					tip := git.Commit(Files{"file": fmt.Sprint(i)}, first)
					c.Push(fmt.Sprint("refs/heads/other/", i), tip, git.Pack(tip, first))
				}
				one, two := git.Commit(Files{"unsent": "1"}, first), git.Commit(Files{"unsent": "1"}, first)
				if want.lackDifferentTrees {
					two = git.Commit(Files{"unsent": "2"}, first)
				}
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
				if err == nil || reads > want.reads || trips > want.trips {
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
	w := packfile.NewWriter(object.SHA1, &pack, uint32(1+len(whole)))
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

func TestABrokenRefEndsNoSearchForASoundOneOfItsPush(t *testing.T) {
	for name, is := range map[string]struct{ lacksParent, thin bool }{
		"one lacks a file, and the other leaves one out":      {},
		"one lacks a parent, and the other leaves a file out": {lacksParent: true},
		"one lacks a parent, and the other has a thin delta":  {lacksParent: true, thin: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, git, first := start(t)
			shown := git.Commit(Files{"file": Text(1)}, first)
			c.Push("refs/heads/other", shown, git.Pack(shown, first))
			parent, text := first, Text(1)
			if is.lacksParent {
				parent = git.Commit(Files{"unsent": "1"}, first)
			}
			if is.thin {
				text += "more\n"
			}
			brokenTree, soundTree := git.Tree(Files{"unsent": "2"}), git.Tree(Files{"copy": text})
			broken, sound := git.CommitTree(brokenTree, parent), git.CommitTree(soundTree, first)

			var entries [][]byte
			for _, id := range []object.ID{broken, sound, brokenTree, soundTree} {
				entries = append(entries, packfile.AppendWhole(nil, git.Object(id).Type, git.Object(id).Data))
			}
			if base := []byte(Text(1)); is.thin {
				id, _ := object.SHA1.Hash(object.TypeBlob, base)
				entries = append(entries, packfile.AppendDelta(nil, id, packfile.Diff(base, []byte(text))))
			}
			var pack bytes.Buffer
			w := packfile.NewWriter(object.SHA1, &pack, uint32(len(entries)))
			w.Write(bytes.Join(entries, nil))
			w.Close()
			request := c.Request("refs/heads/broken", object.ID{}, broken, pack.Bytes())
			request.Commands = append(request.Commands, c.Request(topic, object.ID{}, sound, nil).Commands...)
			request.Lister = everyRef{c.Store.RefDB}
			results := c.Gateway(c.Refs, c.Packs).Pusher.Push(t.Context(), request)
			if results[0].Err == nil || results[1].Err != nil {
				t.Fatalf("the broken ref got %v, and the sound one %v", results[0].Err, results[1].Err)
			}
			c.Check(git, topic)
		})
	}
}

// A shallow client that negotiates leaves out whatever is in the tree of a tip that the server has.
func TestARefMayUseAFileFromTheStoredTipOfAnotherInTheSamePush(t *testing.T) {
	for _, form := range []string{"whole", "as a delta's base", "through a tag"} {
		t.Run(form, func(t *testing.T) {
			c, git, first := start(t)
			theirs := git.Commit(Files{"picked": Text(1)}, first)
			c.Push("refs/heads/unshown", theirs, git.Pack(theirs, first))
			mine := git.Commit(Files{"picked": Text(1)}, first)
			pack := git.PackOf(mine)
			switch form {
			case "as a delta's base":
				edited := git.Commit(Files{"picked": Text(2)}, theirs)
				commit, _ := object.ParseCommit(git.Object(edited).Data)
				mine = git.CommitTree(commit.Tree, first)
				pack = git.Pack(mine, theirs)
			case "through a tag":
				theirs = git.Tag("kept", theirs)
				pack = git.PackOf(mine, theirs)
			}
			cold := c.Gateway(c.Refs, c.Packs)
			pushAll(t, cold, pack, protocol.Update{Ref: topic, New: mine}, protocol.Update{Ref: "refs/tags/kept", New: theirs})
			c.Check(git, topic)
		})
	}
}
