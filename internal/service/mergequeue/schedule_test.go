package mergequeue

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
)

func commitNumber(n int) (id object.ID) {
	binary.BigEndian.PutUint32(id[:], uint32(n))
	return id
}

// entriesOf reads candidates such as "ab 0>1 pending": its changes, its base and commit, and its verdict. Capitals are
// being tested alone. A last word may say that the first change is unapproved, withdrawn, behind or struck, or the ref gone.
func entriesOf(candidates []string) (entries []*entry) {
	for _, text := range candidates {
		var names, state, quirk string
		var base, commit int
		fmt.Sscanf(text, "%s %d>%d %s %s", &names, &base, &commit, &state, &quirk)
		made := &checks.Candidate{
			Ref: fmt.Sprint(commit), Base: commitNumber(base), Commit: commitNumber(commit), Changes: len(names), Batch: names >= "a",
		}
		for i, name := range names {
			e := &entry{Change: &checks.Change{Subject: string(name), Candidate: made, Place: i}, gone: quirk == "gone"}
			e.tested.State, e.approved.State = checks.State(state), checks.Success
			switch {
			case i > 0:
			case quirk == "withdrawn":
				continue
			case quirk == "unapproved":
				e.approved.State = checks.Pending
			case quirk == "behind":
				e.Behind = "1"
			case quirk == "struck":
				e.Strikes = maxStrikes
			}
			entries = append(entries, e)
		}
	}
	return entries
}

func (p plan) String() string {
	var parts []string
	for i, entries := range [][]*entry{slices.Concat(p.chain[:p.landing]...), p.failed, p.suspects, p.untested, p.next} {
		part := []string{"land ", "drop ", "suspect ", "test ", "batch "}[i]
		for _, e := range entries {
			part += e.Subject
		}
		if len(entries) > 0 {
			parts = append(parts, part)
		}
	}
	return strings.Join(parts, ", ")
}

func TestSchedule(t *testing.T) {
	for name, c := range map[string]struct {
		candidates []string
		want       string
	}{
		"a lone change waits for its checks":      {[]string{"A 0>1 pending"}, ""},
		"and lands after one run":                 {[]string{"A 0>1 success"}, "land A"},
		"but not without its approval":            {[]string{"A 0>1 success unapproved", "B 0>2 success"}, "land B"},
		"a failure drops that change alone":       {[]string{"A 0>1 failure", "B 0>2 success", "C 0>3 pending"}, "land B, drop A"},
		"what passed on an old tip is run again":  {[]string{"A 9>1 success"}, "batch A"},
		"others follow the one that lands":        {[]string{"A 0>1 success", "B 0>2 success", "C 0>3 success"}, "land A, batch BC"},
		"no lone change spoils the chain":         {[]string{"C 0>2 success", "ab 0>1 pending"}, "batch C"},
		"a link lands all before it":              {[]string{"ab 0>1 failure", "c 1>2 pending", "de 2>3 success", "f 3>4 pending"}, "land abcde"},
		"a failed link may only have flaked":      {[]string{"ab 0>1 failure", "cd 1>2 pending"}, ""},
		"two in a row have not":                   {[]string{"ab 0>1 failure", "cd 1>2 error", "e 2>3 pending"}, "suspect ab"},
		"a link is judged only on the tip":        {[]string{"a 0>1 pending", "b 1>2 failure"}, ""},
		"and then a lone change is at fault":      {[]string{"b 0>2 failure"}, "drop b"},
		"a withdrawn change does not land":        {[]string{"ab 0>1 success withdrawn", "c 1>2 success"}, "batch bc"},
		"nor one whose approval was taken back":   {[]string{"ab 0>1 success unapproved"}, "batch b"},
		"a lost candidate is made again":          {[]string{"ab 0>1 success gone", "C 0>2 success gone"}, "test C, batch ab"},
		"a long chain waits for a large batch":    {[]string{"a 0>1 pending", "b 1>2 pending", "C 9>3 success"}, ""},
		"a conflict waits for what it was with":   {[]string{"a 0>1 pending", "B 9>2 success behind"}, ""},
		"a change that keeps failing goes singly": {[]string{"A 9>1 success struck", "B 9>2 success"}, "batch A"},
	} {
		if got := schedule(commitNumber(0), entriesOf(c.candidates)).String(); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

// traffic is what a simulated queue is given: so many changes a minute, with checks that take 60 s, give or take jitter.
// Some changes fail, some fail only together with one of the 500 before them, and some runs flake.
type traffic struct{ perMinute, jitter, failing, together, flaky float64 }

// simulated is how the queue coped, after its first five minutes.
type simulated struct {
	perMinute, runsEach, medianWait, wronglyDropped float64
	waiting                                         int
}

func simulate(t *testing.T, load traffic, seconds int) simulated {
	const warmUp = 300
	type author struct {
		number, arrived, enemy int
		bad                    bool
	}
	type run struct {
		// has lists the changes that are in it and had not landed when it was made.
		has   map[int]bool
		wrong bool
		ends  int
		state checks.State
	}
	random := rand.New(rand.NewPCG(1, 2))
	authors, runs, landed := map[*entry]author{}, map[object.ID]*run{}, map[int]bool{}
	var tip object.ID
	var entries []*entry
	var waits []int
	var now, measuredRuns, wronglyDropped int
	test := func(base object.ID, batch bool, members ...*entry) {
		r := &run{has: map[int]bool{}, state: checks.Success, ends: now + int(60*(1+load.jitter*(2*random.Float64()-1)))}
		if base != tip {
			r.wrong = runs[base].wrong
			for number := range runs[base].has {
				if !landed[number] {
					r.has[number] = true
				}
			}
		}
		made := &checks.Candidate{Ref: fmt.Sprint(len(runs)), Commit: commitNumber(len(runs) + 1), Base: base, Changes: len(members), Batch: batch}
		for i, e := range members {
			a := authors[e]
			r.has[a.number], r.wrong = true, r.wrong || a.bad || landed[a.enemy] || r.has[a.enemy]
			e.Candidate, e.Place = made, i
		}
		if r.wrong || random.Float64() < load.flaky {
			r.state = checks.Failure
		}
		runs[made.Commit] = r
		if now >= warmUp {
			measuredRuns++
		}
	}
	for arrival := 0.0; now < seconds; now++ {
		for ; arrival <= float64(now); arrival += random.ExpFloat64() * 60 / load.perMinute {
			e, a := &entry{Change: &checks.Change{}}, author{number: len(authors) + 1, arrived: now, bad: random.Float64() < load.failing}
			if random.Float64() < load.together {
				a.enemy = a.number - 1 - random.IntN(500)
			}
			e.approved.State, authors[e], entries = checks.Success, a, append(entries, e)
			test(tip, false, e)
		}
		for _, e := range entries {
			e.tested.State = checks.Pending
			if r := runs[e.Candidate.Commit]; now >= r.ends {
				e.tested.State = r.state
			}
		}
		p, end := schedule(tip, entries), tip
		if len(p.chain) > 0 {
			end = p.chain[len(p.chain)-1][0].Candidate.Commit
		}
		for _, e := range slices.Concat(p.chain[:p.landing]...) {
			e.Stage, tip, landed[authors[e].number] = checks.Landed, e.Candidate.Commit, true
			if now >= warmUp {
				waits = append(waits, now-authors[e].arrived)
			}
		}
		if r := runs[tip]; r != nil && (now < r.ends || r.state != checks.Success) {
			t.Fatalf("after %d s the branch is at a commit that has not passed", now)
		}
		for _, e := range p.failed {
			if e.Stage = checks.Dropped; !runs[e.Candidate.Commit].wrong {
				wronglyDropped++
			}
		}
		for _, e := range p.suspects {
			e.Strikes++
			test(tip, false, e)
		}
		if len(p.next) > 0 {
			test(end, true, p.next...)
		}
		entries = slices.DeleteFunc(entries, func(e *entry) bool { return e.Stage != "" })
	}
	slices.Sort(waits)
	return simulated{
		perMinute: float64(len(waits)) * 60 / float64(seconds-warmUp), runsEach: float64(measuredRuns) / float64(len(waits)),
		medianWait: float64(waits[len(waits)/2]), wronglyDropped: float64(wronglyDropped) / float64(len(authors)), waiting: len(entries),
	}
}

// Time is simulated, so this counts runs and asserts no speed. journal/checked-queue.md has more of its figures.
func TestASimulatedQueueKeepsUpAtLittleMoreThanOneRunEach(t *testing.T) {
	for _, c := range []struct {
		traffic
		leastPerMinute, mostRuns float64
	}{
		{traffic{perMinute: 420, failing: 0.02, flaky: 0.01}, 400, 1.15},
		{traffic{perMinute: 420, failing: 0.02, flaky: 0.05, jitter: 0.5}, 375, 1.2},
		{traffic{perMinute: 420, failing: 0.02, flaky: 0.01, together: 0.001}, 380, 1.5},
		{traffic{perMinute: 10, failing: 0.02, flaky: 0.01}, 8, 1.5},
	} {
		got := simulate(t, c.traffic, 1800)
		t.Logf("%+v: %+.3v", c.traffic, got)
		if got.perMinute < c.leastPerMinute || got.runsEach > c.mostRuns || got.wronglyDropped > 2*c.flaky+0.01 {
			t.Errorf("%+v: %+v", c.traffic, got)
		}
	}
}
