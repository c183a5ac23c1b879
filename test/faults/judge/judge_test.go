package judge_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/faults/judge"
	"coppice.dev/coppice/test/faults/record"
)

// A history is one operation a line, each after the one before unless it starts with "&":
//
//	KIND REF OLD NEW OUTCOME
//
// A commit is a word whose parent is that word less its last letter, and whose change is that letter.
// "a+b" is a merge of a and b. "-" is no commit. The last read of main is the final one. The words kept, stuck,
// accepted and served mark the moments of a record.Loss, and "give-up" is a push that gives a ref up. "renamed" is
// a final listing that shows a ref to have been set aside.
var histories = []struct{ name, want, ops string }{
	{"pushes and reads in order", "", `
		push x - a ok; read x - a ok; push x a ab ok; push x a ac stale; push x ab - ok; read x - - ok`},
	{"a read beside a push sees either", "", `push x - a ok; push x a ab ok; &read x - a ok; &read x - ab ok`},
	{"an unknown push takes effect late", "", `push x - a unknown; read x - - ok; read x - a ok`},
	{"an unknown push never takes effect", "", `push x - a unknown; push x - b ok; read x - b ok`},
	{"a replay finds the ref where it wanted", "", `push x - a unknown; read x - a ok; push x - a ok`},
	{"a client that was not shown a branch extends it", "", `push x - a ok; push x - ab ok`},
	{"a client that was not shown a branch overwrites it", "linearizable", `push x - a ok; push x - b ok`},
	{"a client that was not shown a branch merges it", "", `push x - a ok; push x - b+a ok`},
	{"a client that was not shown a branch merges others", "linearizable", `push x - a ok; push x - b+c ok`},
	{"a refused commit is merged by another push", "", `push x - a refused; push y - b+a ok; want x - a ok`},
	{"a stale read", "linearizable", `push x - a ok; push x a ab ok; read x - a ok`},
	{"a stale read beside a fresh one", "linearizable", `push x - a ok; push x a ab ok; read x - a ok; &read x - ab ok`},
	{"a branch goes back", "linearizable", `push x - a ok; push x a ab unknown; read x - ab ok; read x - a ok`},
	{"two winners", "linearizable", `push x - a ok; push x a ab ok; &push x a ac ok`},
	{"a fresh push is called stale", "linearizable", `push x - a ok; push x a ab stale`},
	{"a failed push takes effect", "linearizable", `push x - a failed; read x - a ok`},
	{"one unknown push takes effect twice", "linearizable", `
		push x - a unknown; read x - a ok; push x a - ok; read x - a ok`},
	{"a listing comes back short", "linearizable", `push x - a ok; list x - - ok`},
	{"a log is behind its ref", "linearizable", `push x - a unknown; read x - a ok; log x - - ok`},
	{"names clash", "linearizable", `push x - a ok; &push x/y - b ok`},
	{"a name is used again", "", `push x - a ok; push x a - ok; push x/y - b ok`},
	{"a refused commit is served", "invisible", `push x - a refused; want x - a ok`},
	{"changes land, one of them repeated", "", `
		land main ta ta ok; land main tb - unknown; land main tb tab ok; read main - tab ok`},
	{"a repeat names a commit that is not on trunk", "saved", `
		land main tb tab ok; read main - tab ok; land main tb tb ok; read main - tab ok`},
	{"a landed change is lost", "saved", `land main ta ta ok; land main tb tb ok; read main - tb ok`},
	{"a change lands twice", "once", `land main ta - unknown; land main tb tab ok; read main - taba ok`},
	{"a refused change lands", "invisible", `land main tb - refused; read main - tb ok`},
	{"trunk goes back", "linearizable", `land main ta ta ok; read main - t ok; read main - ta ok`},
	{"a recovery undoes the last pushes", "", `
		push x - a ok; kept; push x a ab ok; push x ab abc ok; stuck; accepted; served; read x - ab ok`},
	{"a recovery undoes nothing", "", `kept; push x - a ok; stuck; accepted; served; read x - a ok`},
	{"a recovery undoes what its survivor had", "linearizable", `
		push x - a ok; kept; push x a ab ok; stuck; accepted; served; read x - - ok`},
	{"a recovery undoes a push to another shard", "linearizable", `
		kept; push x - a ok; stuck; read x - a ok; accepted; served; read x - - ok`},
	{"a recovery undoes a later push", "linearizable", `
		kept; push x - a ok; stuck; accepted; push x - b ok; served; read x - - ok`},
	{"what a recovery undid comes back", "linearizable", `
		kept; push x - a ok; stuck; accepted; read x - - ok; served; read x - a ok`},
	{"a recovery leaves two names that clash", "", `
		push x - a ok; kept; push x a - ok; push x/y - b ok; stuck; accepted; served; push x a - ok; read x/y - b ok`},
	{"one of two names that clash is set aside", "", `
		push x - a ok; kept; push x a - ok; push x/y - b ok; stuck; accepted; served; read x - a ok; read x - - ok; read x/y - b ok;
		renamed x - a ok`},
	{"one of two names that clash vanishes", "linearizable", `
		push x - a ok; kept; push x a - ok; push x/y - b ok; stuck; accepted; served; read x - a ok; read x - - ok; read x/y - b ok`},
	{"a name is set aside without its last push", "linearizable", `
		push x - a ok; kept; push x a - ok; push x/y - b ok; stuck; accepted; served; push x a ab ok; read x - - ok; renamed x - a ok`},
	{"both of two names that clash are set aside", "linearizable", `
		push x - a ok; kept; push x a - ok; push x/y - b ok; stuck; accepted; served; read x - a ok; read x/y - b ok;
		read x - - ok; read x/y - - ok; renamed x - a ok; renamed x/y - b ok`},
	{"a name is set aside with no recovery", "linearizable", `push x - a ok; renamed x - a ok`},
	{"a name is set aside for a lost pack", "linearizable", `
		push x - a ok; kept; push x a - ok; push x/y - b ok; renamed x - a ok`},
	{"a name is set aside that had no other to clash with", "linearizable", `
		kept; push x - a ok; stuck; accepted; served; renamed x - a ok`},
	{"a name is set aside that the recovery did not touch", "linearizable", `
		push x - a ok; push x a - ok; push x/y - b ok; kept; stuck; accepted; served; renamed x - a ok`},
	{"a name is set aside at a tip that it never had", "linearizable", `
		push x - a ok; kept; push x a - ok; push x/y - b ok; stuck; accepted; served; push x a ab refused; renamed x - ab ok`},
	{"names clash after a recovery", "linearizable", `kept; push x/y - b ok; stuck; accepted; served; push x - a ok; read x/y - b ok`},
	{"a recovery undoes a landing", "", `kept; land main ta ta ok; stuck; accepted; served; land main tb tb ok; read main - tb ok`},
	{"a recovery undoes a landing that its survivor had", "saved", `
		land main ta ta ok; kept; land main tb tab ok; stuck; accepted; served; read main - t ok`},
	{"a ref that a recovery broke is given up", "", `kept; push x - a ok; stuck; accepted; served; give-up x a - ok`},
	{"a later push is given up", "saved", `kept; stuck; accepted; served; push x - a ok; give-up x a - ok`},
	{"a ref is given up for a lost pack", "mended", `push x - a ok; kept; give-up x a - ok`},
}

func TestHistories(t *testing.T) {
	for _, h := range histories {
		t.Run(h.name, func(t *testing.T) {
			if got := rules(parse(h.ops)); got != h.want {
				t.Errorf("the rules broken are %q, want %q", got, h.want)
			}
		})
	}
}

// A log is the tips that a branch has had. It is read after the same pushes in each case.
func TestLogs(t *testing.T) {
	const pushes = `push x - a ok; push x a ab unknown; push x a ac failed; push x ab a ok; push x a ad ok;
		push x ad - ok; push x - e ok; log x - e ok`
	for log, want := range map[string]string{
		"-:a a:ab ab:a a:ad ad:- -:e":           "",
		"... ad:- -:e":                          "",
		"ad:- -:e":                              "logged",
		"-:e":                                   "logged",
		"-:a a:ab ab:a a:ad -:e":                "logged",
		"-:a a:ab a:ab ab:a a:ad ad:- -:e":      "logged",
		"-:a a:ac ac:a a:ab ab:a a:ad ad:- -:e": "logged",
	} {
		r := parse(pushes)
		op := r.Ops[len(r.Ops)-1]
		moves, cut := strings.CutPrefix(log, "...")
		op.Cut = cut
		for move := range strings.FieldsSeq(moves) {
			from, to, _ := strings.Cut(move, ":")
			op.Moves = append(op.Moves, record.Move{Old: id(from), New: id(to)})
		}
		if got := rules(r); got != want {
			t.Errorf("by %q the rules broken are %q, want %q", log, got, want)
		}
	}
}

func TestARefThatWasSetAsideIsReadAsItWasListed(t *testing.T) {
	for tip, want := range map[string]string{"a": "", "b": "linearizable", "-": "linearizable"} {
		r := parse(`push x - a ok; kept; push x a - ok; push x/y - b ok; stuck; accepted; served; read x - - ok;
			renamed x - a ok; fetch x - ` + tip + ` ok`)
		listing, fetch := r.Ops[len(r.Ops)-2], r.Ops[len(r.Ops)-1]
		for name := range listing.Refs {
			fetch.Ref = name
		}
		if got := rules(r); got != want {
			t.Errorf("at %q the rules broken are %q, want %q", tip, got, want)
		}
	}
}

func TestRefsThatWereSetAsideStandInForNoOthers(t *testing.T) {
	for _, kind := range []record.Kind{record.List, record.Fetch} {
		r := parse("push x - a ok")
		op := r.Ops[slices.IndexFunc(r.Ops, func(op *record.Op) bool { return op.Kind == kind })]
		op.Ref, op.New = record.RecoveredPrefix, object.ID{}
		if got := rules(r); got != "progress" {
			t.Errorf("with no other %s the rules broken are %q", kind, got)
		}
	}
}

func TestFaultsHaveTheirOwnRules(t *testing.T) {
	for want, f := range map[string]record.Fault{
		"minority": {CutOff: true, Victims: []string{"n1"}},
		"gentle":   {Gentle: true},
		"":         {CutOff: true, Victims: []string{"n2"}},
	} {
		r := parse("push x - a ok; push x a ab failed")
		f.End = time.Hour
		r.Faults = append(r.Faults, &f)
		if got := rules(r); got != want {
			t.Errorf("in %+v the rules broken are %q, want %q", f, got, want)
		}
	}
}

func TestAPushIsRightlyRefusedAsLateOnlyIfItWasOvertaken(t *testing.T) {
	const deleted, pushed = "it was deleted or forced while this request waited", "it was pushed to while this request waited"
	for _, c := range []struct {
		ops, text, want string
		took            time.Duration
	}{
		{"push x - a ok; push x a - ok; &push x - b failed", deleted, "", 2 * time.Second},
		{"push x - a ok; push x a c ok; &push x - b failed", deleted, "", 2 * time.Second},
		{"push x - a ok; &push x a - failed", pushed, "", 2 * time.Second},
		{"push x - a ok; push x a - ok; &push x - b failed", deleted, "gentle", time.Second},
		{"push x - a ok; push x a - ok; &push x - b failed", "overloaded", "gentle", 2 * time.Second},
		{"push x - a ok; push x a - ok; push x - b failed", deleted, "gentle", 2 * time.Second},
		{"push x - a ok; push x a ac ok; &push x - b failed", deleted, "gentle", 2 * time.Second},
		{"push x - a ok; push x a - refused; &push x - b failed", deleted, "gentle", 2 * time.Second},
		{"push y - a ok; push y a - ok; &push x - b failed", deleted, "gentle", 2 * time.Second},
		{"push x - a ok; push x a - failed", pushed, "gentle", 2 * time.Second},
	} {
		r := parse(c.ops)
		late := r.Ops[len(r.Ops)-1]
		late.End, late.Text = late.Start+c.took, c.text
		r.Faults = append(r.Faults, &record.Fault{Gentle: true, End: time.Hour})
		if got := rules(r); got != c.want {
			t.Errorf("by %+v the rules broken are %q", c, got)
		}
	}
}

func TestRunInWhichAllFailedProvesNothing(t *testing.T) {
	r := parse("push x - a ok")
	for _, op := range r.Ops {
		op.Outcome = record.Failed
	}
	if got := rules(r); got != "progress saved" {
		t.Errorf("the rules broken are %q", got)
	}
}

func rules(r *record.Record) string {
	var rules []string
	for _, v := range judge.Violations(r) {
		rules = append(rules, v.Rule)
	}
	slices.Sort(rules)
	return strings.Join(slices.Compact(rules), " ")
}

func id(word string) (id object.ID) {
	copy(object.SHA1.Bytes(&id), strings.Trim(word, "-"))
	return id
}

func mark(r *record.Record, moment string, now time.Duration) {
	if len(r.Faults) == 0 {
		r.Faults = []*record.Fault{{Start: now, Loss: &record.Loss{}}}
	}
	f := r.Faults[0]
	f.End = now
	*map[string]*time.Duration{"kept": &f.Loss.Kept, "stuck": &f.Loss.Stuck, "accepted": &f.Loss.Accepted, "served": &f.Loss.Served}[moment] = now
}

func parse(history string) *record.Record {
	r := &record.Record{}
	var now time.Duration
	var trunk *record.Op
	for line := range strings.SplitSeq("push z - z ok; fetch z - z ok; list other - - ok; read main - t ok;"+history, ";") {
		line, beside := strings.CutPrefix(strings.TrimSpace(line), "&")
		if !beside {
			now += 2
		}
		f := strings.Fields(line)
		if len(f) == 1 {
			mark(r, f[0], now)
			continue
		}
		op := &record.Op{
			Kind: record.Kind(f[0]), Ref: "refs/heads/test/group/" + f[1], Old: id(f[2]), New: id(f[3]),
			Outcome: record.Outcome(f[4]), Node: "n1", Start: now, End: now + 1, Final: f[0] == "list",
		}
		if f[0] == "give-up" {
			op.Kind, op.Severed = record.Push, true
		}
		if f[0] == "renamed" {
			name := "heads-test-group-" + strings.ReplaceAll(f[1], "/", "-") + "-" + op.New.String()
			op.Kind, op.Ref, op.Final = record.List, record.RecoveredPrefix, true
			op.Refs = map[string]object.ID{op.Ref + name: op.New}
		}
		if f[1] == "main" {
			op.Ref = record.Trunk
			if op.Kind == record.Read {
				trunk = op
			}
		}
		for _, word := range f[2:4] {
			if first, second, merges := strings.Cut(word, "+"); merges {
				r.Commits = append(r.Commits, &record.Commit{ID: id(word), Parent: id(first), Merged: []object.ID{id(second)}})
				continue
			}
			for ; word != "" && word != "-"; word = word[:len(word)-1] {
				last := len(word) - 1
				r.Commits = append(r.Commits, &record.Commit{ID: id(word), Parent: id(word[:last]), Change: word[last:]})
			}
		}
		r.Ops = append(r.Ops, op)
	}
	trunk.Kind, trunk.Final = record.Fetch, true
	return r
}

func TestOnlyADisasterExcusesALostPartOfALog(t *testing.T) {
	for history, want := range map[string]string{
		"push x - a ok; log x - a ok":       "logged",
		"push x - a ok; log x - a ok; kept": "logged",
		"kept; push x - a ok; log x - a ok": "",
	} {
		r := parse(history)
		log := r.Ops[len(r.Ops)-1]
		log.Moves, log.Partial = []record.Move{{New: id("a")}}, true
		if got := rules(r); got != want {
			t.Errorf("by %q the rules broken are %q, want %q", history, got, want)
		}
	}
}

func TestALogThatADisasterCutMustHaveEveryLaterPush(t *testing.T) {
	for _, moves := range [][]record.Move{nil, {{Old: id("a"), New: id("b")}}} {
		r := parse("kept; push x - a ok; push x a b ok; log x - b ok")
		log := r.Ops[len(r.Ops)-1]
		log.Moves, log.Partial = moves, true
		if got := rules(r); got != "logged" {
			t.Errorf("with the moves %v the rules broken are %q", moves, got)
		}
	}
}
