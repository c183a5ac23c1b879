package replica

import (
	"errors"
	"fmt"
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
	call.reply = append(call.reply, proto.MergeAnswer{})
	if err := leader.merge([]*mergeCall{call}); !errors.Is(err, proto.ErrNotNow) {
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
