package mergequeue

import (
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/store/refstore"
)

var keepsB = files{"a": "a", "b": "b", "c": "c"}

// squashAsRelease3 lands a squash with some files on a waiting change, and saves its outcome without a look at that.
func (s *checkedSite) squashAsRelease3(all files, lower object.ID) (squash object.ID) {
	upper := s.enqueue(s.saying("upper", all, lower), Squash)
	s.landUnsettled(upper)
	q := s.queue()
	landed, err := q.Find(s.t.Context(), upper)
	s.must(err)
	s.must(q.Save(s.t.Context(), landed))
	return landed.Became
}

func (s *checkedSite) findOverlooked() {
	s.t.Helper()
	for range 2 {
		s.must(s.lander.FindOverlooked(s.t.Context(), s.Repo, s.queue()))
	}
}

func TestAChangeIsFoundInASquashThatWasSettledWithoutIt(t *testing.T) {
	for want, all := range map[checks.Stage]files{checks.Landed: keepsB, checks.Dropped: {"a": "a", "c": "c"}} {
		for _, droppedFirst := range []bool{false, true} {
			s := newCheckedSite(t)
			lower := s.enqueue(s.saying("lower\n\nIts body.", files{"b": "b"}, s.first), Rebase)
			s.squashAsRelease3(all, lower)
			if droppedFirst {
				s.withdraw(lower)
				s.settle() // Its ref goes.
			}
			s.findOverlooked()
			if c, err := s.withdrawThrough(s.lander, lower); err != nil || c.Stage != want || strings.Contains(c.Message, mayBeInSquash) {
				t.Errorf("dropped first: %v; the change is %s (%s), not %s: %v", droppedFirst, c.Stage, c.Message, want, err)
			}
		}
	}
}

func TestADroppedChangeHasLandedInAnOldSquashOnlyWithAllItsCommits(t *testing.T) {
	s := newCheckedSite(t)
	lower := s.enqueue(s.saying("lower", files{"b": "b"}, s.git.Commit(files{"a": "edited"}, s.first)), Rebase)
	s.squashAsRelease3(files{"a": "a", "b": "b"}, lower)
	s.withdraw(lower)
	s.settle()
	s.findOverlooked()
	s.wantEnd(lower, checks.Dropped, checks.Withdrawn)
}

func TestAChangeThatCameAfterAnOldSquashIsNotSoughtInIt(t *testing.T) {
	s := newCheckedSite(t)
	lower := s.enqueue(s.saying("lower", files{"b": "b"}, s.first), Rebase)
	squash := s.squashAsRelease3(keepsB, lower)
	s.withdraw(lower)
	made := s.log()[0]
	s.git.Add(object.TypeCommit, []byte(made.headers+"\n\n"+made.message), s.git.Tree(keepsB), s.first)
	s.pass(s.enqueue(s.git.CommitTree(s.git.Tree(files{"a": "a", "c": "c"}), squash), Rebase))
	s.enqueue(lower, Rebase)
	s.findOverlooked()
	s.settle()
	s.wantEnd(lower, checks.Waiting, "")
}

func TestADroppedChangeWhoseCommitsAreGoneNamesTheOldSquashThatMayHaveIt(t *testing.T) {
	s := newCheckedSite(t)
	lower := s.enqueue(s.saying("lower", files{"b": "b"}, s.first), Rebase)
	squash := s.squashAsRelease3(keepsB, lower)
	s.withdraw(lower)
	s.settle()
	for pin, err := range s.Store.RefDB.Pins(t.Context(), s.Repo.ID, s.change(lower).Ref) {
		s.must(err)
		_, err = s.Refs.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{{Key: pin.Key, Expect: pin.Version, Delete: true}}})
		s.must(err)
	}
	s.findOverlooked()
	if c := s.change(lower); c.Stage != checks.Dropped || c.Message != mayBeInSquash+squash.String() {
		t.Errorf("the change is %s: %s", c.Stage, c.Message)
	}
}
