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

func TestAStackOnAReplacedPartIsRefusedOnceTheNewVersionHasLanded(t *testing.T) {
	s, ann := newCheckedSite(t), writer("ann")
	base := s.git.Commit(files{"base": "x"}, s.first)
	buggy := s.git.Commit(files{"bug": "x"}, base)
	stacked, beside := s.git.Commit(files{"next": "x"}, buggy), s.git.Commit(files{"beside": "x"}, base)
	fixed := s.git.Commit(files{"test": "x"}, s.git.Commit(files{"fix": "x"}, base))
	s.must(s.queueAs(ann, s.git.Commit(files{"test": "x"}, buggy), "first").Err)
	s.must(s.queueAs(ann, fixed, "first").Err)
	s.landAllItCan()
	s.wantEnd(fixed, checks.Landed, "")
	for _, name := range []string{"second", ""} {
		wantRefusal(t, s.queueAs(ann, stacked, name), "has replaced or left out")
	}
	s.must(s.queueAs(ann, beside, "beside").Err)

	later := s.git.Commit(files{"later": "x"}, fixed) // It only uses the name again.
	s.must(s.queueAs(ann, s.git.Commit(files{"more": "x"}, later), "first").Err)
	s.must(s.queueAs(ann, s.git.Commit(files{"other": "x"}, later), "other").Err)

	s.must(s.queueAs(ann, buggy, "").Err) // So the refusal advises, to keep it.
	s.must(s.queueAs(ann, stacked, "second").Err)
}

func TestAChangeThatAnEarlierReleaseQueuedFirstGetsItsCommitsBack(t *testing.T) {
	s := newStrictSite(t)
	lower := s.git.Commit(files{"b": "b"}, s.first)
	anns, bobs := s.git.Commit(files{"c": "c"}, lower), s.git.Commit(files{"d": "d"}, lower)
	s.must(s.queueAs(writer("ann"), anns, "anns").Err)
	s.saveAsRelease5(anns, false)
	s.expireOutcomes() // That release writes no notes.
	s.must(s.queueAs(writer("bob"), bobs, "bobs").Err)
	s.approveAs("ann", lower, bobs)
	s.landAllItCan()
	s.wantEnd(bobs, checks.Waiting, "")
	if parts := s.change(anns).Parts; len(parts) > 0 {
		t.Errorf("her change is taken to be built on %v", parts)
	}
	s.approveAs("dev", lower)
	s.landAllItCan()
	s.wantEnd(bobs, checks.Landed, "")
}
