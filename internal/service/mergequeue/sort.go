package mergequeue

import (
	"context"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/service/push"
)

// maxBases bounds the merges that one change costs (I7).
const maxBases = 16

// onBranch is a commit that the branch has, as itself or as what the queue made of it.
type onBranch struct {
	id object.ID
	// root is nil if it is only in the batch so far.
	root *objectdb.Root
}

// find looks for what a pushed commit is on the branch, beyond what its parents cover.
func (b *batch) find(ctx context.Context, id object.ID, covered line.Frontier) (*onBranch, error) {
	if became, ok := b.became[id]; ok {
		return &onBranch{id: became}, nil
	}
	scope := b.stored.Beyond(covered)
	// A base may hold commits that the branch does not reach.
	root, found, err := scope.FindRoot(ctx, id)
	if found {
		found, err = b.start.Reaches(ctx, root)
	}
	for i := 0; i < len(scope) && !found && err == nil; i++ {
		root, found, err = scope[i].FindLanded(ctx, id, b.start)
	}
	if !found || err != nil {
		return nil, err
	}
	return &onBranch{id: root.ID, root: &root}, nil
}

// placements holds what some pushed commits are on the branch: nil for those that it lacks.
type placements map[object.ID]*onBranch

// itself returns the root of a commit that is stored on the branch as it was pushed, or nil.
func (s placements) itself(id object.ID) *objectdb.Root {
	if on := s[id]; on != nil && on.id == id {
		return on.root
	}
	return nil
}

// sort finds which commits of a change are still to land, and on what they rest. If the change has
// landed before, it returns what its tip became.
func (l *landing) sort(ctx context.Context, c *change) (*onBranch, error) {
	commits, met, err := l.lookUp(ctx, c)
	l.sent, l.met = commits, met
	if err != nil || met[c.tip] != nil {
		return met[c.tip], err
	}
	if on, err := l.findCarrier(ctx, c.landedAs, commits[len(commits)-1]); on != nil || err != nil {
		return on, err
	}
	// What lies behind a landed commit is done with, even if it changed nothing and so left no trace.
	behind := map[object.ID]bool{}
	for _, pushed := range slices.Backward(commits) {
		if met[pushed.id] == nil && !behind[pushed.id] {
			l.todo = append(l.todo, pushed)
			continue
		}
		for _, parent := range pushed.Parents {
			behind[parent] = true
		}
	}
	if len(l.todo) > maxCommits {
		return nil, &push.Refusal{Reason: push.Policy, Message: fmt.Sprintf(
			"the merge queue takes up to %d commits at a time, and this is %d", maxCommits, len(l.todo))}
	}
	// Newest first, so that a base is usually met before those that it stands in for.
	for _, pushed := range l.todo {
		for _, parent := range pushed.Parents {
			if met[parent] != nil && !behind[parent] {
				if err := l.addBase(ctx, parent); err != nil {
					return nil, err
				}
			}
		}
	}
	slices.Reverse(l.todo)
	return nil, nil
}

// lookUp reads the commits of a change, and finds them and their parents on the branch.
func (l *landing) lookUp(ctx context.Context, c *change) ([]commit, placements, error) {
	commits, met := make([]commit, len(c.commits)), placements{}
	for i, id := range c.commits {
		var err error
		if commits[i], err = l.commit(ctx, id); err != nil {
			return nil, nil, err
		}
		var covered line.Frontier
		for _, parent := range commits[i].Parents {
			if _, ok := met[parent]; !ok {
				if met[parent], err = l.find(ctx, parent, nil); err != nil {
					return nil, nil, err
				}
				if met[parent] == nil {
					return nil, nil, &push.Refusal{Reason: push.Conflict, Message: fmt.Sprintf(
						"this change builds on %s, which was force-pushed off %s; fetch and rebase", parent, c.ref)}
				}
			}
			if root := met.itself(parent); root != nil {
				covered = covered.Join(root.Covers)
			}
		}
		if met[id], err = l.find(ctx, id, covered); err == nil {
			err = l.checkProof(ctx, met[id], commits[i])
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return commits, met, nil
}

// addBase takes a landed commit as a base.
func (l *landing) addBase(ctx context.Context, id object.ID) (err error) {
	if l.bases, err = l.met.latest(ctx, l.bases, id); err != nil {
		return err
	}
	if len(l.bases) > maxBases {
		return &push.Refusal{Reason: push.Conflict, Message: fmt.Sprintf(
			"this change merges over %d others that have landed; pull and push again", maxBases)}
	}
	return nil
}

// latest adds a landed commit to some others, and keeps only those that no other includes.
func (s placements) latest(ctx context.Context, others []object.ID, id object.ID) (_ []object.ID, failure error) {
	includes := func(a, b object.ID) bool {
		if a == b || s.itself(a) == nil || s[b].root == nil || failure != nil {
			return a == b
		}
		var reaches bool
		reaches, failure = s.itself(a).Reaches(ctx, *s[b].root)
		return reaches
	}
	if !slices.ContainsFunc(others, func(other object.ID) bool { return includes(other, id) }) {
		others = append(slices.DeleteFunc(others, func(other object.ID) bool { return includes(id, other) }), id)
	}
	return others, failure
}
