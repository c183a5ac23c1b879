package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

func TestSetsMoveWithTheirSlotsWhileTheyAreMergedAndRead(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 1, 1)
	f := r.NewFixture()
	var users sync.WaitGroup
	var isOver atomic.Bool
	counts := make([]int, 8)
	for user := range counts {
		set := f.Family(fmt.Sprint(user))
		users.Go(func() {
			for ; !isOver.Load() || counts[user] == 0; time.Sleep(5 * time.Millisecond) {
				if f.Add(set, 1<<20, fmt.Sprint(counts[user])).Err == nil {
					counts[user]++
				}
				if found, err := f.Members(set, refstore.Tiers); err == nil && len(found) < counts[user] {
					t.Errorf("%d members of %d are found", len(found), counts[user])
					return
				}
			}
		})
	}
	for _, active := range [][]cluster.ShardID{{2}, {1, 2, 3}, {3}} {
		r.Balance(active...)
	}
	isOver.Store(true)
	users.Wait()
}

// To add what is the latest already writes nothing, so only a barrier can show that it still is.
func TestALeaderThatIsCutOffConfirmsNoMerge(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 3)
	f := r.NewFixture()
	set := f.Family("ann")
	grouptest.Await(t, "a member to be taken", func() bool { return f.Add(set, 9, "x").Err == nil })
	leader := r.leader(1)
	for i := range 3 {
		if r.replica(1, i) == leader {
			defer r.Isolate(1, i)()
		}
	}
	call := &mergeCall{merges: []refstore.Merge{{Set: set, Members: []refstore.Member{{Text: "x"}}, Most: 9}}}
	if err := leader.merge(t.Context(), call); !errors.Is(err, proto.ErrNotNow) {
		t.Errorf("it ends in %v", err)
	}
}

func TestMergesThatOutgrowALogEntryAreAllApplied(t *testing.T) {
	t.Parallel()
	f := newRig(t, 1, 1, 1).NewFixture()
	merges := make([]refstore.Merge, 2*setsPerProposal)
	for i := range merges {
		merges[i] = refstore.Merge{Set: f.Family(fmt.Sprint(i)), Members: []refstore.Member{{Text: strings.Repeat("x", 500)}}, Most: 1}
	}
	for i, got := range f.Store.Merge(t.Context(), merges...) {
		if found, err := f.Members(merges[i].Set, 1); got.Err != nil || len(found) != 1 {
			t.Fatalf("merge %d ends in %v, and leaves %d members: %v", i, got.Err, len(found), err)
		}
	}
}

func callTo(sets ...string) *mergeCall {
	call := new(mergeCall)
	for _, name := range sets {
		call.merges = append(call.merges, refstore.Merge{Set: refstore.Set{Name: name}})
	}
	return call
}

func TestASetIsInOneEntryAtATimeAndItsCallsTakeTurns(t *testing.T) {
	q := mergeQueue{taken: map[refstore.Set]bool{}}
	expect := func(add []*mergeCall, want ...*mergeCall) {
		t.Helper()
		for _, call := range add {
			q.add(call)
		}
		if got := q.take(setsPerProposal, true); !slices.Equal(got, want) {
			t.Fatalf("it gave %d calls, or the wrong ones, and not %d", len(got), len(want))
		}
	}
	first, alike, both, later, other, gone := callTo("a"), callTo("a"), callTo("a", "b"), callTo("b"), callTo("c"), callTo("d")
	gone.left.Store(true)
	expect([]*mergeCall{first, alike}, first, alike)
	expect([]*mergeCall{both, later, other, gone}, other)
	q.release([]*mergeCall{first, alike})
	expect(nil, both, later)
	if len(q.waiting) > 0 {
		t.Error("a call whose caller has left still waits")
	}
}

func TestMergesThatComeWhileASwapWaitsShareItsEntry(t *testing.T) {
	t.Parallel()
	const calls = 20
	r := newRig(t, 1, 1, 1)
	f, leader := r.NewFixture(), r.leader(1)
	f.Set(f.Key("first"), "x")
	release := leader.commits.Pause()
	var writers sync.WaitGroup
	var swapped proto.SwapReply
	writers.Go(func() {
		swapped, _ = leader.swap(t.Context(), refstore.Txn{Steps: []refstore.Step{{Key: f.Key("x"), Put: []byte("x")}}})
	})
	for i := range calls {
		call := &mergeCall{merges: []refstore.Merge{{Set: f.Family(fmt.Sprint(i % 5)), Members: []refstore.Member{{Text: fmt.Sprint(i)}}, Most: 9}}}
		writers.Go(func() {
			if err := leader.merge(t.Context(), call); err != nil || call.reply[0].Verdict != proto.Applied {
				t.Errorf("a merge ends in %v: %v", call.reply, err)
			}
		})
	}
	grouptest.Await(t, "all to queue", func() bool {
		leader.merges.mu.Lock()
		defer leader.merges.mu.Unlock()
		return len(leader.merges.waiting) == calls && leader.commits.Backlog() == 2
	})
	release()
	writers.Wait()
	for i := range 5 {
		set := f.Family(fmt.Sprint(i))
		stored := f.Store.Read(t.Context(), refstore.Query{Key: set.Tier(0)})[0]
		if count := len(refstore.DecodeMembers(stored.Value, calls)); count != calls/5 || stored.Version != swapped.Version {
			t.Errorf("a set has %d members at version %d, and the swap has %d", count, stored.Version, swapped.Version)
		}
	}
}
