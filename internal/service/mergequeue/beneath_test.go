package mergequeue

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

// pass lands one waiting change, and leaves the others waiting.
func (s *checkedSite) pass(tip object.ID) {
	s.t.Helper()
	for i := 0; i < 3 && s.change(tip).Stage == checks.Waiting; i++ {
		s.report(s.change(tip).Candidate.Commit, "ci", checks.Success)
		s.settle()
	}
	s.wantEnd(tip, checks.Landed, "")
}

func TestADeletionThatASquashRevertsHasNotLanded(t *testing.T) {
	for _, addition := range []string{"lands first", "lands with the squash", "lands in another squash"} {
		t.Run("the addition "+addition, func(t *testing.T) {
			s := newCheckedSite(t)
			lowest := s.propose(files{"secret": "secret", "b": "b"})
			deletion := s.enqueue(s.git.Commit(files{"secret": ""}, lowest), Rebase)
			s.withdraw(deletion)
			upper := s.enqueue(s.git.Commit(files{"secret": "secret", "c": "c"}, deletion), Squash)
			switch addition {
			case "lands first":
				s.pass(lowest)
			case "lands in another squash":
				s.pass(s.enqueue(s.git.Commit(files{"d": "d"}, lowest), Squash))
			}
			s.pass(upper)
			s.wantEnd(lowest, checks.Landed, "")
			s.wantEnd(deletion, checks.Dropped, checks.Withdrawn)
		})
	}
}

// Each change of a stack adds or deletes one of a few files. The lowest land while the squash of them all waits.
func TestRandomChangesLandBeneathASquashUnlessItUndoesThem(t *testing.T) {
	const height = 6
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s, random := newCheckedSite(t), rand.New(rand.NewPCG(seed, 0))
			tips, trees, toggled := []object.ID{s.first}, []files{{}}, []string{""}
			for i := range height {
				name, tree := fmt.Sprint("shared", random.IntN(4)), maps.Clone(trees[i])
				if tree[name] = name; trees[i][name] != "" {
					tree[name] = ""
				}
				own := fmt.Sprint("own", i)
				tips = append(tips, s.git.Commit(files{name: tree[name], own: own}, tips[i]))
				trees, toggled = append(trees, tree), append(toggled, name)
			}
			early, otherwise := random.IntN(height-1), map[int]checks.Stage{}
			for i := 1; i < height; i++ {
				s.enqueue(tips[i], []Style{Rebase, Merge, Squash}[random.IntN(3)])
				otherwise[i] = checks.Waiting
				if i != early && random.IntN(2) == 0 {
					s.withdraw(tips[i])
					otherwise[i] = checks.Dropped
				}
			}
			s.enqueue(tips[height], Squash)
			if early > 0 {
				s.pass(tips[early])
			}
			s.pass(tips[height])
			for i := early + 1; i < height; i++ {
				want := checks.Landed
				for _, name := range toggled[early+1 : i+1] {
					if trees[i][name] != trees[height][name] {
						want = otherwise[i]
					}
				}
				if c := s.change(tips[i]); c.Stage != want {
					t.Errorf("change %d of %q is %s, not %s, when %d landed early", i, toggled[1:], c.Stage, want, early)
				}
			}
		})
	}
}

func TestAChangeThatLandedBeneathASquashLandsAgainOnlyIfThatIsForcedOff(t *testing.T) {
	s := newCheckedSite(t)
	lower := s.propose(files{"bad": "x"})
	s.pass(s.enqueue(s.git.Commit(files{"c": "c"}, lower), Squash))
	squash := s.change(lower).Became
	s.pass(s.enqueue(s.git.Commit(files{"bad": ""}, lower), Rebase))
	if again := s.offer(s.lander, lower, Rebase); again.Err != nil || again.Queued != "" || again.New != squash {
		t.Errorf("the repeat ended in %+v", again)
	}
	s.drain()
	s.want(3, files{"a": "a", "c": "c"})
	s.force(s.first)
	s.enqueue(lower, Rebase)
	s.drain()
	s.want(2, files{"a": "a", "bad": "x"})
}

// landUnsettled moves the branch to a change's candidate, and stops before the round that would save the outcome.
func (s *checkedSite) landUnsettled(tip object.ID) {
	s.t.Helper()
	s.report(s.change(tip).Candidate.Commit, "ci", checks.Success)
	for i := 0; i < 5 && s.change(tip).Stage == checks.Waiting; i++ {
		s.must((&tending{Lander: s.lander, memory: &recollection{}, queue: *s.queue(), listed: map[string]object.ID{}}).round(s.t.Context(), true))
	}
	s.wantEnd(tip, checks.Landed, "")
}

// squashEdits has a last commit for a squash that keeps the file "b", and for one that does not. Each is keyed by how the change
// which added that file ends, if it is then withdrawn.
var squashEdits = map[checks.Stage]files{checks.Landed: {"c": "c"}, checks.Dropped: {"b": "", "c": "c"}}

func TestAChangeThatASquashHasJustCarriedIsNotWithdrawn(t *testing.T) {
	for want, edit := range squashEdits {
		s := newCheckedSite(t)
		lower := s.propose(files{"b": "b"})
		s.landUnsettled(s.enqueue(s.git.Commit(edit, lower), Squash))
		if c, err := s.withdrawThrough(s.lander, lower); err != nil || c.Stage != want {
			t.Errorf("the change is %s, not %s: %v", c.Stage, want, err)
		}
	}
}

// withhold takes away the latest pack of a ref, and returns a function that puts it back.
func (s *checkedSite) withhold(ref string) (putBack func()) {
	packs := s.Record(ref).Line.Packs
	withheld := packs[len(packs)-1]
	blocks, err := s.Packs.ReadBlocks(s.t.Context(), withheld.Location, 0, 1)
	s.must(err)
	s.must(s.Packs.Delete(s.t.Context(), withheld.Location))
	return func() {
		back := s.Packs.Create(s.t.Context(), withheld.Name)
		_, err = back.Write(blocks[0])
		s.must(err)
		_, err = back.Commit()
		s.must(err)
	}
}

func TestAPackThatCannotBeReadDecidesNoChangeBeneathASquash(t *testing.T) {
	for want, edit := range squashEdits {
		for _, roundFirst := range []bool{true, false} {
			s := newCheckedSite(t)
			lower := s.propose(files{"b": "b"})
			upper := s.enqueue(s.git.Commit(edit, lower), Squash)
			s.landUnsettled(upper)
			putBack := s.withhold(pushtest.Trunk)
			if _, err := s.through(s.Refs).tend(t.Context(), s.Repo.ID, pushtest.Trunk); err == nil || s.change(upper).Unsettled() {
				t.Fatalf("the round ended in %v, and must save the squash all the same", err)
			}
			if c, err := s.withdrawThrough(s.through(s.Refs), lower); err == nil {
				t.Errorf("without the pack, the change is %s", c.Stage)
			}
			putBack()
			s.lander = s.through(s.Refs)
			if roundFirst {
				s.settle()
			}
			if c, err := s.withdrawThrough(s.lander, lower); err != nil || c.Stage != want {
				t.Errorf("the change is %s, not %s: %v", c.Stage, want, err)
			}
		}
	}
}

func TestAChangeBeneathASquashThatCannotBeReadIsNotDroppedInThatRound(t *testing.T) {
	s := newCheckedSite(t)
	lower := s.propose(files{"b": "b"})
	upper := s.enqueue(s.git.Commit(files{"c": "c"}, lower), Squash)
	s.landUnsettled(upper)
	s.withhold(s.change(upper).Ref)
	s.lander, s.revoked = s.through(s.Refs), true
	_, _ = s.lander.tend(t.Context(), s.Repo.ID, pushtest.Trunk) // It says that it could not compare them.
	s.settle()
	s.wantEnd(lower, checks.Landed, "")
}

func TestAChangeThatAddedNothingLandsWhenItIsPushedAgainAndAddsSomething(t *testing.T) {
	s := newCheckedSite(t)
	lower := s.propose(files{"b": "b"})
	revert := s.git.Commit(files{"b": ""}, lower)
	s.must(s.offer(s.lander, revert, Squash).Err)
	s.pass(lower)
	s.pass(s.enqueue(revert, Squash))
	s.want(3, files{"a": "a"})
}

func TestARevertHasNotLandedBeneathASquashThatLeftItsTargetOnTheBranch(t *testing.T) {
	s := newCheckedSite(t)
	s.force(s.git.Commit(files{"debug": "x", "b": "b"}, s.first))
	revert := s.enqueue(s.git.Commit(files{"debug": ""}, s.git.Commit(files{"debug": "x"}, s.first)), Rebase)
	s.pass(s.enqueue(s.git.Commit(files{"c": "c"}, revert), Squash))
	s.wantEnd(revert, checks.Waiting, "")
	s.pass(revert)
	s.want(4, files{"a": "a", "b": "b", "c": "c"})
}

// Both changes add to the news, so their trees conflict, and are compared file by file.
func TestAChangeHasNotLandedBeneathASquashThatUndoesItWhereItMovedSomething(t *testing.T) {
	const text = "1\n2\n3\n4\n5\n6\n"
	for name, c := range map[string]struct{ lower, upper files }{
		"a file": {files{"old": "", "new": text[2:]}, files{"new": text}},
		"a line": {files{"old": "2\n1\n" + text[4:]}, files{"old": "7\n1\n3\n2\n" + text[6:]}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCheckedSite(t)
			base := s.git.Commit(files{"old": text, "news": "0\n"}, s.first)
			s.force(base)
			c.lower["news"], c.upper["news"] = "0\n1\n", "0\n1\n2\n"
			lower := s.enqueue(s.git.Commit(c.lower, base), Rebase)
			s.withdraw(lower)
			s.pass(s.enqueue(s.git.Commit(c.upper, lower), Squash))
			s.wantEnd(lower, checks.Dropped, checks.Withdrawn)
		})
	}
}

// expireOutcomes does what a sweep would a week from now.
func (s *checkedSite) expireOutcomes() {
	var expiry checks.Expiry
	for r, err := range s.Store.RefDB.Notes(s.t.Context(), refstore.Range{Kind: refstore.KindOutcome, Repo: s.Repo.ID}) {
		s.must(err)
		if r.Time = r.Time.Add(-checks.Lifetime); expiry.Due(r) {
			_, err = s.Refs.Swap(s.t.Context(), refstore.Txn{Steps: []refstore.Step{{Key: r.Key, Expect: r.Version, Delete: true}}})
			s.must(err)
		}
	}
}

func TestAChangeThatLandedBeneathASquashDoesNotLandAgainOnceItsOutcomeHasExpired(t *testing.T) {
	for _, style := range []Style{Rebase, Merge, Squash} {
		s := newCheckedSite(t)
		lower := s.propose(files{"bad": "x"})
		s.pass(s.enqueue(s.git.Commit(files{"c": "c"}, lower), Squash))
		squash := s.change(lower).Became
		s.pass(s.enqueue(s.git.Commit(files{"bad": ""}, lower), Rebase))
		s.expireOutcomes()
		if again := s.offer(s.lander, lower, style); again.Err != nil || again.Queued != "" || again.New != squash {
			t.Errorf("the repeat ended in %+v", again)
		}
		s.enqueue(s.git.Commit(files{"d": "d"}, lower), style)
		s.drain()
		if got, want := s.log()[0].Tree, s.git.Tree(files{"a": "a", "c": "c", "d": "d"}); got != want {
			t.Errorf("in style %d, a change that is built on it brought more than its own edit", style)
		}
	}
}

func TestADroppedChangeHasLandedBeneathASquashThoughNoPackCanBeRead(t *testing.T) {
	for want, edit := range squashEdits {
		s := newCheckedSite(t)
		lower := s.propose(files{"b": "b"})
		s.withdraw(lower)
		s.landUnsettled(s.enqueue(s.git.Commit(edit, lower), Squash))
		putBack := s.withhold(pushtest.Trunk)
		_, _ = s.through(s.Refs).tend(t.Context(), s.Repo.ID, pushtest.Trunk) // It saves the squash, whatever else fails.
		putBack()
		s.settle()
		if c := s.change(lower); c.Stage != want {
			t.Errorf("the change is %s, not %s", c.Stage, want)
		}
	}
}
