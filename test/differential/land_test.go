package differential

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

// referee is a folder on the stock side that borrows the stock server's objects, and rebases or merges there.
const referee = "referee"

// refusals are the changes that Git would merge and Coppice may refuse, as docs/users.md lists them.
var refusals = []string{
	"a rebase would lose what this change's merge commits did",
	"shares no history with",
	"several merge bases, which conflict",
	"it is not clear which file it became",
	"one side moved this folder, and the other made a file in it",
}

// land pushes a clone's HEAD to Coppice's queue, and compares the outcome with Git's own rebase or merge. The
// commits that landed have dates of their own, so they are then copied to the stock server.
//
// Unlike Git, the queue remembers what it has landed. A change that builds on such commits is compared only if the step
// says which are done with.
func (g *game) land(clone, style, branch string, done ...string) bool {
	ref := "refs/heads/" + branch
	before, change := g.ask(g.stock, stockRepo, "rev-parse", ref), g.ask(g.stock, clone, "rev-parse", "HEAD")
	// To the stock server this is a ref like any other. It only carries the objects there.
	g.ask(g.stock, clone, "push", "origin", "HEAD:refs/for/"+branch)
	g.ask(g.stock, stockRepo, "update-ref", "-d", "refs/for/"+branch)
	onto := before
	for _, rev := range done { // Git is given the branch's files in a commit that it knows to come after those.
		onto = g.ask(g.stock, stockRepo, "commit-tree", "-m", "done", "-p", g.ask(g.stock, clone, "rev-parse", rev), before+"^{tree}")
	}
	verdict := g.landWithGit(style, onto, change)

	push := []string{"push", "origin", "HEAD:refs/for/" + branch}
	if style != "rebase" {
		push = append(push, "-o", style)
	}
	outcome := g.coppice.git(clone, time.Now(), push...)
	if outcome.ok() {
		first := g.ask(g.coppice, clone, "ls-remote", "origin", ref)
		g.ask(g.coppice, clone, push...)
		if again := g.ask(g.coppice, clone, "ls-remote", "origin", ref); again != first {
			g.failf("a repeat moved the branch from %s to %s", first, again)
		}
	}
	g.ask(g.stock, referee, "fetch", "--no-tags", g.coppice.url(referee), "+"+ref+":refs/landed")
	g.ask(g.stock, referee, "push", "../"+stockRepo, "refs/landed:"+ref)
	g.ownership.noteMoves(g.stock, "")
	g.compareServers()

	list := func(args ...string) set {
		return setOf(g.ask(g.stock, referee, append([]string{"rev-list"}, args...)...))
	}
	commits := list(change).without(list(onto))
	switch {
	case !outcome.ok() && g.ask(g.stock, referee, "rev-parse", "refs/landed") != before:
		g.failf("a refused change moved the branch: %v", outcome)
	case !outcome.ok() && (outcome.rejections() == 0 || mentions(outcome.stderr, "outcome unknown")):
		g.failf("the landing failed, and was not refused: %v", outcome)
	case style == "rebase" && len(list("--right-only", onto+"..."+change)) != len(commits):
		g.tally.add("excused: wrong dates made git rebase pick commits that the branch has")
	case slices.ContainsFunc(commits, func(id string) bool { return g.landed[id] }):
		g.tally.add("landings of commits that had landed before, not compared")
	case !outcome.ok() && !verdict.ok() && mentions(outcome.stderr, "conflict"):
		g.tally.add("landings refused as Git would")
	case !outcome.ok() && (mentions(outcome.stderr, refusals...) || g.renamedOntoTrifle(outcome, before, change)):
		g.tally.add("excused: a landing refused for a documented reason")
	case !outcome.ok() || !verdict.ok():
		g.failf("the landing ended differently\nwith Coppice: %v\nwith git %s: %v", outcome, style, verdict)
	case onto != before:
		g.tally.add("landings on commits that had landed before")
		g.compareLanded("squash", before, change)
	default:
		g.tally.add("landings by " + style)
		g.compareLanded(style, before, change)
	}
	for _, id := range commits {
		g.landed[id] = g.landed[id] || outcome.ok()
	}
	return outcome.ok()
}

var takenName = regexp.MustCompile(`conflict in (\S+) \(one side renamed a file to this name, and the other side uses it too\);`)

// renamedOntoTrifle reports whether the only conflict was a rename onto a file that Git could merge away. That
// file must be empty, or else on both sides and equal to the one that Git ends with.
func (g *game) renamedOntoTrifle(outcome result, before, change string) bool {
	const emptyBlob = "e69de29bb2d1d6434b8b29ae775ad8c2e48c5391"
	path := takenName.FindStringSubmatch(outcome.stderr)
	if path == nil {
		return false
	}
	blob := func(commit string) string {
		return g.ask(g.stock, referee, "ls-tree", "--object-only", commit, path[1])
	}
	sides := []string{blob(before), blob(change)}
	return slices.Contains(sides, emptyBlob) || !slices.Contains(sides, "") && slices.Contains(sides, blob("HEAD"))
}

// landWithGit leaves the referee's HEAD at what Git makes of a change.
func (g *game) landWithGit(style, onto, change string) result {
	if !g.exists(referee) {
		g.ask(g.stock, referee, "init")
		alternates := filepath.Join(g.stock.dir, referee, ".git/objects/info/alternates")
		if err := os.WriteFile(alternates, []byte("../../../"+stockRepo+"/objects\n"), 0o644); err != nil {
			g.t.Fatal(err)
		}
	}
	git := func(args ...string) result { return g.stock.git(referee, time.Now(), args...) }
	git("rebase", "--quit")
	g.ask(g.stock, referee, "checkout", "--force", "--detach", onto)
	g.ask(g.stock, referee, "clean", "-dfx")
	if style == "rebase" {
		return git("rebase", onto, change)
	}
	// A squash has the tree of a merge.
	return git("merge", "--no-ff", change)
}

// compareLanded compares the commits that the queue and the referee have put on a branch.
func (g *game) compareLanded(style, before, change string) {
	describe := func(tip string) string {
		switch {
		case style == "merge":
			return g.ask(g.stock, referee, "log", "-1", "--format=%T %P", tip)
		case style == "squash" || g.ask(g.stock, referee, "rev-list", "--merges", before+".."+change) != "":
			// The sides of a merge may be rebased in either order.
			return g.ask(g.stock, referee, "log", "-1", "--format=%T", tip)
		}
		return g.ask(g.stock, referee, "log", "--format=%T %an %at %s", before+".."+tip)
	}
	if coppice, git := describe("refs/landed"), describe("HEAD"); coppice != git {
		g.failf("the queue landed\n%s\nand git %s makes\n%s", coppice, style, git)
	}
}
