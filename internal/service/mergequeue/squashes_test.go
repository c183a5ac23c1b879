package mergequeue

import (
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
)

func TestAChangeBringsBackNoPartOfASquashThatWasForcedOff(t *testing.T) {
	s := newCheckedSite(t)
	secret := s.git.Commit(files{"secret": "x"}, s.first)
	onTop, apart := s.enqueue(s.git.Commit(files{"b": "b"}, secret), Rebase), s.propose(files{"d": "d"})
	squashed := s.enqueue(s.git.Commit(files{"c": "c"}, secret), Squash)
	s.report(s.change(squashed).Candidate.Commit, "ci", checks.Success)
	s.settle()
	s.wantEnd(squashed, checks.Landed, "")
	s.force(s.first)
	s.drain()
	s.wantEnd(onTop, checks.Dropped, checks.Conflict)
	s.wantEnd(apart, checks.Landed, "")
	s.want(2, files{"a": "a", "d": "d"})
}

func TestAChangeBringsBackNoForcedOffCommitInAnotherBranchsSquash(t *testing.T) {
	for _, squashedHereToo := range []bool{false, true} {
		s := newCheckedSite(t)
		secret, own := s.git.Commit(files{"secret": "x"}, s.first), s.git.Commit(files{"own": "x"}, s.first)
		upper := s.git.Commit(files{"b": "b"}, secret)
		s.Push("refs/heads/fix", upper, s.git.Pack(upper, s.first))
		s.Push("refs/heads/one", own, s.git.Pack(own, s.first))
		if squashedHereToo {
			s.enqueue(s.git.Commit(files{"c": "c"}, secret), Squash)
			s.test()
			s.settle()
		} else {
			s.force(secret)
		}
		squash, apart := s.copyTo("main", s.copyTo("one", upper, Squash), Rebase), s.propose(files{"d": "d"})
		s.Push("refs/heads/fix", object.ID{}, nil)
		s.Push("refs/heads/one", object.ID{}, nil)
		s.force(s.first)
		s.drain()
		s.wantEnd(squash, checks.Dropped, checks.Conflict)
		s.wantEnd(apart, checks.Landed, "")
		s.want(2, files{"a": "a", "d": "d"})
	}
}
