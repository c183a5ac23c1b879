package differential

import "fmt"

// playShallow keeps two shallow clones of a tangled history, and fetches into them with every kind of boundary.
func (g *generator) playShallow(moves int) {
	g.do("alice git clone server: .")
	g.changeFiles("alice")
	g.do("alice git push origin HEAD:refs/heads/main")
	g.do("bob git clone server: .")
	for range 6 {
		g.do("%s", g.preparePush(g.author()))
	}
	for range moves {
		if g.oneIn(4) {
			g.do("%s", g.preparePush(g.author()))
		} else {
			g.moveBoundary(g.oneOf("shallow", "deepened"))
		}
	}
	g.finish()
}

func (g *generator) moveBoundary(clone string) {
	depth, branch := 1+g.IntN(3), g.branch()
	if !g.isShallow(clone) && g.oneIn(2) || !g.exists(clone) {
		g.clone(clone, fmt.Sprint("--depth=", depth, g.oneOf("", " --no-single-branch")))
		return
	}
	option := g.oneOf("--deepen=", "--deepen=", "--depth=") + fmt.Sprint(depth)
	if g.oneIn(5) {
		option = g.oneOf("--unshallow", "--shallow-exclude="+g.branch(), "--shallow-since=date:"+g.near(clone, "HEAD"))
	}
	what := g.oneOf("", "", branch, fmt.Sprintf("+%s:refs/remotes/origin/%[1]s", branch),
		"id:"+g.near(stockRepo, "refs/heads/"+branch)+":refs/remotes/origin/pinned")
	g.sometimesRaced("%s %s fetch --force %s origin %s", clone, g.git(), option, what)
}
