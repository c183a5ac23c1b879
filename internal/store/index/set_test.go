package index

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestNodesAgreeWhateverOrderHintsArriveIn(t *testing.T) {
	one := rapid.Custom(func(t *rapid.T) Entry {
		return Entry{
			Member:  rapid.StringMatching("[abc]").Draw(t, "member"),
			Value:   []byte(rapid.StringMatching("[xy]?").Draw(t, "value")),
			Stamp:   time.Unix(rapid.Int64Range(0, 3).Draw(t, "stamp"), 0),
			TTL:     time.Duration(rapid.IntRange(0, 1).Draw(t, "ttl")),
			Removed: rapid.Bool().Draw(t, "removed"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		hints := rapid.SliceOf(one).Draw(t, "hints")
		var set []Entry
		for _, h := range rapid.Permutation(hints).Draw(t, "order") {
			set = merge(append(set, h))
		}
		if want := merge(slices.Clone(hints)); !bytes.Equal(appendHints(nil, set...), appendHints(nil, want...)) {
			t.Fatalf("one by one gives %v, and all at once %v", set, want)
		}
		cut := rapid.IntRange(0, len(hints)).Draw(t, "merged")
		cached := cachedSet{appendHints(nil, merge(slices.Clone(hints[:cut]))...), appendHints(nil, hints[cut:]...)}
		if got := slices.Collect(cached.all); !bytes.Equal(appendHints(nil, got...), appendHints(nil, set...)) {
			t.Fatalf("merging in passing gives %v, and one by one %v", got, set)
		}
	})
}

func TestACachedSetDropsOnlyTheRemovalsThatItCanSpare(t *testing.T) {
	long := time.Now().Add(-time.Hour)
	fresh := Entry{Member: "fresh", Stamp: long, TTL: 2 * time.Hour, Removed: true}
	spent := Entry{Member: "spent", Stamp: long, TTL: time.Minute, Removed: true}
	set := cachedSet{appendHints(nil, Entry{Member: "spent"}), appendHints(nil, fresh, spent)}.merge(KindRoot)
	if got := slices.Collect(set.all); len(got) != 1 || got[0].Member != "fresh" {
		t.Errorf("the set has %v", got)
	}
	if view := set.merge(KindView); view.bytes() > 0 {
		t.Errorf("a view has %v", slices.Collect(view.all))
	}
}

func FuzzDecodeEntries(f *testing.F) {
	f.Add(putRequest{entries: []encodedSet{{Key{Name: "k"}.encode(), appendHints(nil, Entry{Member: "m"})}}}.encode(0))
	f.Fuzz(func(_ *testing.T, input []byte) {
		var req putRequest
		decodeEntries(input, req.fields, &req.entries)
		for _, e := range req.entries {
			hints, _ := decodeHints(nil, e.hints)
			live(merge(hints), 1, time.Now())
		}
	})
}
