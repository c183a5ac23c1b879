package mergequeue

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
)

// newStrictSite requires an approval that anyone but a pusher may give.
func newStrictSite(t *testing.T) *checkedSite {
	return newCheckedSite(t, cluster.Check{Name: "review", Approval: true, SelfApproval: new(false), Reporters: []cluster.Pattern{"*"}})
}

// queueAs pushes a change with a credential that is no administrator's.
func (s *checkedSite) queueAs(who auth.Identity, tip object.ID, name string) push.Result {
	return s.queueFor("main", who, tip, name)
}

// queueElsewhere pushes to the queue of a branch that has a test, and needs no approval.
func (s *checkedSite) queueElsewhere(who auth.Identity, tip object.ID) push.Result {
	const release = "refs/heads/release"
	if !s.Record(release).Exists() {
		s.Push(release, s.first, nil)
		s.Repo.Rules = append(s.Repo.Rules, cluster.Rule{Refs: release, Checks: []cluster.Check{{Name: "ci"}}})
	}
	return s.queueFor("release", who, tip, "")
}

func (s *checkedSite) queueFor(branch string, who auth.Identity, tip object.ID, name string) push.Result {
	ctx, spent := budget.Start(s.t.Context(), budget.Request{Caller: admit.Caller{Credential: who.ID}, Limits: budget.Push})
	defer spent.End()
	req := s.request(tip)
	req.Commands[0].Ref = "refs/for/" + branch
	req.Recheck, req.Pusher, req.Credential = s.Reach, who.Name, who.Issue()
	return s.lander.Land(ctx, req, Terms{Name: name, Who: who}, func() {})
}

func writer(name string) auth.Identity {
	return auth.Identity{ID: name, Name: name, Created: time.Unix(0, 0)}
}

func (s *checkedSite) approveAs(who string, commits ...object.ID) {
	for _, id := range commits {
		_, err := checks.Report(s.t.Context(), s.Store.RefDB, s.Repo, checks.Status{Commit: id, Name: "review", State: checks.Success, Reporter: who}, nil)
		s.must(err)
	}
}

// landAllItCan runs CI until only approvals are lacking.
func (s *checkedSite) landAllItCan() {
	for s.settle(); s.test() > 0; s.settle() {
	}
}

func (s *checkedSite) trunkHas(id object.ID) bool {
	branch, err := s.lander.viewBranch(s.t.Context(), s.Repo, s.queue())
	s.must(err)
	has, err := branch.has(s.t.Context(), id)
	s.must(err)
	return has
}

func TestNoOneApprovesTheirOwnCommitBeneathAnothersChange(t *testing.T) {
	ann, bob := writer("ann"), writer("bob")
	for name, arrange := range map[string]func(s *checkedSite, lower, upper object.ID){
		"it waits": func(s *checkedSite, lower, _ object.ID) { s.must(s.queueAs(ann, lower, "").Err) },
		"it was withdrawn, and pushed again by another": func(s *checkedSite, lower, _ object.ID) {
			for _, who := range []auth.Identity{ann, writer("cat")} {
				s.must(s.queueAs(who, lower, "").Err)
				s.withdraw(lower)
			}
		},
		"it was never a tip": func(s *checkedSite, lower, _ object.ID) {
			tip := s.git.Commit(files{"d": "d"}, lower)
			s.must(s.queueAs(ann, tip, "").Err)
			s.withdraw(tip)
		},
		"she seconded it": func(s *checkedSite, lower, _ object.ID) {
			s.must(s.queueAs(writer("cat"), lower, "").Err)
			s.must(s.queueAs(ann, lower, "").Err)
		},
		"she queued it later": func(s *checkedSite, lower, upper object.ID) {
			s.must(s.queueAs(bob, upper, "").Err)
			s.must(s.queueAs(ann, lower, "").Err)
		},
		"she queued it later, and withdrew it at once": func(s *checkedSite, lower, upper object.ID) {
			s.must(s.queueAs(bob, upper, "").Err)
			s.must(s.queueAs(ann, lower, "").Err)
			s.withdraw(lower)
		},
		"she queued it for another branch": func(s *checkedSite, lower, _ object.ID) { s.must(s.queueElsewhere(ann, lower).Err) },
		"she queued it there beneath a tip": func(s *checkedSite, lower, _ object.ID) {
			s.must(s.queueElsewhere(ann, s.git.Commit(files{"d": "d"}, lower)).Err)
		},
		"she queued it there before any rule asked for an approval": func(s *checkedSite, lower, _ object.ID) {
			strict := s.Repo.Rules[0].Checks
			s.Repo.Rules[0].Checks = nil
			s.must(s.queueElsewhere(ann, lower).Err)
			s.Repo.Rules[0].Checks = strict
		},
		"she seconded it there later": func(s *checkedSite, lower, upper object.ID) {
			s.must(s.queueAs(bob, upper, "").Err)
			s.must(s.queueElsewhere(writer("cat"), lower).Err)
			s.must(s.queueElsewhere(ann, lower).Err)
		},
		"she queued it there, and that is forgotten while his waits": func(s *checkedSite, lower, upper object.ID) {
			s.must(s.queueElsewhere(ann, lower).Err)
			s.must(s.queueAs(bob, upper, "").Err)
			s.expireOutcomes()
		},
		"release 0.5 saved both": func(s *checkedSite, lower, upper object.ID) {
			s.must(s.queueAs(ann, lower, "").Err)
			s.must(s.queueAs(bob, upper, "").Err)
			s.saveAsRelease5(lower, false)
			s.saveAsRelease5(upper, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStrictSite(t)
			lower := s.git.Commit(files{"b": "b"}, s.first)
			upper := s.git.Commit(files{"c": "c"}, lower)
			arrange(s, lower, upper)
			s.must(s.queueAs(bob, upper, "").Err)
			s.approveAs("ann", lower, upper)
			s.landAllItCan()
			s.wantEnd(upper, checks.Waiting, "")
			s.approveAs(map[bool]string{false: "bob", true: "dev"}[strings.Contains(name, "later")], lower)
			s.landAllItCan()
			s.wantEnd(upper, checks.Landed, "")
		})
	}
}

func TestABranchIsCreatedByAnyApprovalButItsPushers(t *testing.T) {
	s := newStrictSite(t)
	s.Repo.Rules[0].Refs = "refs/heads/release/*"
	s.report(s.first, "ci", checks.Success)
	s.approveAs("ann", s.first)
	for pusher, want := range map[string]push.Reason{"ann": push.Policy, "bob": ""} {
		req := s.Request("refs/heads/release/"+pusher, object.ID{}, s.first, nil)
		req.Pusher, req.Recheck = pusher, s.Reach
		if err := s.Pusher.Push(t.Context(), req)[0].Err; push.ReasonOf(err) != want || (err == nil) != (want == "") {
			t.Errorf("the push of %s ends in %v", pusher, err)
		}
	}
}

func TestAVersionThatWasNamedByAnOptionDoesNotLandBeneathItsStack(t *testing.T) {
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		s, ann := newCheckedSite(t), writer("ann")
		buggy := s.git.Commit(files{"low": "buggy"}, s.first)
		stack, fixed := []object.ID{buggy, s.git.Commit(files{"up": "x"}, buggy)}, s.git.Commit(files{"low": "fixed"}, s.first)
		for _, i := range order {
			s.must(s.queueAs(ann, stack[i], fmt.Sprint("name", i)).Err)
		}
		s.must(s.queueAs(ann, fixed, "name0").Err)
		wantRefusal(t, s.queueAs(ann, stack[1], ""), "has replaced")
		s.wantWaiting(fixed)
		s.must(s.queueAs(ann, buggy, "").Err) // So the refusal advises, to go back.
		s.wantWaiting(buggy)
	}
}

func TestAVersionReplacesTheStacksOnWhatItLeavesOut(t *testing.T) {
	for _, before := range []string{"waits", "was withdrawn", "was saved by release 0.5"} {
		s, ann := newCheckedSite(t), writer("ann")
		base := s.git.Commit(files{"base": "x"}, s.first)
		buggy := s.git.Commit(files{"low": "buggy"}, base)
		old, stacked := s.git.Commit(files{"test": "x"}, buggy), s.git.Commit(files{"next": "x"}, buggy)
		beside, fixed := s.git.Commit(files{"beside": "x"}, base), s.git.Commit(files{"test": "x"}, s.git.Commit(files{"low": "fixed"}, base))
		for i, tip := range []object.ID{old, stacked, beside} {
			s.must(s.queueAs(ann, tip, fmt.Sprint("name", i)).Err)
		}
		switch before {
		case "was withdrawn":
			s.withdraw(old)
		case "was saved by release 0.5":
			s.saveAsRelease5(stacked, false)
			s.settle()
		}
		if got := s.queueAs(ann, fixed, "name0"); got.Err != nil || !strings.Contains(got.Note, "Replaced "+stacked.String()) {
			t.Errorf("the old version %s, and the new one ends in %+v", before, got)
		}
		wantRefusal(t, s.queueAs(ann, stacked, ""), "has replaced or left out")
		s.wantWaiting(beside, fixed)
		s.must(s.queueAs(ann, buggy, "").Err) // So the refusal advises, to keep it.
		s.must(s.queueAs(ann, stacked, "").Err)
		s.wantWaiting(beside, fixed, buggy, stacked)
	}
}

func TestAPartThatHasBecomeAChangeOutlastsItsFirstOne(t *testing.T) {
	s, ann := newCheckedSite(t), writer("ann")
	low := s.git.Commit(files{"c": "c"}, s.git.Commit(files{"b": "b"}, s.first))
	beside, unstacked := s.git.Commit(files{"d": "d"}, low), s.git.Commit(files{"top": "x"}, s.first)
	s.must(s.queueAs(ann, s.git.Commit(files{"top": "x"}, low), "top").Err)
	s.must(s.queueAs(ann, beside, "beside").Err)
	s.must(s.queueAs(ann, low, "low").Err)
	s.must(s.queueAs(ann, unstacked, "top").Err)
	s.wantWaiting(beside, low, unstacked)
}

func TestAChangeGrowsUnderItsNameBesideOthersOnItsFirstCommit(t *testing.T) {
	s, ann := newCheckedSite(t), writer("ann")
	first := s.git.Commit(files{"b": "b"}, s.first)
	s.must(s.queueAs(ann, first, "low").Err)
	var beside, grown object.ID
	for i := range 2 {
		beside, grown = s.git.Commit(files{"beside": fmt.Sprint(i)}, first), s.git.Commit(files{"grown": fmt.Sprint(i)}, first)
		s.must(s.queueAs(ann, beside, "up").Err)
		s.must(s.queueAs(ann, grown, "low").Err)
	}
	s.settle()
	s.wantWaiting(beside, grown)
}

func TestASeconderReplacesTheirOwnOlderVersion(t *testing.T) {
	s, ann, bob := newCheckedSite(t), writer("ann"), writer("bob")
	stacked := s.git.Commit(files{"c": "c"}, s.version("I1", files{"b": "buggy"}, s.first))
	fixed := s.version("I1", files{"b": "fixed"}, s.first)
	s.must(s.queueAs(bob, stacked, "").Err)
	s.must(s.queueAs(ann, fixed, "").Err)
	s.wantWaiting(stacked, fixed)
	s.must(s.queueAs(bob, fixed, "").Err)
	s.wantWaiting(fixed)
}

func TestARenewedTokenIsToldWhoCanReplaceItsChange(t *testing.T) {
	s, first, renewed := newCheckedSite(t), writer("fleet"), writer("fleet")
	first.Minted, renewed.Minted = "fleet.1", "fleet.2"
	s.must(s.queueAs(first, s.git.Commit(files{"b": "buggy"}, s.first), "fix").Err)
	wantRefusal(t, s.queueAs(renewed, s.git.Commit(files{"b": "fixed"}, s.first), "fix"), "the token that minted it")
}

// stacker plays three people who stack, amend, withdraw and approve at random. Each commit adds a file, so none conflicts.
type stacker struct {
	*checkedSite
	random  *rand.Rand
	commits []object.ID
	parent  map[object.ID]object.ID
	name    map[object.ID]string
	// first is who first queued each commit, and approvers are all who have passed it.
	first     map[object.ID]string
	approvers map[object.ID][]string
	// barred are all who queued a commit as a tip before it landed, for any branch. partOf is the name under which one first came to trunk's queue.
	barred map[object.ID][]string
	partOf map[object.ID]string
}

func (s *stacker) stackOf(tip object.ID) (stack []object.ID) {
	for ; tip != s.checkedSite.first; tip = s.parent[tip] {
		stack = append(stack, tip)
	}
	return stack
}

func (s *stacker) commit(parent object.ID) object.ID {
	id := s.git.Commit(files{fmt.Sprint(len(s.commits)): "x"}, parent)
	s.commits, s.parent[id] = append(s.commits, id), parent
	return id
}

// push reports whether the change was queued.
func (s *stacker) push(who string, tip object.ID, name string) bool {
	if !s.note(who, tip, s.queueAs(writer(who), tip, name)) {
		return false
	}
	for _, id := range s.stackOf(tip) {
		if _, came := s.partOf[id]; !came {
			s.partOf[id] = name
		}
	}
	if name != "" {
		s.name[tip] = name
	}
	return true
}

func (s *stacker) note(who string, tip object.ID, result push.Result) (isQueued bool) {
	if result.Err != nil && push.ReasonOf(result.Err) == "" {
		s.t.Fatal(result.Err)
	}
	if result.Err != nil || result.Queued == "" {
		return false
	}
	for _, id := range s.stackOf(tip) {
		if s.first[id] == "" {
			s.first[id] = who
		}
	}
	if !s.trunkHas(tip) {
		s.barred[tip] = append(s.barred[tip], who)
	}
	return true
}

func (s *stacker) waiting() []*checks.Change {
	changes, err := s.queue().Read(s.t.Context())
	s.must(err)
	return only(changes, func(c *checks.Change) bool { return c.Stage == checks.Waiting })
}

// amend pushes a new version of a named change, and perhaps of its first commit too. No change that its pusher then has waiting may
// bring an old one, and no other may be replaced.
func (s *stacker) amend(tip object.ID) {
	before, waited := s.change(tip), s.waiting()
	if s.name[tip] == "" || before == nil || before.Stage != checks.Waiting {
		return
	}
	old, base := []object.ID{tip}, s.parent[tip]
	if s.partOf[base] == s.name[tip] && s.change(base) == nil && s.random.IntN(4) > 0 {
		old, base = append(old, base), s.commit(s.parent[base])
	}
	if !s.push(before.Pusher, s.commit(base), s.name[tip]) {
		return
	}
	for _, c := range waited {
		bringsOld := slices.ContainsFunc(old, func(id object.ID) bool { return slices.Contains(c.Commits, id) && !s.trunkHas(id) })
		if now := s.change(c.Commit); c.Pusher == before.Pusher && bringsOld != (now.Reason == checks.Replaced) {
			s.t.Errorf("%s brings one of %v: %t, and is %s", c.Commit, old, bringsOld, now.Stage)
		}
	}
}

func (s *stacker) step() {
	who, some := []string{"ann", "bob", "cat"}[s.random.IntN(3)], s.commits[s.random.IntN(len(s.commits))]
	switch s.random.IntN(10) {
	case 0, 1:
		base := []object.ID{some, s.commit(some), s.checkedSite.first}[s.random.IntN(3)]
		s.push(who, s.commit(base), fmt.Sprint("name", len(s.commits)))
	case 2:
		s.push(who, some, "")
	case 3:
		s.amend(some)
	case 4:
		s.withdraw(some)
	case 5, 6:
		for _, id := range s.stackOf(some) {
			s.approveAs(who, id)
			s.approvers[id] = append(s.approvers[id], who)
		}
	case 7:
		s.note(who, some, s.queueElsewhere(writer(who), some))
	case 8:
		base := s.commit(s.checkedSite.first)
		tips := []object.ID{s.commit(base), s.commit(base)}
		for _, tip := range tips {
			s.push(who, tip, tip.String())
		}
		s.amend(tips[0])
	default:
		s.landAllItCan()
	}
}

func TestInRandomStacksOnlyWhatAnotherApprovedLandsAndNoReplacedVersionWaits(t *testing.T) {
	landed := 0
	for seed := range uint64(12) {
		s := &stacker{
			checkedSite: newStrictSite(t), random: rand.New(rand.NewPCG(seed, 0)), parent: map[object.ID]object.ID{},
			name: map[object.ID]string{}, first: map[object.ID]string{}, approvers: map[object.ID][]string{},
			barred: map[object.ID][]string{}, partOf: map[object.ID]string{},
		}
		s.push("ann", s.commit(s.checkedSite.first), "name")
		for range 40 {
			s.step()
		}
		s.landAllItCan()
		for _, id := range s.commits {
			if !s.trunkHas(id) {
				continue
			}
			if landed++; !slices.ContainsFunc(s.approvers[id], func(who string) bool { return who != s.first[id] && !slices.Contains(s.barred[id], who) }) {
				t.Errorf("seed %d: %s queued %s, which has landed by the word of %v", seed, s.first[id], id, s.approvers[id])
			}
		}
		s.approveAs("dev", s.commits...) // Sound work is not held up.
		if s.landAllItCan(); len(s.waiting()) > 0 {
			t.Errorf("seed %d: %+v still waits for %s", seed, s.waiting()[0], pushtest.Trunk)
		}
	}
	if landed < 12 {
		t.Errorf("only %d commits have landed", landed)
	}
}
