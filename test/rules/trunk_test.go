package rules

import (
	"fmt"
	"strings"
	"testing"
)

// New repositories get their first pushes, and renames of trunk, under a rule for main that one of two commits breaks.
func TestNoBranchBecomesTrunkAroundARule(t *testing.T) {
	g := newGame(t)
	tree := g.git.Run("write-tree")
	good := g.git.Run("commit-tree", "-m", "T-1", tree)
	bad := g.git.Run("commit-tree", "-p", good, "-m", "no ticket", tree)
	g.startFaults()
	for round := range stepsOr(8) {
		g.startRepo(round)
		var moves []string
		if g.IntN(2) == 0 {
			moves = append(moves, "before the rule: "+g.send("admin", bad+":refs/heads/feature"))
		}
		g.setRule(rule{kind: "message", refs: trunk})
		for range 4 {
			name, chosen := pick(g, []string{"feature", "master", "main", "main"}), ""
			switch tip := pick(g, []string{good, bad, bad}); g.IntN(4) {
			case 0:
				moves = append(moves, "rename to "+name+": "+g.coppice("admin", "repo", "rename-trunk", g.repo, name))
				if !strings.Contains(moves[len(moves)-1], "coppice:") {
					chosen = name
				}
			case 1:
				moves = append(moves, g.queue("admin", tip, name, nil))
			default:
				moves = append(moves, g.send("admin", tip+":refs/heads/"+name))
			}
			listed := g.list("--symref")
			head, _, _ := strings.Cut(strings.TrimPrefix(listed, "ref: refs/heads/"), "\t")
			isSettled := head == "master" || head == chosen
			if strings.Contains(listed, bad+"\t"+trunk) || isSettled && strings.Contains(listed, bad+"\tHEAD") {
				t.Fatalf("trunk has a commit that breaks its rule:\n%s\nafter\n%s", listed, strings.Join(moves, "\n"))
			}
		}
		if said := g.send("admin", good+":"+trunk); strings.Contains(g.list(), good+"\t"+trunk) {
			g.counts["taken"]++
		} else if g.faults == nil {
			t.Fatalf("main does not take a sound commit: %s\nafter\n%s", said, strings.Join(moves, "\n"))
		}
		g.counts["refused"] += len(refusal.FindAllString(strings.Join(moves, ""), -1))
	}
	g.wantBoth(2)
}

// startRepo moves the game to a new repository, which only the administrator's token opens.
func (g *game) startRepo(round int) {
	tries := 0
	g.insist(func() error { // One that fails may have made it.
		tries++
		g.repo = fmt.Sprint("round-", round, "-", tries)
		_, err := g.cluster.Coppice("repo", "create", g.repo)
		return err
	})
}

// list is "git ls-remote".
func (g *game) list(flags ...string) string {
	var out []byte
	g.insist(func() (err error) {
		out, err = g.git.Try(nil, append(append([]string{"ls-remote"}, flags...), g.url("admin"))...)
		return err
	})
	return string(out)
}
