package index

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"coppice.dev/coppice/internal/cluster/message"
)

// anyEntry draws from so few that they often collide.
var anyEntry = rapid.Custom(func(t *rapid.T) Entry {
	return Entry{
		Member:  rapid.StringMatching("[abc]").Draw(t, "member"),
		Value:   []byte(rapid.StringMatching("[xy]?").Draw(t, "value")),
		Stamp:   time.Unix(rapid.Int64Range(0, 3).Draw(t, "stamp"), 0),
		TTL:     time.Duration(rapid.IntRange(0, 1).Draw(t, "ttl")),
		Removed: rapid.Bool().Draw(t, "removed"),
	}
})

func TestNodesAgreeWhateverOrderEntriesArriveIn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries := rapid.SliceOf(anyEntry).Draw(t, "entries")
		var set []Entry
		for _, entry := range rapid.Permutation(entries).Draw(t, "order") {
			set = merge(append(set, entry))
		}
		if want := merge(slices.Clone(entries)); !bytes.Equal(appendEntries(nil, set...), appendEntries(nil, want...)) {
			t.Fatalf("one by one gives %v, and all at once %v", set, want)
		}
		cut := rapid.IntRange(0, len(entries)).Draw(t, "merged")
		cached := cachedSet{appendEntries(nil, merge(slices.Clone(entries[:cut]))...), appendEntries(nil, entries[cut:]...)}
		if got := slices.Collect(cached.all); !bytes.Equal(appendEntries(nil, got...), appendEntries(nil, set...)) {
			t.Fatalf("merging in passing gives %v, and one by one %v", got, set)
		}
		if news := without(appendEntries(nil, set...), cached.merged); !bytes.Equal(mergedByPebble(t, cached.merged, news), mergedByPebble(t, appendEntries(nil, set...))) {
			t.Fatalf("what is news of %v does not complete %v", set, entries[:cut])
		}
		operands := [][]byte{cached.merged}
		for _, entry := range entries[cut:] {
			operands = append(operands, appendEntries(nil, entry))
		}
		if got := mergedByPebble(t, rapid.Permutation(operands).Draw(t, "operands")...); !bytes.Equal(got, appendEntries(nil, set...)) {
			t.Fatalf("Pebble's merge of %v is not %v", operands, set)
		}
	})
}

func TestAReadMarksJustTheEntriesThatNoQuorumHad(t *testing.T) {
	const quorum = 3
	rapid.Check(t, func(t *rapid.T) {
		pool := rapid.SliceOfN(anyEntry, 1, 4).Draw(t, "entries")
		var copies [][]byte
		var heard []Entry
		for _, entries := range rapid.SliceOfN(rapid.SliceOf(rapid.SampledFrom(pool)), 0, 6).Draw(t, "answers") {
			set := merge(entries)
			copies, heard = append(copies, appendEntries(nil, set...)), append(heard, set...)
		}
		slices.SortFunc(heard, latestFirst)
		for _, e := range union(copies, quorum) {
			before := len(heard)
			for len(heard) > 0 && latestFirst(heard[0], e) == 0 {
				heard = heard[1:]
			}
			if had := before - len(heard); had == 0 || (e.Consistency == Async) != (had < quorum) {
				t.Fatalf("%d answers had %v", had, e)
			}
		}
		if len(heard) > 0 {
			t.Fatalf("it left out %v", heard)
		}
	})
}

func TestAReadDoesNotDecodeEveryAnswerIntoMemory(t *testing.T) {
	const members, answers = 1000, 10
	var set []Entry
	for i := range members + answers {
		set = append(set, Entry{Member: fmt.Sprintf("refs/heads/%050d", i), Stamp: time.Unix(int64(-i), 0)})
	}
	p := poll{limit: MaxMembers, heard: make([][][]byte, 1)}
	for i := range answers {
		reply := getReply{sets: [][]byte{appendEntries(nil, set[i:]...)}}
		p.note(answer{reply: message.Encode(reply.fields)})
	}
	if got := p.members([]Key{{Kind: KindPushed}}, 3); len(got) != len(set) || cap(got) > 2*len(set) {
		t.Errorf("it found %d of %d members, and made room for %d", len(got), len(set), cap(got))
	}
}

func mergedByPebble(t *rapid.T, operands ...[]byte) []byte {
	merger, _ := Merger.Merge(Key{Kind: KindRoot}.encode(), operands[0])
	for _, operand := range operands[1:] {
		merger.MergeOlder(operand)
	}
	merged, _, err := merger.Finish(false)
	if err != nil {
		t.Fatal(err)
	}
	return merged
}

func TestACachedSetDropsOnlyTheRemovalsThatItCanSpare(t *testing.T) {
	long := time.Now().Add(-time.Hour)
	fresh := Entry{Member: "fresh", Stamp: long, TTL: 2 * time.Hour, Removed: true}
	spent := Entry{Member: "spent", Stamp: long, TTL: time.Minute, Removed: true}
	set := cachedSet{appendEntries(nil, Entry{Member: "spent"}), appendEntries(nil, fresh, spent)}.merge(KindRoot)
	if got := slices.Collect(set.all); len(got) != 1 || got[0].Member != "fresh" {
		t.Errorf("the set has %v", got)
	}
	if view := set.merge(KindPushed); view.bytes() > 0 {
		t.Errorf("a view has %v", slices.Collect(view.all))
	}
}

func FuzzDecodeEntries(f *testing.F) {
	f.Add(putRequest{sets: []encodedSet{{Key{Name: "k"}.encode(), appendEntries(nil, Entry{Member: "m"})}}}.encode(0))
	f.Fuzz(func(_ *testing.T, input []byte) {
		var req putRequest
		decodeSets(input, req.fields, &req.sets)
		for _, e := range req.sets {
			entries, _ := decodeEntries(nil, e.entries)
			live(merge(entries), 1, time.Now())
		}
	})
}
