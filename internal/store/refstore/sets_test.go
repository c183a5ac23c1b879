package refstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func textsOf(members []Member) (texts []string) {
	for _, m := range members {
		texts = append(texts, m.Text)
	}
	return texts
}

func readSet(m *Memory, set Set, tiers int) (members []Member) {
	for tier := range tiers {
		value := m.get(set.Tier(tier)).Value
		members = Union(members, DecodeMembers(value, len(value)))
	}
	return members
}

func TestASetIsAListWithTheLatestFirstWhateverItsTiers(t *testing.T) {
	const most = 400
	m, set, random := NewMemory(), Set{Key{Name: "ann\x00"}, "t"}, rand.New(rand.NewPCG(1, 2))
	var want []string
	refusals := 0
	for step := range 1500 {
		merge := Merge{Set: set, Most: most}
		for _, i := range random.Perm(most + 50)[:1+random.IntN(1+random.IntN(2)*random.IntN(40))] {
			merge.Members = append(merge.Members, Member{fmt.Sprint("refs/heads/", i), random.Int64N(1000)})
		}
		if step%300 == 299 {
			merge.How, merge.Members = Remove, slices.DeleteFunc(readSet(m, set, Tiers), func(Member) bool { return random.IntN(2) == 0 })
		}
		texts := textsOf(merge.Members)
		if merge.How == Add && len(texts) > Restamped { // The rest keep their places, if they have any.
			texts = append(texts[:Restamped], slices.DeleteFunc(texts[Restamped:], func(text string) bool { return slices.Contains(want, text) })...)
		}
		next := slices.DeleteFunc(slices.Clone(want), func(text string) bool { return slices.Contains(texts, text) })
		if merge.How == Add {
			next = append(texts, next...)
		}
		got := m.Merge(t.Context(), merge)[0]
		if isFull := errors.Is(got.Err, ErrSetFull); isFull != (len(next) > most) {
			t.Fatalf("step %d: %d members end in %v", step, len(next), got.Err)
		} else if isFull {
			refusals, next = refusals+1, want
		}
		want = next
		recent, sure := textsOf(readSet(m, set, RecentTiers)), min(len(want), RecentMembers)
		if !slices.Equal(textsOf(readSet(m, set, Tiers)), want) || !slices.Equal(recent[:sure], want[:sure]) || got.Held < len(want) || got.Held > most {
			t.Fatalf("step %d: the set differs, or says %d for %d", step, got.Held, len(want))
		}
	}
	if refusals == 0 {
		t.Error("the set was never full")
	}
}

func TestToAddToALargeSetWritesLittle(t *testing.T) {
	const members = 2000
	m, set, written := NewMemory(), Set{Key{Name: "ann\x00"}, "t"}, 0
	for i := range members {
		open := OpenSet{Set: set, Get: func(key Key) []byte { return m.get(key).Value }}
		open.Apply(Merge{Members: []Member{{Text: fmt.Sprint("refs/heads/agents/", i*7919%45000, "/", i)}}, Most: 4096})
		m.write(open.Writes())
		written += Txn{Steps: open.Writes()}.Size()
	}
	if written/members > 400 {
		t.Errorf("each member writes %d bytes", written/members)
	}
}

func TestToRepeatALargeMergeWritesNothing(t *testing.T) {
	m, merge := NewMemory(), Merge{Set: Set{Key{Name: "ann\x00"}, "t"}, Most: 4096}
	for i := range 1000 {
		merge.Members = append(merge.Members, Member{Text: fmt.Sprint(i)})
	}
	m.Merge(t.Context(), merge)
	before := m.changes
	if got := m.Merge(t.Context(), merge)[0]; got != (Merged{Held: 1000}) || m.changes != before {
		t.Errorf("it ends in %+v, with %d writes", got, m.changes-before)
	}
}

func TestToRepeatLargeMergesInTurnWritesOnlyTheRecentTiersUntilTheirStampsAreOld(t *testing.T) {
	m, set := NewMemory(), Set{Key{Name: "ann\x00"}, "t"}
	poll := func(turns int, now int64) Version {
		for turn := range turns {
			merge := Merge{Set: set, Most: 4096}
			for i := range 1000 {
				merge.Members = append(merge.Members, Member{fmt.Sprint(turn%3, "/", i), now})
			}
			m.Merge(t.Context(), merge)
		}
		return m.get(set.Tier(Tiers - 1)).Version
	}
	if first := poll(6, 1); poll(30, restampAge/2) != first {
		t.Error("the last tier is written again")
	}
	poll(3, 2*restampAge)
	if all := readSet(m, set, Tiers); len(all) != 3000 || all[2999].Stamp < 2*restampAge {
		t.Errorf("of %d members, the oldest is %v", len(all), all[len(all)-1])
	}
}

func TestASetIsBoundedInBytes(t *testing.T) {
	m, set, long := NewMemory(), Set{Key{Name: "ann\x00"}, "t"}, strings.Repeat("x", MaxSetBytes/2)
	members := []Member{{"3" + long, 3}, {"2" + long, 2}}
	if got := m.Merge(t.Context(), Merge{Set: set, Members: members, Most: 9})[0]; !errors.Is(got.Err, ErrSetFull) {
		t.Errorf("to add too much ends in %v", got.Err)
	}
	m.Merge(t.Context(), Merge{Set: set, How: Load, Members: members})
	if !slices.Equal(readSet(m, set, Tiers), members[:1]) {
		t.Error("to load too much does not keep just the latest")
	}
}

func FuzzATierThatIsCutShortGivesItsFirstMembers(f *testing.F) {
	f.Add(EncodeMembers([]Member{{"refs/heads/a", 9}, {"refs/heads/b", 3}}), uint(20))
	f.Fuzz(func(t *testing.T, value []byte, cut uint) {
		all, some := DecodeMembers(value, len(value)), DecodeMembers(value[:min(cut, uint(len(value)))], len(value))
		if !slices.Equal(all[:len(some)], some) {
			t.Errorf("%v does not begin %v", some, all)
		}
	})
}
