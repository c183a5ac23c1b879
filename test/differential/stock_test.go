package differential

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

// excuse says why a fetch may have left the twins unlike, where that is Git's own doing. Coppice's twin has
// passed fsck, and had the given shallow commits before.
func (g *game) excuse(s step, owned, before set, r pair[result]) string {
	// This is the client's own assertion, when it goes back for a tag after deepening. Either server may leave it
	// a tag to go back for.
	if strings.Contains(r.coppice.stderr+r.stock.stderr, "BUG: negotiator/skipping.c") && g.isShallow(s.clone) {
		return "crashed in its skipping negotiator"
	}
	shallow := both(g, func(on *side) set { return setOf(on.gitFile(s.clone, "shallow")) })
	if g.skew != 0 && s.has("--shallow-exclude") && g.excludedByDate(s, before, shallow, r) {
		return "misjudged --shallow-exclude because of wrong dates"
	}
	// The stock twin dies before it updates any ref, so it cannot show a ref that the client itself rejects.
	if strings.Contains(r.stock.stderr, "error in object: unshallow") && r.coppice.served() {
		return "unshallowed a commit that the client lacks"
	}
	if s.rival != nil && r.stock.served() && g.neverAskedForAMovedTag(s.clone, r.coppice) {
		return "would not have asked for a moved tag either, had it been sent the tag's file"
	}
	if !r.coppice.ok() && r.coppice.code != r.stock.code {
		return ""
	}
	onlyCoppice, onlyStock := shallow.coppice.without(shallow.stock), shallow.stock.without(shallow.coppice)
	isReached := func(id string) bool { return g.reached[id] }
	switch {
	case strings.Contains(r.stock.stderr, "did not send all necessary objects") && (r.coppice.ok() || r.coppice.prunedItsOwnRef()) &&
		strings.Contains(g.coppice.gitFile(s.clone, "config"), "promisor"):
		// It takes a partial clone to own every file of the commits that it has.
		return "withheld a tagged file from a partial clone"
	case len(onlyCoppice)+len(onlyStock) == 0:
	case s.has("--unshallow") && len(onlyStock) == 0 && !slices.ContainsFunc(onlyCoppice, isReached):
		return "sent history that no ref reaches, which Coppice had reclaimed"
	case s.has("--depth=1") && len(onlyStock) == 0 && g.followedTagsTo(s.clone, owned, onlyCoppice):
		g.compareRefs(s, r)
		return "followed no tag to a commit that only Coppice had sent, and so made it no boundary"
	case (s.has("--depth") || s.has("--deepen")) && g.oneTwinWantedOnlyATag(s.clone):
		g.compareRefs(s, r)
		return "wanted nothing but a tag that one twin had reason to follow"
	}
	return ""
}

var badObject = regexp.MustCompile(`fatal: bad object (\w+)\nerror: \S+ did not send all necessary objects\n`)

// neverAskedForAMovedTag reports whether all that went wrong in a partial clone's fetch is that it lacks a tag of a file or a
// tree, which the rival has just dropped. Git chose to follow that tag, and then left it out of its wants.
func (g *game) neverAskedForAMovedTag(clone string, r result) bool {
	found := badObject.FindStringSubmatch(r.stderr)
	if found == nil || !g.isPartial(clone) || mentions(strings.Replace(r.stderr, found[0], "", 1), "fatal:", "error:") {
		return false
	}
	tag := found[1]
	if _, asked := g.coppice.wanted.Load(clone + " " + tag); asked || !g.dropped[tag] {
		return false
	}
	kind := func(rev string) string { return g.ask(g.stock, stockRepo, "cat-file", "-t", rev) }
	return kind(tag) == "tag" && kind(tag+"^{}") != "commit"
}

// nameInTheWay is how a fetch without --prune rejects x/y while the clone still tracks x, or the reverse.
var nameInTheWay = regexp.MustCompile(`(?m)^error: cannot lock ref '\S+': '\S+' exists; cannot create '\S+'$`)

// served reports whether a fetch succeeded, but for refs that the client itself rejected.
func (r result) served() bool {
	rejected := r.rejections() > 0 || nameInTheWay.MatchString(r.stderr)
	return r.ok() || r.code == 1 && rejected && !mentions(nameInTheWay.ReplaceAllString(r.stderr, ""), "fatal:", "error:")
}

// prunedRef is how "fetch --prune origin x:refs/remotes/origin/x" fails with any server. It deletes the ref, and then updates it.
var prunedRef = regexp.MustCompile(`(?m)^error: cannot lock ref 'refs/remotes/(\S+)': unable to resolve reference '\S+'$`)

// prunedItsOwnRef reports whether that is all that went wrong in a fetch.
func (r result) prunedItsOwnRef() bool {
	found := prunedRef.FindStringSubmatch(r.stderr)
	if r.code != 1 || found == nil || mentions(strings.Replace(r.stderr, found[0], "", 1), "fatal:", "error:") {
		return false
	}
	return regexp.MustCompile(`\[deleted\] +\(none\) +-> ` + regexp.QuoteMeta(found[1]) + `\n`).MatchString(r.stderr)
}

// excludedByDate reports whether stock Git, whose walk stops by dates, took an excluded commit for one to send, and
// Coppice did not.
func (g *game) excludedByDate(s step, before set, after pair[set], r pair[result]) bool {
	ask := func(args ...string) string { return g.stock.git(stockRepo, time.Now(), args...).stdout }
	_, branch, _ := strings.Cut(strings.Join(s.args, " "), "--shallow-exclude=")
	excluded := setOf(ask("rev-list", "refs/heads/"+strings.Fields(branch)[0]))
	if !mentions(r.coppice.stderr, "no commits selected") {
		return r.coppice.code == r.stock.code && !maps.Equal(after.coppice, after.stock) &&
			maps.Equal(after.coppice, g.boundaryWithout(excluded, before))
	}
	// Coppice is right if all that stock Git fetched is excluded.
	if s.command() == "clone" && r.stock.ok() {
		tips := strings.Fields(g.stock.git(s.clone, time.Now(), "rev-list", "--no-walk", "--all").stdout)
		return len(tips) > 0 && !slices.ContainsFunc(tips, func(id string) bool { return !excluded[id] })
	}
	for line := range strings.Lines(g.stock.gitFile(s.clone, "FETCH_HEAD")) {
		if id := strings.TrimSpace(ask("rev-parse", "-q", "--verify", line[:2*g.format.Size()]+"^{commit}")); id != "" && !excluded[id] {
			return false
		}
	}
	return r.stock.code != r.coppice.code && (s.command() == "fetch" || !maps.Equal(after.stock, g.boundaryWithout(excluded, before)))
}

// boundaryWithout returns the true boundary after a --shallow-exclude. Each commit that the wants reach, and that is not
// excluded, is in it if and only if it has a parent that is. No walk here has an end that dates could misplace.
func (g *game) boundaryWithout(excluded, before set) set {
	walk := append([]string{"rev-list", "--parents"}, g.coppice.wants()...)
	after := set{}
	maps.Copy(after, before)
	for line := range strings.Lines(g.ask(g.stock, stockRepo, walk...)) {
		switch ids := strings.Fields(line); {
		case excluded[ids[0]]:
		case slices.ContainsFunc(ids[1:], func(parent string) bool { return excluded[parent] }):
			after[ids[0]] = true
		default:
			delete(after, ids[0])
		}
	}
	return after
}

var wantLine = regexp.MustCompile(`want ([0-9a-f]{40,64})`)

// wants returns those of the last request for a new boundary.
func (s *side) wants() (ids []string) {
	for _, want := range wantLine.FindAllSubmatch(*s.deepening.Load(), -1) {
		ids = append(ids, string(want[1]))
	}
	return ids
}

// followedTagsTo reports whether each commit is out of the stock twin's reach, and has a tag in Coppice's twin
// that was not asked for.
func (g *game) followedTagsTo(clone string, owned set, commits []string) bool {
	reached := setOf(g.stock.git(clone, time.Now(), "rev-list", "--all").stdout)
	return !slices.ContainsFunc(commits, func(id string) bool {
		tags := strings.Fields(g.ask(g.coppice, clone, "for-each-ref", "--format=%(refname)", "--points-at="+id, "refs/tags"))
		return !owned[id] || reached[id] || !slices.ContainsFunc(tags, func(tag string) bool { return !g.askedFor(clone, tag) })
	})
}

// refusedInVersion0 reports whether Coppice refused a fetch as it must in version 0 over HTTP. The fetch would have
// unshallowed a commit in a way that a ref could take back: by an exclusion, or out of the wants' reach.
func (g *game) refusedInVersion0(s step, before set, r result) bool {
	if !s.has("protocol.version") || !mentions(r.stderr, "protocol version 0 over HTTP cannot") {
		return false
	}
	if s.has("--shallow-exclude") {
		_, branch, _ := strings.Cut(strings.Join(s.args, " "), "--shallow-exclude=")
		excluded := setOf(g.ask(g.stock, stockRepo, "rev-list", "refs/heads/"+strings.Fields(branch)[0]))
		return len(before.without(g.boundaryWithout(excluded, before))) > 0
	}
	wanted := setOf(g.ask(g.stock, stockRepo, append([]string{"rev-list"}, g.coppice.wants()...)...))
	isStored := func(id string) bool { return g.reached[id] || g.dropped[id] }
	return s.has("--unshallow") && slices.ContainsFunc(before.without(wanted), isStored)
}

// oneTwinWantedOnlyATag reports whether the servers were asked different things. Git wants the refs that have changed, or
// all if none has. So a twin that follows a tag, whose target it alone was once sent, wants no branch that stood still.
func (g *game) oneTwinWantedOnlyATag(clone string) bool {
	followed := set{}
	for tag := range slices.Chunk(strings.Fields(g.ask(g.stock, stockRepo, "for-each-ref", "--format=%(refname) %(objectname)", "refs/tags")), 2) {
		followed[tag[1]] = followed[tag[1]] || !g.askedFor(clone, tag[0])
	}
	wants := both(g, func(on *side) set { return setOf(strings.Join(on.wants(), "\n")) })
	onlyNewTags := func(one, other set) bool {
		return len(one.without(followed)) == 0 && len(one.without(other)) == len(one)
	}
	return onlyNewTags(wants.coppice, wants.stock) || onlyNewTags(wants.stock, wants.coppice)
}
