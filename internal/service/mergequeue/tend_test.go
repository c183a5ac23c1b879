package mergequeue

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

// checkedSite is a site whose trunk requires the check "ci". It is its own catalog.
type checkedSite struct {
	*site
	revoked, expired bool
}

func newCheckedSite(t *testing.T, more ...cluster.Check) *checkedSite {
	s := &checkedSite{site: newSite(t, files{"a": "a"})}
	s.Repo.Rules = []cluster.Rule{{Refs: pushtest.Trunk, Checks: append(more, cluster.Check{Name: "ci"})}}
	s.lander = s.through(s.Refs)
	return s
}

// through returns another node, which reaches the records through a store that may misbehave.
func (s *checkedSite) through(refs refstore.Store) *Lander {
	node := s.Gateway(refs, s.Packs)
	return New(Config{Store: node.Store, Pusher: node.Pusher, Catalog: s, Policy: s})
}

func (s *checkedSite) Reach(context.Context, int64) (*cluster.State, error) { return s.State(), nil }
func (s *checkedSite) Sync(context.Context) error                           { return nil }
func (s *checkedSite) Credential(id string) *auth.Credential {
	if strings.Contains(id, ".") {
		return nil // No minted token is revoked.
	}
	c := (&laggard{revoked: s.revoked}).Credential("")
	if s.expired {
		c.Expires = c.Created
	}
	return c
}

func (s *checkedSite) offer(l *Lander, tip object.ID, style Style) push.Result {
	req := s.request(tip)
	req.Recheck = s.Reach
	return l.Land(s.t.Context(), req, Terms{Style: style}, func() {})
}

func (s *checkedSite) enqueue(tip object.ID, style Style) object.ID {
	s.t.Helper()
	if result := s.offer(s.lander, tip, style); result.Err != nil || result.Queued == "" {
		s.t.Fatalf("the change was not queued: %+v", result)
	}
	return tip
}

func (s *checkedSite) propose(change files) object.ID {
	s.t.Helper()
	return s.enqueue(s.git.Commit(change, s.first), Rebase)
}

func (s *checkedSite) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *checkedSite) queue() *checks.Queue {
	return &checks.Queue{DB: s.Store.RefDB, Repo: s.Repo.ID, Branch: pushtest.Trunk}
}

func (s *checkedSite) change(tip object.ID) *checks.Change {
	c, err := s.queue().Find(s.t.Context(), tip)
	s.must(err)
	return c
}

// settle does rounds until one changes nothing, and reports whether the queue has closed.
func (s *checkedSite) settle() (closed bool) {
	s.t.Helper()
	for range 100 {
		acted, err := s.lander.tend(s.t.Context(), s.Repo.ID, pushtest.Trunk)
		if errors.Is(err, errClosed) {
			return true
		}
		if s.must(err); !acted {
			return false
		}
	}
	s.t.Fatal("the queue never comes to rest")
	return false
}

// tendThrough does rounds every few minutes, from one time to another after now.
func (s *checkedSite) tendThrough(from, to time.Duration) {
	for d := from; d <= to; d += 5 * time.Minute {
		clock.Suppose(d, d, func() { s.settle() })
	}
}

func (s *checkedSite) report(commit object.ID, name string, state checks.State) {
	_, err := checks.Report(s.t.Context(), s.Store.RefDB, s.Repo, checks.Status{Commit: commit, Name: name, State: state, Admin: true}, nil)
	s.must(err)
}

func (s *checkedSite) verdict(commit object.ID) checks.State {
	status, err := checks.VerdictOn(s.t.Context(), s.Store.RefDB, s.Repo.ID, commit, []cluster.Check{{Name: "ci"}})
	s.must(err)
	return status.State
}

func (s *checkedSite) refs(prefix string) (tips []refdb.Tip) {
	for tip, err := range s.Store.RefDB.List(s.t.Context(), refstore.Range{Repo: s.Repo.ID, Prefix: prefix}) {
		s.must(err)
		tips = append(tips, tip)
	}
	return tips
}

// test is a CI system. It fails a candidate that has the file "broken", or both "oil" and "water", and returns how many it ran.
func (s *checkedSite) test() (runs int) {
	ctx := s.t.Context()
	for _, tip := range s.refs(cluster.CandidatePrefix) {
		if s.verdict(tip.ID) != checks.Pending {
			continue
		}
		b, err := s.lander.openBatch(ctx, s.Store.NewReader(s.Repo), tip.Ref)
		s.must(err)
		tree, err := b.Read(ctx, b.start.Tree)
		s.must(err)
		has := func(name string) bool { return strings.Contains(string(tree), " "+name+"\x00") }
		state := checks.Success
		if has("broken") || has("oil") && has("water") {
			state = checks.Failure
		}
		s.report(tip.ID, "ci", state)
		runs++
	}
	return runs
}

// drain tests candidates until the queue has closed, and returns how many.
func (s *checkedSite) drain() (runs int) {
	s.t.Helper()
	for !s.settle() {
		more := s.test()
		if runs += more; more == 0 {
			s.t.Fatal("the queue waits, and has nothing to test")
		}
	}
	if left := s.refs("refs/"); len(left) != 1 {
		s.t.Errorf("a closed queue has left refs: %v", left)
	}
	return runs
}

func (s *checkedSite) wantEnd(tip object.ID, stage checks.Stage, reason checks.Reason) {
	s.t.Helper()
	if c := s.change(tip); c.Stage != stage || c.Reason != reason {
		s.t.Errorf("the change is %s %q (%s), want %s %q", c.Stage, c.Reason, c.Message, stage, reason)
	}
}

// withdraw reports whether the change was withdrawn.
func (s *checkedSite) withdraw(tip object.ID) bool {
	q := s.queue()
	c, err := q.Find(s.t.Context(), tip)
	if err != nil || c == nil || c.Stage != checks.Waiting {
		return false
	}
	c.Drop(checks.Withdrawn, "")
	return q.Save(s.t.Context(), c) == nil
}

func TestALoneChangeLandsAsItWasPushedAfterOneRun(t *testing.T) {
	s := newCheckedSite(t)
	tip := s.propose(files{"b": "b"})
	s.enqueue(tip, Rebase)
	s.settle()
	s.want(1, files{"a": "a"})
	if runs := s.drain(); runs != 1 || s.Record(pushtest.Trunk).Tip != tip || s.change(tip).Became != tip {
		t.Errorf("after %d runs, the change is %+v", runs, s.change(tip))
	}
	if again := s.offer(s.lander, tip, Rebase); again.Err != nil || again.Queued != "" {
		t.Errorf("a change that has landed ends in %+v", again)
	}
}

func TestManyChangesInEveryStyleShareTheirSecondRun(t *testing.T) {
	s, all := newCheckedSite(t), files{"a": "a"}
	broken := s.propose(files{"broken": "x"})
	for i := range 30 {
		name := fmt.Sprint("f", i)
		all[name] = name
		s.enqueue(s.git.Commit(files{name: name}, s.first), Style(i%3))
	}
	if runs := s.drain(); runs != 32 {
		t.Errorf("31 changes took %d runs", runs)
	}
	s.want(1+30, all)
	s.wantEnd(broken, checks.Dropped, checks.Failed)
}

func TestChangesThatFailOnlyTogetherAreToldSo(t *testing.T) {
	s := newCheckedSite(t)
	s.propose(files{"b": "b"})
	oil, water := s.propose(files{"oil": "x"}), s.propose(files{"water": "x"})
	s.propose(files{"c": "c"})
	s.drain()
	s.wantEnd(oil, checks.Landed, "")
	s.wantEnd(water, checks.Dropped, checks.FailedTogether)
	s.want(4, files{"a": "a", "b": "b", "c": "c", "oil": "x"})
}

func TestAConflictDropsAChangeOnlyOnceItsRivalHasLanded(t *testing.T) {
	for _, rivalLands := range []bool{true, false} {
		s := newCheckedSite(t)
		s.propose(files{"b": "b"})
		rival, late := s.propose(files{"a": "rival"}), s.propose(files{"a": "late"})
		s.test()
		s.settle()
		s.wantEnd(late, checks.Waiting, "")
		if !rivalLands {
			s.withdraw(rival)
		}
		if s.drain(); rivalLands {
			s.wantEnd(late, checks.Dropped, checks.Conflict)
		} else {
			s.want(3, files{"a": "late", "b": "b"})
		}
	}
}

func TestAStackLandsEachCommitOnce(t *testing.T) {
	s := newCheckedSite(t)
	s.propose(files{"b": "b"})
	lower := s.git.Commit(files{"c": "c"}, s.first)
	s.enqueue(s.git.Commit(files{"d": "d"}, lower), Rebase)
	s.enqueue(lower, Rebase)
	s.drain()
	s.wantEnd(lower, checks.Landed, "")
	s.want(4, files{"a": "a", "b": "b", "c": "c", "d": "d"})
}

func TestAnApprovalBindsEachPushedCommit(t *testing.T) {
	s := newCheckedSite(t, cluster.Check{Name: "review", Approval: true})
	lower := s.git.Commit(files{"b": "b"}, s.first)
	upper, other, rejected := s.enqueue(s.git.Commit(files{"c": "c"}, lower), Squash), s.propose(files{"d": "d"}), s.propose(files{"e": "e"})
	s.report(upper, "review", checks.Success)
	s.report(s.change(upper).Candidate.Commit, "review", checks.Success)
	s.report(other, "review", checks.Success)
	s.report(rejected, "review", checks.Failure)
	s.test()
	s.settle()
	s.test()
	s.settle()
	s.want(2, files{"a": "a", "d": "d"})
	s.wantEnd(rejected, checks.Dropped, checks.Rejected)
	s.report(lower, "review", checks.Success)
	s.drain()
	s.want(3, files{"a": "a", "b": "b", "c": "c", "d": "d"})
}

func TestAChangeBringsBackNothingThatWasForcedOffItsBranch(t *testing.T) {
	s := newCheckedSite(t)
	secret := s.propose(files{"secret": "x"})
	s.drain()
	onTop := s.enqueue(s.git.Commit(files{"b": "b"}, secret), Rebase)
	s.report(s.first, "ci", checks.Success)
	s.Push(pushtest.Trunk, s.first, nil)
	s.drain()
	s.wantEnd(onTop, checks.Dropped, checks.Conflict)
	s.want(1, files{"a": "a"})
}

func TestAPassingLossOfWhatWasForcedOffDecidesNoChange(t *testing.T) {
	s := newCheckedSite(t)
	secret := s.propose(files{"secret": "x"})
	s.drain()
	onTop, apart := s.enqueue(s.git.Commit(files{"b": "b"}, secret), Rebase), s.propose(files{"d": "d"})
	s.test()
	left := s.Record(pushtest.Trunk).Line
	withheld := left.Packs[len(left.Packs)-1]
	s.force(s.first)
	blocks, err := s.Packs.ReadBlocks(t.Context(), withheld.Location, 0, 1)
	s.must(err)
	s.must(s.Packs.Delete(t.Context(), withheld.Location))
	s.must(s.Store.RefDB.MarkLost(t.Context(), left.Name, withheld))
	if _, err := s.through(s.Refs).tend(t.Context(), s.Repo.ID, pushtest.Trunk); !errors.Is(err, line.ErrLost) {
		t.Errorf("the round ended in %v", err)
	}
	back := s.Packs.Create(t.Context(), withheld.Name)
	_, err = back.Write(blocks[0])
	s.must(err)
	_, err = back.Commit()
	s.must(err)
	_, err = s.Store.RefDB.MarkFound(t.Context(), left.Name, withheld)
	s.must(err)
	s.lander = s.through(s.Refs)
	s.drain()
	s.wantEnd(onTop, checks.Dropped, checks.Conflict)
	s.wantEnd(apart, checks.Landed, "")
	s.want(2, files{"a": "a", "d": "d"})
}

func TestAChangeThatFlakedIsTestedAsANewCommit(t *testing.T) {
	s := newCheckedSite(t)
	tip := s.git.Commit(files{"b": "b"}, s.first)
	for range 3 {
		s.report(s.change(s.enqueue(tip, Rebase)).Candidate.Commit, "ci", checks.Error)
		s.settle()
		s.wantEnd(tip, checks.Dropped, checks.Failed)
	}
	s.enqueue(tip, Rebase)
	s.drain()
	s.wantEnd(tip, checks.Landed, "")
}

func TestATimeOutDropsThatChangeAlone(t *testing.T) {
	s := newCheckedSite(t)
	slow, quick := s.propose(files{"b": "b"}), s.propose(files{"c": "c"})
	s.tendThrough(0, cluster.DefaultCheckTimeout-5*time.Minute)
	s.report(quick, "ci", checks.Success)
	s.tendThrough(2*cluster.DefaultCheckTimeout, 2*cluster.DefaultCheckTimeout)
	s.wantEnd(slow, checks.Dropped, checks.TimedOut)
	s.wantEnd(quick, checks.Landed, "")
}

func TestAChangeThatTimedOutIsTestedAsANewCommit(t *testing.T) {
	s := newCheckedSite(t)
	tip := s.propose(files{"b": "b"})
	s.tendThrough(0, 2*cluster.DefaultCheckTimeout)
	if again := s.change(s.enqueue(tip, Rebase)); again.Candidate.Commit == tip {
		t.Error("CI is given a commit that it has seen")
	}
}

func TestWaitingChangesObeyThePolicyAsItIsNow(t *testing.T) {
	for name, c := range map[string]struct {
		edit   func(*checkedSite, *cluster.Rule)
		stage  checks.Stage
		reason checks.Reason
	}{
		"one more check": {func(s *checkedSite, r *cluster.Rule) {
			s.test()
			r.Checks = append(r.Checks, cluster.Check{Name: "lint"})
		}, checks.Waiting, ""},
		"no checks":     {func(_ *checkedSite, r *cluster.Rule) { r.Checks = nil }, checks.Landed, ""},
		"other pushers": {func(_ *checkedSite, r *cluster.Rule) { r.Pushers = []cluster.Pattern{"x"} }, checks.Dropped, checks.Refused},
		"a revocation":  {func(s *checkedSite, _ *cluster.Rule) { s.revoked = s.test() == 1 }, checks.Dropped, checks.Refused},
		"an expiry":     {func(s *checkedSite, _ *cluster.Rule) { s.test(); s.expired = true }, checks.Landed, ""},
		"a restore without its credential": {func(s *checkedSite, _ *cluster.Rule) {
			s.revoked, s.Repo.RestoredFrom = s.test() == 1, "backup"
		}, checks.Landed, ""},
		"no branch": {func(s *checkedSite, _ *cluster.Rule) { s.test(); s.Push(pushtest.Trunk, object.ID{}, nil) }, checks.Dropped, checks.Conflict},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCheckedSite(t)
			tip := s.propose(files{"b": "b"})
			c.edit(s, &s.Repo.Rules[0])
			s.settle()
			s.wantEnd(tip, c.stage, c.reason)
		})
	}
}

func TestACandidateThatLostItsRefIsMadeAgain(t *testing.T) {
	s := newCheckedSite(t)
	made := s.change(s.propose(files{"b": "b"})).Candidate
	s.must(s.Pusher.Push(t.Context(), queueRequest(s.Repo, protocol.Update{Ref: made.Ref, Old: made.Commit}))[0].Err)
	s.drain()
	s.want(2, files{"a": "a", "b": "b"})
}

func TestAChangeThatCannotBeReadHoldsUpNoOther(t *testing.T) {
	s := newCheckedSite(t)
	s.propose(files{"b": "b"})
	lost := s.change(s.propose(files{"c": "c"}))
	s.propose(files{"d": "d"})
	s.test()
	s.must(s.Packs.Delete(t.Context(), slices.Concat(s.Record(lost.Ref).Locations(), s.Record(lost.Candidate.Ref).Locations())...))
	cold := s.through(s.Refs)
	for range 5 {
		s.test()
		cold.tend(t.Context(), s.Repo.ID, pushtest.Trunk)
	}
	s.want(3, files{"a": "a", "b": "b", "d": "d"})
}

func TestOneCredentialCannotFillAQueue(t *testing.T) {
	defer func(usual int) { crowdedChanges = usual }(crowdedChanges)
	s := newCheckedSite(t)
	crowdedChanges = 2 * checks.Parts
	other := &change{}
	for i := 0; ; i++ {
		other.tip = s.git.Commit(files{"b": fmt.Sprint(i)}, s.first)
		if err := s.offer(s.lander, other.tip, Rebase).Err; errors.Is(err, errQueueFull) {
			break
		} else if err != nil || i == crowdedChanges {
			t.Fatalf("change %d ends in %v", i+1, err)
		}
	}
	other.caller.Credential = "other"
	s.must(checkRoom(t.Context(), s.queue(), other))
}

// meddled is a ref store whose swaps go through a function.
type meddled struct {
	refstore.Store
	swap func(txn refstore.Txn, apply func() (refstore.Version, error)) (refstore.Version, error)
}

func (m meddled) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	return m.swap(txn, func() (refstore.Version, error) { return m.Store.Swap(ctx, txn) })
}

func TestAChangeThatIsWithdrawnJustBeforeItsSwapDoesNotLand(t *testing.T) {
	for _, inBatch := range []bool{false, true} {
		s := newCheckedSite(t)
		if inBatch {
			s.propose(files{"b": "b"})
		}
		tip := s.propose(files{"c": "c"})
		if inBatch {
			s.test()
		}
		s.settle()
		s.test()
		before := s.Record(pushtest.Trunk).Tip
		paused := s.through(meddled{s.Refs, func(txn refstore.Txn, apply func() (refstore.Version, error)) (refstore.Version, error) {
			if txn.Steps[0].Key.Name == pushtest.Trunk {
				s.withdraw(tip)
			}
			return apply()
		}})
		paused.tend(t.Context(), s.Repo.ID, pushtest.Trunk)
		s.drain()
		if s.wantEnd(tip, checks.Dropped, checks.Withdrawn); s.Record(pushtest.Trunk).Tip != before {
			t.Errorf("a withdrawn change has landed; in a batch: %t", inBatch)
		}
	}
}

// tendBeside does one round on another node, which is held up just before its first try at moving the branch.
func (s *checkedSite) tendBeside(meanwhile func()) {
	s.t.Helper()
	held := false
	paused := s.through(meddled{s.Refs, func(txn refstore.Txn, apply func() (refstore.Version, error)) (refstore.Version, error) {
		if txn.Steps[0].Key.Name == pushtest.Trunk && !held {
			held = true
			meanwhile()
		}
		return apply()
	}})
	if paused.tend(s.t.Context(), s.Repo.ID, pushtest.Trunk); !held {
		s.t.Fatal("the round had nothing to land")
	}
}

func TestAChangeWhosePassIsTakenBackJustBeforeItsSwapDoesNotLand(t *testing.T) {
	for _, refs := range []cluster.Pattern{pushtest.Trunk, "refs/heads/*"} {
		for _, name := range []string{"ci", "review"} {
			for _, state := range []checks.State{checks.Failure, checks.Pending} {
				s := newCheckedSite(t, cluster.Check{Name: "review", Approval: true})
				s.Repo.Rules[0].Refs = refs
				tip := s.propose(files{"b": "b"})
				s.settle()
				s.test()
				s.report(tip, "review", checks.Success)
				s.tendBeside(func() { s.report(tip, name, state) })
				if s.settle(); s.Record(pushtest.Trunk).Tip != s.first {
					t.Errorf("under a rule for %s, a change has landed whose %s is %s", refs, name, state)
				}
			}
		}
	}
}

func TestAReportThatMissesAQueueIsUnknownAndItsRepeatStopsTheLanding(t *testing.T) {
	s := newCheckedSite(t)
	tip := s.propose(files{"b": "b"})
	s.settle()
	s.test()
	cutOff := s.through(meddled{s.Refs, func(txn refstore.Txn, apply func() (refstore.Version, error)) (refstore.Version, error) {
		if txn.Steps[0].Key.Kind == refstore.KindQueued {
			return 0, refstore.ErrUnavailable
		}
		return apply()
	}})
	s.tendBeside(func() {
		failure := checks.Status{Commit: tip, Name: "ci", State: checks.Failure, Admin: true}
		if _, err := checks.Report(t.Context(), cutOff.config.Store.RefDB, s.Repo, failure, nil); !errors.Is(err, refstore.ErrUnknown) {
			t.Errorf("the report ends in %v", err)
		}
		s.report(tip, "ci", checks.Failure)
	})
	s.drain()
	s.wantEnd(tip, checks.Dropped, checks.Failed)
}

// force moves trunk by a plain push, to a commit that it passes first.
func (s *checkedSite) force(tip object.ID) {
	s.report(tip, "ci", checks.Success)
	s.Push(pushtest.Trunk, tip, s.git.Pack(tip))
}

func TestAChangeBringsBackNothingThatCameAndWentWhileItWaited(t *testing.T) {
	for name, comeAndGo := range map[string]func(s *checkedSite, secret object.ID){
		"by the queue": func(s *checkedSite, secret object.ID) {
			s.report(s.enqueue(secret, Rebase), "ci", checks.Success)
			s.settle()
			s.force(s.first)
		},
		"as a copy": func(s *checkedSite, secret object.ID) {
			s.report(s.change(s.enqueue(secret, Squash)).Candidate.Commit, "ci", checks.Success)
			s.settle()
			s.force(s.first)
		},
		"before the first round": func(s *checkedSite, secret object.ID) {
			s.force(secret)
			s.force(s.first)
		},
		"just before the swap": func(s *checkedSite, secret object.ID) {
			s.settle()
			s.test()
			s.tendBeside(func() { s.force(secret); s.force(s.first) })
		},
		"with its branch": func(s *checkedSite, secret object.ID) {
			s.force(secret)
			s.Push(pushtest.Trunk, object.ID{}, nil)
			s.force(s.first)
		},
		"once the rule has gone": func(s *checkedSite, secret object.ID) {
			s.settle()
			s.Repo.Rules = nil
			s.force(secret)
			s.force(s.first)
		},
		"and was reclaimed": func(s *checkedSite, secret object.ID) {
			s.force(secret)
			left := s.Record(pushtest.Trunk).Line.Name
			s.force(s.first)
			pin, err := s.Store.RefDB.Line(s.t.Context(), s.Repo.ID, left)
			s.must(err)
			_, err = s.Store.RefDB.Hide(s.t.Context(), pin, s.Record(pushtest.Trunk).Line.Needs(), s.State().Grace)
			s.must(err)
		},
		"before many other force-pushes": func(s *checkedSite, secret object.ID) {
			s.force(secret)
			for i := range 70 {
				s.force(s.git.Commit(files{"c": fmt.Sprint(i)}, s.first))
			}
			s.force(s.first)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCheckedSite(t)
			secret := s.git.Commit(files{"secret": "x"}, s.first)
			onTop := s.enqueue(s.git.Commit(files{"b": "b"}, secret), Rebase)
			comeAndGo(s, secret)
			s.drain()
			s.wantEnd(onTop, checks.Dropped, checks.Conflict)
			s.want(1, files{"a": "a"})
		})
	}
}

func TestAChangeBringsBackNoForcedOffCommitAsAnotherBranchsCopy(t *testing.T) {
	s := newCheckedSite(t)
	secret, own := s.git.Commit(files{"secret": "x"}, s.first), s.git.Commit(files{"own": "x"}, s.first)
	s.Push("refs/heads/fix", secret, s.git.Pack(secret, s.first))
	s.Push("refs/heads/one", own, s.git.Pack(own, s.first))
	s.force(secret)
	twin := s.copyTo("main", s.copyTo("one", secret, Rebase), Rebase)
	s.Push("refs/heads/fix", object.ID{}, nil)
	s.Push("refs/heads/one", object.ID{}, nil)
	s.force(s.first)
	s.drain()
	s.wantEnd(twin, checks.Dropped, checks.Conflict)
	s.want(1, files{"a": "a"})
}

func TestAForcePushDropsNoChangeThatIsApartFromItOrCameAfterIt(t *testing.T) {
	s := newCheckedSite(t)
	s.propose(files{"b": "b"})
	early := s.git.Commit(files{"c": "c"}, s.first)
	s.force(early)
	s.force(s.first)
	s.enqueue(early, Rebase)
	s.drain()
	s.want(3, files{"a": "a", "b": "b", "c": "c"})
}

// Two nodes tend one queue at once. Their swaps fail or lose their replies, as if they crashed there, while authors withdraw.
func TestRivalNodesThatKeepFailingLoseNoChangeAndLandNoneTwice(t *testing.T) {
	s := newCheckedSite(t)
	unreliable := meddled{s.Refs, func(txn refstore.Txn, apply func() (refstore.Version, error)) (refstore.Version, error) {
		luck := rand.N(12)
		if luck == 0 {
			return 0, refstore.ErrUnavailable
		}
		version, err := apply()
		if step := txn.Steps[0]; err == nil && step.Key.Name == pushtest.Trunk && step.Put != nil {
			if tip, _ := refdb.DecodeTip(refstore.Entry{Value: step.Put}); s.verdict(tip.ID) != checks.Success {
				t.Errorf("trunk has moved to %v, which has not passed", tip.ID)
			}
		}
		if luck == 1 {
			return 0, refstore.ErrUnknown
		}
		return version, err
	}}
	var done atomic.Bool
	var nodes sync.WaitGroup
	for range 2 {
		l := s.through(unreliable)
		nodes.Go(func() {
			for !done.Load() {
				l.tend(t.Context(), s.Repo.ID, pushtest.Trunk)
			}
		})
	}
	gateway, queued, withdrawn := s.through(unreliable), map[object.ID]string{}, map[object.ID]bool{}
	var tips []object.ID
	for i := range 80 {
		name := fmt.Sprint("f", i)
		tips = append(tips, s.git.Commit(files{name: name}, s.first))
		for s.offer(gateway, tips[i], Rebase).Err != nil {
		}
		queued[tips[i]] = name
		for _, candidate := range s.refs(cluster.CandidatePrefix) {
			if rand.N(3) == 0 {
				s.report(candidate.ID, "ci", checks.Success)
			}
		}
		if victim := tips[max(0, i-rand.N(8))]; i%4 == 0 && s.withdraw(victim) {
			withdrawn[victim] = true
		}
	}
	done.Store(true)
	nodes.Wait()
	s.drain()
	all := files{"a": "a"}
	for tip, name := range queued {
		if withdrawn[tip] {
			s.wantEnd(tip, checks.Dropped, checks.Withdrawn)
		} else {
			s.wantEnd(tip, checks.Landed, "")
			all[name] = name
		}
	}
	s.want(len(all), all)
}

func TestTheFeedTellsEveryEventOfAChange(t *testing.T) {
	s := newCheckedSite(t)
	var mu sync.Mutex
	told := map[object.ID][]string{}
	s.Refs.Consume(refstore.Consumer{Name: "events", Take: func(_ context.Context, b refstore.Batch) error {
		mu.Lock()
		defer mu.Unlock()
		for _, fed := range b.Changes {
			events, c, err := checks.Events(fed)
			if err != nil {
				t.Error(err)
			}
			for _, event := range events {
				told[c.Commit] = append(told[c.Commit], strings.TrimSpace(fmt.Sprint(event, " ", c.Reason)))
			}
		}
		return nil
	}})
	want := map[object.ID][]string{}
	want[s.propose(files{"b": "b"})] = []string{"queued", "candidate", "landed"}
	want[s.propose(files{"c": "c"})] = []string{"queued", "candidate", "candidate", "landed"}
	want[s.propose(files{"broken": "x"})] = []string{"queued", "candidate", "dropped failed"}
	s.drain()
	s.must(s.Refs.AwaitConsumer(t.Context(), "events"))
	mu.Lock()
	defer mu.Unlock()
	for tip, events := range want {
		if !slices.Equal(told[tip], events) {
			t.Errorf("the feed tells %q, want %q", told[tip], events)
		}
	}
}
