package mergequeue

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestAChangeHasLandedOnceItsBranchHasIt(t *testing.T) {
	for name, bring := range map[string]func(s *checkedSite, upper object.ID){
		"under another change": func(s *checkedSite, upper object.ID) { s.report(s.enqueue(upper, Rebase), "ci", checks.Success) },
		"as a copy": func(s *checkedSite, upper object.ID) {
			s.force(s.git.Commit(files{"other": "x"}, s.first))
			s.report(s.change(s.enqueue(upper, Rebase)).Candidate.Commit, "ci", checks.Success)
		},
		"by a plain push": (*checkedSite).force,
	} {
		t.Run(name, func(t *testing.T) {
			s := newCheckedSite(t)
			lower := s.propose(files{"b": "b"})
			bring(s, s.git.Commit(files{"c": "c"}, lower))
			s.settle()
			if s.wantEnd(lower, checks.Landed, ""); s.change(lower).Became != s.log()[1].id {
				t.Errorf("it is said to have become %v", s.change(lower).Became)
			}
		})
	}
}

func TestAChangeThatAPlainPushBringsJustBeforeItsDropIsNotDropped(t *testing.T) {
	s := newCheckedSite(t)
	lower := s.propose(files{"broken": "x"})
	s.settle()
	s.test()
	paused := s.through(meddled{s.Refs, func(_ refstore.Txn, apply func() (refstore.Version, error)) (refstore.Version, error) {
		if s.Record(pushtest.Trunk).Tip == s.first {
			s.force(s.git.Commit(files{"c": "c"}, lower))
		}
		return apply()
	}})
	paused.tend(t.Context(), s.Repo.ID, pushtest.Trunk)
	s.drain()
	s.wantEnd(lower, checks.Landed, "")
}

func TestAChangeThatAddsNothingHasOneOutcome(t *testing.T) {
	s := newCheckedSite(t)
	dropped := s.propose(files{"b": "b"})
	s.withdraw(dropped)
	s.force(s.git.Commit(files{"b": "b", "c": "c"}, s.first))
	fresh, as := s.git.Commit(files{"c": "c"}, s.first), s.Record(pushtest.Trunk).Tip
	for i := range 2 {
		for _, tip := range []object.ID{dropped, fresh} {
			s.must(s.offer(s.lander, tip, Rebase).Err)
			if c := s.change(tip); c == nil || c.Stage != checks.Landed || c.Became != as {
				t.Errorf("after push %d, the change is %+v", i+1, c)
			}
		}
		s.force(s.git.Commit(files{"d": fmt.Sprint(i)}, s.Record(pushtest.Trunk).Tip))
	}
	if outcomes, err := s.queue().Outcomes(t.Context(), "", 10); err != nil || len(outcomes) != 3 {
		t.Errorf("a withdrawal and two landings have %d outcomes: %v", len(outcomes), err)
	}
}

func TestTheChangesOfADeletedBranchAreDropped(t *testing.T) {
	const release = "refs/heads/release"
	s := newCheckedSite(t)
	s.Push(release, s.first, nil)
	s.Repo.Rules[0].Refs = release
	tips := []object.ID{s.git.Commit(files{"b": "b"}, s.first), s.git.Commit(files{"c": "c"}, s.first)}
	for _, tip := range tips {
		req := s.request(tip)
		req.Recheck, req.Commands[0].Ref = s.Reach, "refs/for/release"
		s.must(s.lander.Land(t.Context(), req, Terms{}, func() {}).Err)
	}
	s.report(tips[0], "ci", checks.Success)
	s.Push(release, object.ID{}, nil)
	for range 2 {
		s.lander.tend(t.Context(), s.Repo.ID, release)
	}
	q := checks.Queue{DB: s.Store.RefDB, Repo: s.Repo.ID, Branch: release}
	for _, tip := range tips {
		if c, err := q.Find(t.Context(), tip); err != nil || c.Reason != checks.Refused {
			t.Errorf("the change is %+v: %v", c, err)
		}
	}
}

// losingOneReply returns a node that does not hear of the first swap after which something is true. It is held up there.
func (s *checkedSite) losingOneReply(once func() bool, meanwhile func()) *Lander {
	lost := false
	return s.through(meddled{s.Refs, func(_ refstore.Txn, apply func() (refstore.Version, error)) (refstore.Version, error) {
		version, err := apply()
		if lost || !once() {
			return version, err
		}
		lost = true
		meanwhile()
		return 0, refstore.ErrUnknown
	}})
}

func (s *checkedSite) isAt(tip object.ID, stage checks.Stage) func() bool {
	return func() bool { c := s.change(tip); return c != nil && c.Stage == stage }
}

func TestAPushThatLosesAReplyDoesNotUndoAWithdrawal(t *testing.T) {
	s := newCheckedSite(t)
	tip := s.git.Commit(files{"b": "b"}, s.first)
	for range 2 { // The second push meets the outcome of the first.
		gateway := s.losingOneReply(s.isAt(tip, checks.Waiting), func() { s.withdraw(tip) })
		if result := s.offer(gateway, tip, Rebase); result.Err != nil || result.Queued != s.change(tip).Ref {
			t.Errorf("the push ends in %+v", result)
		}
		s.wantEnd(tip, checks.Dropped, checks.Withdrawn)
	}
}

// outage is a ref store in which the shard of some keys is down.
type outage struct {
	refstore.Store
	isDown func(refstore.Key) bool
}

func (o outage) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	results := o.Store.Read(ctx, queries...)
	for i, q := range queries {
		if o.isDown(q.Key) {
			results[i] = refstore.Result{Err: refstore.ErrUnavailable}
		}
	}
	return results
}

func (o outage) List(ctx context.Context, r refstore.Range) iter.Seq2[refstore.Entry, error] {
	return func(yield func(refstore.Entry, error) bool) {
		for e, err := range o.Store.List(ctx, r) {
			if !o.isDown(e.Key) && !yield(e, err) {
				return
			}
		}
		if _, confined := r.Slot(); r.Partial {
			yield(refstore.Entry{}, refstore.ErrPartial)
		} else if !confined {
			yield(refstore.Entry{}, refstore.ErrUnavailable)
		}
	}
}

func TestAShardThatIsDownHoldsUpOnlyItsOwnChangesAndDropsNone(t *testing.T) {
	for name, keyOf := range map[string]func(*checks.Change) string{
		"its check":     func(c *checks.Change) string { return c.Commit.String() + "\x00ci" },
		"its approval":  func(c *checks.Change) string { return c.Commit.String() + "\x00review" },
		"its candidate": func(c *checks.Change) string { return c.Candidate.Ref },
		"its ref":       func(c *checks.Change) string { return c.Ref },
	} {
		t.Run(name, func(t *testing.T) {
			s := newCheckedSite(t, cluster.Check{Name: "review", Approval: true})
			unlucky, others := s.propose(files{"b": "b"}), []object.ID{s.propose(files{"c": "c"}), s.propose(files{"d": "d"})}
			ahead := s.propose(files{"e": "e"})
			s.report(ahead, "review", checks.Success)
			s.test()
			s.settle()
			for _, tip := range append(others, unlucky) {
				s.report(tip, "review", checks.Success)
			}
			down := keyOf(s.change(unlucky))
			worker := s.through(outage{s.Refs, func(key refstore.Key) bool { return key.Name == down }})
			for range 5 {
				s.test()
				worker.tend(t.Context(), s.Repo.ID, pushtest.Trunk)
			}
			for _, tip := range others {
				s.wantEnd(tip, checks.Landed, "")
			}
			if name != "its ref" { // Its candidate has the same commit.
				s.wantEnd(unlucky, checks.Waiting, "")
			}
			s.drain()
			s.wantEnd(unlucky, checks.Landed, "")
		})
	}
}

func TestAQueueStaysOpenUntilAllItsRefsHaveBeenListed(t *testing.T) {
	s := newCheckedSite(t)
	s.withdraw(s.propose(files{"b": "b"}))
	worker := s.through(outage{s.Refs, func(key refstore.Key) bool { return cluster.MadeByQueue(key.Name) }})
	if _, err := worker.tend(t.Context(), s.Repo.ID, pushtest.Trunk); errors.Is(err, errClosed) {
		t.Error("the queue has closed, and left its refs")
	}
}

func TestManyLongReasonsHoldUpNoOtherChange(t *testing.T) {
	s, first := newCheckedSite(t), files{}
	for i := range 30 {
		rival := files{}
		for k := range 8 {
			rival[fmt.Sprint(k, strings.Repeat("&", 250))], first[fmt.Sprint(k, strings.Repeat("&", 250))] = fmt.Sprint(i), "first"
		}
		req := s.request(s.git.Commit(rival, s.first))
		req.Recheck, req.Options = s.Reach, "ci.note="+strings.Repeat("&", 1000)
		s.must(s.lander.Land(t.Context(), req, Terms{}, func() {}).Err)
	}
	sound := s.propose(files{"b": "b"})
	s.force(s.git.Commit(first, s.first))
	s.drain()
	s.wantEnd(sound, checks.Landed, "")
}

func TestACheckHasItsWholeTimeWheneverItIsAskedForAgain(t *testing.T) {
	for name, c := range map[string]struct {
		passes bool
		ask    func(s *checkedSite, tip object.ID)
	}{
		"a second run":     {true, func(s *checkedSite, tip object.ID) { s.report(tip, "ci", checks.Pending) }},
		"another check":    {true, func(s *checkedSite, _ object.ID) { s.Repo.Rules[0].Checks[1].Name = "lint" }},
		"another reporter": {false, func(s *checkedSite, _ object.ID) { s.Repo.Rules[0].Checks[1].Reporters = []cluster.Pattern{"x"} }},
		"a restore":        {false, func(s *checkedSite, _ object.ID) { s.Repo.Revealed = clock.Now() }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCheckedSite(t, cluster.Check{Name: "review", Approval: true})
			tip := s.propose(files{"b": "b"})
			if c.passes {
				s.test()
			}
			s.settle()
			at := func(d time.Duration, do func()) { clock.Suppose(d, d, func() { do(); s.settle() }) }
			s.tendThrough(0, 50*time.Minute)
			at(3*time.Hour, func() { c.ask(s, tip) })
			s.tendThrough(3*time.Hour, 3*time.Hour+50*time.Minute)
			at(3*time.Hour+50*time.Minute, func() {
				for range 20 { // These neither put off the time-out, nor bring it on by pushing out the first.
					s.report(tip, "ci", checks.Pending)
				}
			})
			s.wantEnd(tip, checks.Waiting, "")
			s.tendThrough(3*time.Hour+55*time.Minute, 4*time.Hour+10*time.Minute)
			s.wantEnd(tip, checks.Dropped, checks.TimedOut)
		})
	}
}

func TestNoOutageTimesACheckOut(t *testing.T) {
	for name, wake := range map[string]func(*checkedSite){
		"a pause":   func(*checkedSite) {},
		"a restart": func(s *checkedSite) { s.lander = s.through(s.Refs) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newCheckedSite(t)
			tip := s.propose(files{"b": "b"})
			s.settle()
			wake(s)
			s.tendThrough(5*time.Hour, 5*time.Hour+50*time.Minute)
			s.wantEnd(tip, checks.Waiting, "")
			s.tendThrough(5*time.Hour+55*time.Minute, 6*time.Hour+10*time.Minute)
			s.wantEnd(tip, checks.Dropped, checks.TimedOut)
		})
	}
}

func TestAPlainPushDoesNotLandOnAPassThatWasTakenBack(t *testing.T) {
	for _, state := range []checks.State{checks.Failure, checks.Success} {
		s := newCheckedSite(t)
		tip, isReported := s.git.Commit(files{"b": "b"}, s.first), false
		s.report(tip, "ci", checks.Success)
		paused := s.Gateway(meddled{s.Refs, func(txn refstore.Txn, apply func() (refstore.Version, error)) (refstore.Version, error) {
			if txn.Steps[0].Key.Kind == refstore.KindRef && !isReported {
				isReported = true
				s.report(tip, "ci", state)
				if state == checks.Success {
					s.settle() // It closes the queue, which only costs the push another try.
				}
			}
			return apply()
		}}, s.Packs)
		req := s.Request(pushtest.Trunk, s.first, tip, s.git.Pack(tip, s.first))
		req.Recheck = s.Reach
		err := paused.Pusher.Push(t.Context(), req)[0].Err
		if moved := s.Record(pushtest.Trunk).Tip == tip; moved != (state == checks.Success) || moved != (err == nil) {
			t.Errorf("after a %s, trunk has moved: %t, with %v", state, moved, err)
		}
	}
}

func TestAChangeFromAnOldBackupStillWaits(t *testing.T) {
	s := newCheckedSite(t)
	tip := s.propose(files{"b": "b"})
	clock.Suppose(2*checks.Lifetime, 2*checks.Lifetime, func() {
		s.Repo.Revealed = clock.Now()
		s.settle()
	})
	s.wantEnd(tip, checks.Waiting, "")
}

func TestACandidateWhosePackIsLostIsMadeAgain(t *testing.T) {
	s := newCheckedSite(t)
	tip := s.enqueue(s.git.Commit(files{"b": "b"}, s.first), Merge)
	lost := s.Record(s.change(tip).Candidate.Ref)
	s.must(s.Packs.Delete(t.Context(), lost.Locations()...))
	s.must(s.Store.RefDB.MarkLost(t.Context(), lost.Line.Name, lost.Line.Packs[0]))
	if s.settle(); s.Record(lost.Ref()).Exists() {
		t.Fatal("the candidate stays")
	}
	s.drain()
	s.wantEnd(tip, checks.Landed, "")
}

// A backup reads a queue before the refs, so it may have a change as waiting that has since ended.
func TestARestoredChangeThatHasNoRefsEndsAsItsBranchSays(t *testing.T) {
	s := newCheckedSite(t)
	landed := s.enqueue(s.git.Commit(files{"b": "b"}, s.first), Squash)
	made := s.change(landed).Candidate
	s.test()
	s.must(s.Pusher.Push(t.Context(), queueRequest(s.Repo, protocol.Update{Ref: pushtest.Trunk, Old: s.first, New: made.Commit}, made.Ref))[0].Err)
	other := s.enqueue(s.git.Commit(files{"c": "c"}, s.first), Squash)
	for _, tip := range append(s.refs(cluster.CandidatePrefix), s.refs(cluster.EnqueuedPrefix)...) {
		r := s.Record(tip.Ref)
		_, err := s.Refs.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{{Key: r.Key, Expect: r.Version, Delete: true}}})
		s.must(err)
	}
	s.drain()
	s.wantEnd(landed, checks.Landed, "")
	s.wantEnd(other, checks.Dropped, checks.Refused)
}

func TestAChangeThatWaitsForAPersonIsNotTestedAgainMeanwhile(t *testing.T) {
	s := newCheckedSite(t, cluster.Check{Name: "review", Approval: true})
	waiting := s.propose(files{"b": "b"})
	candidate := s.change(waiting).Candidate.Ref
	for i := range 5 {
		other := s.propose(files{fmt.Sprint("f", i): "x"})
		s.report(other, "review", checks.Success)
		s.test()
		s.pass(other)
	}
	if c := s.change(waiting); c.Stage != checks.Waiting || c.Candidate.Ref != candidate {
		t.Errorf("the change is %s, with the candidate %+v", c.Stage, c.Candidate)
	}
}
