package fetch

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/repo/objectdb"
)

// deepen draws the boundary of --deepen=N as Git does from 2.54. It finds the shallow commit that is nearest to the wants,
// adds N to its depth, and draws the boundary of that --depth. If the wants reach no shallow commit, nothing moves.
// So the answer depends on the request alone, and on no ref.
func (s *session) deepen(ctx context.Context, b *boundary, wants []objectdb.Root) error {
	if reached, err := s.reachesShallow(ctx, wants); !reached {
		return err
	}
	nearest, err := b.depthOfNearestShallow(ctx, wants)
	if err != nil {
		return err
	}
	return b.drawAtDepth(ctx, wants, nearest+s.Args.Depth)
}

// reachesShallow reports whether the wants reach any of the client's shallow commits. It spares a walk of all history.
func (s *session) reachesShallow(ctx context.Context, wants []objectdb.Root) (reached bool, _ error) {
	history := newAncestry(wants, nil)
	search := s.newSearch(s.Args.Shallows, func(w want) (bool, error) {
		if reached {
			return true, nil
		}
		root, err := w.root(ctx)
		if err == nil {
			reached, err = history.reaches(ctx, root)
		}
		return reached, err
	})
	defer search.close()
	if err := search.run(ctx, search.onWantedLines); err != nil {
		return false, err
	}
	if !reached && search.failure != nil {
		return false, search.unanswered()
	}
	return reached, nil
}

// depthOfNearestShallow counts the commits on the shortest way from some others to the old boundary.
func (b *boundary) depthOfNearestShallow(ctx context.Context, level []objectdb.Root) (depth int, _ error) {
	seen := set{}
	isShallow := func(root objectdb.Root) bool { return b.before.has(root.ID) }
	for depth = 1; len(level) > 0 && !slices.ContainsFunc(level, isShallow); depth++ {
		var next []objectdb.Root
		for _, root := range level {
			if !seen.add(root.ID) {
				continue
			} else if len(seen) > maxWalkedCommits {
				return 0, errTooLarge
			}
			parents, err := root.ParentRoots(ctx)
			if err == nil {
				err = b.usage.work(ctx, 1)
			}
			if err != nil {
				return 0, err
			}
			next = append(next, parents...)
		}
		level = next
	}
	return depth, nil
}
