// Package judge checks a record against the promises. It knows nothing of the server but what clients
// saw, and gives an unknown outcome the benefit of the doubt, but nothing else.
package judge

import (
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/faults/record"
)

type judge struct {
	*record.Record
	commits map[object.ID]*record.Commit
	// generations puts every commit above its parents.
	generations map[object.ID]int
	losses      []*loss
	recovered   map[string]object.ID
	found       []*record.Violation
}

// Violations returns every broken promise in a record.
func Violations(r *record.Record) []*record.Violation {
	j := &judge{Record: r, commits: map[object.ID]*record.Commit{}, found: slices.Clone(r.Violations)}
	for _, c := range r.Commits {
		j.commits[c.ID] = c
	}
	j.generations = make(map[object.ID]int, len(j.commits))
	for _, c := range r.Commits {
		j.number(c.ID)
	}
	j.losses, j.recovered = lossesOf(r), recoveredRefs(r)
	j.checkPartialLogs()
	j.Record = j.withoutLostLogs()
	families := j.families()
	j.checkBranches(families)
	j.checkRecovered(families)
	j.checkSevered()
	j.checkTrunk()
	j.checkRefused()
	j.checkLogs()
	j.checkFaults()
	j.checkEffort()
	return j.found
}

func (j *judge) report(rule, format string, args ...any) {
	j.found = append(j.found, &record.Violation{Rule: rule, Text: fmt.Sprintf(format, args...)})
}

func (j *judge) parents(id object.ID) []object.ID {
	if c := j.commits[id]; c != nil && !c.Parent.IsZero() {
		return append([]object.ID{c.Parent}, c.Merged...)
	}
	return nil
}

// number gives a commit and its ancestors their generations.
func (j *judge) number(id object.ID) int {
	if j.generations[id] == 0 {
		var highest int
		for _, parent := range j.parents(id) {
			highest = max(highest, j.number(parent))
		}
		j.generations[id] = highest + 1
	}
	return j.generations[id]
}

// walk adds to seen a commit and its ancestors, down to a generation.
func (j *judge) walk(id object.ID, lowest int, seen map[object.ID]bool) {
	if !seen[id] && j.generations[id] >= lowest {
		seen[id] = true
		for _, parent := range j.parents(id) {
			j.walk(parent, lowest, seen)
		}
	}
}

func (j *judge) reaches(id, ancestor object.ID) bool {
	seen := map[object.ID]bool{}
	j.walk(id, j.generations[ancestor], seen)
	return seen[ancestor]
}

// mayApply reports whether a write is allowed to have taken effect.
func mayApply(op *record.Op) bool { return op.Outcome == record.OK || op.Outcome == record.Unknown }

// checkRefused proves that no pack held a commit whose every push was turned down (promise 6).
func (j *judge) checkRefused() {
	allowed, refused := map[object.ID]bool{}, map[object.ID]*record.Op{}
	allow := func(id object.ID) { j.walk(id, 0, allowed) }
	for _, op := range j.Ops {
		switch {
		case op.Writes() && mayApply(op):
			allow(op.Pushed())
		case op.Writes():
			refused[op.Pushed()] = op
		case op.Ref == record.Trunk: // checkTrunk answers for these
			allow(op.New)
		}
	}
	for _, op := range j.Ops {
		if op.Outcome != record.OK || op.Kind != record.Fetch && op.Kind != record.Want {
			continue
		}
		for _, id := range append([]object.ID{op.New}, op.Extras...) {
			if refused[id] != nil && !allowed[id] {
				j.report("invisible", "%v\n  brought the commit of %v", op, refused[id])
			}
		}
	}
}

// checkFaults checks the writes of each fault against what is promised during it.
func (j *judge) checkFaults() {
	for _, f := range j.Faults {
		for _, op := range j.Ops {
			if !op.Writes() || op.Start < f.Start || op.End > f.End {
				continue
			}
			if f.CutOff && op.Outcome == record.OK && !op.Repeat && slices.Contains(f.Victims, op.Node) {
				j.report("minority", "during %s, a node that was cut off acknowledged %v", f.Name, op)
			}
			if f.Gentle && !op.Answered() && !op.Unready && !op.Tampered && !j.wasOvertaken(op) {
				j.report("gentle", "during %s, a ready node failed %v", f.Name, op)
			}
		}
	}
}

// checkEffort fails a run that proves nothing.
func (j *judge) checkEffort() {
	for what, did := range map[string]func(*record.Op) bool{
		"push was acknowledged":  func(op *record.Op) bool { return op.Kind == record.Push && op.Ref != record.Trunk },
		"branch was fetched":     func(op *record.Op) bool { return op.Kind == record.Fetch && op.Ref != record.Trunk },
		"final listing was made": func(op *record.Op) bool { return op.Kind == record.List && op.Final },
	} {
		if !slices.ContainsFunc(j.Ops, func(op *record.Op) bool { return op.Outcome == record.OK && !isRecovered(op.Ref) && did(op) }) {
			j.report("progress", "no %s", what)
		}
	}
}
