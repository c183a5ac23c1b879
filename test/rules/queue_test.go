package rules

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// Stacks of changes land on branches that have since renamed their files, under a rule that may only log as yet. What has
// landed is then pushed elsewhere. Besides the judge's verdicts: under unchanged rules, whatever lands can be branched from.
func TestWhatTheQueueMakesIsJudgedAndCanBeBuiltOn(t *testing.T) {
	g := newGame(t)
	g.service = startService(t)
	g.startFaults()
	for round := range stepsOr(9) {
		r, style := rule{kind: []string{"service", "signed", "message"}[round%3], except: "bot"}, styles[round/3%3]
		ref, file := fmt.Sprint("refs/heads/release/", round+2), fmt.Sprint("src/moves-", round)
		if r.kind == "service" && g.IntN(2) == 0 {
			ref = trunk
		}
		isLax := r.kind != "service" && g.IntN(3) == 0
		for _, earlier := range g.rules {
			if !earlier.logOnly {
				earlier.logOnly = true
				g.setRule(earlier)
			}
		}
		g.setRule(r)
		base := g.commit(g.tips[trunk], true, func() { g.git.Write(file, []byte(strings.Repeat(g.line(), 20))) })
		renamed := g.commit(base, true, func() { g.git.Run("mv", file, pick(g, []string{"ci/", "ci/", "docs/"})) })
		g.play("rename", pushing(renamed), ref, "bot")
		if g.tips[ref] != renamed { // A fault has failed it.
			continue
		}

		if r.logOnly = isLax; isLax {
			g.setRule(r)
		}
		lower := g.commit(base, !isLax, func() { g.git.Write(file+"-beside", []byte(g.line())) })
		upper := g.commit(lower, true, func() { g.git.Write(file, append(g.git.Pipe(nil, "show", ":"+file), g.line()...)) })
		for _, tip := range []string{lower, upper}[g.IntN(2):] {
			g.play("queue", landing(tip, style), ref, "agent")
		}
		if r.logOnly = false; isLax {
			g.setRule(r)
		}
		if r.kind != "service" && g.play("branch", pushing(g.tips[ref]), ref+"-topic", "agent") == "refused" && !isLax {
			t.Fatalf("what landed by %v under %+v cannot be branched from:\n%s", style, r, g.graph(g.tips[ref]))
		}
	}
	g.wantBoth(2)
}

// startService runs one that refuses any change in ci/.
func startService(t *testing.T) (url string) {
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var question struct{ Paths []string }
		err := json.NewDecoder(r.Body).Decode(&question)
		if err != nil || slices.ContainsFunc(question.Paths, func(path string) bool { return strings.HasPrefix(path, "ci/") }) {
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	t.Cleanup(service.Close)
	return service.URL
}

// commit makes one with an edit. Unless it is sound, it has neither a ticket nor a signature.
func (g *game) commit(parent string, isSound bool, edit func()) string {
	g.git.Run("checkout", "--quiet", "--force", "--detach", parent)
	edit()
	g.git.Run("add", "--all")
	args := []string{"commit-tree", "-p", parent, "-m", "no ticket"}
	if isSound {
		args = []string{"commit-tree", "-p", parent, "-m", fmt.Sprint("T-", g.Uint64()), "-S" + filepath.Join(g.keys, "agent")}
	}
	return g.git.Run(append(args, g.git.Run("write-tree"))...)
}

func pushing(tip string) door {
	return func(g *game, ref, credential string) (update, string, string) {
		return update{ref: ref, old: g.tips[ref], new: tip}, credential, g.send(credential, tip+":"+ref)
	}
}

func landing(tip string, style []string) door {
	return func(g *game, ref, credential string) (update, string, string) {
		return update{ref: ref, old: g.tips[ref], new: tip, toMerge: true}, credential, g.queue(credential, tip, ref, style)
	}
}
