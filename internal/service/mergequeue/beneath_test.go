package mergequeue

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
)

// pass lands one waiting change, and leaves the others waiting.
func (s *checkedSite) pass(tip object.ID) {
	s.t.Helper()
	for i := 0; i < 3 && s.change(tip).Stage == checks.Waiting; i++ {
		s.report(s.change(tip).Candidate.Commit, "ci", checks.Success)
		s.settle()
	}
	s.wantEnd(tip, checks.Landed, "")
}

func TestADeletionThatASquashRevertsHasNotLanded(t *testing.T) {
	for _, addition := range []string{"lands first", "lands with the squash", "lands in another squash"} {
		t.Run("the addition "+addition, func(t *testing.T) {
			s := newCheckedSite(t)
			lowest := s.propose(files{"secret": "secret", "b": "b"})
			deletion := s.enqueue(s.git.Commit(files{"secret": ""}, lowest), Rebase)
			s.withdraw(deletion)
			upper := s.enqueue(s.git.Commit(files{"secret": "secret", "c": "c"}, deletion), Squash)
			switch addition {
			case "lands first":
				s.pass(lowest)
			case "lands in another squash":
				s.pass(s.enqueue(s.git.Commit(files{"d": "d"}, lowest), Squash))
			}
			s.pass(upper)
			s.wantEnd(lowest, checks.Landed, "")
			s.wantEnd(deletion, checks.Dropped, checks.Withdrawn)
		})
	}
}

// Each change of a stack adds or deletes one of a few files. The lowest land while the squash of them all waits.
func TestRandomChangesLandBeneathASquashUnlessItUndoesThem(t *testing.T) {
	const height = 6
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s, random := newCheckedSite(t), rand.New(rand.NewPCG(seed, 0))
			tips, trees, toggled := []object.ID{s.first}, []files{{}}, []string{""}
			for i := range height {
				name, tree := fmt.Sprint("shared", random.IntN(4)), maps.Clone(trees[i])
				if tree[name] = name; trees[i][name] != "" {
					tree[name] = ""
				}
				own := fmt.Sprint("own", i)
				tips = append(tips, s.git.Commit(files{name: tree[name], own: own}, tips[i]))
				trees, toggled = append(trees, tree), append(toggled, name)
			}
			early, otherwise := random.IntN(height-1), map[int]checks.Stage{}
			for i := 1; i < height; i++ {
				s.enqueue(tips[i], []Style{Rebase, Merge, Squash}[random.IntN(3)])
				otherwise[i] = checks.Waiting
				if i != early && random.IntN(2) == 0 {
					s.withdraw(tips[i])
					otherwise[i] = checks.Dropped
				}
			}
			s.enqueue(tips[height], Squash)
			if early > 0 {
				s.pass(tips[early])
			}
			s.pass(tips[height])
			for i := early + 1; i < height; i++ {
				want := checks.Landed
				for _, name := range toggled[early+1 : i+1] {
					if trees[i][name] != trees[height][name] {
						want = otherwise[i]
					}
				}
				if c := s.change(tips[i]); c.Stage != want {
					t.Errorf("change %d of %q is %s, not %s, when %d landed early", i, toggled[1:], c.Stage, want, early)
				}
			}
		})
	}
}
