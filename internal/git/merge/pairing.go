package merge

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"coppice.dev/coppice/internal/git/object"
)

const (
	// Two files are one renamed if they score renameScore. At nameScore, and with the same base name, no
	// better pair is looked for.
	renameScore = fullScore / 2
	nameScore   = fullScore * 3 / 4
	// Git remembers keptSources for each target, and gives up if it would have to score over maxPairs.
	keptSources = 4
	maxPairs    = 7000 * 7000
	// Git looks at maxTwins of the sources that are identical to a target.
	maxTwins = 100
)

var (
	emptySHA1, _   = object.SHA1.Hash(object.TypeBlob, nil)
	emptySHA256, _ = object.SHA256.Hash(object.TypeBlob, nil)
)

func isEmptyBlob(id object.ID) bool { return id == emptySHA1 || id == emptySHA256 }

// A candidate is a file that one side deleted (a source) or added (a target).
type candidate struct {
	path string
	entry
	// matters is set for the sources that the merge needs to know about.
	matters bool
	// doubtful is set if Git may or may not have paired the file with an identical one.
	doubtful bool
	sketch   *sketch
}

// pairing finds renames in Git's three rounds: identical files, then similar ones with the same base
// name, then the most similar of the rest. Git breaks ties by the order in which it met the files, which
// is not an order of their paths. So here a tie that matters makes its source ambiguous.
type pairing struct {
	objects          Objects
	attributes       *Attributes
	sources, targets []*candidate
	// sawTail is set once a file has been scored that does not end in a newline.
	sawTail bool
	// scoredBytes is the size of all the files that have been read.
	scoredBytes int
}

// renames maps the path of a source to that of its target, or to ambiguous.
type renames map[string]string

// pair returns the renames of the sources that matter.
func (p *pairing) pair(ctx context.Context) (renames, error) {
	found := p.pairIdentical()
	similar, err := p.pairSimilar(ctx, true)
	if err == nil && p.sawTail { // Older versions of Git ignore a last line that has no newline.
		var older renames
		older, err = p.pairSimilar(ctx, false)
		for _, s := range p.sources {
			if older[s.path] != similar[s.path] {
				similar[s.path] = ambiguous
			}
		}
	}
	maps.Copy(similar, found)
	return similar, err
}

// pairIdentical pairs files with the same content, and leaves the rest for the next rounds.
func (p *pairing) pairIdentical() renames {
	type twins struct{ sources, targets []*candidate }
	groups := map[entry]*twins{}
	group := func(c *candidate) *twins {
		key := c.twinKey()
		if groups[key] == nil {
			groups[key] = &twins{}
		}
		return groups[key]
	}
	for _, c := range p.sources {
		group(c).sources = append(group(c).sources, c)
	}
	for _, c := range p.targets {
		group(c).targets = append(group(c).targets, c)
	}

	found, paired := renames{}, map[*candidate]bool{}
	for key, g := range groups {
		if isEmptyBlob(key.id) || len(g.sources) == 0 {
			continue
		}
		if pairs, ok := pairTwins(g.sources, g.targets); ok {
			for source, target := range pairs {
				paired[source], paired[target] = true, true
				if source.matters {
					found[source.path] = target.path
				}
			}
			continue
		}
		for _, c := range slices.Concat(g.sources, g.targets) {
			c.doubtful = true
			if c.matters {
				found[c.path], c.matters = ambiguous, false
			}
		}
	}
	done := func(c *candidate) bool { return paired[c] || isEmptyBlob(c.id) }
	p.sources, p.targets = slices.DeleteFunc(p.sources, done), slices.DeleteFunc(p.targets, done)
	return found
}

// pairTwins gives each target a source, among identical files. It is ok only if their order cannot matter.
func pairTwins(sources, targets []*candidate) (pairs map[*candidate]*candidate, ok bool) {
	if len(sources) == 1 && len(targets) == 1 {
		return map[*candidate]*candidate{sources[0]: targets[0]}, true
	}
	pairs, named := map[*candidate]*candidate{}, byName(sources)
	for _, target := range targets {
		namesakes := named[baseName(target.path)]
		if len(namesakes) != 1 || pairs[namesakes[0]] != nil || len(sources) > maxTwins {
			return nil, false
		}
		pairs[namesakes[0]] = target
	}
	return pairs, true
}

func byName(candidates []*candidate) map[string][]*candidate {
	named := map[string][]*candidate{}
	for _, c := range candidates {
		named[baseName(c.path)] = append(named[baseName(c.path)], c)
	}
	return named
}

// pairSimilar is the second and third rounds.
func (p *pairing) pairSimilar(ctx context.Context, tails bool) (renames, error) {
	found, taken := renames{}, map[*candidate]bool{}
	namedSources, namedTargets := byName(p.sources), byName(p.targets)
	// Among several files of one name, Git guesses a pair from how their folders moved. The guess does not
	// matter if it can only be what the third round finds.
	guesses := map[string][]string{}
	var rest []*candidate
	for _, s := range p.sources {
		if !s.matters {
			continue
		}
		namesakes := namedTargets[baseName(s.path)]
		for _, t := range namesakes {
			switch score, err := p.score(ctx, s, t, tails); {
			case err != nil:
				return found, err
			case score < nameScore:
			case len(namesakes) == 1 && len(namedSources[baseName(s.path)]) == 1 && !t.doubtful && score != unknownScore:
				found[s.path], taken[t] = t.path, true
			default:
				if err := p.objects.Keep(ctx, likenessBytes); err != nil {
					return found, err
				}
				guesses[s.path] = append(guesses[s.path], t.path)
			}
		}
		if found[s.path] == "" {
			rest = append(rest, s)
		}
	}
	targets := slices.DeleteFunc(slices.Clone(p.targets), func(t *candidate) bool { return taken[t] })
	err := p.pairBest(ctx, rest, targets, tails, found)
	for source, possible := range guesses {
		if len(possible) > 1 || found[source] != possible[0] {
			found[source] = ambiguous
		}
	}
	return found, err
}

// A likeness is a pair that is similar enough to be a rename.
type likeness struct {
	source, target *candidate
	// rank orders pairs by score, and then by whether they have the same base name.
	rank int
}

func newLikeness(source, target *candidate, score int) likeness {
	if baseName(source.path) == baseName(target.path) {
		return likeness{source, target, 2*score + 1}
	}
	return likeness{source, target, 2 * score}
}

// pairBest takes pairs greedily, the most similar first, and adds them to found.
func (p *pairing) pairBest(ctx context.Context, sources, targets []*candidate, tails bool, found renames) error {
	var all []*likeness
	of := map[*candidate][]*likeness{}
	for _, s := range sources {
		for _, t := range targets {
			score, err := p.score(ctx, s, t, tails)
			if err != nil {
				return err
			}
			if score >= renameScore {
				if err := p.objects.Keep(ctx, likenessBytes); err != nil {
					return err
				}
				l := new(newLikeness(s, t, score))
				all, of[s], of[t] = append(all, l), append(of[s], l), append(of[t], l)
			}
		}
	}
	slices.SortStableFunc(all, func(a, b *likeness) int { return cmp.Compare(b.rank, a.rank) })

	taken := map[*candidate]bool{}
	free := func(l *likeness) bool { return !taken[l.source] && !taken[l.target] }
	for _, l := range all {
		if !free(l) {
			continue
		}
		asGood := 0
		for _, rival := range of[l.target] {
			if rival.rank >= l.rank {
				asGood++
			}
		}
		ties := func(rival *likeness) bool { return rival != l && rival.rank == l.rank && free(rival) }
		found[l.source.path] = l.target.path
		isTied := slices.ContainsFunc(of[l.source], ties) || slices.ContainsFunc(of[l.target], ties)
		isGuess := l.target.doubtful || l.rank >= 2*unknownScore
		pastGitsLimits := asGood > keptSources || len(sources)*len(targets) > maxPairs
		if isTied || isGuess || pastGitsLimits {
			found[l.source.path] = ambiguous
		}
		taken[l.source], taken[l.target] = true, true
	}
	return nil
}
