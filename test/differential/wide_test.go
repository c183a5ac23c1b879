package differential

import (
	"fmt"
	"strings"
)

// firstWideGame is the number from which a configuration's games are wide: they also draw the moves in this file. The games
// before it do not, so that their seeds play as they always have.
const firstWideGame = 50

// In a wide game some names begin with others, as globs and their prefixes do.
var wideBranchNames, wideTagNames = []string{"a-1", "a-2", "x-1"}, []string{"v1.1", "v1.2"}

func (g *generator) wideMoves() []weighted {
	return []weighted{
		{8, g.promote},
		{4, g.landAgain},
		{5, g.landAfterMerges},
		{4, g.prune},
		{3, g.pushMirror},
		{8, g.fetchGlob},
		{5, g.cloneThroughLink},
		{5, g.cloneWithReference},
	}
}

// freshAuthor is a full clone that has just fetched.
func (g *generator) freshAuthor() string {
	clone := pick(g, authors)
	g.do("%s git fetch --prune --force --tags --prune-tags", clone)
	return clone
}

// addFile commits a file that no other commit has, and returns its name.
func (g *generator) addFile(clone string, bytes int) string {
	name := fmt.Sprint("own", len(g.transcript))
	g.do("%s write %s %d %d", clone, name, g.Uint32(), bytes)
	g.commit(clone)
	return name
}

// promote fast-forwards a branch onto a commit that came with another, while a reader follows it.
func (g *generator) promote() {
	reader, ok := g.reader()
	clone, branch, other := g.freshAuthor(), g.branch(), pick(g, g.branchNames)
	if !ok || branch == other || other == "main" || !g.startFrom(clone, "origin/"+branch) {
		return
	}
	g.develop(clone)
	if g.oneIn(2) {
		g.addFile(clone, g.largeBytes)
	}
	g.do("%s git push origin +HEAD:refs/heads/%s", clone, other)
	for range g.IntN(4) { // Each node that lists the branch remembers it.
		g.do("%s git fetch origin %s", clone, branch)
	}
	push := fmt.Sprintf("%s git %s origin HEAD:refs/heads/%s", clone, g.push(), branch)
	fetch := fmt.Sprintf("%s %s fetch origin main +%s:refs/promoted/to %s", reader, g.git(), branch, g.oneOf("", "+"+other+":refs/promoted/from"))
	if g.oneIn(3) {
		g.do("%s | %s", fetch, push)
	} else {
		g.do("%s", push)
	}
	g.do("%s", fetch)
}

func (g *generator) style() string { return g.oneOf("rebase", "rebase", "merge", "squash") }

// landFile lands a new file from a little behind a branch's tip. It returns no name if it could not.
func (g *generator) landFile() (clone, branch, name string) {
	clone, branch = g.freshAuthor(), g.oneOf("main", g.branch())
	if !g.startFrom(clone, "origin/"+branch) {
		return clone, branch, ""
	}
	g.addFile(clone, 100)
	g.do("%s git push origin HEAD:refs/heads/%s", clone, branch)
	g.startFrom(clone, "HEAD~1")
	if name = g.addFile(clone, 100); !g.do("%s land %s %s", clone, g.style(), branch) {
		name = ""
	}
	return clone, branch, name
}

// landAgain lands an edit, and then undoes it and makes it again a few times, without pulling.
func (g *generator) landAgain() {
	clone, branch, name := g.landFile()
	for n := 2 + g.IntN(2); name != "" && n > 0; n-- {
		g.do("%s git revert HEAD", clone)
		g.do("%s land %s %s HEAD~1", clone, g.style(), branch)
	}
}

// landAfterMerges builds on a landed file along two paths, which merge the branch and each other while the branch
// removes and restores that file.
func (g *generator) landAfterMerges() {
	clone, branch, name := g.landFile()
	if name == "" {
		return
	}
	paths := []string{"refs/paths/one", "refs/paths/other"}
	for _, ref := range append(paths, "refs/paths/landed") {
		g.do("%s git update-ref %s HEAD", clone, ref)
	}
	for n := 3 + g.IntN(6); n > 0; n-- {
		g.do("%s git fetch origin %s", clone, branch)
		if g.oneIn(3) {
			g.startFrom(clone, "origin/"+branch)
			if !g.do("%s git rm -q %s", clone, name) {
				g.do("%s git checkout refs/paths/landed -- %s", clone, name)
			}
			g.commit(clone)
			g.do("%s git push origin HEAD:refs/heads/%s", clone, branch)
			continue
		}
		at := g.IntN(2)
		g.startFrom(clone, paths[at])
		g.do("%s git merge -q %s", clone, g.oneOf("origin/"+branch, "origin/"+branch, paths[1-at]))
		if n == 1 || g.oneIn(3) {
			g.addFile(clone, 100)
			if !g.do("%s land %s %s HEAD~1", clone, g.style(), branch) {
				return
			}
		}
		g.do("%s git update-ref %s HEAD", clone, paths[at])
	}
}

// plainGit begins a command that may use the URL which leaves out unlisted refs.
func (g *generator) plainGit() string { return g.oneOf("git", "git -c "+plainURL, "git -c "+plainURL) }

// dropSome deletes a few of a clone's refs that match a pattern.
func (g *generator) dropSome(clone, pattern string) {
	for _, ref := range g.look(clone, "for-each-ref", "--format=%(refname)", pattern) {
		if ref != "refs/heads/main" && g.oneIn(3) {
			g.do("%s git update-ref -d %s", clone, ref)
		}
	}
}

// prune pushes a glob, and deletes what the clone lacks of it.
func (g *generator) prune() {
	clone := g.author()
	to := g.oneOf("refs/heads/stack/*", "refs/heads/stack/*", "refs/heads/a*", "refs/tags/rel/*", "refs/tags/v1*", "refs/tags/*")
	from := strings.Replace(to, "refs/heads/", "refs/remotes/origin/", 1)
	g.dropSome(clone, from)
	g.do("%s %s push --prune origin +%s:%s", clone, g.plainGit(), from, to)
}

// pushMirror changes a mirror, and pushes all of it.
func (g *generator) pushMirror() {
	if !g.exists("mirror") {
		g.clone("mirror", "--mirror")
	}
	if !g.exists("mirror") || !g.do("mirror git fetch --prune") {
		return
	}
	g.do("mirror git update-ref refs/heads/%s %s", g.oneOf("b", "a-1", "stack/2"), g.near("mirror", "refs/heads/"+g.branch()))
	g.dropSome("mirror", g.oneOf("refs/heads/stack", "refs/heads", "refs/tags", "refs/other"))
	g.do("mirror %s push origin", g.plainGit())
}

// fetchGlob fetches a glob, at times before a name. The other order is the known issue glob-in-last-place.
func (g *generator) fetchGlob() {
	clone, ok := g.reader()
	if !ok {
		return
	}
	glob := g.oneOf("heads/stack/*", "heads/a*", "heads/a*", "heads/x*", "heads/st*", "tags/v1*", "tags/v1*", "tags/rel/*", "other/*")
	g.sometimesRaced("%s %s fetch --prune --no-tags origin +refs/%s:refs/globbed/%[3]s %s",
		clone, g.oneOf(g.git(), g.plainGit()), glob, g.oneOf("", "", "main", g.branch()))
}

// release pushes an annotated tag.
func (g *generator) release(clone, rev string) {
	tag := pick(g, g.tagNames)
	g.do("%s git tag --force --message=tag-%d %s %s", clone, len(g.transcript), tag, rev)
	g.do("%s git push origin +refs/tags/%s", clone, tag)
}

// cloneThroughLink makes a clone that takes pack links. Trunk gets a link only once it has a large pack.
func (g *generator) cloneThroughLink() {
	clone := g.freshAuthor()
	if g.oneIn(2) && g.startFrom(clone, "origin/main") {
		g.do("%s write .gitattributes %d 1", clone, g.IntN(2))
		g.addFile(clone, g.largeBytes)
		g.do("%s git push origin HEAD:refs/heads/main", clone)
	}
	if g.oneIn(2) {
		g.release(clone, g.near(clone, "origin/main"))
	}
	reader := g.oneOf("full", "single")
	g.clone(reader, "-c fetch.uriProtocols=http "+map[string]string{"single": "--single-branch"}[reader])
}

// cloneWithReference makes a clone that borrows from another, and so says what it has as a fetch would.
//
// A clone of one branch gets the tags of whatever it is sent, and either server may send again what the lender has. So the
// lender first takes every tag, and the only new one is of a commit that it lacks.
func (g *generator) cloneWithReference() {
	clone, branch := g.freshAuthor(), g.branch()
	lender := g.oneOf("alice", "bob", "full", "mirror")
	if lender == clone || !g.exists(lender) || !g.do("%s git fetch --prune --force --tags", lender) || !g.startFrom(clone, "origin/"+branch) {
		return
	}
	g.changeFiles(clone)
	g.do("%s git push origin HEAD:refs/heads/%s", clone, branch)
	g.release(clone, "HEAD")
	g.sometimesRaced("once %s clone --reference=../%s --dissociate %s --branch=%s server: .",
		g.git(), lender, g.oneOf("", "--single-branch", "--single-branch", "--bare"), branch)
}
