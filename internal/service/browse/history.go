package browse

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/budget"
)

// The memory of having met a commit, and of listing one.
const seenBytes, commitBytes = 72, 432

// A visitor says whether a walk yields a commit, and with which of its parents it goes on.
type visitor func(commit objectdb.Root, parents []objectdb.Root) (yields bool, follow []objectdb.Root, _ error)

// newestFirst walks history in the order of "git log". Dates decide only that order.
func newestFirst(ctx context.Context, tip objectdb.Root, visit visitor) iter.Seq2[objectdb.Root, error] {
	return func(yield func(objectdb.Root, error) bool) {
		seen := map[object.ID]bool{}
		for queue := []objectdb.Root{tip}; len(queue) > 0; { // The next is last.
			commit, yields := queue[len(queue)-1], false
			queue = queue[:len(queue)-1]
			parents, err := commit.ParentRoots(ctx)
			if err == nil {
				err = cmp.Or(budget.Keep(ctx, seenBytes*len(parents)), budget.Work(ctx, seenBytes*len(parents)*(len(queue)+len(parents))))
			}
			if err == nil {
				yields, parents, err = visit(commit, parents)
			}
			if err != nil {
				yield(commit, err)
				return
			}
			if yields && !yield(commit, nil) {
				return
			}
			for _, parent := range parents {
				if !seen[parent.ID] {
					at, _ := slices.BinarySearchFunc(queue, parent, byTime)
					seen[parent.ID], queue = true, slices.Insert(queue, at, parent)
				}
			}
		}
	}
}

func byTime(a, b objectdb.Root) int { return cmp.Compare(a.Time, b.Time) }

// Log is "git log --since=SINCE TIP -- PATH", with the time in Unix seconds. Given a path, it yields the commits that changed it,
// and leaves out any side of a merge that the merge took nothing of it from.
func Log(ctx context.Context, tip objectdb.Root, path string, since int64) iter.Seq2[objectdb.Root, error] {
	names := slices.DeleteFunc(splitPath(path), func(name string) bool { return name == "." })
	takesAll := strings.Trim(path, "/") == ""
	return newestFirst(ctx, tip, func(commit objectdb.Root, parents []objectdb.Root) (bool, []objectdb.Root, error) {
		if commit.Time < since {
			return false, nil, nil
		} else if takesAll {
			return true, parents, nil
		}
		tree, err := TreeOf(ctx, commit)
		if err != nil {
			return false, nil, err
		}
		if len(parents) == 0 {
			same, err := tree.sameAt(ctx, object.ID{}, names)
			return !same, nil, err
		}
		for i, parent := range parents {
			if same, err := tree.sameAt(ctx, parent.Tree, names); same || err != nil {
				return false, parents[i : i+1], err
			}
		}
		return true, parents, nil
	})
}

// sameAt reports whether another tree of the same scope has the same at a path. It reads only the folders that differ.
func (t Tree) sameAt(ctx context.Context, other object.ID, names []string) (_ bool, err error) {
	ours, theirs := t.Top(), Tree{ID: other}.Top()
	for i := 0; i < len(names) && ours != theirs; i++ {
		if ours, err = t.child(ctx, ours, names[i]); err != nil {
			return false, err
		}
		if theirs, err = t.child(ctx, theirs, names[i]); err != nil {
			return false, err
		}
	}
	return ours == theirs, nil
}

// Relation is how a head differs from a base.
type Relation struct {
	// Ahead is "git log --reverse BASE..HEAD", and Behind is the length of the opposite.
	Ahead  []objectdb.Root
	Behind int
	// MergeBase is the newest of the common ancestors that are not ancestors of another.
	MergeBase objectdb.Root
}

// Relate fails with ErrNotFound if the two have no common ancestor.
func Relate(ctx context.Context, base, head objectdb.Root) (r Relation, _ error) {
	forks, err := exclusive(ctx, head, base, func(commit objectdb.Root) error {
		r.Ahead = append(r.Ahead, commit)
		return budget.Keep(ctx, commitBytes)
	})
	if len(forks) == 0 {
		return r, cmp.Or(err, ErrNotFound)
	}
	slices.Reverse(r.Ahead)
	if r.MergeBase, err = bestFork(ctx, forks); err != nil {
		return r, err
	}
	_, err = exclusive(ctx, base, head, func(objectdb.Root) error {
		r.Behind++
		return nil
	})
	return r, err
}

// exclusive visits the commits that tip reaches and other does not. It returns those at which it met other's history.
func exclusive(ctx context.Context, tip, other objectdb.Root, visit func(objectdb.Root) error) (forks []objectdb.Root, _ error) {
	for commit, err := range newestFirst(ctx, tip, func(commit objectdb.Root, parents []objectdb.Root) (bool, []objectdb.Root, error) {
		common, err := other.Reaches(ctx, commit)
		if common {
			forks, parents = append(forks, commit), nil
		}
		return !common, parents, err
	}) {
		if err == nil {
			err = visit(commit)
		}
		if err != nil {
			return nil, err
		}
	}
	return forks, nil
}

// bestFork returns the newest of some commits that no other of them reaches.
func bestFork(ctx context.Context, forks []objectdb.Root) (_ objectdb.Root, err error) {
	slices.SortStableFunc(forks, func(a, b objectdb.Root) int { return byTime(b, a) })
	for {
		superseded := slices.ContainsFunc(forks[1:], func(other objectdb.Root) (reaches bool) {
			reaches, err = other.Reaches(ctx, forks[0])
			return reaches || err != nil
		})
		if !superseded || err != nil {
			return forks[0], err
		}
		forks = forks[1:]
	}
}
