package differential

import (
	"fmt"
	"maps"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/recent"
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
	case s.has("--deepen"):
		after, fromWants := g.deepened(s, before, shallow.coppice)
		if !slices.Equal(shallow.coppice.without(nil), after) || fromWants && deepensFromWants() {
			return ""
		}
		if fromWants {
			g.compareRefs(s, r)
			return "cut history with --deepen, where Git 2.54 does not"
		}
		if deepensFromWants() {
			return "counted --deepen from the nearest shallow commit alone"
		}
		// Its test of what the refs reach goes by dates.
		if g.skew != 0 {
			g.compareRefs(s, r)
			return "did not deepen a commit that is dated after its descendants"
		}
		// It deepens only what its refs reach at that instant, and not what it has just listed.
		if s.rival != nil && slices.ContainsFunc(onlyStock, func(id string) bool { return g.dropped[id] }) {
			return "did not deepen a branch that moved after the listing"
		}
	}
	return ""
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
		if id := strings.TrimSpace(ask("rev-parse", "-q", "--verify", line[:40]+"^{commit}")); id != "" && !excluded[id] {
			return false
		}
	}
	return r.stock.code != r.coppice.code && (s.command() == "fetch" || !maps.Equal(after.stock, g.boundaryWithout(excluded, before)))
}

// boundaryWithout returns the true boundary after a --shallow-exclude. Each commit that the wants reach, and that is not
// excluded, is in it if and only if it has a parent that is. No walk here has an end that dates could misplace.
func (g *game) boundaryWithout(excluded, before set) set {
	walk := append([]string{"rev-list", "--parents"}, g.wants()...)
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

var wantLine = regexp.MustCompile(`want ([0-9a-f]{40})`)

// wants returns those of the last --deepen or --shallow-exclude.
func (g *game) wants() (ids []string) {
	for _, want := range wantLine.FindAllSubmatch(*g.coppice.deepening.Load(), -1) {
		ids = append(ids, string(want[1]))
	}
	return ids
}

// deepened returns the true boundary after a --deepen, and whether that is drawn as Git does from 2.54.
// If a rival moved a ref after it was listed, the dropped commits that the clone has gone past count as reached.
func (g *game) deepened(s step, before, found set) (after []string, fromWants bool) {
	request := gittest.Deepening{Before: before.without(nil)}
	_, rest, _ := strings.Cut(strings.Join(s.args, " "), "--deepen=")
	_, _ = fmt.Sscan(rest, &request.Depth) // With none, the boundary is not the twin's.
	request.Ends = slices.DeleteFunc(before.without(nil), func(id string) bool {
		wasListed := s.rival != nil && g.dropped[id] && !found[id]
		return !g.reached[id] && !wasListed
	})
	list := func(args ...[]string) string { return g.ask(g.stock, stockRepo, slices.Concat(args...)...) }
	request.Wants = strings.Fields(list([]string{"rev-list", "--no-walk"}, g.wants()))
	return gittest.ParseHistory(list([]string{"rev-list", "--parents"}, g.wants(), request.Ends)).Deepen(request)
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

// deepensFromWants reports whether Git's server adds --deepen to the depth of the nearest shallow commit, as it does
// from 2.54. Before that it counted from each shallow commit, as Git's manual says and as Coppice does.
// It asks each time, since the configurations of one run have different Gits.
func deepensFromWants() bool {
	var major, minor int
	version, _ := exec.Command("git", "version").Output() // Every step would fail too.
	_, _ = fmt.Sscanf(string(version), "git version %d.%d", &major, &minor)
	return major > 2 || minor >= 54
}

func TestExcusesGoByTheGitInUse(t *testing.T) {
	deepensFromWants() // As a game with the system's Git does.
	recent.Use(t)
	if !deepensFromWants() {
		t.Error("a recent Git was taken for one before 2.54")
	}
}
