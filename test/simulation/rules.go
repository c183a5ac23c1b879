package simulation

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/test/faults/record"
)

// These rules bound the wait of every write, which only a simulated clock allows. They are for faults that come one at a time.

// Failover is the rule that while a node is killed, paused or isolated, each write through another is answered within a time.
// A push that takes a folder's name for a ref may wait longer, since it waits for new epochs even with no fault.
func Failover(within time.Duration) Rule {
	return FailoverFrom([]Fault{Kill, RollBack, Wipe, Pause, Isolate}, within)
}

// FailoverFrom is Failover for other faults.
func FailoverFrom(faults []Fault, within time.Duration) Rule {
	return func(r *record.Record) []*record.Violation {
		mayWait := takingFolders(r.Ops)
		return ofWrites("failover", faults, func(op *record.Op, atVictim bool, waited time.Duration) bool {
			isInTime := waited <= within || mayWait[op.Start]
			return atVictim || op.Unready || op.Answered() && isInTime
		})(r)
	}
}

// takingFolders returns the starts of the pushes that create a ref whose name is a folder of some other's. All the
// writes of one push start at the same nanosecond.
func takingFolders(ops []*record.Op) map[time.Duration]bool {
	folders, starts := map[string]bool{}, map[time.Duration]bool{}
	for _, op := range ops {
		for name := path.Dir(op.Ref); op.Writes() && name != "."; name = path.Dir(name) {
			folders[name] = true
		}
	}
	for _, op := range ops {
		if op.Writes() && op.Old.IsZero() && folders[op.Ref] {
			starts[op.Start] = true
		}
	}
	return starts
}

// Refusal is the rule that each write through an isolated node ends within a time, whatever it is told.
func Refusal(within time.Duration) Rule {
	return ofWrites("refusal", []Fault{Isolate}, func(op *record.Op, atVictim bool, waited time.Duration) bool { return !atVictim || waited <= within })
}

// ofWrites makes a rule of what must hold for each write that meets a fault of some kinds, unless its own client held it up.
// A wait counts from when the fault began.
func ofWrites(rule string, kinds []Fault, holds func(op *record.Op, atVictim bool, waited time.Duration) bool) Rule {
	return func(r *record.Record) (violations []*record.Violation) {
		for _, f := range r.Faults {
			if !slices.ContainsFunc(kinds, func(kind Fault) bool { return strings.HasPrefix(f.Name, kind.Name+" ") }) {
				continue
			}
			for _, op := range r.Ops {
				meets := op.Writes() && op.End > f.Start && op.Start < f.End
				if meets && !op.Tampered && !holds(op, slices.Contains(f.Victims, op.Node), op.End-max(op.Start, f.Start)) {
					text := fmt.Sprintf("during %s, from %.3fs to %.3fs: %v", f.Name, f.Start.Seconds(), f.End.Seconds(), op)
					violations = append(violations, &record.Violation{Rule: rule, Text: text})
				}
			}
		}
		return violations
	}
}
