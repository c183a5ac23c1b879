package push_test

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push"
	. "coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

// stuckReplica is a store whose local copy of the topic's record stopped at one moment.
type stuckReplica struct {
	refstore.Store
	entry refstore.Entry
}

func (s stuckReplica) ReadLocal(key refstore.Key) (refstore.Entry, bool) {
	return s.entry, key == s.entry.Key
}

// stuckNow returns a gateway whose copy of the topic's record stays as it is now.
func stuckNow(t *testing.T, c *Cluster) *Cluster {
	key := refstore.Key{Kind: refstore.KindRef, Repo: c.Repo.ID, Name: topic}
	e := c.Refs.Read(t.Context(), refstore.Query{Key: key})[0].Entry
	e.Key = key
	return c.Gateway(stuckReplica{c.Refs, e}, c.Packs)
}

func TestAPushBesideAReplicaReadsNoRecordOfItsRef(t *testing.T) {
	c, git, first := start(t)
	c.Push(topic, first, git.PackOf())
	gateway, reads := stuckNow(t, c), c.Refs.Counts().Reads
	if err := gateway.Pusher.Push(t.Context(), c.Request(topic, first, zero, nil))[0].Err; err != nil {
		t.Fatal(err)
	}
	if n := c.Refs.Counts().Reads - reads; n != 0 || c.Record(topic).Exists() {
		t.Errorf("the deletion took %d reads, and left %+v", n, c.Record(topic))
	}
}

func TestAStaleReplicaChangesNoOutcome(t *testing.T) {
	c, git, first := start(t)
	unborn := stuckNow(t, c)
	one, rival := edits(git, first, "src/a", 1), edits(git, first, "README", 1)
	c.Push(topic, one, git.Pack(one, first))
	atOne := stuckNow(t, c)
	two := edits(git, one, "src/a", 1)
	c.Push(topic, two, git.Pack(two, one))
	try := func(gateway *Cluster, from, to object.ID) error {
		return gateway.Pusher.Push(t.Context(), c.Request(topic, from, to, git.Pack(to, first)))[0].Err
	}

	wantRefusal(t, try(unborn, zero, rival), push.Stale)
	wantRefusal(t, try(atOne, one, rival), push.Stale)
	wantRefusal(t, try(atOne, rival, one), push.Stale) // The copy says that this one is done already.
	if err := try(atOne, one, two); err != nil || c.Record(topic).Tip != two {
		t.Fatalf("a replay gave %v, and left the ref at %s", err, c.Record(topic).Tip)
	}

	// The ref comes back to the tip that the copy has, on another line.
	if err := try(atOne, two, one); err != nil {
		t.Fatal(err)
	}
	again := edits(git, one, "docs/c", 1)
	if err := try(atOne, one, again); err != nil || c.Record(topic).Tip != again {
		t.Fatalf("got %v, and the ref is at %s", err, c.Record(topic).Tip)
	}
	c.Check(git, topic)
}

func TestALocalReadSparesAPushNoRule(t *testing.T) {
	c, git, first := start(t)
	c.Push(topic, first, git.PackOf())
	gateway, next := stuckNow(t, c), edits(git, first, "README", 1)
	req := c.Request(topic, first, next, git.Pack(next, first))

	req.CreateOnly = true
	wantRefusal(t, gateway.Pusher.Push(t.Context(), req)[0].Err, push.Exists)
	req.CreateOnly = false
	c.Repo.Rules = []cluster.Rule{{Refs: topic, Pushers: []cluster.Pattern{"release-*"}}}
	wantRefusal(t, gateway.Pusher.Push(t.Context(), req)[0].Err, push.Policy)
}

// heapAtSwap measures the live heap at the first swap.
type heapAtSwap struct {
	refstore.Store
	measure func() int64
}

func (s heapAtSwap) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	s.measure()
	return s.Store.Swap(ctx, txn)
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// A request is charged for the length of its commands, and each can name a record that is far larger.
func TestAPushKeepsFewRecordsHoweverManyCommandsItHas(t *testing.T) {
	const commands, chargedBytes = 10_000, 800
	for _, stale := range []bool{true, false} {
		c, git, tip := start(t)
		for range 40 {
			next := edits(git, tip, "src/a", 1)
			c.Push(topic, next, git.Pack(next, tip))
			tip = next
		}
		req := c.Request(topic, tip, zero, nil)
		again := req.Commands[0]
		if stale {
			again.Old = object.ID{1}
		}
		req.Commands = append(req.Commands, slices.Repeat([]protocol.Update{again}, commands)...)
		atSwap := sync.OnceValue(liveHeap)
		gateway, before := c.Gateway(heapAtSwap{c.Refs, atSwap}, c.Packs), liveHeap()
		results := gateway.Pusher.Push(t.Context(), req)
		if each := (atSwap() - before) / commands; each > chargedBytes {
			t.Errorf("stale=%v: each command kept %d bytes", stale, each)
		}
		if last := results[commands]; c.Record(topic).Exists() || (last.Err != nil) != stale || stale && last.Old != tip {
			t.Errorf("stale=%v: the last command got %+v", stale, last)
		}
	}
}

// countingVisibility counts the calls of Strict, which looks at every ref of the push.
type countingVisibility struct {
	blind
	asked *int
}

func (s countingVisibility) Strict(context.Context, []string) bool {
	*s.asked++
	return true
}

func TestAPushAsksOnceWhetherItsRefsWereShown(t *testing.T) {
	c, git, first := start(t)
	c.Push(topic, first, git.PackOf())
	req, asked := c.Request(topic, zero, object.ID{1}, git.PackOf()), 0
	req.Commands = slices.Repeat(req.Commands, 100)
	req.Visibility = countingVisibility{asked: &asked}
	if c.Pusher.Push(t.Context(), req); asked != 1 {
		t.Errorf("it asked %d times", asked)
	}
}
