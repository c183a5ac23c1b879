package push

import (
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/service/rules"
	"coppice.dev/coppice/internal/store/refstore"
)

// Merges is the part of a Request that only the merge queue sets.
type Merges struct {
	// Branch is where the changes are to land, and Onto is the commit on which the queue has stacked them. Branch is empty
	// if the push brings nothing that the queue has merged.
	Branch string
	Onto   object.ID
	// Steps are those changes, in order. If the ref is Branch, the last is Pusher's.
	Steps []Step
	// Landed maps each commit that the queue made to those that were pushed.
	Landed map[object.ID][]object.ID
	// Known are objects of Pack that the queue has hashed already.
	Known []packfile.Known
	// Clean are files in which Extract has found no secret at all.
	Clean []object.ID
	// ByQueue is set by the queue of a branch that requires checks. It may write its own refs, and has seen to the approvals.
	ByQueue bool
	// Also is as in a refdb.Update.
	Also []refstore.Step
}

// A Step is one change of several that land together. The branch's log shows it as an update of its own.
type Step struct {
	Tip          object.ID
	Pusher, User string
}

// earlierSteps returns those that the branch's log shows before the update itself.
func (m *Merges) earlierSteps(ref string) []Step {
	if ref != m.Branch || len(m.Steps) == 0 {
		return nil
	}
	return m.Steps[:len(m.Steps)-1]
}

// merges returns a move for each merged change, or nil if no rule binds any. Extract has judged the commits as they were
// pushed, but a merge may join two files into one that is too large, or follow a rename to a path that is denied.
//
// A copy also loses its signature, and a squash has a new message. Trunk's pass everywhere, but no other branch could be merged afterwards.
func (p *push) merges(repo *cluster.Repo) (moves []move) {
	from, kinds := p.Onto, []rules.Kind{rules.Size, rules.Secrets, rules.Paths}
	if !repo.MeantAsTrunk(p.Branch) {
		kinds = append(kinds, rules.Messages, rules.Signatures)
	}
	for _, step := range p.Steps {
		bound := rules.Binding(repo, p.Branch, step.Pusher).Of(kinds...).Enforced()
		moves = append(moves, move{ref: p.Branch, from: from, to: step.Tip, isMerged: true, pusher: step.Pusher, user: step.User, rules: bound})
		from = step.Tip
	}
	if !slices.ContainsFunc(moves, func(m move) bool { return len(m.rules) > 0 }) {
		return nil
	}
	return moves
}
