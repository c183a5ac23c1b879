package maintain

import (
	"context"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/refstore"
	"coppice.dev/coppice/internal/rpc/rpctest"
)

// edit is the farm's catalog, of which only the audit can change.
func (f *farm) edit(_ context.Context, edit func(*cluster.State) error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	state := &cluster.State{Revision: f.audit.Since + 1, Audit: f.audit, Shards: map[cluster.ShardID]cluster.Shard{1: {}}}
	err := edit(state)
	f.audit = state.Audit
	return err
}

// beginAudit does the controller's part.
func (f *farm) beginAudit() {
	f.edit(f.t.Context(), func(s *cluster.State) error {
		s.BeginAudit()
		s.Audit.Fence = f.Refs.Advance()
		return f.Refs.Raise(f.t.Context(), refstore.Fence{Packs: s.Audit.Fence})
	})
}

func (f *farm) audited() bool { return f.State().Audit.Done() }

func (f *farm) expectAuditToWait(why string) {
	f.t.Helper()
	for range 3 {
		if f.surveyUntil("a survey is over", func() bool { return true }); f.audited() {
			f.t.Fatal("the audit ended, though " + why)
		}
	}
}

func TestAnAuditEndsOnlyWhenEveryPackIsInEnoughZones(t *testing.T) {
	f := newFarm(t, "aaa")
	f.nodes.Add("bc")
	for _, n := range f.nodes.Nodes[3:] {
		n.Stop()
	}
	f.beginAudit()
	f.expectAuditToWait("the new zones have no copies")
	f.steward.stewards.Store(f.steward, nil)
	if got := f.steward.AuditProgress(); got != (cluster.AuditProgress{Packs: 4, Short: 4}) {
		t.Errorf("the progress is %+v", got)
	}
	for _, n := range f.nodes.Nodes[3:] {
		n.Start()
	}
	if f.surveyUntil("the audit is done", f.audited); f.inOneZone() {
		t.Error("a pack is in one zone")
	}
}

func TestAnAuditWaitsForASlowWriteThatBeganBeforeIt(t *testing.T) {
	f := newFarm(t, "aaa")
	ctx, stall := context.WithCancel(t.Context())
	draft := f.Store.Ledger.NewDraft(ctx, f.nodes.Packs, f.Repo.ID, "refs/heads/slow")
	defer draft.Close()
	defer stall()
	rpctest.Eventually(t, "the write takes a hold", func() bool {
		for hold := range f.Store.Ledger.Holds(t.Context(), f.Repo.ID, "refs/heads/slow") {
			return hold.Kind == ledger.Writing
		}
		return false
	})
	f.nodes.Add("bc")
	f.beginAudit()
	f.surveyUntil("the other packs are spread", func() bool { return !f.inOneZone() })
	f.expectAuditToWait("a pack of the old topology may yet be named")
	if audit := f.State().Audit; audit.Pending.Len() != 1 {
		t.Errorf("%d slots are pending", audit.Pending.Len())
	}
}

func TestAPackThatCannotBeRepairedDisprovesTheAudit(t *testing.T) {
	f := newFarm(t, "abc")
	f.nodes.Packs.Delete(t.Context(), f.Record("refs/heads/topic").Line.Packs[1].Location)
	f.surveyUntil("an audit begins", func() bool { return !f.audited() })
	f.beginAudit()
	f.expectAuditToWait("a pack is lost")
}
