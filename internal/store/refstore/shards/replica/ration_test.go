package replica

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

func TestNoCredentialWritesMoreThanItsRationToAnEmptyShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const large, offers = 128 << 10, 18_000
		var r replica
		taken := map[string]int{}
		for range offers {
			time.Sleep(proto.History / offers)
			for name, bytes := range map[string]int{"greedy": large, "greedy clones": large, "fleet": usualWriteBytes} {
				if room := r.currentRation(); !room.mustWait(refstore.Merge{Set: refstore.Set{Name: name}}) {
					room.charge(name, 0, bytes)
					taken[refstore.HolderOf(name)]++
				}
			}
		}
		if written := taken["greedy"] * (large - usualWriteBytes); written < rationBytes || written > 2*rationBytes+rationBytes/16 || taken["fleet"] != offers {
			t.Errorf("the shard took these merges: %v", taken)
		}
	})
}

func TestOnlyTheAddsOfACredentialThatIsPastItsRationWait(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f, leader := r.NewFixture(), r.leader(1)
	merge := func(name string, how refstore.How) refstore.Merge {
		return refstore.Merge{Set: refstore.Set{Family: f.Family("ann").Family, Name: name}, How: how, Members: []refstore.Member{{Text: "x", Stamp: 1}}, Most: 9}
	}
	call := &mergeCall{merges: proto.MergeRequest{merge("greedy", refstore.Add), merge("greedy", refstore.Load), merge("modest", refstore.Add)}}
	call.reply = make(proto.MergeReply, len(call.merges))
	room := new(replica).currentRation()
	room.charge("greedy", 0, 2*rationBytes)
	err := leader.withSnapshot(brief, 0, func(v snapshot) error { _, err := v.planMerges([]*mergeCall{call}, room); return err })
	if got := call.reply; err != nil || got[0].Verdict != proto.Busy || got[1].Verdict != proto.Applied || got[2].Verdict != proto.Applied {
		t.Errorf("the verdicts are %+v: %v", got, err)
	}
}

func TestOnlyTheSwapsOfAPayerThatIsPastItsRationAreRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f, leader := r.NewFixture(), r.leader(1)
	write := func(payer, name string) refstore.Txn {
		return refstore.Txn{Payer: payer, Steps: []refstore.Step{{Key: f.Key(name), Put: make([]byte, 256<<10)}}}
	}
	if _, err := f.Store.Swap(t.Context(), write("greedy", "first")); err != nil {
		t.Fatal(err)
	}
	leader.rationing.Lock()
	if len(leader.paidAt) != 1 {
		t.Errorf("the shard has charged %v", leader.paidAt)
	}
	leader.currentRation().owe(" greedy", 2*rationBytes)
	leader.rationing.Unlock()
	for payer, want := range map[string]proto.Verdict{"greedy": proto.Busy, "modest": proto.Applied, "": proto.Applied} {
		if reply, err := leader.swap(t.Context(), write(payer, "by-"+payer)); err != nil || reply.Verdict != want {
			t.Errorf("the swap of %q ends in %v: %v", payer, reply.Verdict, err)
		}
	}
}

func TestAPayerPastItsRationIsToldAtOnceAndKeepsItsSmallSwaps(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f, leader := r.NewFixture(), r.leader(1)
	spend := func(account string) {
		leader.rationing.Lock()
		defer leader.rationing.Unlock()
		leader.currentRation().paidAt[account] = time.Now().Add(time.Hour)
	}
	try := func(name string, bytes int, want error) {
		t.Helper()
		txn := refstore.Txn{Payer: "greedy", Steps: []refstore.Step{{Key: f.Key(name), Put: make([]byte, bytes)}}}
		if _, err := f.Store.Swap(t.Context(), txn); !errors.Is(err, want) {
			t.Errorf("%s: %v", name, err)
		}
	}
	spend(" greedy")
	try("large", 2*smallSwapBytes, refstore.ErrRationed)
	try("small", 2*usualSwapBytes, nil)
	spend("  greedy")
	try("one small too many", 2*usualSwapBytes, refstore.ErrRationed)
	try("usual", usualSwapBytes/2, nil)
}
