package mergequeue

import (
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

func (s *checkedSite) withdrawThrough(l *Lander, tip object.ID) (*checks.Change, error) {
	return l.Withdraw(s.t.Context(), s.Repo, "author", func() (*checks.Queue, *checks.Change, error) {
		q := &checks.Queue{DB: l.config.Store.RefDB, Repo: s.Repo.ID, Branch: pushtest.Trunk}
		c, err := q.Find(s.t.Context(), tip)
		return q, c, err
	})
}

func TestAChangeThatItsBranchHasIsNotWithdrawn(t *testing.T) {
	s := newCheckedSite(t)
	lower := s.propose(files{"b": "b"})
	s.force(s.git.Commit(files{"c": "c"}, lower))
	if c, err := s.withdrawThrough(s.lander, lower); err != nil || c.Stage != checks.Landed {
		t.Errorf("the change is %+v: %v", c, err)
	}
}

func TestAWithdrawalThatLosesAReplySparesALaterPush(t *testing.T) {
	s := newCheckedSite(t)
	tip := s.propose(files{"b": "b"})
	gateway := s.losingOneReply(s.isAt(tip, checks.Dropped), func() { s.enqueue(tip, Rebase) })
	if c, err := s.withdrawThrough(gateway, tip); err != nil || c.Reason != checks.Withdrawn {
		t.Errorf("the change is %+v: %v", c, err)
	}
	s.wantEnd(tip, checks.Waiting, "")
}

func TestADroppedChangeThatLandsBeneathAnotherIsSaidToHaveLanded(t *testing.T) {
	for _, style := range []Style{Rebase, Merge, Squash} {
		s := newCheckedSite(t)
		lower := s.propose(files{"b": "b"})
		upper := s.enqueue(s.git.Commit(files{"c": "c"}, lower), style)
		s.withdraw(lower)
		s.drain()
		s.wantEnd(upper, checks.Landed, "")
		want := lower
		if style == Squash {
			want = s.change(upper).Became
		}
		if c := s.change(lower); c.Stage != checks.Landed || c.Became != want || c.Reason != "" {
			t.Errorf("beneath style %d, the change is %s %q, as %v", style, c.Stage, c.Reason, c.Became)
		}
		q := checks.Queue{DB: s.Store.RefDB, Repo: s.Repo.ID, Branch: pushtest.Trunk}
		if ended, err := q.Outcomes(t.Context(), "", 10); err != nil || len(ended) != 2 {
			t.Errorf("two changes have %d outcomes: %v", len(ended), err)
		}
	}
}

func TestAChangeThatASquashCarriedWhileItWaitedIsNotDropped(t *testing.T) {
	s := newCheckedSite(t)
	lower := s.propose(files{"b": "b"})
	upper := s.enqueue(s.git.Commit(files{"c": "c"}, lower), Squash)
	s.report(s.change(upper).Candidate.Commit, "ci", checks.Success)
	s.settle()
	s.wantEnd(upper, checks.Landed, "")
	_, err := s.withdrawThrough(s.lander, lower)
	s.must(err)
	s.wantEnd(lower, checks.Landed, "")
}

func TestAChangeLandsInASquashOnlyIfThatKeepsItsEdit(t *testing.T) {
	for name, test := range map[string]struct {
		upper files
		keeps bool
	}{
		"added to":       {files{"b": "1\n2\n3\n"}, true},
		"reverted":       {files{"a": "a", "b": "", "c": "c"}, false},
		"first reverted": {files{"a": "a"}, false},
		"line deleted":   {files{"b": "1\n"}, false},
		"line replaced":  {files{"b": "1\n3\n"}, false},
		"one of each":    {files{"a": "a", "b": "1\n2\n3\n"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			for _, want := range []checks.Stage{checks.Waiting, checks.Dropped} {
				s := newCheckedSite(t)
				lower := s.enqueue(s.git.Commit(files{"b": "1\n2\n"}, s.git.Commit(files{"a": "edited"}, s.first)), Rebase)
				upper := s.enqueue(s.git.Commit(test.upper, lower), Squash)
				if want == checks.Dropped {
					s.withdraw(lower)
				}
				s.report(s.change(upper).Candidate.Commit, "ci", checks.Success)
				s.settle()
				s.wantEnd(upper, checks.Landed, "")
				if test.keeps {
					want = checks.Landed
				}
				if c := s.change(lower); c.Stage != want {
					t.Errorf("the change is %s, not %s", c.Stage, want)
				}
			}
		})
	}
}

func TestAWithdrawalNeedsNoPackOnceARoundHasSearchedTheBranch(t *testing.T) {
	for _, searched := range []bool{true, false} {
		s := newCheckedSite(t)
		tip := s.propose(files{"b": "b"})
		s.settle()
		s.force(s.git.Commit(files{"c": "c"}, s.first))
		if searched {
			s.settle()
		}
		s.must(s.Packs.Delete(t.Context(), s.Record(pushtest.Trunk).Locations()...))
		if c, err := s.withdrawThrough(s.through(s.Refs), tip); (err == nil) != searched || searched && c.Reason != checks.Withdrawn {
			t.Errorf("searched: %t; the change is %s: %v", searched, c.Stage, err)
		}
	}
}
