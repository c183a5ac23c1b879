package mergequeue

import (
	"fmt"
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

// saying returns a commit with some message.
func (s *checkedSite) saying(message string, edit files, parent object.ID) object.ID {
	made, err := object.ParseCommit(s.git.Object(s.git.Commit(edit, parent)).Data)
	s.must(err)
	tree := made.Tree
	text := fmt.Appendf(nil, "tree %s\nparent %s\nauthor a <a> 1 +0000\ncommitter c <c> 2 +0000\n\n%s\n", tree, parent, message)
	return s.git.Add(object.TypeCommit, text, tree, parent)
}

func TestAMessageThatAForcedOffSquashHasTooDropsNoChange(t *testing.T) {
	for _, file := range []string{"theirs", "mine"} {
		s := newCheckedSite(t)
		s.enqueue(s.git.Commit(files{"b": "b"}, s.saying("Fix lint", files{"theirs": "x"}, s.first)), Squash)
		s.test()
		mine := s.enqueue(s.saying("Fix lint", files{file: "2"}, s.git.Commit(files{file: "1"}, s.first)), Rebase)
		s.settle()
		s.force(s.first)
		s.drain()
		s.wantEnd(mine, checks.Landed, "")
	}
}

// A copy whose message has two paragraphs is just like a squash of release 065f5527.
func TestASquashThatListsNoPartsIsKnownByItsMessagesAndPaths(t *testing.T) {
	s := newCheckedSite(t)
	s.force(s.git.Commit(files{"b": "b"}, s.first))
	s.enqueue(s.saying("Fix lint\n\nMore", files{"secret": "x", "c": "c"}, s.first), Rebase)
	s.drain()
	part := s.enqueue(s.git.Commit(files{"d": "d"}, s.saying("Fix lint", files{"secret": "x"}, s.first)), Rebase)
	apart := s.enqueue(s.saying("Fix lint", files{"e": "2"}, s.git.Commit(files{"e": "1"}, s.first)), Rebase)
	s.force(s.first)
	s.drain()
	s.wantEnd(part, checks.Dropped, checks.Conflict)
	s.wantEnd(apart, checks.Landed, "")
}

func TestASquashOfOneThatListsNoPartsIsKnownByItsMessagesAndPathsToo(t *testing.T) {
	s := newCheckedSite(t)
	fix, own := s.saying("Fix lint\n\nMore", files{"secret": "x", "c": "c"}, s.first), s.git.Commit(files{"own": "x"}, s.first)
	s.Push("refs/heads/fix", fix, s.git.Pack(fix, s.first))
	s.Push("refs/heads/one", own, s.git.Pack(own, s.first))
	unlisted := s.copyTo("one", fix, Rebase)
	s.copyTo("main", unlisted, Squash)
	s.Push("refs/heads/fix", object.ID{}, nil)
	s.Push("refs/heads/one", object.ID{}, nil)
	s.drain()
	s.wantEnd(unlisted, checks.Landed, "")
	part := s.enqueue(s.git.Commit(files{"d": "d"}, s.saying("Fix lint", files{"secret": "x"}, s.first)), Rebase)
	s.force(s.first)
	s.drain()
	s.wantEnd(part, checks.Dropped, checks.Conflict)
}
