package fetch

import (
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/history"
	"coppice.dev/coppice/internal/limit"
)

// maxReferences is how many of the client's commits a commit with no parents is compared with.
const maxReferences = 2

// These are the lengths of walk past which a client that asked for no new boundary is sent whole lines instead.
// For a shallow client those are all of history, so its walk is as long as memory allows. A full clone walks
// only because it wants a ref that points straight at a tree or blob, and loses nothing.
var maxShallowWalkCommits, maxFullWalkCommits = limit.Of(maxWalkedCommits, 8), limit.Of(1<<14, 4)

var errLongWalk = errors.New("the walk is too long")

// needsWalk reports whether prefixes of lines would be the wrong thing to send.
func (s *session) needsWalk() bool {
	if s.boundary != nil {
		return s.Args.Depth != protocol.InfiniteDepth
	}
	return slices.ContainsFunc(s.wants, func(w want) bool { return w.content })
}

// walker picks the commits that the client lacks, parents first, and has picker pick their objects.
type walker struct {
	*picker
	owned *ancestry
	// cut are the commits whose parents are not sent for their sake.
	cut     set
	visited set
	limit   int
	// references are commits that the client will have all of, latest first.
	references []history.Root
}

func (s *session) planWalk(ctx context.Context) (*plan, error) {
	p, err := s.walk(ctx)
	if !errors.Is(err, errLongWalk) {
		return p, err
	}
	// Whole lines are no answer to a depth, or to a partial clone that asks for files alone.
	if s.Args.Deepens() || !slices.ContainsFunc(s.wants, func(w want) bool { return !w.content }) {
		return nil, errTooLarge
	}
	return s.planCopy(ctx)
}

func (s *session) walk(ctx context.Context) (*plan, error) {
	b := s.boundary
	if b == nil {
		b = &boundary{}
	}
	w := s.newWalker(b)
	defer w.scouts.recall()
	// The new boundary goes first and in order, so that each commit of it is compared with one like it.
	// It is sent even where it lies behind itself, as one drawn by date can. Git's own server names such
	// commits without sending them, and the client can then never deepen past them.
	if err := w.visit(ctx, slices.SortedFunc(slices.Values(b.added), compareRoots)...); err != nil {
		return nil, err
	}
	for _, want := range s.wants {
		if err := w.visitWant(ctx, want); err != nil {
			return nil, err
		}
	}
	for _, root := range b.lifted {
		parents, err := root.ParentRoots(ctx)
		if err == nil {
			err = w.visit(ctx, parents...)
		}
		if err != nil {
			return nil, err
		}
	}
	if err := s.includeTagsOfWalk(ctx, w); err != nil {
		return nil, err
	}
	return w.arrange(ctx)
}

func (s *session) newWalker(b *boundary) *walker {
	w := &walker{picker: s.newPicker(), cut: set{}, visited: set{}, limit: maxWalkedCommits}
	if s.boundary == nil {
		w.limit = maxFullWalkCommits
	} else if !s.Args.Deepens() {
		w.limit = maxShallowWalkCommits
	}
	for id := range b.before {
		w.cut.add(id)
	}
	for _, root := range b.added {
		w.cut.add(root.ID)
	}
	// The rest of the old boundary is not owned for sure: Git may list there commits that it lacks.
	owned := slices.Concat(s.haves, b.lifted)
	w.owned = newAncestry(owned, b.before)
	w.owned.rough = true
	for _, root := range slices.Concat(b.lifted, s.haves) {
		if root.Type == object.TypeCommit && len(w.references) < maxReferences {
			w.references = append(w.references, root)
		}
	}
	return w
}

func (w *walker) visitWant(ctx context.Context, want want) error {
	if want.content {
		scope, err := want.scope(ctx)
		if err != nil {
			return err
		}
		return w.pickWanted(ctx, scope, want.id)
	}
	root, err := want.root(ctx)
	if err != nil {
		return err
	}
	return w.visit(ctx, root)
}

// visit goes depth first, with a stack of its own, as histories are deep.
func (w *walker) visit(ctx context.Context, roots ...history.Root) error {
	type frame struct {
		root     history.Root
		parents  []history.Root
		expanded bool
	}
	var stack []frame
	push := func(roots []history.Root) {
		for _, root := range slices.Backward(roots) {
			stack = append(stack, frame{root: root})
		}
	}
	for push(roots); len(stack) > 0; {
		top := &stack[len(stack)-1]
		if top.expanded {
			if err := w.pickRoot(ctx, top.root, top.parents); err != nil {
				return err
			}
		} else if send, err := w.lacks(ctx, top.root); err != nil {
			return err
		} else if send {
			if top.expanded = true; !w.cut.has(top.root.ID) {
				if top.parents, err = top.root.ParentRoots(ctx); err != nil {
					return err
				}
				push(top.parents)
			}
			continue
		}
		stack = stack[:len(stack)-1]
	}
	return nil
}

// lacks reports whether a root is still to be sent.
func (w *walker) lacks(ctx context.Context, root history.Root) (bool, error) {
	if !w.visited.add(root.ID) {
		return false, nil
	}
	if len(w.visited) > w.limit {
		return false, errLongWalk
	}
	owned, err := w.owned.reaches(ctx, root)
	return !owned, errors.Join(err, w.share.spend(ctx))
}

// pickRoot picks a root and what it adds to its parents, all of which the client will have by then.
func (w *walker) pickRoot(ctx context.Context, root history.Root, parents []history.Root) error {
	scope, err := root.Closure(ctx)
	if err != nil {
		return err
	}
	if root.Type != object.TypeCommit {
		return w.pickWanted(ctx, scope, root.ID)
	}
	if len(parents) == 0 {
		parents = w.references
		w.references = append([]history.Root{root}, parents[:min(len(parents), maxReferences-1)]...)
		for _, reference := range parents {
			more, err := reference.Closure(ctx)
			if err != nil {
				return err
			}
			scope = append(scope, more...)
		}
	}
	return w.pickCommit(ctx, scope, root, parents)
}
