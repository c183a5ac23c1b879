package mergequeue

import (
	"testing"
	"time"

	"coppice.dev/coppice/internal/repo/checks"
)

func TestCommitsThatWereSplitOffStayWithTheirNewChangeWhenItIsAmended(t *testing.T) {
	for _, owner := range []string{"ann", "bob"} {
		s := newStrictSite(t)
		a := s.git.Commit(files{"first": "1"}, s.first)
		lower, amended := s.git.Commit(files{"second": "1"}, a), s.git.Commit(files{"second": "2"}, a)
		upper, alone := s.git.Commit(files{"third": "1"}, lower), s.git.Commit(files{"third": "2"}, s.first)
		s.must(s.queueAs(writer(owner), upper, "feature").Err)
		s.must(s.queueAs(writer("ann"), lower, "refactor").Err)
		s.must(s.queueAs(writer(owner), alone, "feature").Err)
		s.must(s.queueAs(writer("ann"), amended, "refactor").Err)
		again := s.git.Commit(files{"third": "3"}, s.first)
		s.must(s.queueAs(writer(owner), again, "feature").Err)
		s.wantWaiting(amended, again)
	}
}

func TestAPushThatWaitedUndoesNoWithdrawalThatCameMeanwhile(t *testing.T) {
	s := newCheckedSite(t)
	tip := s.propose(files{"b": "1"})
	s.withdraw(tip)
	late := s.request(tip)
	late.Recheck, late.Waited = s.Reach, func() time.Duration { return time.Hour }
	wantRefusal(t, s.lander.Land(t.Context(), late, Terms{}, func() {}), "while this push waited")
	s.wantEnd(tip, checks.Dropped, checks.Withdrawn)
	s.enqueue(tip, Rebase)
}
