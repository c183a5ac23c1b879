package merge

import (
	"cmp"
	"context"
	"slices"

	"coppice.dev/coppice/internal/git/object"
)

// Git's diff looks for similar files only if it would score at most maxDiffPairs. Here they must also fit in maxScoredBytes.
const maxDiffPairs, maxScoredBytes = 1000 * 1000, 64 << 20

// A File is what a tree has at a path. Its ID is zero if that is nothing.
type File struct {
	Path string
	Mode object.Mode
	ID   object.ID
}

// A Difference is one line of "git diff --raw -M".
type Difference struct {
	Old, New File
	// Similarity is a percentage, and is set for a rename.
	Similarity int
}

// ChangesType reports whether a file, a symbolic link or a submodule has become another of those.
func (d Difference) ChangesType() bool {
	a, b := entry{d.Old.Mode, d.Old.ID}, entry{d.New.Mode, d.New.ID}
	return a.exists() && b.exists() && a.twinKey().mode != b.twinKey().mode
}

// twinKey is equal for files that are identical but for their permissions.
func (e entry) twinKey() entry {
	if e.regular() {
		e.mode = object.ModeFile
	}
	return e
}

// Compare returns the differences between two trees in Git's order, and whether those are all. It looks at only
// the first maxPaths paths that differ. The zero id stands for an empty tree.
func Compare(
	ctx context.Context, objects Objects, attributes *Attributes, from, to object.ID, maxPaths int,
) (_ []Difference, whole bool, _ error) {
	p := pairing{objects: objects, attributes: attributes}
	var all []Difference
	whole = true
	for c, err := range changes(ctx, objects, from, to) {
		if err != nil {
			return nil, false, err
		}
		if len(all) == maxPaths {
			whole = false
			break
		}
		all = append(all, Difference{Old: File{c.path, c.old.mode, c.old.id}, New: File{c.path, c.new.mode, c.new.id}})
		if !c.old.exists() {
			p.targets = append(p.targets, &candidate{path: c.path, entry: c.new})
		} else if !c.new.exists() {
			p.sources = append(p.sources, &candidate{path: c.path, entry: c.old})
		}
	}
	r := diffRenames{pairing: p, byTarget: map[string]likeness{}, moved: map[string]bool{}}
	r.pairIdentical()
	if err := r.pairSimilar(ctx); err != nil {
		return nil, false, err
	}
	all = slices.DeleteFunc(all, func(d Difference) bool { return r.moved[d.Old.Path] })
	for i, d := range all {
		if l, renamed := r.byTarget[d.New.Path]; renamed {
			all[i].Old, all[i].Similarity = File{l.source.path, l.source.mode, l.source.id}, l.rank/2*100/fullScore
		}
	}
	return all, whole, nil
}

// diffRenames has the same three rounds as a merge's pairing. A diff meets files in the order of their paths, so it
// breaks every tie.
type diffRenames struct {
	pairing
	byTarget map[string]likeness
	moved    map[string]bool
}

// take pairs files greedily, and leaves the others for the next round.
func (r *diffRenames) take(pairs []likeness) {
	isPaired := func(c *candidate) bool { return r.moved[c.path] || r.byTarget[c.path].source != nil }
	for _, l := range pairs {
		if !isPaired(l.source) && !isPaired(l.target) {
			r.byTarget[l.target.path], r.moved[l.source.path] = l, true
		}
	}
	r.sources, r.targets = slices.DeleteFunc(r.sources, isPaired), slices.DeleteFunc(r.targets, isPaired)
}

func (r *diffRenames) pairIdentical() {
	twins := map[entry][]*candidate{}
	for _, s := range r.sources {
		twins[s.twinKey()] = append(twins[s.twinKey()], s)
	}
	var pairs []likeness
	for _, t := range r.targets {
		if free := twins[t.twinKey()]; len(free) > 0 {
			isNamesake := func(s *candidate) bool { return baseName(s.path) == baseName(t.path) }
			best := max(0, slices.IndexFunc(free[:min(len(free), maxTwins)], isNamesake))
			pairs = append(pairs, newLikeness(free[best], t, fullScore))
			copy(free[1:], free[:best])
			twins[t.twinKey()] = free[1:]
		}
	}
	r.take(pairs)
}

func (r *diffRenames) pairSimilar(ctx context.Context) error {
	var pairs []likeness
	namedSources, namedTargets := byName(r.sources), byName(r.targets)
	for _, t := range r.targets {
		if name := baseName(t.path); len(namedSources[name]) == 1 && len(namedTargets[name]) == 1 {
			best, err := r.bestSources(ctx, t, namedSources[name], nameScore)
			if err != nil {
				return err
			}
			pairs = append(pairs, best...)
		}
	}
	r.take(pairs)
	if len(r.sources)*len(r.targets) > maxDiffPairs {
		return nil
	}
	pairs = nil
	for _, t := range r.targets {
		best, err := r.bestSources(ctx, t, r.sources, renameScore)
		if err != nil || r.scoredBytes > maxScoredBytes {
			return err
		}
		pairs = append(pairs, best...)
	}
	slices.SortStableFunc(pairs, mostAlikeFirst)
	r.take(pairs)
	return nil
}

func mostAlikeFirst(a, b likeness) int { return cmp.Compare(b.rank, a.rank) }

func (r *diffRenames) bestSources(ctx context.Context, target *candidate, sources []*candidate, least int) (best []likeness, _ error) {
	for _, s := range sources {
		if r.scoredBytes > maxScoredBytes {
			return nil, nil
		}
		score, err := r.score(ctx, s, target, true)
		if err != nil {
			return nil, err
		}
		if score >= least && score != unknownScore {
			best = append(best, newLikeness(s, target, score))
		}
	}
	slices.SortStableFunc(best, mostAlikeFirst)
	return best[:min(len(best), keptSources)], nil
}
