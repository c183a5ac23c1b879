package advertise

import (
	"cmp"
	"maps"
	"path"
	"regexp"
	"slices"
	"sort"
	"strings"
	"time"
	"unicode/utf8"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
)

// Which prefix should go when a listing passes its limit? Not the largest: that may be the people's
// branches, with an agent's beside them. Nor that of the ref which crossed the line: anyone can fill a
// listing to the brim, and let the next release tag cross it. To hide the wrong refs makes a mirror delete
// them, and to hide none only makes a listing long. So a crowd must convict itself, in one of two ways.
//
//   - One credential made it. With the refs in order of time, that credential has more than the smallest
//     crowd among those past nine tenths of the limit. Only its own refs are hidden. The prefix is within
//     its patterns, and is chosen to hold nobody else's refs; any that it must hold stay listed as exceptions.
//     A credential that is confined to the same patterns, and has a crowd's worth of refs too, counts as the same.
//   - Many credentials made it. One prefix is over the limit by itself, whatever else is listed, and would
//     be without any one of them.
//
// Tags such as v1.2.3 are what tools choose versions by, and the last thing that an import pushes. They are
// part of no crowd, unless one credential's are over the limit by themselves.

const (
	// separators end the words of a name.
	separators = "/-_."
	// From maxNarrowPrefixes in a policy on, crowds are unlisted by the widest prefix that will do.
	maxNarrowPrefixes = 1024
	// maxNarrowBytes keeps that many narrow prefixes from filling a policy, which would leave no room for a wide one.
	maxNarrowBytes = 128
)

var releaseTag = regexp.MustCompile(`^refs/tags/v?\d+(\.\d+)+$`)

// smallestCrowd is the fewest refs that are worth a prefix of their own.
func smallestCrowd(limit int) int { return max(limit/10, 2) }

// crowdFinder looks for crowds among the listed refs of a repository that has more than its limit. It does no I/O.
type crowdFinder struct {
	// refs are in name order.
	refs  []countedRef
	limit int
	// prefixes is the number that are unlisted already.
	prefixes int
	patterns map[string][]cluster.Pattern
}

type countedRef struct {
	name string
	// maker is the credential that last pushed the ref, or empty if the ref is always listed.
	maker   string
	time    time.Time
	version refstore.Version
}

// crowd is the refs under a prefix that some credentials made, or that any did if makers is nil.
type crowd struct {
	prefix string
	makers []string
	refs   int
	// releases says that their release tags are part of it.
	releases bool
}

func (ref countedRef) isRelease() bool {
	return strings.HasPrefix(ref.name, tags) && releaseTag.MatchString(ref.name)
}

func (c crowd) includes(ref countedRef) bool {
	return ref.maker != "" && (c.makers == nil || slices.Contains(c.makers, ref.maker)) && (c.releases || !ref.isRelease())
}

// crowds returns what to unlist, which may be nothing.
func (c *crowdFinder) crowds() []crowd {
	byTime := slices.SortedStableFunc(slices.Values(c.refs), func(a, b countedRef) int {
		return cmp.Or(a.time.Compare(b.time), cmp.Compare(a.version, b.version))
	})
	if found := c.crowdOfMany(byTime); found != nil {
		return found
	}
	return c.crowdsOfFew(byTime)
}

func countByMaker(refs []countedRef, counts func(countedRef) bool) map[string]int {
	byMaker := map[string]int{}
	for _, ref := range refs {
		if ref.maker != "" && counts(ref) {
			byMaker[ref.maker]++
		}
	}
	return byMaker
}

// suspects returns the credentials that took the listing past its limit, and how many of their refs are
// recent. They are flagrant if they have taken it far past.
func (c *crowdFinder) suspects(byTime []countedRef) (suspects crowd, lately int, flagrant bool) {
	least, releases := smallestCrowd(c.limit), countByMaker(byTime, countedRef.isRelease)
	from := func(rank int) map[string]int {
		return countByMaker(byTime[max(rank, 0):], func(ref countedRef) bool {
			return releases[ref.maker] > c.limit || !ref.isRelease()
		})
	}
	inAll, inRecent, inExcess := from(0), from(c.limit-least), from(c.limit)
	for _, maker := range slices.Sorted(maps.Keys(inAll)) {
		if inAll[maker] > c.limit || inRecent[maker] > least {
			suspects.makers = append(suspects.makers, maker)
			suspects.releases = suspects.releases || releases[maker] > c.limit
			lately += max(inRecent[maker], min(least, inAll[maker]))
			flagrant = flagrant || inAll[maker] > c.limit+least || inExcess[maker] >= least
		}
	}
	for _, maker := range slices.Sorted(maps.Keys(inAll)) {
		isPeer := func(suspect string) bool { return c.arePeers(maker, suspect) }
		if inAll[maker] >= least && !slices.Contains(suspects.makers, maker) && slices.ContainsFunc(suspects.makers, isPeer) {
			suspects.makers = append(suspects.makers, maker)
		}
	}
	return suspects, lately, flagrant
}

// arePeers reports whether two credentials are confined to the same prefixes, as a token and its successor are.
func (c *crowdFinder) arePeers(a, b string) bool {
	return c.isConfined(a) && slices.Equal(c.patterns[a], c.patterns[b])
}

// isConfined reports whether a credential has patterns, and none that holds all branches or all tags.
func (c *crowdFinder) isConfined(maker string) bool {
	wide := func(pattern cluster.Pattern) bool { return isWide(literal(pattern)) }
	return len(c.patterns[maker]) > 0 && !slices.ContainsFunc(c.patterns[maker], wide)
}

// isWide reports whether a prefix holds all branches or all tags.
func isWide(prefix string) bool {
	return strings.HasPrefix(branches, prefix) || strings.HasPrefix(tags, prefix)
}

// literal returns what all the names that match a pattern start with.
func literal(pattern cluster.Pattern) string {
	prefix, _, _ := strings.Cut(string(pattern), "*")
	return prefix
}

// crowdsOfFew finds the crowds of the suspects, around their latest refs.
func (c *crowdFinder) crowdsOfFew(byTime []countedRef) []crowd {
	suspects, lately, flagrant := c.suspects(byTime)
	if lately == 0 {
		return nil
	}
	latest := slices.DeleteFunc(slices.Clone(byTime), func(ref countedRef) bool { return !suspects.includes(ref) })
	latest = latest[len(latest)-lately:]

	own, resembles := c.tally(suspects.includes), likenessTo(latest)
	alike := c.tally(func(ref countedRef) bool { return suspects.includes(ref) && resembles(ref.name) })
	narrow := c.candidates(latest, suspects, own, func(ref countedRef) string {
		return cmp.Or(c.byWord(ref, own), c.byLetter(ref, alike))
	})
	wide := c.candidates(latest, suspects, own, func(ref countedRef) string {
		n := c.shortest(ref)
		if c.prefixes >= maxNarrowPrefixes {
			return ref.name[:n]
		}
		return own.tighten(append([]string{ref.name[:n]}, words(ref.name, n)...))
	})
	switch {
	case len(narrow) > 0 && c.prefixes < maxNarrowPrefixes && narrow[0].refs >= smallestCrowd(c.limit):
		return c.enough(narrow)
	case !flagrant:
		return nil // Scattered names may well be people's, and get the benefit of the doubt for a while.
	case c.prefixes+len(narrow) <= maxNarrowPrefixes && 2*refsIn(narrow) >= lately:
		return narrow
	}
	return wide
}

func refsIn(crowds []crowd) (refs int) {
	for _, found := range crowds {
		refs += found.refs
	}
	return refs
}

// candidates returns the prefixes that choose gives for some refs, largest first. None is within another.
func (c *crowdFinder) candidates(refs []countedRef, of crowd, own tally, choose func(countedRef) string) (found []crowd) {
	prefixes := map[string]bool{}
	for _, ref := range refs {
		prefixes[choose(ref)] = true
	}
	for _, prefix := range slices.Sorted(maps.Keys(prefixes)) {
		if prefix != "" && (found == nil || !strings.HasPrefix(prefix, found[len(found)-1].prefix)) {
			of.prefix = prefix
			of.refs, _ = own.under(prefix)
			found = append(found, of)
		}
	}
	slices.SortStableFunc(found, func(a, b crowd) int { return b.refs - a.refs })
	return found
}

// enough returns the first of some crowds, as far as it takes to bring the listing within its limit.
func (c *crowdFinder) enough(crowds []crowd) []crowd {
	n := 0
	for left := len(c.refs); n < len(crowds) && left > c.limit && crowds[n].refs >= smallestCrowd(c.limit); n++ {
		left -= crowds[n].refs
	}
	return crowds[:n]
}

// shortest returns the length of the shortest prefix of a ref that may be unlisted for it. That is never
// all branches or all tags, nor wider than the pattern by which its maker could push it.
func (c *crowdFinder) shortest(ref countedRef) int {
	n := len(allRefs)
	for n < len(ref.name) && (isWide(ref.name[:n]) || !utf8.RuneStart(ref.name[n])) {
		n++
	}
	for _, pattern := range c.patterns[ref.maker] {
		if pattern.Match(ref.name) {
			n = max(n, len(literal(pattern)))
		}
	}
	return n
}

// words returns the prefixes of a ref that end with a separator, from a length on, shortest first.
func words(name string, from int) (prefixes []string) {
	for end := from; end < min(len(name), max(maxNarrowBytes, from+1)); end++ {
		if strings.IndexByte(separators, name[end-1]) >= 0 {
			prefixes = append(prefixes, name[:end])
		}
	}
	return prefixes
}

// byWord returns a prefix of whole words that holds a crowd around a ref, such as agents/ or build-.
// One with nobody else's refs is better than one with a few.
func (c *crowdFinder) byWord(ref countedRef, own tally) string {
	prefixes := words(ref.name, c.shortest(ref))
	for _, tolerated := range []int{0, max(c.limit/100, 1)} {
		for i, prefix := range prefixes {
			if refs, others := own.under(prefix); refs >= smallestCrowd(c.limit) && others <= tolerated {
				return own.tighten(prefixes[i:])
			}
		}
	}
	return ""
}

// byLetter is byWord for names with no word in common. It returns the shortest prefix that holds only
// names like the crowd's, and then whatever else those all start with, short of a number.
func (c *crowdFinder) byLetter(ref countedRef, alike tally) string {
	longest := min(len(ref.name), maxNarrowBytes)
	for end := c.shortest(ref); end < longest; end++ {
		refs, others := alike.under(ref.name[:end])
		if refs < max(c.limit/1000, 2) {
			break
		}
		if others > 0 || !utf8.RuneStart(ref.name[end]) {
			continue
		}
		for end < longest && ref.name[end] < utf8.RuneSelf && (ref.name[end] < '0' || ref.name[end] > '9') {
			if still, _ := alike.under(ref.name[:end+1]); still < refs {
				break
			}
			end++
		}
		return ref.name[:end]
	}
	return ""
}

// shapeOf returns a name's separators, which tell 3fa9c2 from alice/fix and v20270104 from v1.2.0.
func shapeOf(name string) string {
	return strings.Map(func(r rune) rune {
		if strings.ContainsRune(separators, r) {
			return r
		}
		return -1
	}, name)
}

// likenessTo returns a test for names that look like most of some refs'. They have the commonest shape, and
// end in a part with no letter that is rare there, which tells 3fa9c2 from develop.
func likenessTo(refs []countedRef) func(name string) bool {
	shapes, commonest, letters := map[string]int{}, "", map[rune]int{}
	for _, ref := range refs {
		shape := shapeOf(ref.name)
		shapes[shape]++
		if shapes[shape] > shapes[commonest] {
			commonest = shape
		}
		for _, r := range path.Base(ref.name) {
			letters[r]++
		}
	}
	rare := func(r rune) bool { return letters[r] <= len(refs)/1000 }
	return func(name string) bool {
		return shapeOf(name) == commonest && !strings.ContainsFunc(path.Base(name), rare)
	}
}

// crowdOfMany finds a prefix of whole words that is over the limit by itself.
func (c *crowdFinder) crowdOfMany(byTime []countedRef) []crowd {
	all := c.tally(crowd{}.includes)
	tried := map[string]bool{}
	for _, ref := range slices.Backward(byTime[c.limit:]) {
		// No one credential's pattern bounds this prefix.
		prefixes := words(ref.name, c.shortest(countedRef{name: ref.name}))
		for i, prefix := range prefixes {
			if refs, _ := all.under(prefix); ref.maker == "" || refs <= c.limit || tried[prefix] {
				break
			}
			tried[prefix] = true
			if c.manyOverfill(prefix) {
				return []crowd{{prefix: all.tighten(prefixes[i:])}}
			}
		}
	}
	return nil
}

// manyOverfill reports whether a prefix would be over the limit without any one credential's refs, though
// none counted for more than the smallest crowd.
func (c *crowdFinder) manyOverfill(prefix string) bool {
	total, largest := 0, 0
	for _, refs := range countByMaker(c.refs, func(ref countedRef) bool { return strings.HasPrefix(ref.name, prefix) }) {
		refs = min(refs, smallestCrowd(c.limit))
		total, largest = total+refs, max(largest, refs)
	}
	return total-largest > c.limit
}

// tally counts the refs of some kind under any prefix, in logarithmic time.
type tally struct {
	refs []countedRef
	// before holds the number of that kind before each ref, and then in all.
	before []int
}

func (c *crowdFinder) tally(counts func(countedRef) bool) tally {
	t := tally{c.refs, make([]int, len(c.refs)+1)}
	for i, ref := range c.refs {
		t.before[i+1] = t.before[i]
		if counts(ref) {
			t.before[i+1]++
		}
	}
	return t
}

func (t tally) under(prefix string) (counted, others int) {
	from := sort.Search(len(t.refs), func(i int) bool { return t.refs[i].name >= prefix })
	n := sort.Search(len(t.refs)-from, func(i int) bool { return !strings.HasPrefix(t.refs[from+i].name, prefix) })
	counted = t.before[from+n] - t.before[from]
	return counted, n - counted
}

// tighten chooses among ever longer prefixes. It takes a longer one if that spares some refs and still
// holds nine in ten, so that feature/bot- goes and feature/login stays.
func (t tally) tighten(prefixes []string) string {
	best := prefixes[0]
	all, _ := t.under(best)
	held := all
	for _, prefix := range prefixes[1:] {
		if refs, _ := t.under(prefix); refs < held && 10*refs >= 9*all {
			best, held = prefix, refs
		}
	}
	return best
}
