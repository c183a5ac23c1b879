package mergequeue

import (
	"fmt"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
)

func newReviewedSite(t *testing.T) *checkedSite {
	return newCheckedSite(t, cluster.Check{Name: "review", Approval: true})
}

func setBound(t *testing.T, bound *int, to int) {
	usual := *bound
	t.Cleanup(func() { *bound = usual })
	*bound = to
}

// toReview queues a change, and has it pass alone.
func (s *checkedSite) toReview(tip object.ID) object.ID {
	s.t.Helper()
	s.must(s.revise(tip).Err)
	s.test()
	s.settle()
	return tip
}

func (s *checkedSite) approve(tip object.ID) object.ID {
	s.report(tip, "review", checks.Success)
	return tip
}

// landBeside takes an approved change through its runs while others wait, and returns how many there were.
func (s *checkedSite) landBeside(tip object.ID) (runs int) {
	s.t.Helper()
	s.approve(tip)
	for more := 1; more > 0; runs += more {
		s.settle()
		more = s.test()
	}
	s.wantEnd(tip, checks.Landed, "")
	return runs
}

func TestChangesInReviewTakeNoPlaceInTheQueueAndNoFurtherRun(t *testing.T) {
	s := newReviewedSite(t)
	setBound(t, &crowdedChanges, checks.Parts) // One place in each part.
	var waiting []object.ID
	for i := range checks.Parts + 1 {
		waiting = append(waiting, s.toReview(s.git.Commit(files{fmt.Sprint("f", i): "x"}, s.first)))
	}
	if runs := s.landBeside(s.propose(files{"b": "b"})); runs != 1 {
		t.Errorf("one landing took %d runs", runs)
	}
	if runs := s.landBeside(waiting[0]); runs != 1 {
		t.Errorf("once it was approved, a change took %d runs on the new tip", runs)
	}
	s.wantWaiting(waiting[1:]...)
}

func TestWithNoRoomInReviewAQueueTakesWhatNeedsNone(t *testing.T) {
	s := newReviewedSite(t)
	s.toReview(s.version("I1", files{"bug": "x"}, s.first))
	setBound(t, &crowdedReviews, 0)
	lower := s.git.Commit(files{"b": "b"}, s.first)
	upper := s.approve(s.git.Commit(files{"c": "c"}, lower))
	wantRefusal(t, s.revise(upper), errReviewsFull.Message)
	s.approve(lower)
	s.landBeside(s.enqueue(upper, Rebase))
	s.wantWaiting(s.toReview(s.version("I1", files{"fix": "x"}, s.first)))
}

func TestAChangeThatRoundsLeaveOutIsJudgedBeforeItLands(t *testing.T) {
	s := newReviewedSite(t)
	sound, vetoed := s.toReview(s.git.Commit(files{"b": "b"}, s.first)), s.toReview(s.git.Commit(files{"c": "c"}, s.first))
	setBound(t, &reviewsPerRound, 0)
	s.approve(sound)
	s.report(s.approve(vetoed), "review", checks.Failure)
	s.landBeside(s.propose(files{"d": "d"}))
	s.wantWaiting(sound, vetoed)
	reviewsPerRound = 2
	if runs := s.drain(); runs != 1 {
		t.Errorf("it took %d more runs", runs)
	}
	s.wantEnd(vetoed, checks.Dropped, checks.Rejected)
	s.want(3, files{"a": "a", "b": "b", "d": "d"})
}

func TestNoChangeIsLeftOutOfTheRoundAfterAForcePush(t *testing.T) {
	s := newReviewedSite(t)
	secret := s.git.Commit(files{"secret": "x"}, s.first)
	onTop := s.toReview(s.git.Commit(files{"b": "b"}, secret))
	setBound(t, &reviewsPerRound, 0)
	s.landBeside(s.enqueue(secret, Rebase))
	rules := s.Repo.Rules
	s.Repo.Rules = []cluster.Rule{{Refs: rules[0].Refs, Checks: rules[0].Tests()}} // No push may move a branch that needs approvals.
	s.force(s.first)
	s.Repo.Rules = rules
	s.settle()
	s.wantEnd(onTop, checks.Dropped, checks.Conflict)
}

func TestEveryChangeInReviewIsJudgedInItsTurn(t *testing.T) {
	s := newReviewedSite(t)
	var waiting []object.ID
	for i := range 8 {
		waiting = append(waiting, s.toReview(s.git.Commit(files{fmt.Sprint("f", i): "x"}, s.first)))
	}
	setBound(t, &reviewsPerRound, 1)
	all, err := s.queue().Read(t.Context())
	s.must(err)
	rounds, judged := &tending{memory: &recollection{}}, map[object.ID]bool{}
	for range waiting {
		for _, c := range rounds.toJudge(all) {
			judged[c.Commit] = true
		}
	}
	if len(judged) != len(waiting) {
		t.Errorf("%d rounds have judged %d changes", len(waiting), len(judged))
	}
}

func TestAVetoOfRelease4IsLiftedByAnyHolderOfItsTrust(t *testing.T) {
	for subject, want := range map[string]checks.State{"": checks.Success, "bob": checks.Failure} {
		s, review := newReviewedSite(t), []cluster.Check{{Name: "review", Approval: true, Reporters: []cluster.Pattern{"eng"}}}
		for _, status := range []checks.Status{{State: checks.Failure, Subject: subject}, {State: checks.Success, Subject: "ann"}} {
			status.Commit, status.Name, status.Reporter = s.first, "review", "eng"
			_, err := checks.Report(t.Context(), s.Store.RefDB, s.Repo, status, nil)
			s.must(err)
		}
		if got, err := checks.VerdictOn(t.Context(), s.Store.RefDB, s.Repo.ID, s.first, review); got.State != want {
			t.Errorf("after a veto by %q, the verdict is %s: %v", subject, got.State, err)
		}
	}
}
