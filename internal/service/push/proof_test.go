package push_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestAPushWaitsForASilentShardNoMoreForManyUnknownParentsThanForOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waitsFor := func(unknown int) int {
			c, git, first := start(t)
			parents := []object.ID{first}
			for i := range unknown {
				parents = append(parents, git.Commit(pushtest.Files{"src/a": pushtest.Text(i)}, parents[i]))
			}
			tip := git.Commit(pushtest.Files{"src/a": pushtest.Text("merged")}, parents[1:]...)
			asked := 0
			gateway := c.Gateway(pushtest.Searched{Store: c.Refs, Before: func(q refstore.RootQuery) error {
				if q.Partial {
					return refstore.ErrPartial
				}
				asked++
				return refstore.ErrUnavailable
			}}, c.Packs)
			if err := gateway.Try(topic, tip, git.Pack(tip, parents[unknown])); !errors.Is(err, refstore.ErrUnavailable) {
				t.Errorf("the push ended in %v", err)
			}
			return asked
		}
		if one, many := waitsFor(1), waitsFor(8); many > one {
			t.Errorf("it waited %d times for one parent, and %d for eight", one, many)
		}
	})
}

func TestOrdinaryPushesAskNoShardWhereACommitIs(t *testing.T) {
	c, git, first := start(t)
	stale := c.Gateway(c.Refs, c.Packs)
	tip := edits(git, first, "src/a", 2)
	stale.Push(topic, tip, git.Pack(tip, first))
	stacked := edits(git, tip, "src/b", 1)
	stale.Push(topic+"2", stacked, git.Pack(stacked, tip))
	landed := edits(git, first, "README", 1)
	c.Push(pushtest.Trunk, landed, git.Pack(landed, first))
	c.Cache.Lose()
	next, rebased := edits(git, tip, "src/c", 1), edits(git, landed, "src/d", 1)
	stale.Push(topic, next, git.Pack(next, tip))
	stale.Push(topic, rebased, git.Pack(rebased, landed))
	if searches := c.Refs.Counts().Searches; searches > 0 {
		t.Errorf("they asked every shard %d times", searches)
	}
}

// beside returns a request for a ref on top of a commit that is not sent, whose caller was shown many other branches.
func beside(c *pushtest.Cluster, git *pushtest.Client, first, base object.ID) push.Request {
	var shown []string
	for i := range 64 {
		ref, tip := fmt.Sprint("refs/heads/other-", i), edits(git, first, "other", 1)
		c.Push(ref, tip, git.Pack(tip, first))
		shown = append(shown, ref)
	}
	tip := edits(git, base, "lent", 1)
	request := c.Request(topic, object.ID{}, tip, git.Pack(tip, base))
	request.Nearby = func(context.Context) []string { return append(shown, lender) }
	c.LinesWith(first)
	return request
}

const lender = "refs/heads/lender"

func TestAPushWhoseParentsShardIsDownWalksNoOtherLines(t *testing.T) {
	for _, isShared := range []bool{false, true} {
		c, git, first := start(t)
		base := edits(git, first, "lent", 1)
		if r := c.Push(lender, base, git.Pack(base, first)); isShared {
			if _, err := c.Store.RefDB.Share(t.Context(), c.Repo.ID, r.Line.Name); err != nil {
				t.Fatal(err)
			}
		}
		request, far := beside(c, git, first, base), &farPacks{Store: c.Packs}
		err := c.Gateway(oneRefDown{c.Refs, lender}, far).Pusher.Push(t.Context(), request)[0].Err
		if reads := far.reads.Load(); reads > 16 || errors.Is(err, refstore.ErrUnavailable) == isShared || isShared && err != nil {
			t.Errorf("its parent's line is shared: %t; after %d reads: %v", isShared, reads, err)
		}
	}
}

func TestAPushOnItsCallersOwnBranchWaitsForNoTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, git, first := start(t)
		base := edits(git, first, "lent", 1)
		c.Push(lender, base, git.Pack(base, first))
		request, began := beside(c, git, first, base), time.Now()
		c.Cache.Lose()
		building := pushtest.Searched{Store: c.Refs, Before: func(refstore.RootQuery) error { return refstore.ErrBuilding }}
		if err := c.Gateway(building, c.Packs).Pusher.Push(t.Context(), request)[0].Err; err != nil || time.Since(began) > time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}
