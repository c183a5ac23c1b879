package judge

import (
	"maps"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/faults/record"
)

// A recovery is two more steps in the history of each ref that it may set back. The search finds a moment for keep, at
// which the survivor's copy stopped following the ref. Undo then puts the ref where it was at that moment. If that leaves
// both x and x/y, the server may at any later time set one aside, under a name that the final listing must show.
const (
	keep     record.Kind = "keep"
	undo     record.Kind = "undo"
	setAside record.Kind = "set aside"
)

// loss is a fault that has a Loss.
type loss struct {
	*record.Fault
	// exposed has the refs that were written to while the survivors may have been behind. It leaves out those that
	// were served during the outage, since their shard was not stuck.
	exposed map[string]bool
}

func lossesOf(r *record.Record) (losses []*loss) {
	for _, f := range r.Faults {
		if f.Loss == nil {
			continue
		}
		l := &loss{Fault: f, exposed: map[string]bool{}}
		for _, op := range r.Ops {
			if op.Writes() && mayApply(op) && l.overlaps(op) {
				l.exposed[op.Ref] = true
			}
		}
		for _, op := range r.Ops {
			during := l.Loss.Stuck < op.Start && op.End < l.Loss.Accepted
			if during && op.Outcome == record.OK && (op.Kind == record.Read || op.Kind == record.Push) {
				delete(l.exposed, op.Ref)
			}
		}
		losses = append(losses, l)
	}
	return losses
}

func (l *loss) overlaps(op *record.Op) bool {
	return l.Loss.Kept <= op.End && op.Start < l.Loss.Accepted
}

// steps returns a keep and an undo for each exposed ref but trunk, which is not judged by a search.
func (l *loss) steps() (ops []*record.Op) {
	at := l.Loss.Accepted
	for ref := range l.exposed {
		if ref != record.Trunk {
			ops = append(ops,
				&record.Op{Kind: keep, Ref: ref, Start: l.Loss.Kept, End: at - 1, Outcome: record.OK},
				&record.Op{Kind: undo, Ref: ref, Start: at, End: at, Outcome: record.OK})
		}
	}
	return ops
}

// settingsAside returns a step that may never be taken for each ref of a family that the loss may leave with a clash.
func (l *loss) settingsAside(f *family) (ops []*record.Op) {
	if len(f.refs) > 1 && slices.ContainsFunc(f.refs, func(ref string) bool { return l.exposed[ref] }) {
		for _, ref := range f.refs {
			ops = append(ops, &record.Op{Kind: setAside, Ref: ref, Start: l.Loss.Accepted, End: l.Loss.Accepted, Outcome: record.Unknown})
		}
	}
	return ops
}

// recoveredRefs returns the final listing of the refs that were set aside.
func recoveredRefs(r *record.Record) map[string]object.ID {
	refs := map[string]object.ID{}
	for _, op := range r.Ops {
		if op.Final && op.Ref == record.RecoveredPrefix && op.Outcome == record.OK {
			maps.Copy(refs, op.Refs)
		}
	}
	return refs
}

func isRecovered(ref string) bool { return strings.HasPrefix(ref, record.RecoveredPrefix) }

// recoveredName is the name that a ref is given if it is set aside at tip.
func recoveredName(ref string, tip object.ID) string {
	return record.RecoveredPrefix + strings.ReplaceAll(strings.TrimPrefix(ref, "refs/"), "/", "-") + "-" + tip.String()
}

// wasRenamed reports whether a tip is in the end under the name that its ref would have been given.
func (j *judge) wasRenamed(ref string, tip object.ID) bool {
	return j.recovered[recoveredName(ref, tip)] == tip
}

// checkRecovered proves that each ref which was set aside is a tip of one that a recovery may have left with a clash,
// and that its readers were given that tip.
func (j *judge) checkRecovered(families map[string]*family) {
	unexplained := maps.Clone(j.recovered)
	for _, f := range families {
		if !slices.ContainsFunc(f.ops, func(op *record.Op) bool { return op.Kind == setAside }) {
			continue
		}
		for _, op := range f.ops {
			if op.Kind == record.Push && mayApply(op) && j.wasRenamed(op.Ref, op.New) {
				delete(unexplained, recoveredName(op.Ref, op.New))
			}
		}
	}
	if len(unexplained) > 0 {
		j.report("linearizable", "no recovery explains %v", unexplained)
	}
	for _, op := range j.Ops {
		if isRecovered(op.Ref) && op.Kind != record.List && op.Outcome == record.OK && op.New != j.recovered[op.Ref] {
			j.report("linearizable", "%v\n  though it was listed at %s", op, j.recovered[op.Ref])
		}
	}
}

// mayBeUndone reports whether a recovery may have undone what an operation did or saw.
func (j *judge) mayBeUndone(op *record.Op) bool {
	return slices.ContainsFunc(j.losses, func(l *loss) bool { return l.exposed[op.Ref] && l.overlaps(op) })
}

// checkSevered proves that each ref which had to be deleted was broken by a recovery, and not by a push after it.
func (j *judge) checkSevered() {
	for _, deletion := range j.Ops {
		l := j.lastLoss(deletion)
		if !deletion.Severed || deletion.Outcome != record.OK || l == nil {
			continue
		}
		if l.Loss.Accepted == 0 {
			j.report("mended", "only packs were lost, and yet it took %v", deletion)
			continue
		}
		for _, op := range j.Ops {
			brought := op.Kind == record.Push && op.Outcome == record.OK && op.Ref == deletion.Ref && op.New == deletion.Old
			if brought && !op.Repeat && l.Loss.Served < op.Start && op.End < deletion.Start {
				j.report("saved", "after the recovery came %v\n  which could not be mended: %v", op, deletion)
			}
		}
	}
}

// lastLoss returns the last loss to begin before an operation ended, or nil.
func (j *judge) lastLoss(op *record.Op) *loss {
	for _, l := range slices.Backward(j.losses) {
		if l.Start < op.End {
			return l
		}
	}
	return nil
}

// withoutLostLogs cuts from each log the moves from before the end of the last loss, and leaves out a log that has no others.
func (j *judge) withoutLostLogs() *record.Record {
	if len(j.losses) == 0 {
		return j.Record
	}
	type tip struct {
		ref string
		id  object.ID
	}
	firstPushed := map[tip]time.Duration{}
	for _, op := range j.Ops {
		at := tip{op.Ref, op.New}
		if first, ok := firstPushed[at]; op.Writes() && !op.New.IsZero() && (!ok || op.Start < first) {
			firstPushed[at] = op.Start
		}
	}
	r := *j.Record
	r.Ops = nil
	for _, op := range j.Ops {
		if l := j.lastLoss(op); l != nil && op.Kind == record.Log {
			first := slices.IndexFunc(op.Moves, func(m record.Move) bool { return firstPushed[tip{op.Ref, m.New}] > l.End })
			if first < 0 {
				continue
			}
			log := *op
			log.Moves, log.Cut = op.Moves[first:], true
			op = &log
		}
		r.Ops = append(r.Ops, op)
	}
	return &r
}
