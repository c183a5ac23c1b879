package advertise

import "testing"

func TestTheURLForOneBranchAsksTwoShardsAndNeedsOne(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, c := w.gateway(), w.user("anyone")
		c.Branch = "others/7"
		got := w.costOf(func() {
			w.wantFetch(v, c, nil, head, "main", "others/7")
			w.wantPush(v, c, "main", "others/7")
		})
		if got.shards != 2 || got.lists+got.refreshes+got.puts > 0 {
			t.Errorf("a fetch and a push cost %+v", got)
		}

		w.fail(trunk)
		w.wantFetch(v, c, byName("others/7", tags), "others/7")
		w.wantPush(v, c, "main?", "others/7")
		if refs, err := w.forFetch(v, c); err == nil {
			t.Errorf("with trunk's shard down, a clone is listed %v", refs)
		}

		w.fail(branches + c.Branch)
		if _, err := v.ForPush(w.t.Context(), c); err == nil {
			t.Error("a branch that cannot be read passes for absent")
		}
	})
}
