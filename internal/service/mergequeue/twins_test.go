package mergequeue

import "testing"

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
