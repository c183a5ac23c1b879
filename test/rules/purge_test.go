package rules

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
)

// A branch with a secret grows, is copied, and lands by any style on branches with and without checks. It is then purged, twice.
// Each ref that serves the secret must be named, unless the purge says that it is unsure, which the first has no cause to.
func TestEachRefThatServesAPurgedSecretIsNamed(t *testing.T) {
	g := newGame(t)
	const leak, develop, checked = "refs/heads/leak", "refs/heads/develop", "refs/heads/checked"
	first := g.tips[trunk]
	grow := func(parent string) string {
		return g.commit(parent, true, func() { g.git.Write("src/"+strings.Fields(g.line())[1], []byte(g.line())) })
	}
	push := func(refspecs ...string) {
		g.insist(func() error {
			_, err := g.git.Try(nil, append([]string{"push", g.url("admin")}, refspecs...)...)
			return err
		})
	}
	g.startFaults()
	for round := range stepsOr(4) {
		g.startRepo(round)
		moved := grow(first)
		push(moved+":"+trunk, moved+":"+develop, moved+":"+checked)
		g.admin("policy", "set", g.repo, checked, "--require-check", "tests")
		tip := g.commit(grow(first), true, func() { g.git.Write("secret", []byte(g.secret())) })
		push(tip + ":" + leak)
		var moves []string
		for range 3 {
			if g.IntN(3) == 0 {
				tip = g.commit(tip, true, func() { g.git.Write("large", g.noise(2<<20)) }) // So the next ref borrows it.
				push(tip + ":" + leak)
				moves = append(moves, g.send("admin", tip+":refs/heads/twin"))
				continue
			}
			moves = append(moves, g.queue("admin", pick(g, []string{tip, grow(tip)}), pick(g, []string{trunk, develop, checked}), pick(g, styles)))
			tip = grow(tip)
			push(tip + ":" + leak)
		}
		for try := range 2 {
			before := g.refsWithTheSecret()
			purged, ok := g.purge(leak)
			if ok && purged.Unsure != "" && try == 0 && g.faults == nil {
				t.Errorf("the first purge is unsure: %s", purged.Unsure)
			}
			for _, ref := range g.refsWithTheSecret() { // The queue may have made a ref since, from one that was named.
				if ok && purged.Unsure == "" && slices.Contains(before, ref) && !slices.Contains(purged.Holders, holder{ref}) {
					t.Fatalf("%s has the secret, and purge %d answered %+v, after\n%s", ref, try, purged, strings.Join(moves, "\n"))
				}
			}
			g.counts["named"] += len(purged.Holders)
		}
	}
	if t.Log(g.counts); g.counts["named"] == 0 {
		t.Error("the game tried too little")
	}
}

type holder struct{ Ref string }

type purgeAnswer struct {
	Holders []holder
	Unsure  string
}

// purge reports false if the command has failed, as a repeat does once workers have removed all that was hidden.
func (g *game) purge(ref string) (answer purgeAnswer, ok bool) {
	out, err := g.cluster.Coppice("ref", "purge", g.repo, ref, "--yes", "--json")
	if err != nil && g.faults == nil && !strings.Contains(out+err.Error(), "nothing to purge") {
		g.Fatal(err)
	}
	return answer, err == nil && json.Unmarshal([]byte(out), &answer) == nil
}

func (g *game) refsWithTheSecret() (refs []string) {
	g.insist(func() error {
		_, err := g.git.Try(nil, "fetch", "--quiet", "--prune", g.url("admin"), "+refs/*:refs/seen/*")
		return err
	})
	for ref := range strings.FieldsSeq(g.git.Run("for-each-ref", "--format=refs/%(refname:lstrip=2)", "refs/seen/")) {
		if g.git.Run("ls-tree", "refs/seen/"+strings.TrimPrefix(ref, "refs/"), "secret") != "" {
			refs = append(refs, ref)
		}
	}
	return refs
}

func (g *game) noise(bytes int) []byte {
	data := make([]byte, bytes)
	for i := range data {
		data[i] = byte(g.Uint32())
	}
	return data
}
