package differential

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/git/object"
)

type set map[string]bool

func setOf(text string) set {
	s := set{}
	for line := range strings.Lines(text) {
		s[strings.TrimSpace(line)] = true
	}
	return s
}

// without returns, in order, the members that the other set lacks.
func (s set) without(other set) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(member string) bool { return other[member] })
}

// difference describes the lines that only one side has, and is empty if there are none.
func difference(p pair[string]) string {
	coppice, stock := setOf(p.coppice), setOf(p.stock)
	if maps.Equal(coppice, stock) {
		return ""
	}
	return fmt.Sprintf("\nonly with Coppice: %.1500s\nonly with stock Git: %.1500s",
		strings.Join(coppice.without(stock), ", "), strings.Join(stock.without(coppice), ", "))
}

func (g *game) askBoth(clone string, args ...string) pair[string] {
	r := both(g, func(on *side) result { return on.git(clone, time.Now(), args...) })
	if !r.coppice.ok() || !r.stock.ok() {
		g.failf("git %s\nwith Coppice: %v\nwith stock Git: %v", strings.Join(args, " "), r.coppice, r.stock)
	}
	return pair[string]{r.coppice.stdout, r.stock.stdout}
}

func (g *game) compareResults(s step, r pair[result]) {
	printsHistory := slices.Contains([]string{"log", "ls-tree", "ls-remote"}, s.command())
	if r.coppice.code < 0 && r.stock.code < 0 {
		g.tally.add("excused: Git crashed in both twins")
		g.t.Skipf("Git crashed: %v", r.stock)
	}
	if r.coppice.code != r.stock.code || printsHistory && r.coppice.stdout != r.stock.stdout ||
		r.coppice.rejections() != r.stock.rejections() {
		g.failf("git %s ended differently\nwith Coppice: %v\nwith stock Git: %v", s.command(), r.coppice, r.stock)
	}
}

// compareServers compares the listings, and notes what the refs now reach.
func (g *game) compareServers() {
	protocol := fmt.Sprint("protocol.version=", len(g.transcript)%2*2)
	if diff := difference(g.askBoth("lister", "-c", protocol, "ls-remote", "--symref", "server:")); diff != "" {
		g.failf("the servers list different refs:%s", diff)
	}
	maps.Copy(g.dropped, g.reached)
	g.reached = g.reachedNow()
	maps.DeleteFunc(g.dropped, func(id string, _ bool) bool { return g.reached[id] })
}

func (g *game) reachedNow() set {
	return setOf(g.ask(g.stock, stockRepo, "rev-list", "--objects", "--no-object-names", "--all"))
}

// gitFile reads a file of a clone's Git folder. One that is absent is empty.
func (s *side) gitFile(clone, name string) string {
	text, err := os.ReadFile(filepath.Join(s.dir, clone, ".git", name))
	if err != nil {
		text, _ = os.ReadFile(filepath.Join(s.dir, clone, name))
	}
	return string(text)
}

func (g *game) exists(clone string) bool { return g.stock.gitFile(clone, "config") != "" }

func (g *game) isPartial(clone string) bool {
	return strings.Contains(g.stock.gitFile(clone, "config"), "promisor")
}

func (g *game) isShallow(clone string) bool { return g.stock.gitFile(clone, "shallow") != "" }

// compareFetches checks a clone or a fetch, before which Coppice's twin had the given objects and shallow commits.
func (g *game) compareFetches(s step, owned, shallow set, r pair[result]) {
	if g.coppice.gitFile(s.clone, "config") != "" {
		g.checkDelivered(s.clone, owned)
		g.fsck(s.clone)
	}
	if why := g.excuse(s, owned, shallow, r); why != "" {
		g.tally.add("excused: stock Git " + why)
		g.discard(s.clone)
		return
	}
	g.compareResults(s, r)
	if g.exists(s.clone) {
		g.compareTwins(s, r)
	}
}

// compareRefs checks what must be alike even where the shallow commits may differ.
func (g *game) compareRefs(s step, r pair[result]) {
	g.compareResults(s, r)
	if diff := difference(g.refsOf(s.clone)); diff != "" {
		g.failf("the twins differ in their refs:%s\nwith Coppice: %v\nwith stock Git: %v", diff, r.coppice, r.stock)
	}
}

func (g *game) compareTwins(s step, r pair[result]) {
	same := func(what string, p pair[string]) {
		if diff := difference(p); diff != "" {
			g.failf("the twins differ in %s:%s\nwith Coppice: %v\nwith stock Git: %v", what, diff, r.coppice, r.stock)
		}
	}
	same("their refs", g.refsOf(s.clone))
	same("HEAD", both(g, func(on *side) string { return on.gitFile(s.clone, "HEAD") }))
	same("their shallow commits", both(g, func(on *side) string { return on.gitFile(s.clone, "shallow") }))
	// Coppice may let more through a filter than Git does. What a partial clone lacks is compared when it is read.
	if g.isPartial(s.clone) {
		same("their commits", g.askBoth(s.clone, "rev-list", "--all"))
	} else {
		same("their objects", g.askBoth(s.clone, "rev-list", "--all", "--objects", "--no-object-names"))
	}
}

// fsck checks Coppice's twin. Git harms a clone by itself in two ways. Its pruning can leave origin/HEAD naming no
// branch, and it follows a tag of the empty tree without fetching that tree, in which case both twins lack it.
func (g *game) fsck(clone string) {
	emptyTree, _ := g.format.Hash(object.TypeTree, nil)
	noEmptyTree := "missing tree " + emptyTree.String()
	fsck := func(on *side) result { return on.git(clone, time.Now(), "fsck", "--no-dangling") }
	r := fsck(g.coppice)
	for line := range strings.Lines(r.stdout + r.stderr) {
		if r.ok() || mentions(line, "notice:", "origin/HEAD: invalid sha1 pointer") {
			continue
		}
		if !mentions(line, noEmptyTree) || !mentions(fsck(g.stock).stdout, noEmptyTree) {
			g.failf("git fsck: %v", r)
		}
	}
}

func mentions(text string, phrases ...string) bool {
	return slices.ContainsFunc(phrases, func(phrase string) bool { return strings.Contains(text, phrase) })
}

// refsOf lists the twins' refs, having first removed the tags that only one twin had reason to follow.
//
// Git takes any tag whose target it happens to own, and either server may send more than was asked for. So a tag
// must be in both twins only if their other refs reach its target, and no filter hides that.
func (g *game) refsOf(clone string) pair[string] {
	list := []string{"for-each-ref", "--format=%(refname) %(objectname) %(symref)"}
	refs := g.askBoth(clone, list...)
	coppice, stock := setOf(refs.coppice), setOf(refs.stock)
	if maps.Equal(coppice, stock) {
		return refs
	}
	walk := []string{"rev-list", "--objects", "--no-object-names"}
	if g.isPartial(clone) {
		walk = walk[:1]
	}
	for ref := range stock {
		if coppice[ref] {
			walk = append(walk, strings.Fields(ref)[1])
		}
	}
	needed := setOf(g.stock.git(clone, time.Now(), walk...).stdout)
	for on, extra := range map[*side][]string{g.coppice: coppice.without(stock), g.stock: stock.without(coppice)} {
		for _, ref := range extra {
			name, id := strings.Fields(ref)[0], strings.Fields(ref)[1]
			if strings.HasPrefix(name, "refs/tags/") && !g.askedFor(clone, name) &&
				!needed[g.ask(g.stock, stockRepo, "rev-parse", id+"^{}")] {
				g.tally.add("excused: a tag followed to an object that no other ref reaches")
				g.ask(on, clone, "update-ref", "-d", name)
			}
		}
	}
	return g.askBoth(clone, list...)
}

// askedFor reports whether the last step asked for a tag, and so did not leave it to be followed.
func (g *game) askedFor(clone, tag string) bool {
	s := parseStep(g.transcript[len(g.transcript)-1])
	return s.has("--tags") || s.has(strings.TrimPrefix(tag, "refs/tags/")) ||
		strings.Contains(g.stock.gitFile(clone, "config"), "mirror")
}

func (g *game) discard(clone string) {
	for _, on := range []*side{g.coppice, g.stock} {
		if err := os.RemoveAll(filepath.Join(on.dir, clone)); err != nil {
			g.t.Fatal(err)
		}
	}
}
