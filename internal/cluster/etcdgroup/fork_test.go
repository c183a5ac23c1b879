package etcdgroup

import (
	"slices"
	"testing"
)

// logOf returns a member whose log has ten entries in each of some terms, all committed.
func logOf(terms ...uint64) (p Progress) {
	for _, term := range terms {
		p.Terms = p.Terms.With(entryID{term, p.Last.Index + 1})
		p.Term, p.Last = term, entryID{term, p.Last.Index + 10}
	}
	p.Committed = p.Last
	return p
}

// endingAt cuts the last term of a log short, or lengthens it.
func (p Progress) endingAt(last, committed uint64) Progress {
	p.Last.Index, p.Committed = last, entryID{p.Terms.upTo(committed).lastTerm(), committed}
	return p
}

func elections(first uint64, count int) (terms []uint64) {
	for i := range count {
		terms = append(terms, first+uint64(i))
	}
	return terms
}

func jumps(first uint64, count int) (terms []uint64) {
	for i := range uint64(count) {
		terms = append(terms, first+2*i*roundTerms)
	}
	return terms
}

func TestTheRuleForADiskThatRejoins(t *testing.T) {
	const resumed, sibling, again = 2*roundTerms + 3*laneTerms + 1, 2*roundTerms + 5*laneTerms + 1, 4*roundTerms + 1
	const recovered = 1<<electionBits + 1
	upgraded := Progress{Term: 4, Terms: Terms{{4, 35}}, Last: entryID{4, 40}, Committed: entryID{4, 40}}
	longAgo := logOf(slices.Concat(elections(2, 500), elections(resumed, 500))...)
	oftenResumed := logOf(jumps(2, 500)...)
	for name, c := range map[string]struct {
		leader, disk Progress
		want         Standing
	}{
		"it is empty":                           {logOf(2, resumed), Progress{}, Held},
		"it is behind":                          {logOf(2, 3), logOf(2), Held},
		"it was missing from a resume":          {logOf(2, resumed), logOf(2), Held},
		"it was behind, and missing":            {logOf(2, 3, resumed), logOf(2).endingAt(5, 5), Held},
		"it has more, but not as committed":     {logOf(2, resumed), logOf(2).endingAt(15, 10), Held},
		"it took part in the first of two":      {logOf(2, resumed, again), logOf(2, resumed), Held},
		"its own jump came to nothing":          {logOf(2, again), logOf(2, resumed).endingAt(11, 10), Held},
		"it is from before the terms were kept": {upgraded, logOf(2, 3), Held},
		"the leader has forgotten its term":     {longAgo, logOf(2, 3, 4), Held},
		"it was missing, long ago":              {longAgo, logOf(elections(2, 500)...), Held},

		"it has one more entry":                {logOf(2, resumed), logOf(2).endingAt(11, 11), Forked},
		"its log is the longer":                {logOf(2, resumed), logOf(2).endingAt(90, 90), Forked},
		"it has a term that the leader lacks":  {logOf(2, resumed), logOf(2, 3), Forked},
		"it has another term at that index":    {logOf(2, 4, resumed), logOf(2, 3), Forked},
		"it was resumed in an earlier lane":    {logOf(2, sibling), logOf(2, resumed), Forked},
		"it was resumed in a later lane":       {logOf(2, resumed), logOf(2, sibling), Forked},
		"the leader has since taken its term":  {logOf(2, resumed, sibling+1), logOf(2, sibling), Forked},
		"the second resume lost what it has":   {logOf(2, resumed, again), logOf(2, resumed, resumed+1), Forked},
		"it had one more entry, long ago":      {longAgo, logOf(elections(2, 500)...).endingAt(5001, 5001), Forked},
		"it has one more, 500 resumes ago":     {oftenResumed, logOf(2).endingAt(11, 11), Forked},
		"it was resumed without the leader":    {logOf(2, 3), logOf(2, resumed), Forked},
		"an operator has kept the other side":  {logOf(2, resumed, recovered), logOf(2, 3), Foreign},
		"the group was restored from a backup": {logOf(2, 3), logOf(2).endingAt(90, 90), Foreign},
	} {
		if got := c.leader.Judge(c.disk); got != c.want {
			t.Errorf("if %s, the disk is %s, and not %s", name, got, c.want)
		}
	}
}

func TestTermsAreBoundedAndOutlastTheirEncoding(t *testing.T) {
	recovered := logOf(slices.Concat(jumps(2, 500), elections(1<<electionBits+1, 500))...)
	for _, p := range []Progress{logOf(elections(2, 500)...), recovered} {
		row := p.Terms.encode()
		if got, err := decodeTerms(row); len(p.Terms) != maxTerms || !slices.Equal(got, p.Terms) {
			t.Errorf("%d terms are kept, and %d are read back: %v", len(p.Terms), len(got), err)
		}
		row[7] ^= 1
		if _, err := decodeTerms(row); err == nil {
			t.Error("a flipped bit is believed")
		}
	}
}

func TestMembersLackJustTheEntriesThatAreBeyondTheirBestLog(t *testing.T) {
	reports := afterAPowerCut([]string{"a", "b", "c"}) // Each log ends at entry 9, of term 2.
	delete(reports, "c")
	behind := reports["b"]
	behind.Applied = 1
	reports["b"] = behind
	for seen, want := range map[Sighting]bool{
		{}: false, {2, 9}: false, {1, 20}: false, {2, 10}: true, {3, 5}: true, SightingOfRecovery(0): false, SightingOfRecovery(1): true,
	} {
		if got := reports.Lack(seen); got != want {
			t.Errorf("that they lack %v is %v", seen, got)
		}
	}
}

func TestOnlyAStartWithoutSomeMemberJumpsAndEachSetHasItsOwnTerms(t *testing.T) {
	all := []string{"a", "b", "c"}
	without := func(absent string, term uint64) Reports {
		reports := afterAPowerCut(all)
		own := reports["a"]
		own.Term = term
		reports["a"] = own
		delete(reports, absent)
		return reports
	}
	jump := func(s Reports) uint64 { return s.Decide("a", s.Missing()).Jump }
	withB, withC := jump(without("c", 2)), jump(without("b", 2))
	if got := jump(without("", 2)); got != 0 {
		t.Errorf("with every member, it jumps to %d", got)
	}
	if min(withB, withC) < roundTerms || max(withB, withC)-min(withB, withC) < laneTerms {
		t.Errorf("it jumps to %d with b, and to %d with c", withB, withC)
	}
	if last := without("c", 1<<electionBits-roundTerms); last.Resumable() || !last.Stuck() {
		t.Error("a group with no terms left can be resumed, or cannot be recovered")
	}
}
