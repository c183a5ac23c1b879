package push_test

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// cutOff is the ref store of a node that reaches no shard after its first few reads, and learns so afresh in each call.
type cutOff struct {
	*refstore.Memory
	readsLeft *atomic.Int64
}

func (c cutOff) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	if len(queries) == 0 || c.readsLeft.Add(-1) >= 0 {
		return c.Memory.Read(ctx, queries...)
	}
	wait.For(ctx, timeouts.ShardCall)
	return slices.Repeat([]refstore.Result{{Err: refstore.ErrUnavailable}}, len(queries))
}

func (c cutOff) List(ctx context.Context, _ refstore.Range) iter.Seq2[refstore.Entry, error] {
	return func(yield func(refstore.Entry, error) bool) {
		yield(refstore.Entry{}, c.Read(ctx, refstore.Query{})[0].Err)
	}
}

func TestACutOffNodeSoonStopsLookingForWhatAPushBuildsOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, client := pushtest.NewCluster(t), pushtest.NewClient()
		root := client.Commit(pushtest.Files{"file": pushtest.Text(1)})
		c.Push(pushtest.Trunk, root, client.Pack(root))
		lent := client.Commit(pushtest.Files{"file": pushtest.Text(2)}, root)
		c.Push("refs/heads/lender", lent, client.Pack(lent, root))
		tip := client.Commit(pushtest.Files{"file": pushtest.Text(3)}, lent)
		request, began := c.Request("refs/heads/topic", object.ID{}, tip, client.Pack(tip, lent)), time.Now()
		refs := cutOff{c.Refs, new(atomic.Int64)}
		refs.readsLeft.Store(2) // of its own ref, and of trunk
		err := c.Gateway(refs, c.Packs).Pusher.Push(t.Context(), request)[0].Err
		if waits := time.Since(began) / timeouts.ShardCall; !errors.Is(err, refstore.ErrUnavailable) || waits > 2 {
			t.Errorf("after %d waits for a shard, the push gave %.200v", waits, err)
		}
	})
}
