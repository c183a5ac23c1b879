package push_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/refstore"
)

// catchingUp is an index of which too few nodes are synced, as just after a change of nodes.
type catchingUp struct{ index.Store }

func (catchingUp) GetTagged(context.Context, index.Width, int, ...index.Key) ([]index.Entry, error) {
	return nil, index.ErrIncomplete
}

type countedWaits struct {
	refstore.Store
	waits int
}

func (c *countedWaits) AwaitConsumer(context.Context, string) error {
	c.waits++
	return nil
}

func TestAPushWaitsForTheIndexNoMoreForManyUnknownParentsThanForOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waitsFor := func(unknown int) int {
			c, git, first := start(t)
			parents := []object.ID{first}
			for i := range unknown {
				parents = append(parents, git.Commit(pushtest.Files{"src/a": pushtest.Text(i)}, parents[i]))
			}
			tip := git.Commit(pushtest.Files{"src/a": pushtest.Text("merged")}, parents[1:]...)
			refs := &countedWaits{Store: c.Refs}
			gateway := c.Gateway(refs, c.Packs)
			gateway.Store.Index = catchingUp{c.Index}
			if err := gateway.Try(topic, tip, git.Pack(tip, parents[unknown])); !errors.Is(err, index.ErrUnavailable) {
				t.Errorf("the push ended in %v", err)
			}
			return refs.waits
		}
		if one, many := waitsFor(1), waitsFor(8); many > one {
			t.Errorf("it waited %d times for one parent, and %d for eight", one, many)
		}
	})
}
