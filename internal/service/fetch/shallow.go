package fetch

import (
	"context"
	"errors"
	"iter"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/budget"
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
		w.IDLine("shallow", root.ID)
	}
	for _, root := range b.lifted {
		w.IDLine("unshallow", root.ID)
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
	switch {
	case !args.Deepens():
		return b, nil
	case args.Depth > 0 && (args.DeepenSince != 0 || len(args.DeepenNot) > 0):
		return nil, refuse("a depth cannot be combined with --shallow-since or --shallow-exclude")
	case args.Depth == protocol.InfiniteDepth:
		var err error
		b.lifted, err = s.shallowRoots(ctx, func(objectdb.Root) (bool, error) { return true, nil })
		return b, err
	case args.Depth > 0 && args.DeepenRelative:
		// The client may own all that lies behind the boundary of a branch that is gone. A new boundary
		// drawn from there would cut its other branches short.
		live := liveness{session: s, pinned: map[line.ID]bool{}, doubtful: set{}, noted: map[index.Key]borrowers{}}
		starts, err := s.shallowRoots(ctx, func(root objectdb.Root) (bool, error) { return live.reaches(ctx, root) })
		if err != nil {
			return nil, err
		}
		if err := live.refuseDoubtful(starts); err != nil {
			return nil, err
		}
		return b, b.drawAtDepth(ctx, starts, args.Depth+1)
	}
	starts, err := s.wantedCommits(ctx)
	if err != nil {
		return nil, err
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
		if err == nil {
			err = budget.Work(ctx, budget.StepBytes)
		}
		if err != nil {
			return objectdb.Root{}, err
		}
		root = targets[0]
	}
	return root, nil
}

// shallowRoots finds the commits of the client's boundary that may move. Any other stays as it is, which
// is never wrong, so this search has no last resort.
func (s *session) shallowRoots(
	ctx context.Context, mayMove func(objectdb.Root) (bool, error),
) (roots []objectdb.Root, err error) {
	search := s.newSearch(s.Args.Shallows, func(w want) (bool, error) {
		root, err := w.root(ctx)
		if err != nil || root.Type != object.TypeCommit {
			return true, err
		}
		moves, err := mayMove(root)
		if moves && err == nil {
			roots = append(roots, root)
		}
		return moves, err
	})
	search.pastGivenUp = true // No boundary there could move, and the wanted lines report their own losses.
	err = search.run(ctx, search.onWantedLines, search.onTrunk, search.inIndex, search.onLatestTrunk,
		search.amongTips, search.onSharedLines, search.onListedLines)
	if err == nil && len(search.missing) > 0 && search.failure != nil {
		err = search.unanswered()
	}
	return roots, err
}

// liveness tells the commits that a ref reaches from those that only a pin keeps.
type liveness struct {
	*session
	// pinned says of each line that was asked about whether its ref has left it.
	pinned       map[line.ID]bool
	wanted, live *ancestry
	// crowded says that live is not the history of every ref.
	crowded bool
	// doubtful are the commits that a ref which was not asked may reach.
	doubtful set
	// noted holds the borrowers from each place that was asked about.
	noted map[index.Key]borrowers
}

// borrowers is the history of the refs that are noted as borrowing a line. All says that no other ref does.
type borrowers struct {
	*ancestry
	all bool
}

func (l *liveness) reaches(ctx context.Context, root objectdb.Root) (bool, error) {
	if l.wanted == nil {
		tips, err := l.wantedCommits(ctx)
		if err != nil {
			return false, err
		}
		l.wanted = newAncestry(tips, nil)
	}
	if reached, err := l.wanted.reaches(ctx, root); reached || err != nil {
		return reached, err
	}
	if _, known := l.pinned[root.Line.ID]; !known {
		pinned, err := l.isPinned(ctx, root.Line)
		if err != nil {
			return false, err
		}
		l.pinned[root.Line.ID] = pinned
	}
	// A ref reaches all of its own line, and of another's only if that is shared.
	if pinned := l.pinned[root.Line.ID]; !pinned || !root.Line.Shared() {
		return !pinned, nil
	}
	key := objectdb.ForkKey(l.Repo.ID, root.Mark())
	if _, known := l.noted[key]; !known {
		refs, all, err := l.notedBorrowers(ctx, root)
		if err != nil {
			return false, err
		}
		history, err := l.historyOf(ctx, refs)
		if err != nil {
			return false, err
		}
		l.noted[key] = borrowers{history, all}
	}
	if reached, err := l.noted[key].reaches(ctx, root); reached || err != nil {
		return reached, err
	}
	if l.live == nil {
		refs, err := l.someRefs(ctx)
		if err == nil {
			l.live, err = l.historyOf(ctx, refs)
		}
		if err != nil {
			return false, err
		}
		l.crowded = len(refs) == maxScannedKeys
	}
	reached, err := l.live.reaches(ctx, root)
	if !reached && err == nil && l.crowded && !l.noted[key].all {
		l.doubtful[root.ID] = struct{}{}
	}
	return reached, err
}

// refuseDoubtful fails if a commit was in doubt, and no other copy of it has been reached. Either guess could be wrong.
func (l *liveness) refuseDoubtful(reached []objectdb.Root) error {
	for _, root := range reached {
		delete(l.doubtful, root.ID)
	}
	for id := range l.doubtful {
		return refuse("among so many refs, --deepen cannot tell whether any still reaches %s, where your history ends; "+
			"use --depth, or fetch by name the branch that has it", id)
	}
	return nil
}

// isPinned reports whether a line's ref has left it.
func (s *session) isPinned(ctx context.Context, l *objectdb.Line) (bool, error) {
	record, err := s.reader.RefDB.Line(ctx, s.Repo.ID, l.Name)
	if errors.Is(err, refdb.ErrNoLine) {
		return true, nil
	}
	return err == nil && !record.Exists(), err
}

// someRefs names as many refs as one request scans. Those that the caller is listed come first, so that no crowd
// hides them.
func (s *session) someRefs(ctx context.Context) (refs []string, _ error) {
	named := map[string]bool{}
	all := s.reader.RefDB.List(ctx, refstore.Range{Repo: s.Repo.ID, Limit: maxScannedKeys})
	for _, tips := range []iter.Seq2[refdb.Tip, error]{s.listing(ctx), all} {
		for tip, err := range tips {
			if err != nil {
				return nil, err
			}
			if !named[tip.Ref] {
				refs, named[tip.Ref] = append(refs, tip.Ref), true
			}
			if len(refs) == maxScannedKeys {
				return refs, nil
			}
		}
	}
	return refs, nil
}

func (s *session) historyOf(ctx context.Context, refs []string) (*ancestry, error) {
	var roots []objectdb.Root
	for record, err := range s.records(ctx, refs) {
		if err != nil {
			return nil, err
		}
		if record.Exists() {
			if root, err := s.reader.TipRoot(ctx, record); err == nil {
				roots = append(roots, root)
			} else if !objectdb.NoCopy(err) { // Another branch's lost pack must not fail this fetch.
				return nil, err
			}
		}
	}
	return newAncestry(roots, nil), nil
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
