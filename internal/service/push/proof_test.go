package push_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"coppice.dev/coppice/internal/git/object"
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
