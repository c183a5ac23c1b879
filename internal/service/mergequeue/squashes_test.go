package mergequeue

import (
	"testing"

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
