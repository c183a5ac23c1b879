package differential

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"
)

var (
	// authors are full clones, which make most of the history. They often work from stale refs.
	authors = []string{"alice", "bob"}
	// readers are the other long-lived clones, each with the options that make it. They push too, but less.
	readers = [][2]string{
		{"full", ""},
		{"mirror", "--mirror"},
		{"single", "--single-branch"},
		{"shallow", "--depth=1"},
		{"deepened", "--depth=2 --no-single-branch"},
		{"blobless", "--filter=blob:none"},
		{"treeless", "--filter=tree:0"},
		{"limited", "--filter=blob:limit=1k --single-branch"},
		{"thin", "--filter=tree:0 --depth=2"},
		{"sparse", "--filter=blob:none --depth=3 --no-single-branch"},
	}
	// Few names, so that they are deleted and used again. The last two exclude each other.
	branchNames = []string{"main", "a", "b", "c", "d", "e", "stack/1", "stack/2", "stack/3", "stack/4", "x", "x/y"}
	tagNames    = []string{"v1", "v2", "v3", "v4", "v5", "rel/1", "rel/2"}
	folders     = []string{".", "src", "src/core", "src/core/deep", "lib", "docs"}
)

// generator draws moves, each of which is a few steps. It looks only at the stock side.
type generator struct {
	*game
	*rand.Rand
	// largeBytes is the size of a file that makes a branch's line too large to copy from.
	largeBytes int
	serial     int

	wide                  bool
	branchNames, tagNames []string
}

// weighted is a move, and how often it is drawn.
type weighted struct {
	weight int
	move   func()
}

func newGenerator(played *game, seed uint64, tiny bool) *generator {
	g := &generator{game: played, Rand: rand.New(rand.NewPCG(seed, 1)), largeBytes: map[bool]int{true: 14 << 10, false: 1500 << 10}[tiny]}
	g.wide, g.branchNames, g.tagNames = seed%100 >= firstWideGame, branchNames, tagNames
	if g.wide {
		g.branchNames, g.tagNames = slices.Concat(branchNames, wideBranchNames), slices.Concat(tagNames, wideTagNames)
	}
	return g
}

func (g *generator) play(moves int) {
	if g.oneIn(4) || g.wide && g.oneIn(3) {
		g.do("server unlist stack/,x,refs/tags/rel/")
	}
	g.do("alice git clone server: .")
	for range 8 {
		g.do("alice write %s %d %d", g.newPath(), g.Uint32(), 1000)
	}
	g.commit("alice")
	g.do("alice git push origin HEAD:refs/heads/main")
	g.do("bob git clone -c transfer.fsckObjects=true server: .")

	kinds := []weighted{
		{26, func() { g.do("%s", g.preparePush(g.author())) }},
		{5, g.racePushes},
		{8, func() { g.propose(g.author()) }},
		{30, g.read},
		{8, g.contribute},
		{3, g.cloneOnce},
		{3, func() { g.do("server probe %d", g.Uint32()) }},
		{1, func() { g.do("server reclaim") }},
	}
	if g.wide {
		kinds = append(kinds, g.wideMoves()...)
	}
	var deck []func()
	for _, m := range kinds {
		deck = append(deck, slices.Repeat([]func(){m.move}, m.weight)...)
	}
	if g.oneIn(2) { // Dates are then no guide to ancestry.
		deck = append(deck, slices.Repeat([]func(){func() { g.do("clones clock %d", g.IntN(2000)-1000) }}, 8)...)
	}
	for range moves {
		pick(g, deck)()
	}
	g.finish()
}

func (g *generator) do(format string, args ...any) bool {
	return g.game.play(strings.Join(strings.Fields(fmt.Sprintf(format, args...)), " "))
}

func pick[T any](g *generator, from []T) T { return from[g.IntN(len(from))] }

func (g *generator) oneOf(choices ...string) string { return pick(g, choices) }

func (g *generator) oneIn(n int) bool { return g.IntN(n) == 0 }

// git begins a command that talks to the server, in either version of the protocol.
func (g *generator) git() string {
	command := g.oneOf("git", "git", "git -c protocol.version=0")
	if g.oneIn(6) {
		command += " -c fetch.negotiationAlgorithm=" + g.oneOf("skipping", "noop")
	}
	return command
}

func (g *generator) push() string {
	return g.oneOf("push", "push", "push", "push --no-thin", "-c push.negotiate=true push", "push --force-with-lease")
}

func (g *generator) look(clone string, args ...string) []string {
	return strings.Fields(g.stock.git(clone, time.Now(), args...).stdout)
}

func (g *generator) onServer(prefix string) []string {
	return g.look(stockRepo, "for-each-ref", "--format=%(refname:lstrip=2)", prefix)
}

// branch is one that the server has, and often trunk.
func (g *generator) branch() string {
	if g.oneIn(4) {
		return "main"
	}
	return pick(g, g.onServer("refs/heads"))
}

// author is a full clone, which has usually just fetched.
func (g *generator) author() string {
	clone := pick(g, authors)
	if !g.oneIn(4) {
		g.do("%s %s fetch --prune --force %s", clone, g.git(), g.oneOf("", "", "--tags --prune-tags"))
	}
	return clone
}

// near returns a commit at or a little behind another, on any side of a merge.
func (g *generator) near(clone, rev string) string {
	behind := rev + g.oneOf("", "", "", "~1", "~1", "~2", "~4", "~9", "^2", "^2", "~1^2", "^2~1", "~2^2")
	if len(g.look(clone, "rev-parse", "--quiet", "--verify", behind+"^{commit}")) == 0 {
		return rev
	}
	return behind
}

// anyCommit is a commit that a full clone owns. The server may have dropped it, or never have had it.
func (g *generator) anyCommit(clone string) string {
	if old := fmt.Sprintf("HEAD@{%d}", g.IntN(30)); g.oneIn(8) && len(g.look(clone, "rev-parse", "-q", "--verify", old)) > 0 {
		return old
	}
	return g.near(clone, pick(g, g.look(clone, "for-each-ref", "--format=%(refname)", "refs/remotes")))
}

func (g *generator) newPath() string {
	return path.Join(pick(g, folders), fmt.Sprint("f", g.IntN(12)))
}

func (g *generator) commit(clone string) {
	g.serial++
	g.do("%s git add --all", clone)
	g.do("%s git commit --quiet --allow-empty --message=change-%d", clone, g.serial)
}

// changeFiles commits a few edits, renames and removals.
func (g *generator) changeFiles(clone string) {
	files := append(g.look(clone, "ls-files"), g.newPath())
	for range g.IntN(3) + 1 {
		switch file, n := pick(g, files), g.IntN(40); {
		case n < 20:
			g.do("%s edit %s %d", clone, file, g.Uint32())
		case n < 26:
			g.do("%s write %s %d %d", clone, g.newPath(), g.Uint32(), g.IntN(3000))
		case n < 29: // The same content comes and goes on unrelated branches.
			g.do("%s write %s %d %d", clone, g.newPath(), g.IntN(3), 700*g.IntN(3))
		case n < 30:
			g.do("%s write large%d %d %d", clone, g.IntN(2), g.IntN(4), g.largeBytes*(1+2*g.IntN(2)))
		case n < 35:
			g.do("%s git mv -k %s %s", clone, file, path.Join(path.Dir(pick(g, files)), fmt.Sprint("r", g.IntN(12))))
		case n < 37:
			g.do("%s git mv -k %s moved%d", clone, path.Dir(file), g.IntN(4))
		case n < 38:
			g.do("%s git update-index --add --cacheinfo %s", clone, "160000,"+strings.Repeat(g.oneOf("1", "2"), 2*g.format.Size())+",module")
			g.do("%s git checkout-index --all --force", clone)
		default:
			g.do("%s git rm -qf --ignore-unmatch %s", clone, file)
		}
	}
	g.commit(clone)
}

// develop adds commits of every shape to a full clone's HEAD. A conflict is committed as it stands.
func (g *generator) develop(clone string) {
	for range g.IntN(3) + 1 {
		ok := true
		switch n := g.IntN(20); {
		case n < 11:
			g.changeFiles(clone)
		case n < 15:
			ok = g.do("%s git merge -q --allow-unrelated-histories %s %s", clone, g.oneOf("--no-ff", "--ff", "-Xours"), g.anyCommit(clone))
		case n < 16:
			g.do("%s git merge -q --allow-unrelated-histories -s %s %s %s %s", clone, g.oneOf("ours", "octopus"),
				g.anyCommit(clone), g.anyCommit(clone), g.anyCommit(clone))
			g.do("%s git reset --hard", clone) // An octopus marks its conflicts with random names.
		case n < 18:
			ok = g.do("%s git revert -m1 %s", clone, g.near(clone, "HEAD"))
		case n < 19:
			ok = g.do("%s git cherry-pick -m1 %s", clone, g.anyCommit(clone))
		default:
			g.do("%s git checkout %s -- %s", clone, g.anyCommit(clone), pick(g, folders))
			g.commit(clone)
		}
		if !ok {
			g.commit(clone)
		}
	}
}

// startFrom checks out a commit, or else stays where the clone is.
func (g *generator) startFrom(clone, rev string) bool {
	return g.do("%s git checkout --quiet --force --detach %s", clone, rev)
}

// preparePush makes whatever a push needs, and returns the push without running it.
func (g *generator) preparePush(clone string) string {
	var refspecs []string
	taken := set{}
	for i := range pick(g, []int{1, 1, 1, 1, 2, 3, 5}) {
		source, ref := g.prepareUpdate(clone, fmt.Sprint("work", i))
		// Git applies the refs of a push in order, and Coppice side by side, so x and x/y get a push each.
		if key := strings.TrimSuffix(ref, "/y"); !taken[key] {
			taken[key], refspecs = true, append(refspecs, source+":"+ref)
		}
	}
	return fmt.Sprintf("%s git %s origin %s", clone, g.push(), strings.Join(refspecs, " "))
}

// prepareUpdate returns the halves of one refspec. If it makes an object, it leaves that in the local ref given.
func (g *generator) prepareUpdate(clone, local string) (source, ref string) {
	branch, force := pick(g, g.branchNames), g.oneOf("+", "+", "+", "")
	switch n := g.IntN(40); {
	case n < 15: // a fast-forward
		branch, force = g.branch(), ""
		g.startFrom(clone, "origin/"+branch)
	case n < 21: // a new branch, or a rewritten one
		g.startFrom(clone, g.anyCommit(clone))
	case n < 25: // a stack, on whatever was made last
	case n < 26:
		g.do("%s git checkout --quiet --orphan root%d", clone, len(g.transcript))
		g.commit(clone)
	case n < 29:
		return force + g.anyCommit(clone), "refs/heads/" + branch
	case n < 31:
		return "+" + g.anyCommit(clone), "refs/heads/main"
	case n < 35:
		// Only a ref that exists: Git's server deletes any other without comparing, even if a rival has just made it.
		refs := g.look(stockRepo, "for-each-ref", "--format=%(refname)")
		if ref := pick(g, refs); ref != "refs/heads/main" {
			return "", ref
		}
	default:
		return force + g.makeTag(clone, local), g.oneOf("refs/tags/", "refs/tags/", "refs/tags/", "refs/other/") + pick(g, g.tagNames)
	}
	g.develop(clone)
	g.do("%s git update-ref refs/work/%s HEAD", clone, local)
	return force + "refs/work/" + local, "refs/heads/" + branch
}

// makeTag tags a commit, a tree or a file, through up to two annotated tags.
func (g *generator) makeTag(clone, local string) string {
	target := g.anyCommit(clone)
	files := g.look(clone, "ls-tree", "-rt", "--name-only", target)
	if g.oneIn(3) {
		target += ":" + pick(g, append(files, ""))
	}
	g.do("%s git tag --force %s %s", clone, local, target)
	for range pick(g, []int{0, 1, 1, 1, 2}) {
		g.do("%s git tag --force --message=tag-%d %s %[3]s", clone, len(g.transcript), local)
	}
	g.do("%s git update-ref refs/work/%s refs/tags/%[2]s", clone, local)
	g.do("%s git tag --delete %s", clone, local)
	return "refs/work/" + local
}

func (g *generator) racePushes() {
	first := g.IntN(2)
	g.do("%s | %s", g.preparePush(authors[first]), g.preparePush(authors[1-first]))
	g.do("%s git fetch --prune --force", authors[first])
}

// propose lands a change that was made a little behind a branch's tip.
func (g *generator) propose(clone string) {
	branch := g.oneOf("main", g.branch())
	if !g.startFrom(clone, g.near(clone, "origin/"+branch)) {
		return
	}
	if g.oneIn(2) {
		g.develop(clone)
	}
	g.changeFiles(clone)
	g.do("%s land %s %s", clone, g.oneOf("rebase", "rebase", "merge", "squash"), branch)
}

// sometimesRaced runs a clone or a fetch, at times with a push between its listing and its pack.
func (g *generator) sometimesRaced(format string, args ...any) bool {
	line := fmt.Sprintf(format, args...)
	if g.oneIn(4) {
		line += " | " + g.preparePush(g.author())
	}
	return g.do("%s", line)
}

func (g *generator) clone(name, options string) {
	if options != "--mirror" && g.oneIn(2) {
		// These are the tags of commits. Git crashes on a clone of any other.
		tags := append(g.look(stockRepo, "tag", "--merged=main"), g.look(stockRepo, "tag", "--no-merged=main")...)
		options += " --branch=" + g.oneOf(g.branch(), g.branch(), g.branch(), pick(g, append(tags, "main")))
	}
	// Small fetches are unpacked by default, which hides objects that were sent twice.
	strictness := g.oneOf("", "-c fetch.unpackLimit=1", "-c transfer.fsckObjects=true")
	g.sometimesRaced("%s %s clone %s %s server: .", name, g.git(), options, strictness)
}

func (g *generator) cloneOnce() {
	g.clone("once", g.oneOf(pick(g, readers)[1], fmt.Sprint("--depth=", 1+g.IntN(6)), "--bare",
		"--shallow-exclude="+g.branch(), "--filter="+g.oneOf("tree:1", "tree:2", "combine:tree:3+blob:limit=500")))
}

// reader returns one of the readers, which it now and then clones afresh.
func (g *generator) reader() (clone string, ok bool) {
	r := pick(g, readers)
	if !g.exists(r[0]) || g.oneIn(25) {
		g.clone(r[0], r[1])
	}
	return r[0], g.exists(r[0])
}

// read fetches into a reader, and has a partial one read some of what it lacks.
func (g *generator) read() {
	clone, ok := g.reader()
	if !ok {
		return
	}
	options := g.oneOf("--prune", "--prune", "--prune", "", "--prune --tags --force", "--prune --no-tags")
	if g.isShallow(clone) {
		depth := 1 + g.IntN(4)
		options += " " + g.oneOf("", "", "", fmt.Sprint("--depth=", depth), fmt.Sprint("--depth=", depth),
			fmt.Sprint("--deepen=", depth), fmt.Sprint("--deepen=", depth),
			g.oneOf("--unshallow", "--shallow-exclude="+g.branch(), "--shallow-since=date:"+g.near(clone, "HEAD")))
	}
	if clone == "single" && g.oneIn(15) {
		options += " " + g.oneOf("--depth=2", "--filter=blob:none", "--refetch")
	}
	what := ""
	branch := g.branch()
	if clone != "mirror" && g.oneIn(3) {
		what = g.oneOf(fmt.Sprintf("+%s:refs/remotes/origin/%[1]s", branch), branch, "tag "+pick(g, g.tagNames),
			"id:"+g.near(stockRepo, "refs/heads/"+branch)+":refs/remotes/origin/pinned")
	}
	g.sometimesRaced("%s %s fetch %s origin %s", clone, g.git(), options, what)

	if tips := g.liveTips(clone); g.isPartial(clone) && len(tips) > 0 {
		g.do("%s %s %s %s", clone, g.git(), g.oneOf("log -3 --stat", "ls-tree -rl"), g.near(clone, pick(g, tips)))
	}
	if g.exists(clone) && !g.isPartial(clone) && g.oneIn(12) {
		g.do("%s git reflog expire --expire=now --all", clone)
		g.do("%s git gc --quiet --prune=now", clone)
	}
}

// liveTips are a clone's remote branches that the server's refs still reach. A shallow or partial clone can
// build only on those, since it needs the server to have what it lacks.
func (g *generator) liveTips(clone string) (tips []string) {
	for ref := range slices.Chunk(g.look(clone, "for-each-ref", "--format=%(refname) %(objectname)", "refs/remotes"), 2) {
		if g.reached[ref[1]] && path.Base(ref[0]) != "HEAD" {
			tips = append(tips, ref[0])
		}
	}
	return tips
}

// contribute pushes or lands a change from a reader.
func (g *generator) contribute() {
	clone, ok := g.reader()
	tips := g.liveTips(clone)
	if !ok || len(tips) == 0 {
		return
	}
	tip := pick(g, tips)
	g.startFrom(clone, tip)
	if g.oneIn(3) {
		g.do("%s git checkout %s -- %s", clone, pick(g, tips), pick(g, folders))
	}
	if g.oneIn(4) {
		g.do("%s git merge -q --allow-unrelated-histories -s ours %s", clone, pick(g, tips))
	}
	g.changeFiles(clone)
	branch := strings.TrimPrefix(tip, "refs/remotes/origin/")
	if g.oneIn(3) && slices.Contains(g.onServer("refs/heads"), branch) {
		g.do("%s land %s %s", clone, g.oneOf("rebase", "merge", "squash"), branch)
		return
	}
	g.do("%s git %s origin %s", clone, g.push(), g.oneOf("HEAD:refs/heads/"+branch, "+HEAD:refs/heads/"+pick(g, g.branchNames)))
}
