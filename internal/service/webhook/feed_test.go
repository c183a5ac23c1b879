package webhook

import (
	"context"
	"slices"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

// A shard commits many swaps under one version. So a push may share its version with the upkeep of an older pin of its ref.
func TestAPushIsNotJudgedByThePinOfAnother(t *testing.T) {
	c, git := pushtest.NewCluster(t), pushtest.NewClient()
	var mu sync.Mutex
	var batch refstore.Batch
	c.Refs.Consume(refstore.Consumer{Name: Consumer, Take: func(_ context.Context, b refstore.Batch) error {
		mu.Lock()
		defer mu.Unlock()
		batch.Changes = append(batch.Changes, b.Changes...)
		return nil
	}})
	first, unrelated := git.Commit(pushtest.Files{"a": "1"}), git.Commit(pushtest.Files{"a": "2"})
	for _, tip := range []object.ID{first, git.Commit(pushtest.Files{"b": "1"}, first), unrelated, git.Commit(pushtest.Files{"b": "2"}, unrelated)} {
		c.Push("refs/heads/topic", tip, git.Pack(tip))
	}
	if err := c.Refs.AwaitConsumer(t.Context(), Consumer); err != nil {
		t.Fatal(err)
	}
	mu.Lock()
	defer mu.Unlock()
	upkeep := batch.Changes[slices.IndexFunc(batch.Changes, func(c refstore.Change) bool { return c.Key.Kind == refstore.KindPin })]
	upkeep.Before, upkeep.Version = upkeep.Entry, c.Record("refs/heads/topic").Version
	batch.Changes = append(batch.Changes, upkeep)

	events, err := eventsOf(c.Repo.ID, batch)
	var forced []bool
	for _, e := range events {
		forced = append(forced, e.forced)
	}
	if !slices.Equal(forced, []bool{false, false, true, false}) {
		t.Errorf("only the third push was forced, and the events say %v (%v)", forced, err)
	}
}
