package mergequeue

import (
	"context"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push"
)

func TestABranchThatBackedOutItsCopyOfAFixTakesNoneOfItOffTrunk(t *testing.T) {
	for name, c := range map[string]struct{ onTrunk, onOther, want files }{
		"all of it":         {files{"n": "1"}, files{"x": "", "y": ""}, files{"m": "1", "n": "1", "own": "1", "x": "1", "y": "1"}},
		"a part":            {files{"n": "1"}, files{"x": ""}, files{"m": "1", "n": "1", "own": "1", "x": "1", "y": "1"}},
		"trunk edited it":   {files{"x": "2"}, files{"x": "", "y": ""}, files{"m": "1", "own": "1", "x": "2", "y": "1"}},
		"each undid a part": {files{"y": ""}, files{"x": ""}, files{"m": "1", "own": "1", "x": "1"}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, style := range []Style{Merge, Squash} {
				s := newSite(t, files{"m": "0"})
				fix, own := s.git.Commit(files{"x": "1", "y": "1"}, s.first), s.git.Commit(files{"own": "1"}, s.first)
				s.Push("refs/heads/one", own, s.git.Pack(own, s.first))
				s.land(s.git.Commit(files{"m": "1"}, s.first), Rebase)
				s.land(s.git.Commit(c.onTrunk, fix), Rebase)
				backedOut := s.git.Commit(c.onOther, fix)
				s.Push("refs/heads/fix", backedOut, s.git.Pack(backedOut, s.first))
				if s.copyTo("main", s.copyTo("one", backedOut, Rebase), style); s.log()[0].Tree != s.git.Tree(c.want) {
					t.Errorf("in style %d, trunk has the wrong files", style)
				}
			}
		})
	}
}

func TestABranchThatEditedItsCopyOfAFixConflictsAsInGit(t *testing.T) {
	for _, onTrunk := range []files{{"n": "1"}, {"y": ""}} {
		s := newSite(t, files{"m": "0"})
		fix, own := s.git.Commit(files{"x": "1\n2\n", "y": "1"}, s.first), s.git.Commit(files{"own": "1"}, s.first)
		s.Push("refs/heads/one", own, s.git.Pack(own, s.first))
		s.land(s.git.Commit(files{"m": "1"}, s.first), Rebase)
		s.land(s.git.Commit(onTrunk, fix), Rebase)
		edited := s.git.Commit(files{"x": "1\n"}, fix)
		s.Push("refs/heads/fix", edited, s.git.Pack(edited, s.first))
		req := s.Request("refs/for/main", object.ID{}, s.copyTo("one", edited, Rebase), nil)
		req.Nearby = func(context.Context) []string { return []string{"refs/heads/one"} }
		if err := s.lander.Land(t.Context(), req, Terms{Style: Merge}, func() {}).Err; push.ReasonOf(err) != push.Conflict {
			t.Errorf("after %v on trunk, the merge ended in %v", onTrunk, err)
		}
	}
}
