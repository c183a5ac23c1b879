package mergequeue

import (
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
)

func (s *checkedSite) hold(tip object.ID, waited time.Duration) {
	c := s.change(tip)
	c.Held, c.Queued = "no one vouches for it", c.Queued.Add(-waited)
	s.must(s.queue().Admit(s.t.Context(), c))
}

func TestAHeldChangeWaitsUntilItIsPushedAgainAndHoldsUpNoOther(t *testing.T) {
	for _, inBatch := range []bool{false, true} {
		s := newCheckedSite(t)
		held, other := s.propose(files{"b": "b"}), s.propose(files{"c": "c"})
		if inBatch {
			s.pass(s.propose(files{"d": "d"}))
			s.test()
			s.settle()
		}
		if s.change(held).InBatch() != inBatch {
			t.Fatalf("the change should be in a batch: %v", inBatch)
		}
		s.hold(held, 0)
		for s.settle(); s.test() > 0; {
			s.settle()
		}
		s.wantEnd(held, checks.Waiting, "")
		s.wantEnd(other, checks.Landed, "")
		s.enqueue(held, Rebase)
		s.drain()
		s.wantEnd(held, checks.Landed, "")
	}
}

func TestAHeldChangeThatTimesOutSaysWhy(t *testing.T) {
	s := newCheckedSite(t)
	tip := s.propose(files{"b": "b"})
	s.hold(tip, checks.Lifetime+time.Hour)
	s.settle()
	if c := s.change(tip); c.Reason != checks.TimedOut || !strings.Contains(c.Message, "no one vouches for it") {
		t.Errorf("the change is %s: %s", c.Stage, c.Message)
	}
}
