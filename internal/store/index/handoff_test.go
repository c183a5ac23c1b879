package index_test

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore/nodes/nodestest"
)

// listener stands in for a node's index server, and notes what it is sent.
type listener struct {
	deaf, ignoredResync, toldToCatchUp, gotLost atomic.Bool
}

var lost = index.Entry{Key: key(0), Member: "the lost one"}

func listen(t *testing.T) (c *nodestest.Cluster, listeners [3]*listener, gets *atomic.Int64) {
	t.Parallel()
	c, gets = nodestest.Start(t, nodestest.Config{Zones: "abc", Replicas: 3}), new(atomic.Int64)
	for i, n := range c.Nodes {
		l := new(listener)
		listeners[i] = l
		n.Server.Handle("index.put", func(_ context.Context, req []byte) ([]byte, error) {
			var resync bool
			if err := message.Decode(req, func(c *message.Codec) { message.Bool(c, 1, &resync) }); err != nil {
				t.Error(err)
			}
			if l.deaf.Load() {
				l.ignoredResync.CompareAndSwap(false, resync)
				return nil, errors.New("deaf")
			}
			l.toldToCatchUp.CompareAndSwap(false, resync)
			l.gotLost.CompareAndSwap(false, bytes.Contains(req, []byte(lost.Member)))
			return nil, nil
		})
		n.Server.Handle("index.get", func(context.Context, []byte) ([]byte, error) {
			gets.Add(1)
			return message.Encode(func(c *message.Codec) {
				message.Bool(c, 1, new(true))                // synced
				message.Embed(c, 2, func(*message.Codec) {}) // one empty set
			}), nil
		})
	}
	return c, listeners, gets
}

func TestAWriterThatWasCutOffSendsAgainAndHasNoOneCatchUp(t *testing.T) {
	c, listeners, _ := listen(t)
	store := client(c)
	for _, l := range listeners {
		l.deaf.Store(true)
	}
	if err := store.Put(t.Context(), lost); !errors.Is(err, index.ErrUnavailable) {
		t.Fatalf("got %v", err)
	}
	for _, l := range listeners {
		l.deaf.Store(false)
	}
	put(t, store, many()...)
	for i, l := range listeners {
		rpctest.Eventually(t, "the entry is sent again", l.gotLost.Load)
		if l.toldToCatchUp.Load() {
			t.Errorf("node %d was told to compare all its partitions", i)
		}
	}
}

func TestANodeThatMissedTooMuchIsToldToCatchUp(t *testing.T) {
	c, listeners, _ := listen(t)
	store, entries := client(c), many()
	for i := range entries {
		entries[i].Value = make([]byte, 4<<10)
	}
	listeners[0].deaf.Store(true)
	began := time.Now()
	for range 16 {
		// On a busy machine, the two nodes that hear may be too slow with so much.
		rpctest.Eventually(t, "the entries are stored", func() bool { return store.Put(t.Context(), entries...) == nil })
	}
	// Those calls may still be on their way, and a node that heard them would have missed nothing.
	rpctest.Eventually(t, "the writer gives up on the node", func() bool {
		put(t, store, lost)
		return listeners[0].ignoredResync.Load()
	})
	if time.Since(began) >= index.MaxHandoffAge {
		t.Error("it may have given up for the age of the entries, and not for their size")
	}
	listeners[0].deaf.Store(false)
	rpctest.Eventually(t, "the node is told", func() bool {
		put(t, store, lost)
		return listeners[0].toldToCatchUp.Load()
	})
}

func TestNoReadOfAViewRestsOnOneNode(t *testing.T) {
	c, _, gets := listen(t)
	rpctest.Eventually(t, "a view can be read", func() bool {
		_, err := client(c).GetTagged(t.Context(), index.FromQuorum, 1, index.Key{Kind: index.KindPushed})
		return err == nil
	})
	if gets.Load() < 2 {
		t.Error("no quorum was asked")
	}
}

func TestEntriesForASlowOwnerShareCalls(t *testing.T) {
	t.Parallel()
	c := nodestest.Start(t, nodestest.Config{Zones: "abcabc", Replicas: 3})
	slow := c.Nodes[0]
	var calls atomic.Int64
	for _, n := range c.Nodes {
		n.Server.Handle("index.put", func(context.Context, []byte) ([]byte, error) {
			if n == slow {
				calls.Add(1)
			}
			return nil, nil
		})
	}
	// On a busy machine, puts are hedged and postponed entries fall due.
	rpctest.Eventually(t, "the slow owner is called seldom", func() bool {
		store := client(c)
		index.JudgeSlow(store, slow.Addr)
		calls.Store(0)
		for _, entry := range many() {
			put(t, store, entry)
		}
		store.Flush(t.Context())
		return calls.Load() > 0 && calls.Load() < keys/10
	})
}
