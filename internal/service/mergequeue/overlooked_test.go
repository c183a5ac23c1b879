package mergequeue

import (
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

var keepsB = files{"a": "a", "b": "b", "c": "c"}

// enqueueAsRelease4 queues a squash with some files on a change. Its candidate stands only for its last commit.
func (s *checkedSite) enqueueAsRelease4(all files, lower object.ID) (upper object.ID) {
	ctx, upper := s.t.Context(), s.enqueue(s.saying("upper", all, lower), Squash)
	t, e := &tending{Lander: s.lander, repo: s.Repo}, &entry{Change: s.change(upper)}
	c, err := t.load(ctx, e, e.Branch)
	s.must(err)
	c.checked = false
	b, result := t.mergeAlone(ctx, c, waitingAllowance)
	defer b.close()
	s.must(result.Err)
	e.assign(b.candidate(e.Branch), b, 0)
	s.must(t.publish(ctx, b, e.Branch, e.Candidate, nil))
	s.must(s.queue().Admit(ctx, e.Change))
	return upper
}

// landUnsavedAsRelease4 lands such a squash, and stops before its outcome is saved.
func (s *checkedSite) landUnsavedAsRelease4(all files, lower object.ID) *checks.Change {
	upper := s.enqueueAsRelease4(all, lower)
	s.landUnsettled(upper)
	landed := s.change(upper)
	landed.Stage, landed.Ended, landed.Compared = checks.Waiting, time.Time{}, false
	s.must(s.queue().Admit(s.t.Context(), landed))
	return s.change(upper)
}

// squashAsRelease3 also saves that outcome, without a look at the change beneath.
func (s *checkedSite) squashAsRelease3(all files, lower object.ID) (squash object.ID) {
	landed, q := s.landUnsavedAsRelease4(all, lower), s.queue()
	s.must(q.ReadHead(s.t.Context()))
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
			if c, err := s.withdrawThrough(s.lander, lower); err != nil || c.Stage != want || len(c.MayBeIn) > 0 {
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
	made := s.log()[0]
	s.git.Add(object.TypeCommit, []byte(made.headers+"\n\n"+made.message), s.git.Tree(keepsB), s.first)
	s.pass(s.enqueue(s.git.CommitTree(s.git.Tree(files{"a": "a", "c": "c"}), squash), Rebase))
	again := s.change(lower)
	again.Queued = time.Now() // An earlier release took it again.
	s.must(s.queue().Admit(t.Context(), again))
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
	if c := s.change(lower); c.Stage != checks.Dropped || !slices.Equal(c.MayBeIn, []object.ID{squash}) {
		t.Errorf("the change is %s: %s", c.Stage, c.Message)
	}
}

func TestAChangeIsFoundInAnOldSquashWhoseOutcomeWasNotSaved(t *testing.T) {
	s := newCheckedSite(t)
	lower := s.enqueue(s.saying("lower", files{"b": "b"}, s.first), Rebase)
	s.withdraw(lower)
	s.must(s.offer(s.lander, lower, Rebase).Err)
	s.landUnsavedAsRelease4(keepsB, lower)
	s.findOverlooked()
	s.settle()
	s.wantEnd(lower, checks.Landed, "")
}

func TestADroppedChangeThatCannotBeComparedWithAnOldSquashIsInDoubtUntilItCan(t *testing.T) {
	for want, all := range map[checks.Stage]files{checks.Landed: keepsB, checks.Dropped: {"a": "a", "c": "c"}} {
		s := newCheckedSite(t)
		lower := s.enqueue(s.saying("lower", files{"b": "b"}, s.first), Rebase)
		s.squashAsRelease3(all, lower)
		s.withdraw(lower)
		putBack := s.withhold(s.change(lower).Ref)
		if err := s.through(s.Refs).FindOverlooked(t.Context(), s.Repo, s.queue()); err == nil || len(s.change(lower).MayBeIn) != 1 {
			t.Errorf("without its pack, the search ended in %v and the change is %+v", err, s.change(lower))
		}
		putBack()
		s.findOverlooked()
		if c := s.change(lower); c.Stage != want || len(c.MayBeIn) > 0 {
			t.Errorf("the change should be %s, and is %+v", want, c)
		}
	}
}

func TestAnOldCandidateForASquashIsMadeAgainBeforeItLands(t *testing.T) {
	s := newCheckedSite(t)
	lower := s.enqueue(s.saying("lower", files{"b": "b"}, s.first), Rebase)
	s.withdraw(lower)
	old := s.change(s.enqueueAsRelease4(keepsB, lower))
	old.Compared = false
	s.must(s.queue().Admit(t.Context(), old))
	s.pass(old.Commit)
	s.wantEnd(lower, checks.Landed, "")
}

func TestAChangeThatLandedBeneathAnOldSquashDoesNotLandAgainAfterAWeek(t *testing.T) {
	for _, foundByOldRelease := range []bool{false, true} {
		s := newCheckedSite(t)
		lower := s.enqueue(s.saying("lower", files{"a": "a", "b": "b"}, s.first), Rebase)
		squash := s.squashAsRelease3(keepsB, lower)
		if foundByOldRelease {
			q := s.queue()
			c, err := q.Find(t.Context(), lower)
			s.must(err)
			c.Land(squash)
			s.must(q.Save(t.Context(), c))
		}
		s.findOverlooked()
		s.settle()
		s.pass(s.enqueue(s.git.Commit(files{"b": ""}, lower), Rebase))
		s.expireOutcomes()
		if again := s.offer(s.lander, lower, Rebase); again.Err != nil || again.Queued != "" || again.New != squash {
			t.Errorf("the repeat ended in %+v; trunk is at %s", again, s.Record(pushtest.Trunk).Tip)
		}
	}
}

func TestAChangeBeneathAnOldSquashDoesNotLandAgainThoughItsOutcomeExpiredBeforeTheUpgrade(t *testing.T) {
	s := newCheckedSite(t)
	lower := s.enqueue(s.saying("lower", files{"a": "a", "b": "b"}, s.first), Rebase)
	squash := s.squashAsRelease3(keepsB, lower)
	s.withdraw(lower)
	made := s.log()[0]
	s.git.Add(object.TypeCommit, []byte(made.headers+"\n\n"+made.message), s.git.Tree(keepsB), s.first)
	s.pass(s.enqueue(s.git.CommitTree(s.git.Tree(files{"a": "a", "c": "c"}), squash), Rebase))
	s.expireOutcomes()
	s.findOverlooked()
	for _, style := range []Style{Rebase, Merge, Squash} {
		for _, tip := range []object.ID{lower, s.git.CommitTree(s.git.Tree(files{"a": "a", "b": "b", "d": "d"}), lower)} {
			wantRefusal(t, s.offer(s.lander, tip, style), "as a part of the squash "+squash.String())
		}
	}
}

func TestWhatAnOldSquashUndidOrStillHasIsNoReasonToRefuse(t *testing.T) {
	for _, all := range []files{keepsB, {"a": "a", "c": "c"}} {
		s := newCheckedSite(t)
		lower := s.enqueue(s.saying("lower", files{"a": "a", "b": "b"}, s.first), Rebase)
		s.squashAsRelease3(all, lower)
		s.withdraw(lower)
		s.expireOutcomes()
		s.pass(s.enqueue(s.git.CommitTree(s.git.Tree(files{"a": "a", "b": "b", "d": "d"}), lower), Rebase))
		s.want(len(s.log()), files{"a": "a", "b": "b", "c": "c", "d": "d"})
	}
}

func TestAChangeIsKnownByItsMessageInASquashThatListsNoParts(t *testing.T) {
	s := newCheckedSite(t)
	lower, upper := s.saying("lower\n\nIts body.", files{"a": "a", "b": "b"}, s.first), s.git.Commit(files{"c": "c"}, s.first)
	tree := s.git.Tree(keepsB)
	data, err := s.Store.NewReader(s.Repo).SignLanded(s.log()[0].headersWith(tree, s.first), "lower\n\nIts body.\n\nupper\n", []object.ID{upper})
	s.must(err)
	reverted := s.git.CommitTree(s.git.Tree(files{"a": "a", "c": "c"}), s.git.Add(object.TypeCommit, data, tree, s.first))
	s.report(reverted, "ci", checks.Success)
	s.Push(pushtest.Trunk, reverted, s.git.Pack(reverted, s.first))
	wantRefusal(t, s.offer(s.lander, lower, Rebase), "as a part of the squash")
	s.enqueue(s.saying("lower\n\nIts body.", files{"a": "a", "e": "e"}, s.first), Rebase) // It only has that message.
}

func TestAChangeThatWaitsWhileAPartOfAnOldSquashIsRevertedDoesNotLandThatAgain(t *testing.T) {
	s := newCheckedSite(t)
	lower := s.enqueue(s.saying("lower", files{"a": "a", "b": "b"}, s.first), Rebase)
	squash := s.squashAsRelease3(keepsB, lower)
	s.withdraw(lower)
	s.expireOutcomes()
	made := s.log()[0]
	s.git.Add(object.TypeCommit, []byte(made.headers+"\n\n"+made.message), s.git.Tree(keepsB), s.first)
	waiting := s.enqueue(s.git.CommitTree(s.git.Tree(files{"a": "a", "b": "b", "d": "d"}), lower), Rebase)
	s.pass(s.enqueue(s.git.CommitTree(s.git.Tree(files{"a": "a", "c": "c"}), squash), Rebase))
	s.report(s.change(waiting).Candidate.Commit, "ci", checks.Success)
	s.settle()
	s.wantEnd(waiting, checks.Dropped, checks.Conflict)
}
