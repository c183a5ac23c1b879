package mergequeue

import (
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/store/refstore"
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

func TestAStackThatWaitsFollowsTheCommitsThatAreSplitOffBeneathIt(t *testing.T) {
	for name, split := range map[string]func(s *checkedSite, stack, splitOff func()){
		"the stack waits": func(_ *checkedSite, stack, splitOff func()) { stack(); splitOff() },
		"the split comes before any write of the stack's": func(s *checkedSite, stack, splitOff func()) { s.between(stack, 1, splitOff) },
		"the split comes while the stack arrives":         func(s *checkedSite, stack, splitOff func()) { s.between(stack, 2, splitOff) },
	} {
		for _, stacksName := range []string{"beside", "feature"} {
			t.Run(name+", as "+stacksName, func(t *testing.T) {
				s, ann := newCheckedSite(t), writer("ann")
				buggy := s.git.Commit(files{"first": "bug"}, s.first)
				lower, stacked := s.git.Commit(files{"second": "1"}, buggy), s.git.Commit(files{"beside": "1"}, buggy)
				s.must(s.queueAs(ann, s.git.Commit(files{"third": "1"}, lower), "feature").Err)
				split(s, func() { s.must(s.queueAs(ann, stacked, stacksName).Err) }, func() { s.must(s.queueAs(ann, lower, "refactor").Err) })
				if stacksName != "feature" {
					s.must(s.queueAs(ann, s.git.Commit(files{"third": "2"}, s.first), "feature").Err)
					s.wantEnd(stacked, checks.Waiting, "") // It has no commit of that change any more.
				}
				s.expireOutcomes()
				fixed := s.git.Commit(files{"second": "1"}, s.git.Commit(files{"first": "fix"}, s.first))
				s.must(s.queueAs(ann, fixed, "refactor").Err)
				s.landAllItCan()
				s.wantEnd(stacked, checks.Dropped, checks.Replaced)
				s.wantEnd(fixed, checks.Landed, "")
			})
		}
	}
}

// between does some work, and other work just before one of the first's writes to the queue, counted from 1.
func (s *checkedSite) between(work func(), write int, other func()) {
	plain := s.lander
	s.lander = s.through(&meddled{s.Refs, func(txn refstore.Txn, apply func() (refstore.Version, error)) (refstore.Version, error) {
		if txn.Steps[0].Key.Kind == refstore.KindQueued {
			if write--; write == 0 {
				s.lander = plain
				other()
			}
		}
		return apply()
	}})
	work()
}

func TestItIsTooLateToReplaceAPartThatAStackHasLanded(t *testing.T) {
	s, ann := newStrictSite(t), writer("ann")
	buggy := s.git.Commit(files{"bug": "x"}, s.first)
	old, stacked := s.git.Commit(files{"test": "x"}, buggy), s.git.Commit(files{"next": "x"}, buggy)
	s.must(s.queueAs(ann, old, "first").Err)
	s.must(s.queueAs(ann, stacked, "second").Err)
	s.approveAs("dev", buggy, stacked)
	s.landAllItCan()
	s.wantEnd(stacked, checks.Landed, "")

	fixed := s.git.Commit(files{"test": "x"}, s.git.Commit(files{"fix": "x"}, s.first))
	wantRefusal(t, s.queueAs(ann, fixed, "first"), "too late to replace")
	s.wantEnd(old, checks.Waiting, "")
	for _, base := range []object.ID{buggy, stacked} {
		s.must(s.queueAs(ann, s.git.Commit(files{"test": "y"}, base), "first").Err)
	}
	s.wantEnd(old, checks.Dropped, checks.Replaced)
}
