package fetch

import (
	"cmp"
	"container/heap"
	"context"
	"errors"
	"math"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/limit"
)

// maxReferences is how many of the client's commits a commit with no parents is compared with.
const maxReferences = 2

// A walk that goes past one of these gives way to whole lines, unless the client asked for a new boundary.
var (
	// maxWalkWidth bounds the commits that a walk holds at once. The length of a history does not count, but its
	// branches that run side by side do.
	maxWalkWidth = limit.Of(maxWalkedCommits, 4)
	// A full clone walks only because it wants a ref that points straight at a tree or blob, and loses nothing.
	maxFullWalkCommits = limit.Of(1<<14, 4)
)

// longPrefixCommits is the length from which it pays to copy the start of a line, and look up what is in it.
var longPrefixCommits = limit.Of[line.Position](1024, 3)

var errLongWalk = errors.New("the walk is too long")

// needsWalk reports whether prefixes of lines would be the wrong thing to send.
func (s *session) needsWalk() bool {
	if s.boundary != nil {
		return s.Args.Depth != protocol.InfiniteDepth
	}
	return slices.ContainsFunc(s.wants, func(w want) bool { return w.content })
}

// walker finds the positions that the client lacks, and has picker pick their objects in the order in which
// they are stored. That puts parents before their children, and bases before their deltas.
type walker struct {
	*picker
	owned *ancestry
	// cut are the commits whose parents are not sent for their sake.
	cut                  set
	maxWidth, maxCommits int
	// references are commits that the client will have all of, latest first.
	references []objectdb.Root
}

func (s *session) planWalk(ctx context.Context) (*plan, error) {
	p, err := s.walk(ctx, maxReferences)
	if errors.Is(err, objectdb.ErrSnapshot) {
		p, err = s.walk(ctx, maxReferences)
	}
	if errors.Is(err, errLongWalk) && s.Args.Deepens() {
		s.usage.release(ctx)
		if gained, failure := s.gap.needed.AwaitSnapshot(ctx); failure != nil {
			return nil, failure
		} else if gained {
			p, err = s.walk(ctx, maxReferences)
		}
	}
	if objectdb.NoCopy(err) && len(s.haves) > 0 { // The pack may be one that only the client's own commits rest on.
		p, err = s.walk(ctx, 0)
	}
	if !errors.Is(err, errLongWalk) {
		return p, err
	}
	// Whole lines are no answer to a depth, or to a partial clone that asks for files alone.
	if s.Args.Deepens() || !slices.ContainsFunc(s.wants, func(w want) bool { return !w.content }) {
		return nil, errTooLarge
	}
	return s.planCopy(ctx)
}

// walk compares what it sends with up to so many of the client's commits.
func (s *session) walk(ctx context.Context, references int) (*plan, error) {
	b := cmp.Or(s.boundary, &boundary{})
	w := s.newWalker(b, references)
	// The new boundary is sent even where it lies behind itself, as one drawn by date can. Git's own server
	// names such commits without sending them, and the client can then never deepen past them.
	starts := slices.Clone(b.added)
	for _, root := range b.lifted {
		parents, err := root.ParentRoots(ctx)
		if err != nil {
			return nil, err
		}
		starts = append(starts, parents...)
	}
	err := s.checkOutWants(ctx, w.picker)
	if err == nil {
		err = w.send(ctx, s.wants, starts)
	}
	if err == nil {
		err = s.includeTagsOfWalk(ctx, w)
	}
	if err != nil {
		w.close()
		return nil, err
	}
	return w.plan, nil
}

func (s *session) newWalker(b *boundary, references int) *walker {
	w := &walker{picker: s.newPicker(), cut: set{}, maxWidth: maxWalkWidth, maxCommits: math.MaxInt}
	if s.boundary == nil {
		w.maxCommits = maxFullWalkCommits
	}
	if s.boundary == nil || s.Args.Deepens() {
		w.maxWidth = maxWalkedCommits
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
		if root.Type == object.TypeCommit && len(w.references) < references {
			w.references = append(w.references, root)
		}
	}
	w.resends.commits = w.references
	return w
}

// send adds to the plan what the client lacks of some wants and roots. A tree or blob that is wanted goes
// first, before any delta can take it for one that the client has (I6).
func (w *walker) send(ctx context.Context, wants []want, roots []objectdb.Root) error {
	for _, want := range wants {
		scope, err := want.scope(ctx)
		if err == nil && want.content {
			err = w.pickWanted(ctx, scope, want.id)
		} else if err == nil {
			var root objectdb.Root
			root, err = want.root(ctx)
			roots = append(roots, root)
		}
		if err != nil {
			return err
		}
	}
	if err := w.arrange(ctx); err != nil {
		return err
	}
	lacked, err := w.findLacked(ctx, roots)
	if err != nil {
		return err
	}
	for _, span := range slices.Backward(lacked) {
		if w.mayCopy(span) {
			if err := w.copyPrefix(ctx, span); err != nil {
				return err
			}
			continue
		}
		for at := span.After + 1; at <= span.Last; at++ {
			if err := w.sendPosition(ctx, span.Line, at); err != nil {
				return err
			}
		}
	}
	return nil
}

// findLacked returns the positions that some roots reach and the client lacks, last first. It goes down the
// lines in order, so a commit comes up only after all its children have, and none need be remembered.
func (w *walker) findLacked(ctx context.Context, roots []objectdb.Root) (lacked objectdb.Scope, _ error) {
	queue := rootHeap(roots)
	heap.Init(&queue)
	for commits := 1; len(queue) > 0; commits++ {
		if len(queue)+len(lacked) > w.maxWidth || commits > w.maxCommits {
			return nil, errLongWalk
		}
		root := queue.pop()
		if lacks, err := w.lacks(ctx, root); err != nil {
			return nil, err
		} else if !lacks {
			continue
		}
		n := len(lacked)
		if continuesLast := n > 0 && lacked[n-1].Line == root.Line && lacked[n-1].After == root.Position; continuesLast {
			lacked[n-1].After--
		} else {
			lacked = append(lacked, positionOf(root))
		}
		if w.cut.has(root.ID) {
			continue
		}
		parents, err := root.ParentRoots(ctx)
		if err != nil {
			return nil, err
		}
		for _, parent := range parents {
			queue.push(parent)
		}
	}
	return lacked, nil
}

func positionOf(root objectdb.Root) objectdb.Span {
	return objectdb.Span{Line: root.Line, After: root.Position - 1, Last: root.Position}
}

// lacks reports whether a root is still to be sent.
func (w *walker) lacks(ctx context.Context, root objectdb.Root) (bool, error) {
	if err := w.recall(ctx, root.ID); err != nil || w.isPicked(root.ID) {
		return false, err
	}
	owned, err := w.owned.reaches(ctx, root)
	return !owned, errors.Join(err, w.usage.spend(ctx))
}

// mayCopy reports whether a span is a long start of history, and nothing has been sent. A merge that leads
// around the client's boundary brings one.
func (w *walker) mayCopy(span objectdb.Span) bool {
	return span.After == 0 && span.Last >= longPrefixCommits && span.Line.Shared() && len(span.Line.Bases) == 0 && w.isEmpty()
}

// copyPrefix sends such a span as a full clone would be sent it, since it is closed and holds all its bases.
func (w *walker) copyPrefix(ctx context.Context, span objectdb.Span) error {
	c := copier{plan: w.plan, usage: w.usage, filter: w.filter, kept: w.kept, thin: true, remembered: newIDSet(w.encoder.scratchDir)}
	if err := cmp.Or(c.addSpan(ctx, span, 0), c.remembered.close()); err != nil {
		return err
	}
	sent := w.memory.of(span.Line)
	for at := range span.Last {
		sent.add(at + 1)
	}
	last, err := span.Line.Root(ctx, span.Last)
	w.addReference(last)
	return err
}

// addReference notes a commit that the client will have, and returns the references before it.
func (w *walker) addReference(root objectdb.Root) []objectdb.Root {
	before := w.references
	if root.Type == object.TypeCommit {
		w.references = append([]objectdb.Root{root}, before[:min(len(before), maxReferences-1)]...)
	}
	return before
}

// sendPosition adds a root to the plan, unless another line's copy of it has been.
func (w *walker) sendPosition(ctx context.Context, l *objectdb.Line, at line.Position) error {
	root, err := l.Root(ctx, at)
	if err == nil {
		err = w.recallFromOthers(ctx, l, root.ID)
	}
	if err != nil || w.isPicked(root.ID) {
		return err
	}
	if err := w.pickRoot(ctx, root); err != nil {
		return err
	}
	if err := w.arrange(ctx); err != nil {
		return err
	}
	if len(w.numbers) > maxNumberedEntries {
		return errManyOffsets
	}
	if err := w.forgetIfMany(ctx, root); err != nil {
		return err
	}
	return w.spillIfLarge(ctx, w.usage, w.encoder.scratchDir)
}

// pickRoot picks a root and what it adds to its parents, all of which the client will have by then.
func (w *walker) pickRoot(ctx context.Context, root objectdb.Root) error {
	scope, err := root.Closure(ctx)
	if err != nil {
		return err
	}
	if root.Type != object.TypeCommit {
		return w.pickWanted(ctx, scope, root.ID)
	}
	var parents []objectdb.Root
	if !w.cut.has(root.ID) && len(root.Parents) > 0 {
		if done, err := w.pickPosition(ctx, scope, root); done || err != nil {
			return err
		}
		if parents, err = root.ParentRoots(ctx); err != nil {
			return err
		}
	}
	if len(parents) == 0 {
		parents = w.addReference(root)
		if scope, err = withClosures(ctx, scope, parents); err != nil {
			return err
		}
	}
	if len(parents) == 0 {
		if err := w.checkOut(ctx, scope, part{id: root.Tree, isTree: true, scope: scope}); err != nil {
			return err
		}
	}
	return w.pickCommit(ctx, scope, root, parents)
}

// withClosures appends to a scope all that some roots reach.
func withClosures(ctx context.Context, scope objectdb.Scope, roots []objectdb.Root) (objectdb.Scope, error) {
	for _, root := range roots {
		closure, err := root.Closure(ctx)
		if err != nil {
			return nil, err
		}
		scope = append(scope, closure...)
	}
	return scope, nil
}

// rootHeap gives out roots in the opposite order to that in which they are stored.
type rootHeap []objectdb.Root

func (h rootHeap) Len() int           { return len(h) }
func (h rootHeap) Less(i, j int) bool { return compareRoots(h[i], h[j]) > 0 }
func (h rootHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *rootHeap) Push(root any)     { *h = append(*h, root.(objectdb.Root)) }
func (h *rootHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil // pop has taken it.
}

func (h *rootHeap) push(root objectdb.Root) {
	*h = append(*h, root)
	heap.Fix(h, len(*h)-1)
}

// pop removes the last root, however many times it was pushed.
func (h *rootHeap) pop() objectdb.Root {
	last := (*h)[0]
	for len(*h) > 0 && compareRoots((*h)[0], last) == 0 {
		heap.Pop(h)
	}
	return last
}
