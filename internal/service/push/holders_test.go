package push_test

import (
	"context"
	"fmt"
	"iter"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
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

// farPacks takes a millisecond over each read.
type farPacks struct{ packstore.Store }

func (f farPacks) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	time.Sleep(time.Millisecond)
	return f.Store.ReadBlocks(ctx, at, first, count)
}

func TestWhatAPushThatLacksObjectsCosts(t *testing.T) {
	const refs = 256
	for name, want := range map[string]struct{ mayHaveBeenShown, reads int64 }{
		"the listed refs are searched once, side by side": {2 * refs, refs + 32},
		"too many to have been shown are not searched":    {refs - 1, 32},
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
				request.Lister = everyRef{c.Store.RefDB}
				before, began := c.Packs.Counts().Reads, time.Now()
				err := c.Gateway(c.Refs, farPacks{c.Packs}).Pusher.Push(t.Context(), request)[0].Err
				reads, trips := int64(c.Packs.Counts().Reads-before), time.Since(began).Milliseconds()
				if err == nil || reads > want.reads || trips > refs/4 {
					t.Errorf("after %d reads in %d round trips: %v", reads, trips, err)
				}
			})
		})
	}
}
