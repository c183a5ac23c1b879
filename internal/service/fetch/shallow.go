package fetch

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
)

// maxWalkedCommits bounds the commits that one walk holds in memory (I7).
const maxWalkedCommits = 1 << 19

// boundary is where a shallow client's history ends, before the fetch and after it. It is drawn
// exactly where Git's own server draws it.
type boundary struct {
	// before and added are the commits whose parents the client lacked, and will now lack as well.
	before set
	added  []objectdb.Root
	// lifted are those of before whose parents it will now get.
	lifted []objectdb.Root

	usage *usage
}

func (b *boundary) write(w *protocol.Writer) {
	for _, root := range b.added {
		w.BoundaryLine("shallow", root.ID)
	}
	for _, root := range b.lifted {
		w.BoundaryLine("unshallow", root.ID)
	}
}

// place records that a commit is at the edge of what was asked for, or else inside it.
func (b *boundary) place(ctx context.Context, root objectdb.Root, edge bool) error {
	switch was := b.before.has(root.ID); {
	case edge && !was:
		b.added = append(b.added, root)
	case !edge && was:
		b.lifted = append(b.lifted, root)
	}
	if b.usage.items > maxWalkedCommits {
		return errTooLarge
	}
	return b.usage.spend(ctx)
}

func (s *session) findBoundary(ctx context.Context) (*boundary, error) {
	b := &boundary{before: make(set, len(s.Args.Shallows)), usage: s.usage}
	for _, id := range s.Args.Shallows {
		b.before.add(id)
	}
	args := s.Args
	deepensOtherwise := args.HasSince() || len(args.DeepenNot) > 0
	switch {
	case !args.Deepens():
		return b, nil
	case args.Depth > 0 && deepensOtherwise:
		return nil, refuse("a depth cannot be combined with --shallow-since or --shallow-exclude")
	case args.Depth == protocol.InfiniteDepth:
		var err error
		b.lifted, err = s.findCommits(ctx, args.Shallows, func(objectdb.Root) (bool, error) { return true, nil })
		return b, err
	}
	starts, err := s.wantedCommits(ctx)
	if err != nil {
		return nil, err
	}
	if args.Depth > 0 && args.DeepenRelative {
		return b, s.deepen(ctx, b, starts)
	}
	if args.Depth > 0 {
		return b, b.drawAtDepth(ctx, starts, args.Depth)
	}
	excluded, err := s.excludedHistory(ctx)
	if err != nil {
		return nil, err
	}
	return b, b.drawAround(ctx, starts, func(root objectdb.Root) (bool, error) {
		if root.Time < args.DeepenSince {
			return false, nil
		}
		reached, err := excluded.reaches(ctx, root)
		return !reached, err
	})
}

// drawAtDepth goes breadth first, so that each commit counts at its least depth.
func (b *boundary) drawAtDepth(ctx context.Context, level []objectdb.Root, depth int) error {
	seen := set{}
	for ; depth > 0 && len(level) > 0; depth-- {
		var next []objectdb.Root
		for _, root := range level {
			if !seen.add(root.ID) {
				continue
			}
			if err := b.place(ctx, root, depth == 1); err != nil {
				return err
			} else if depth == 1 {
				continue
			}
			parents, err := root.ParentRoots(ctx)
			if err != nil {
				return err
			}
			next = append(next, parents...)
		}
		level = next
	}
	return nil
}

// drawAround puts the edge at each commit that is inside and has a parent that is not.
func (b *boundary) drawAround(
	ctx context.Context, starts []objectdb.Root, inside func(objectdb.Root) (bool, error),
) error {
	var stack []objectdb.Root
	verdicts := map[object.ID]bool{}
	allInside := func(roots []objectdb.Root) (all bool, err error) {
		all = true
		for _, root := range roots {
			verdict, known := verdicts[root.ID]
			if !known {
				if verdict, err = inside(root); err != nil {
					return false, err
				}
				verdicts[root.ID] = verdict
				if verdict {
					stack = append(stack, root)
				}
			}
			all = all && verdict
		}
		return all, nil
	}
	if _, err := allInside(starts); err != nil {
		return err
	} else if len(stack) == 0 {
		return refuse("no commits selected for shallow requests: give an earlier date, or exclude less")
	}
	for len(stack) > 0 {
		root := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		parents, err := root.ParentRoots(ctx)
		if err != nil {
			return err
		}
		all, err := allInside(parents)
		if err != nil {
			return err
		}
		if err := b.place(ctx, root, !all); err != nil {
			return err
		}
	}
	return nil
}

// wantedCommits returns the commits that the wants are, or are tags of.
func (s *session) wantedCommits(ctx context.Context) (commits []objectdb.Root, err error) {
	for _, w := range s.wants {
		if w.content {
			continue
		}
		if err := s.usage.work(ctx, 1); err != nil {
			return nil, err
		}
		root, err := w.root(ctx)
		if err == nil {
			root, err = peel(ctx, root)
		}
		if err != nil {
			return nil, err
		}
		if root.Type == object.TypeCommit {
			commits = append(commits, root)
		}
	}
	return commits, nil
}

// peel follows tags for as long as they lead to roots.
func peel(ctx context.Context, root objectdb.Root) (objectdb.Root, error) {
	for root.Type == object.TypeTag && len(root.Parents) > 0 {
		targets, err := root.ParentRoots(ctx)
		if err != nil {
			return objectdb.Root{}, err
		}
		root = targets[0]
	}
	return root, nil
}

// findCommits returns those of some shallow commits of which the repository has a copy that will do.
func (s *session) findCommits(
	ctx context.Context, shallows []object.ID, willDo func(objectdb.Root) (bool, error),
) (roots []objectdb.Root, err error) {
	search := s.newSearch(shallows, func(w want) (bool, error) {
		root, err := w.root(ctx)
		if err != nil || root.Type != object.TypeCommit {
			return true, err
		}
		does, err := willDo(root)
		if does && err == nil {
			roots = append(roots, root)
		}
		return does, err
	})
	search.pastGivenUp = true // No boundary there could move, and the wanted lines report their own losses.
	defer search.close()
	err = search.run(ctx, search.onWantedLines, search.onTrunk, search.locate(maxIndexMisses))
	if err == nil && len(search.missing) > maxIndexMisses {
		err = search.run(ctx, search.onLatestTrunk, search.onEveryRef)
	}
	isInDoubt := len(search.missing) > 0 && search.failure != nil
	if err == nil && isInDoubt {
		err = search.unanswered()
	}
	return roots, err
}

// excludedHistory resolves the names of --shallow-exclude, which come as the user typed them.
func (s *session) excludedHistory(ctx context.Context) (*ancestry, error) {
	names := slices.Compact(slices.Sorted(slices.Values(s.Args.DeepenNot)))
	var forms []string
	for _, name := range names {
		if name == "HEAD" {
			name = s.Repo.Trunk
		}
		forms = append(forms, name, "refs/"+name, "refs/tags/"+name, "refs/heads/"+name)
	}
	var records []*refdb.Record
	for record, err := range s.records(ctx, forms) {
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	var tips []objectdb.Root
	for i, name := range names {
		each := len(forms) / len(names)
		meant := slices.DeleteFunc(records[i*each:][:each], func(r *refdb.Record) bool { return !r.Exists() })
		if len(meant) != 1 {
			return nil, refuse("--shallow-exclude needs the name of exactly one branch or tag, and %.200q is not", name)
		}
		root, err := s.reader.TipRoot(ctx, meant[0])
		if err != nil {
			return nil, err
		}
		tips = append(tips, root)
	}
	return newAncestry(tips, nil), nil
}
