package push_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/service/push"
	. "coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

// pausedAtSwap returns a node that does something else just before its first swap of the topic reaches the shard.
func pausedAtSwap(c *Cluster, meanwhile func()) *Cluster {
	var once sync.Once
	return c.Gateway(swapsThrough{c.Refs, func(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
		if key := txn.Steps[0].Key; key.Kind == refstore.KindRef && key.Name == topic {
			once.Do(meanwhile)
		}
		return c.Refs.Swap(ctx, txn)
	}}, c.Packs)
}

func TestACreationThatIsPausedJustBeforeItsSwapUndoesNoDeletion(t *testing.T) {
	errLeft := errors.New("the client has left")
	for _, paused := range []string{"its gateway", "its shard's leader"} {
		for _, lives := range []int{0, 1} {
			c, git, first := start(t)
			tip, hasLeft := edits(git, first, "src/a", 1), make(chan struct{})
			comeAndGo := func() {
				c.Push(topic, tip, git.Pack(tip, first))
				c.Push(topic, zero, nil)
			}
			for range lives {
				comeAndGo()
			}
			gateway := pausedAtSwap(c, func() { close(hasLeft); comeAndGo() })
			if paused != "its gateway" {
				leader := gateway
				gateway = c.Gateway(c.Refs, c.Packs)
				connect(t, gateway, leader)
			}
			req := gateway.Request(topic, zero, tip, git.Pack(tip, first))
			req.Recheck = func(context.Context, int64) (*cluster.State, error) {
				select {
				case <-hasLeft:
					return nil, errLeft
				default:
					return c.State(), nil
				}
			}
			if err := gateway.Pusher.Push(t.Context(), req)[0].Err; !errors.Is(err, errLeft) || c.Record(topic).Exists() {
				t.Errorf("with %s paused, after %d earlier lives, it ends in %v", paused, lives, err)
			}
			gateway.Push(topic, tip, git.Pack(tip, first)) // On purpose, it works.
			c.Check(git, topic)
		}
	}
}

func late(c *Cluster, req push.Request, waited time.Duration) error {
	req.Recheck = func(context.Context, int64) (*cluster.State, error) { return c.State(), nil }
	req.Waited = func() time.Duration { return waited }
	return c.Pusher.Push(context.Background(), req)[0].Err
}

func TestALateCreationUndoesNoPurge(t *testing.T) {
	c, git, first := start(t)
	tip := edits(git, first, "secret", 1)
	c.Push(topic, tip, git.Pack(tip, first))
	purged := c.Record(topic).Line.Name
	c.Push(topic, zero, nil)
	if err := c.Store.RefDB.EndGrace(t.Context(), c.Repo.ID, purged); err != nil {
		t.Fatal(err)
	}
	wantRefusal(t, late(c, c.Request(topic, zero, tip, git.Pack(tip, first)), time.Minute), push.Stale)
}

func TestALateUpdateTakesNoRefThatWasPutBack(t *testing.T) {
	for _, isForwarded := range []bool{false, true} {
		c, git, first := start(t)
		gateway := c.Gateway(c.Refs, c.Packs)
		if isForwarded {
			connect(t, gateway, c.Gateway(c.Refs, c.Packs))
		}
		tip := edits(git, first, "src/a", 1)
		c.Push(topic, tip, git.Pack(tip, first))
		c.Push(topic, first, git.PackOf())
		req := c.Request(topic, first, tip, git.Pack(tip, first))
		wantRefusal(t, late(gateway, req, time.Minute), push.Stale)
		clock.Suppose(time.Hour, time.Hour, func() { // It is as slow, and was sent afterwards.
			if err := late(gateway, req, time.Minute); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAnUpdateWhoseFirstSendIsLostGoesOnPastItsTwin(t *testing.T) {
	const twin = "refs/tags/topic"
	for _, firstSend := range []string{"is lost", "applies after all"} {
		c, git, first := start(t)
		c.Push(topic, first, git.PackOf())
		c.Push(twin, first, git.PackOf())
		var held refstore.Txn
		sends := 0
		gateway := c.Gateway(swapsThrough{c.Refs, func(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
			if txn.Steps[0].Key.Name != topic {
				return c.Refs.Swap(ctx, txn)
			}
			if sends++; sends == 1 {
				held = txn
				return 0, refstore.ErrUnknown
			} else if sends == 3 && firstSend != "is lost" {
				c.Push(twin, zero, nil)
				if _, err := c.Refs.Swap(ctx, held); err != nil {
					t.Error(err)
				}
			}
			return c.Refs.Swap(ctx, txn)
		}}, c.Packs)
		req := gateway.Request(topic, first, zero, nil)
		req.Visibility = showsAll{}
		if err := gateway.Pusher.Push(t.Context(), req)[0].Err; err != nil || c.Record(topic).Exists() {
			t.Errorf("if its first send %s, a deletion ends in %v", firstSend, err)
		}
	}
}

// showsAll is a caller who is shown every ref.
type showsAll struct{ push.Visibility }

func (showsAll) Lists(string) bool                              { return true }
func (showsAll) ShowsWith(context.Context, string, string) bool { return true }
