package hint

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestNodesAgreeWhateverOrderHintsArriveIn(t *testing.T) {
	one := rapid.Custom(func(t *rapid.T) Hint {
		return Hint{
			Member:  rapid.StringMatching("[abc]").Draw(t, "member"),
			Value:   []byte(rapid.StringMatching("[xy]?").Draw(t, "value")),
			Stamp:   time.Unix(rapid.Int64Range(0, 3).Draw(t, "stamp"), 0),
			TTL:     time.Duration(rapid.IntRange(0, 1).Draw(t, "ttl")),
			Removed: rapid.Bool().Draw(t, "removed"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		hints := rapid.SliceOf(one).Draw(t, "hints")
		var set []Hint
		for _, h := range rapid.Permutation(hints).Draw(t, "order") {
			set = merge(append(set, h))
		}
		if want := merge(slices.Clone(hints)); !bytes.Equal(appendHints(nil, set...), appendHints(nil, want...)) {
			t.Fatalf("one by one gives %v, and all at once %v", set, want)
		}
	})
}

func FuzzDecodeEntries(f *testing.F) {
	f.Add([]byte(entry{key: Key{Name: "k"}.encode(), hints: appendHints(nil, Hint{Member: "m"})}.appendTo(nil)))
	f.Fuzz(func(_ *testing.T, input []byte) {
		entries, _ := decodeEntries(input)
		for _, e := range entries {
			hints, _ := decodeHints(nil, e.hints)
			live(merge(hints), 1, time.Now())
		}
	})
}
