package differential

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// A listing game has unlisted refs, which its users do not ask for. So Coppice may rightly differ from stock Git, and these
// are the oracles. None of them knows what a push is shown.
//
//   - Any command at the URL for one branch equals stock Git that hides the other refs.
//   - A wide fetch equals stock Git that hides what is outside the user's scope: the listed refs, their own, and those
//     that they have fetched by name or by a glob.
//   - A stack that is fetched by a glob, and pushed again with leases, fares as on stock Git that hides nothing.
//   - Any other push does the same as stock Git that hides nothing, or fails, or for --prune or ":" passes over another's refs.
//     It never does more, deletes no stranger's unlisted ref, and is never refused for not having been shown one of its own.
//
// Coppice's side leads. Before each comparison the stock twin is copied from it, and afterwards the stock server is.
type listingGame struct {
	*generator
	// owners have pushed each ref since it was made. A ref keeps more people than a game has users.
	owners map[string]set
	// fetched are the refs that each user has found by name or by a glob. Coppice must go on listing those.
	fetched map[string]set
	// named are the short names that each user has asked for, or has pushed without moving them. Coppice may list those.
	named map[string]set
}

var (
	users = []string{"alice", "bob", "carol"}
	// The names that end in v are both branches' and tags'. They are listed and unlisted in each of the four ways.
	listingNames     = []string{"main", "topic", "v", "tag-v", "branch-v", "agents/v", "agents/1", "agents/2", "agents/3", "agents/tmp-1"}
	unlistedPrefixes = []string{"refs/heads/agents/", "refs/tags/agents/", "refs/heads/branch-", "refs/tags/tag-"}
)

func newListingGame(played *generator) *listingGame {
	g := &listingGame{played, map[string]set{"refs/heads/main": {}}, map[string]set{}, map[string]set{}}
	g.fromSeedOnly = true
	// With a limit of 1, the repository counts as large.
	if _, err := g.cluster.Coppice("policy", "config", g.repo, "--unlist", strings.Join(unlistedPrefixes, ","),
		"--list-limit", g.oneOf("1", "10000")); err != nil {
		g.t.Fatal(err)
	}
	g.do("first git clone server: .")
	g.commit("first")
	g.do("first git push origin HEAD")
	for _, user := range users {
		g.fetched[user], g.named[user] = set{}, set{}
		g.local(user, "clone server: .")
		g.local(user, "checkout --detach") // A fetch would name the branch's upstream.
	}
	return g
}

func (g *listingGame) play(moves int) {
	for range moves {
		user, name := pick(g.generator, users), pick(g.generator, listingNames)
		switch n := g.IntN(22); {
		case n < 9:
			g.judgePush(g.tryPush(user, name))
		case n < 12:
			g.atBranchURL(user, name, g.drawPush(user, g.oneOf(name, name, pick(g.generator, listingNames))))
		case n < 14:
			g.atBranchURL(user, name, g.oneOf(g.drawWideFetch(), g.drawNamedFetch(g.oneOf(name, "topic"))))
		case n < 17:
			g.fetchWidely(user)
		case n < 19:
			g.fetchByName(user, name)
		case n < 21:
			g.restack(user)
		default:
			g.transcript = append(g.transcript, "server renew")
			g.coppice.renewToken(g.t, g.cluster, g.repo)
		}
	}
}

// local runs a command in Coppice's twin alone. It may fail.
func (g *listingGame) local(user, command string) result {
	g.transcript = append(g.transcript, user+" git "+command)
	return g.coppice.git(user, time.Now(), strings.Fields(command)...)
}

func (g *listingGame) fetchByName(user, name string) {
	command := g.drawNamedFetch(name)
	g.named[user][name] = true
	if !g.local(user, command).ok() {
		return
	}
	meant := []string{"refs/tags/" + name, "refs/heads/" + name}
	if strings.Contains(command, "refs/heads/") {
		meant = meant[1:]
	} else if strings.Contains(command, " tag ") {
		meant = meant[:1]
	}
	for ref := range g.stockTips() {
		if slices.Contains(meant, ref) {
			g.fetched[user][ref] = true
		}
	}
}

// restack fetches a folder of branches, whoever made them, rewrites each, and pushes them all with leases. Another user may get in between.
func (g *listingGame) restack(user string) {
	const folder = "refs/heads/agents/"
	hides := g.outOfScope(user)
	hidesTags := func(ref string) bool { return strings.HasPrefix(ref, "refs/tags/") && hides(ref) }
	g.mustEqual(user, "fetch --prune origin +"+folder+"*:refs/remotes/origin/agents/*", hidesTags)
	var stack []string
	for _, ref := range slices.Sorted(maps.Keys(g.stockTips())) {
		if name := shortName(ref); strings.HasPrefix(ref, folder) {
			g.fetched[user][ref] = true
			g.local(user, "checkout --quiet --detach refs/remotes/origin/"+name)
			g.local(user, fmt.Sprint("commit --amend --allow-empty --message=", len(g.transcript)))
			g.local(user, "update-ref "+ref+" HEAD")
			stack = append(stack, name)
		}
	}
	if len(stack) == 0 {
		return
	}
	if rival := pick(g.generator, users); rival != user && g.oneIn(2) {
		name := pick(g.generator, stack)
		g.atBranchURL(rival, name, g.drawPush(rival, name))
	}
	before, push := g.stockTips(), "push --force-with-lease origin"
	for _, name := range stack {
		ref := "refs/heads/" + name
		if hasShards := len(g.cluster.Nodes) > 3; hasShards && g.owners[ref][user] && before["refs/tags/"+name] != "" {
			g.tally.add("excused: an own branch of a stack has a tag's name, and may be refused")
			g.judgePush(triedPush{user, push, before, g.compare(user, "push --force-with-lease origin "+ref, func(string) bool { return false })})
			before = g.stockTips()
		} else {
			push += " " + ref
		}
	}
	if !strings.Contains(push, "refs/") {
		return
	}
	g.mustEqual(user, push, func(string) bool { return false })
	if after := g.settle(user, before); !maps.Equal(after.coppice, after.stock) {
		g.failf("the servers differ\nCoppice has %v\nstock Git has %v", after.coppice, after.stock)
	}
	g.tally.add("stacks that were fetched by a glob and pushed with leases")
}

func (g *listingGame) drawWideFetch() string {
	return g.oneOf("", "", "-c protocol.version=0 ") +
		g.oneOf("fetch", "fetch --prune", "fetch --prune --prune-tags --force", "ls-remote --symref origin", "ls-remote --heads origin")
}

func (g *listingGame) drawNamedFetch(name string) string {
	return "fetch --force origin " + g.oneOf(name, name, "refs/heads/"+name, "tag "+name)
}

// drawPush gives a local branch a new commit, and returns a push that is likely to concern that branch.
func (g *listingGame) drawPush(user, name string) string {
	g.local(user, "checkout --quiet --detach "+g.oneOf("refs/remotes/origin/"+name, "refs/heads/"+name, "origin/main"))
	g.local(user, fmt.Sprint("commit --allow-empty --message=", len(g.transcript)))
	g.local(user, "update-ref refs/heads/"+name+" HEAD")
	ref := "refs/heads/" + name
	if strings.HasSuffix(name, "v") && g.oneIn(2) {
		ref = "refs/tags/" + name
	}
	typed := g.oneOf(ref, name)
	switch n := g.IntN(20); {
	case n < 12:
		return "push " + g.oneOf("", "", "--force", "--force", "--force-with-lease", "--force-with-lease="+ref+":") +
			" origin refs/heads/" + name + ":" + typed
	case n < 16 && name != "main":
		return "push --delete origin " + typed
	case n < 17:
		return "push origin " + g.oneOf(":", "+:", "--all")
	}
	g.local(user, "update-ref -d refs/heads/"+pick(g.generator, listingNames[1:]))
	glob := g.oneOf("refs/heads/*", "refs/heads/agents/*", "refs/heads/agents/tmp-*", "refs/heads/*1", "refs/heads/*v", "refs/tags/*")
	return "push --prune origin " + glob + ":" + glob
}

// compare runs a command in both twins, while the stock server hides some refs.
func (g *listingGame) compare(user, command string, hidden func(ref string) bool) pair[result] {
	g.transcript = append(g.transcript, user+" git "+command)
	twin, config := filepath.Join(g.stock.dir, user), settings+"[transfer]\n"
	for _, name := range listingNames {
		for _, ref := range []string{"refs/heads/" + name, "refs/tags/" + name} {
			if hidden(ref) {
				config += "hideRefs = " + ref + "\n"
			}
		}
	}
	for _, err := range []error{
		os.RemoveAll(twin), os.CopyFS(twin, os.DirFS(filepath.Join(g.coppice.dir, user))),
		os.WriteFile(filepath.Join(g.stock.dir, "gitconfig"), []byte(config), 0o644),
	} {
		if err != nil {
			g.t.Fatal(err)
		}
	}
	return both(g.game, func(on *side) result { return on.git(user, time.Now(), strings.Fields(command)...) })
}

func (g *listingGame) mustEqual(user, command string, hidden func(ref string) bool) {
	r := g.compare(user, command, hidden)
	g.compareResults(parseStep(user+" git "+command), r)
	if diff := difference(g.askBoth(user, "for-each-ref")); diff != "" {
		g.failf("the twins differ in their refs:%s\nwith Coppice: %v\nwith stock Git: %v", diff, r.coppice, r.stock)
	}
}

func (g *listingGame) atBranchURL(user, name, command string) {
	before := g.stockTips()
	g.mustEqual(user, "-c http.extraHeader="+selectHeader+":/branch/"+name+"/~ "+command, func(ref string) bool {
		return shortName(ref) != name && ref != "refs/heads/main"
	})
	if after := g.settle(user, before); !maps.Equal(after.coppice, after.stock) {
		g.failf("the servers differ\nCoppice has %v\nstock Git has %v", after.coppice, after.stock)
	}
	g.tally.add("commands at the URL for one branch")
}

func shortName(ref string) string { return strings.SplitN(ref, "/", 3)[2] }

func isUnlisted(ref string) bool {
	return slices.ContainsFunc(unlistedPrefixes, func(prefix string) bool { return strings.HasPrefix(ref, prefix) })
}

func (g *listingGame) inScope(user, ref string) bool { return !isUnlisted(ref) || g.owners[ref][user] }

// outOfScope returns what a fetch is to hide. It lets Coppice add the refs that the user may have named, and no others.
func (g *listingGame) outOfScope(user string) func(ref string) bool {
	shown := tipsIn(g.ask(g.coppice, user, "ls-remote", "--refs", "origin"))
	return func(ref string) bool {
		added := shown[ref] != "" && g.named[user][shortName(ref)]
		return !g.inScope(user, ref) && !g.fetched[user][ref] && !added
	}
}

func (g *listingGame) fetchWidely(user string) {
	hidden := g.outOfScope(user)
	g.mustEqual(user, g.drawWideFetch(), hidden)
	g.tally.add("wide fetches")
}

// tips are ids by the names of their refs.
type tips map[string]string

func tipsIn(listing string) tips {
	found := tips{}
	for line := range slices.Chunk(strings.Fields(listing), 2) {
		found[line[1]] = line[0]
	}
	return found
}

// changes returns the refs in which two sets of tips differ.
func (t tips) changes(other tips) []string {
	all := maps.Clone(t)
	maps.Copy(all, other)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(ref string) bool { return t[ref] == other[ref] })
}

func (g *listingGame) stockTips() tips {
	return tipsIn(g.ask(g.stock, stockRepo, "for-each-ref", "--format=%(objectname) %(refname)"))
}

// settle returns the refs that a user's command has left on each server, and then gives the stock server Coppice's.
func (g *listingGame) settle(user string, before tips) (after pair[tips]) {
	after.stock = g.stockTips()
	g.ask(g.stock, stockRepo, "-c", "http.extraHeader="+selectHeader+":/~", "fetch", "--prune", g.coppice.url("judge"), "+refs/*:refs/*")
	after.coppice = g.stockTips()
	for _, ref := range before.changes(after.coppice) {
		if before[ref] == "" {
			g.owners[ref] = set{}
		}
		if after.coppice[ref] != "" {
			g.owners[ref][user] = true
		}
	}
	return after
}

// triedPush has run at the plain URL. It can be judged once every shard is up.
type triedPush struct {
	user, command string
	before        tips
	pair[result]
}

func (g *listingGame) tryPush(user, name string) triedPush {
	command, before := g.drawPush(user, name), g.stockTips()
	return triedPush{user, command, before, g.compare(user, command, func(string) bool { return false })}
}

// unshownRef finds in a push's report the names that Git took for new.
var unshownRef = regexp.MustCompile(`\[new \w+\] .* -> (\S+)|-> (\S+) \(.*not listed to you`)

func (g *listingGame) judgePush(p triedPush) {
	own := set{}
	for ref := range p.before {
		own[ref] = g.owners[ref][p.user]
	}
	after := g.settle(p.user, p.before)
	fail := func(what, ref string) {
		g.failf("%s %s\nwith Coppice: %v\nwith stock Git: %v", what, ref, p.coppice, p.stock)
	}
	for _, ref := range p.before.changes(after.coppice) {
		if after.coppice[ref] == "" && !g.inScope(p.user, ref) {
			fail("Coppice went outside the scope to delete", ref)
		}
		if after.coppice[ref] != after.stock[ref] && !g.advancedBesideATag(p, ref, after.coppice[ref]) {
			fail("only Coppice changed", ref)
		}
	}
	for _, sent := range unshownRef.FindAllStringSubmatch(p.coppice.stderr, -1) {
		if name := sent[1] + sent[2]; p.before["refs/heads/"+name]+p.before["refs/tags/"+name] != "" {
			g.named[p.user][name] = true
		}
		if own["refs/heads/"+sent[2]] && p.before["refs/tags/"+sent[2]] == "" {
			fail("Coppice did not show its user's own branch", sent[2])
		}
	}
	undone := slices.DeleteFunc(after.coppice.changes(after.stock), func(ref string) bool { return after.coppice[ref] != p.before[ref] })
	switch mayDoLess := strings.Contains(p.command, "--prune") || strings.HasSuffix(p.command, ":"); {
	case len(undone) == 0:
		g.tally.add("plain pushes that did as much as stock Git")
	case !p.coppice.ok():
		g.tally.add("plain pushes that did less, and failed")
	case mayDoLess && !slices.ContainsFunc(undone, func(ref string) bool { return own[ref] }):
		g.tally.add("plain pushes that passed over another's refs, for --prune or :")
	default:
		fail("Coppice reported success, and did not change", fmt.Sprint(undone))
	}
}

// advancedBesideATag reports whether a push fast-forwarded a branch by a short name, which Git calls ambiguous if it is
// shown the tag of that name too.
func (g *listingGame) advancedBesideATag(p triedPush, ref, id string) bool {
	isBranch := strings.HasPrefix(ref, "refs/heads/")
	advanced := g.stock.git(stockRepo, time.Now(), "merge-base", "--is-ancestor", p.before[ref], id).ok()
	if !isBranch || !advanced || !mentions(p.stock.stderr, "matches more than one") {
		return false
	}
	g.tally.add("excused: a fast-forward by a short name, beside a tag that was not shown")
	return true
}
