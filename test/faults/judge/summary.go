package judge

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"text/tabwriter"
	"time"

	"coppice.dev/coppice/test/faults/record"
)

const (
	shownPerRule = 4
	shownReasons = 10
)

// Summarize prints what a run did and what it broke.
func Summarize(w io.Writer, r *record.Record, violations []*record.Violation) {
	printFaults(w, r)
	printReasons(w, r)
	byRule := map[string]int{}
	for _, v := range violations {
		byRule[v.Rule]++
		if byRule[v.Rule] <= shownPerRule {
			fmt.Fprintf(w, "VIOLATION %s: %s\n", v.Rule, v.Text)
		}
	}
	var all tally
	var packs, stock, ssh int
	for _, op := range r.Ops {
		all.add(op)
		if op.Outcome == record.OK && (op.Kind == record.Fetch || op.Kind == record.Want) {
			packs++
		}
		if op.Outcome == record.OK && op.Stock {
			stock++
		}
		if op.Outcome == record.OK && op.SSH {
			ssh++
		}
	}
	fmt.Fprintf(w, "began %s; %d operations, %d by stock Git, %d over SSH; %d packs checked\n",
		r.Began.Format("15:04:05.000"), len(r.Ops), stock, ssh, packs)
	fmt.Fprintf(w, "writes to ready nodes: %d unanswered; waits p50 %v, p99 %v, longest %v; longest time with no ack %v\n",
		all.unanswered, all.wait(0.5), all.wait(0.99), all.wait(1), all.silence.Round(time.Millisecond))
	fmt.Fprintf(w, "%d pushes acknowledged in %.0f s (%.0f/s), %d faults, %d violations %v\n",
		all.acked, all.lastAck.Seconds(), float64(all.acked)/all.lastAck.Seconds(), len(r.Faults), len(violations), byRule)
}

// tally counts writes, which it must be given in the order that they ended.
type tally struct {
	acked, unanswered int
	waits             []time.Duration
	lastAck, silence  time.Duration
}

func (t *tally) add(op *record.Op) {
	if !op.Writes() {
		return
	}
	if op.Outcome == record.OK && !op.Repeat && !op.Tampered {
		t.acked++
		if t.acked > 1 {
			t.silence = max(t.silence, op.End-t.lastAck)
		}
		t.lastAck = op.End
	}
	if op.Tampered || op.Unready {
		return
	}
	t.waits = append(t.waits, op.Waited)
	if !op.Answered() {
		t.unanswered++
	}
}

func (t *tally) wait(quantile float64) time.Duration {
	if len(t.waits) == 0 {
		return 0
	}
	slices.Sort(t.waits)
	return t.waits[int(quantile*float64(len(t.waits)-1))].Round(100 * time.Microsecond)
}

// printFaults shows what each fault cost the writes through the nodes that it spared.
func printFaults(w io.Writer, r *record.Record) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	for i, f := range r.Faults {
		if i == 0 {
			fmt.Fprintln(table, "AT\tFOR\tFAULT\tACKED ELSEWHERE\tUNANSWERED\tLONGEST WAIT")
		}
		var spared tally
		for _, op := range r.Ops {
			if f.Spares(op) {
				spared.add(op)
			}
		}
		fmt.Fprintf(table, "%.1fs\t%.1fs\t%s\t%d\t%d\t%v\n",
			f.Start.Seconds(), (f.End - f.Start).Seconds(), f.Name, spared.acked, spared.unanswered, spared.wait(1))
	}
}

// particulars are the parts of a message that differ from one request to the next.
var particulars = regexp.MustCompile(`\s*(\(request \w+\)\s*)?$|"?http://\S+|refs/\S+|\b[0-9a-f]{8,}\b|\d+|\s*\n[\s\S]*`)

// printReasons shows the commonest reasons that ready nodes gave for not answering.
func printReasons(w io.Writer, r *record.Record) {
	counts := map[string]int{}
	for _, op := range r.Ops {
		if !op.Answered() && op.Kind != record.Want && !op.Tampered && !op.Unready {
			counts[fmt.Sprintf("%s %s: %.150s", op.Kind, op.Outcome, particulars.ReplaceAllString(op.Text, "_"))]++
		}
	}
	reasons := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Compare(counts[b], counts[a]) })
	for _, reason := range reasons[:min(len(reasons), shownReasons)] {
		fmt.Fprintf(w, "%7d %s\n", counts[reason], reason)
	}
}
