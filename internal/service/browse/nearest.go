package browse

import (
	"cmp"
	"context"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/budget"
)

// "git describe" counts the commits that its walk meets before it knows that a tag reaches them. Where dates tie or run
// backwards, that is more than TAG..COMMIT has. Versions are made of this number, so the walk here takes the same steps.

const maxCandidateTags = 10

// candidate is a tagged commit that the walk has met.
type candidate struct {
	commit object.ID
	depth  int
	bit    uint
}

type tagWalk struct {
	// queue has the next commit last.
	queue []objectdb.Root
	// reachedBy has each commit that was ever queued, with the bits of the candidates that are known to reach it.
	reachedBy  map[object.ID]uint
	candidates []candidate
}

// nearestTagged returns the tagged commit by which Git would describe a tip. It may be zero.
func nearestTagged(ctx context.Context, tip objectdb.Root, tags map[object.ID][]refdb.Tip, takesLightweight bool) (candidate, error) {
	w := tagWalk{queue: []objectdb.Root{tip}, reachedBy: map[object.ID]uint{}}
	for walked := 0; len(w.queue) > 0; walked++ {
		commit := w.pop()
		if len(w.candidates) == min(len(tags), maxCandidateTags) {
			w.push(commit) // It now follows the others of its date.
			break
		}
		isAnnotated := slices.ContainsFunc(tags[commit.ID], func(tag refdb.Tip) bool { return !tag.Peeled.IsZero() })
		if isAnnotated || takesLightweight && tags[commit.ID] != nil {
			met := candidate{commit.ID, walked, 1 << len(w.candidates)}
			if walked == 0 {
				return met, nil
			}
			w.candidates = append(w.candidates, met)
			w.reachedBy[commit.ID] |= met.bit
		}
		for i, c := range w.candidates {
			if !w.reaches(c, commit) {
				w.candidates[i].depth++
			}
		}
		if len(w.queue) == 0 && w.isDecidedAt(commit) {
			break
		}
		if err := w.pushParents(ctx, commit); err != nil {
			return candidate{}, err
		}
	}
	if len(w.candidates) == 0 {
		return candidate{}, nil
	}
	return w.finish(ctx, w.best())
}

func (w *tagWalk) reaches(c candidate, commit objectdb.Root) bool {
	return w.reachedBy[commit.ID]&c.bit != 0
}

func (w *tagWalk) best() candidate {
	return slices.MinFunc(w.candidates, func(a, b candidate) int { return cmp.Compare(a.depth, b.depth) })
}

// isDecidedAt reports whether all of the best candidates reach the last commit that is left.
func (w *tagWalk) isDecidedAt(last objectdb.Root) bool {
	mayFallBehind := func(c candidate) bool { return c.depth == w.best().depth && !w.reaches(c, last) }
	return len(w.candidates) > 0 && !slices.ContainsFunc(w.candidates, mayFallBehind)
}

// finish counts on until a candidate reaches all that is left.
func (w *tagWalk) finish(ctx context.Context, c candidate) (candidate, error) {
	for slices.ContainsFunc(w.queue, func(commit objectdb.Root) bool { return !w.reaches(c, commit) }) {
		commit := w.pop()
		if !w.reaches(c, commit) {
			c.depth++
		}
		if err := w.pushParents(ctx, commit); err != nil {
			return candidate{}, err
		}
	}
	return c, nil
}

func (w *tagWalk) pop() (commit objectdb.Root) {
	commit, w.queue = w.queue[len(w.queue)-1], w.queue[:len(w.queue)-1]
	return commit
}

func (w *tagWalk) push(commit objectdb.Root) {
	at, _ := slices.BinarySearchFunc(w.queue, commit, byTime)
	w.queue = slices.Insert(w.queue, at, commit)
}

func (w *tagWalk) pushParents(ctx context.Context, commit objectdb.Root) error {
	parents, err := commit.ParentRoots(ctx)
	if err == nil {
		err = cmp.Or(budget.Keep(ctx, seenBytes*len(parents)), budget.Work(ctx, seenBytes*max(len(parents), 1)*(len(w.queue)+len(parents))))
	}
	if err != nil {
		return err
	}
	for _, parent := range parents {
		if _, seen := w.reachedBy[parent.ID]; !seen {
			w.push(parent)
		}
		w.reachedBy[parent.ID] |= w.reachedBy[commit.ID]
	}
	return nil
}
