package land

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/push"
)

// edit returns a random change to some files. No two files are ever alike, so Git sees no renames.
func edit(random *rand.Rand, before files) files {
	change := files{}
	for range 1 + random.IntN(3) {
		path := []string{"a", "b", "d", "d/a", "d/b", "d/e", "d/e/a", "d.txt"}[random.IntN(8)]
		lines := strings.SplitAfter(before[path], "\n")
		switch {
		case before[path] == "":
			for other := range maps.Keys(before) { // make room for it
				if strings.HasPrefix(other, path+"/") || strings.HasPrefix(path, other+"/") {
					change[other] = ""
				}
			}
			lines = nil
			for range 30 {
				lines = append(lines, fmt.Sprintln(random.Uint64()))
			}
		case random.IntN(6) == 0:
			lines = nil
		default:
			at := random.IntN(len(lines) - 1)
			lines = slices.Replace(lines, at, at+random.IntN(2), fmt.Sprintln(random.Uint64()))
		}
		change[path] = strings.Join(lines, "")
		before = maps.Clone(before)
		maps.Copy(before, change)
	}
	return change
}

func TestRandomChangesLandAsGitWouldMergeThem(t *testing.T) {
	stock := gittest.New(t)
	clean, conflicted := 0, 0
	for seed := range uint64(250) {
		random := rand.New(rand.NewPCG(seed, 0))
		start := files{"keep": "so that no tree is empty"}
		for range 4 {
			maps.Copy(start, edit(random, start))
		}
		s := newSite(t, start)
		ours, theirs := s.git.Commit(edit(random, start), s.first), s.git.Commit(edit(random, start), s.first)
		stock.Pipe(s.git.PackOf(s.git.Reachable(ours, theirs)...), "index-pack", "--stdin")
		want, stockErr := stock.Try(nil, "merge-tree", "--write-tree", ours.String(), theirs.String())

		s.land(ours, Rebase)
		err := s.try(theirs, Style(seed%3)).Err
		if refusal, ok := errors.AsType[*push.Refusal](err); ok && refusal.Reason == push.Conflict && stockErr != nil {
			conflicted++
		} else if err == nil && stockErr == nil && s.log()[0].Tree.String() == string(bytes.TrimSpace(want)) {
			clean++
		} else {
			t.Errorf("seed %d: landing said %v, and Git said %v", seed, err, stockErr)
		}
	}
	if clean < 50 || conflicted < 50 {
		t.Errorf("%d clean merges and %d conflicts is too lopsided to prove much", clean, conflicted)
	}
}
