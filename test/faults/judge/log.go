package judge

import (
	"fmt"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/faults/record"
)

// checkLogs proves that each ref's log is an unbroken chain of the moves that were made. That it ends
// where the ref was is proved with the other reads.
func (j *judge) checkLogs() {
	pushes := j.pushesByRef()
	for _, log := range j.Ops {
		if log.Partial && j.lastLoss(log) == nil {
			j.report("logged", "%v\n  a part of it was said to be lost, though there had been no disaster", log)
		}
		if log.Kind != record.Log || log.Outcome != record.OK {
			continue
		}
		flaw := gapIn(log)
		if flaw == "" && log.Ref != record.Trunk { // one move of trunk lands many changes
			flaw = mismatch(log, pushes[log.Ref])
		}
		if flaw != "" {
			j.report("logged", "%v\n  %s", log, flaw)
		}
	}
}

func gapIn(log *record.Op) string {
	var tip object.ID
	for i, move := range log.Moves {
		if move.Old != tip && (i > 0 || !log.Cut) {
			return fmt.Sprintf("move %d of %d starts at %.8s, and not at %.8s", i+1, len(log.Moves), move.Old, tip)
		}
		tip = move.New
	}
	return ""
}

// mismatch looks for a logged move that no push can have made, or an acknowledged one that is missing.
func mismatch(log *record.Op, pushes []*record.Op) string {
	asked, logged := map[record.Move]bool{}, map[object.ID]bool{{}: true}
	for _, op := range pushes {
		asked[record.Move{Old: op.Old, New: op.New}] = true
	}
	for _, move := range log.Moves {
		if !asked[move] && !asked[record.Move{New: move.New}] {
			return fmt.Sprintf("no push moved it from %.8s to %.8s", move.Old, move.New)
		}
		logged[move.New] = true
	}
	for _, op := range pushes {
		if op.Outcome == record.OK && op.End < log.Start && !log.Cut && !logged[op.New] {
			return "it lacks " + op.String()
		}
	}
	return ""
}

// checkPartialLogs proves that what is left of a log has each acknowledged push that began after the last disaster.
func (j *judge) checkPartialLogs() {
	pushes := j.pushesByRef()
	for _, log := range j.Ops {
		l := j.lastLoss(log)
		if l == nil || !log.Partial || log.Cut || log.Outcome != record.OK || log.Ref == record.Trunk {
			continue
		}
		excused := map[object.ID]bool{{}: true}
		for _, move := range log.Moves {
			excused[move.New] = true
		}
		for _, op := range pushes[log.Ref] { // A later push of the same tip may have changed nothing.
			excused[op.New] = excused[op.New] || op.Start <= l.End
		}
		for _, op := range pushes[log.Ref] {
			if op.Outcome == record.OK && op.End < log.Start && !excused[op.New] {
				j.report("logged", "%v\n  it lacks %v, which came after the disaster", log, op)
				break
			}
		}
	}
}

func (j *judge) pushesByRef() map[string][]*record.Op {
	pushes := map[string][]*record.Op{}
	for _, op := range j.Ops {
		if op.Kind == record.Push && mayApply(op) {
			pushes[op.Ref] = append(pushes[op.Ref], op)
		}
	}
	return pushes
}
