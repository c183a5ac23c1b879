package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/test/faults/record"
)

// Failover is the rule that while a node is killed, paused or isolated, each write through another is answered within a time.
// Only a simulated clock can hold every write to that. It is for runs whose faults come one at a time.
func Failover(within time.Duration) Rule {
	return func(r *record.Record) (violations []*record.Violation) {
		for _, f := range r.Faults {
			if !isClean(f) {
				continue
			}
			for _, op := range r.Ops {
				meets := op.End > f.Start && op.Start < f.End && !slices.Contains(f.Victims, op.Node)
				isOwed := meets && op.Writes() && !op.Unready && !op.Tampered
				if isOwed && (!op.Answered() || op.End-op.Start > within) {
					text := fmt.Sprintf("during %s, from %.3fs to %.3fs: %v", f.Name, f.Start.Seconds(), f.End.Seconds(), op)
					violations = append(violations, &record.Violation{Rule: "failover", Text: text})
				}
			}
		}
		return violations
	}
}

// isClean reports whether a fault's victim is either wholly there or wholly silent.
func isClean(f *record.Fault) bool {
	name, _, _ := strings.Cut(f.Name, " ")
	return slices.Contains([]string{Kill.Name, RollBack.Name, Wipe.Name, Pause.Name, Isolate.Name}, name)
}
