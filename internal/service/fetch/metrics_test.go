package fetch_test

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/fetch"
	"coppice.dev/coppice/internal/store/refstore"
)

// counter returns the value of a counter with no labels, as /metrics would show it.
func counter(t *testing.T, name string) float64 {
	t.Helper()
	for _, family := range must(prometheus.DefaultGatherer.Gather()) {
		if family.GetName() == name {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	t.Fatalf("there is no metric %s", name)
	return 0
}

// The counter belongs to the process, so this test is not parallel.
func TestOnlyFetchesThatEndInNotOurRefAreCountedAsSuch(t *testing.T) {
	const name = "coppice_fetch_not_our_ref_total"
	w := newWorld(t, 0)
	tip := w.edit(trunk, "README", 0)
	shardDown := partlyDown{Store: w.Refs, ref: agents + "down"}
	for _, c := range []struct {
		what    string
		refs    refstore.Store
		wants   []object.ID
		filter  string
		served  bool
		counted float64
	}{
		{what: "a tip", refs: w.Refs, wants: []object.ID{tip}, served: true},
		{what: "a made-up id", refs: w.Refs, wants: []object.ID{{1}}, counted: 1},
		{what: "a tip and two made-up ids", refs: w.Refs, wants: []object.ID{tip, {1}, {2}}, counted: 1},
		{what: "a made-up id while a store is down", refs: shardDown, wants: []object.ID{{1}}},
		{what: "a tip with a made-up filter", refs: w.Refs, wants: []object.ID{tip}, filter: "nonsense"},
	} {
		w.fetcher = fetch.New(w.Gateway(c.refs, w.Packs).Store, fetch.Config{})
		before := counter(t, name)
		_, err := w.ask(&protocol.FetchRequest{Wants: c.wants, Filter: c.filter, Done: true})
		if counted := counter(t, name) - before; counted != c.counted || (err == nil) != c.served {
			t.Errorf("a fetch of %s was counted %v times, and ended with %v", c.what, counted, err)
		}
	}
}
