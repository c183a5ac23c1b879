package etcdgroup_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
)

// recoverAt recovers the group from the only nodes that are up, by a clock, and waits until they all vote.
func (s *story) recoverAt(now time.Time, up ...int) {
	s.t.Helper()
	grouptest.Await(s.t, "the group to be stuck", func() bool {
		reports := s.reports(up[0])
		return len(reports) == len(up) && reports.Stuck()
	})
	_, err := etcdgroup.RecoverAt(s.t.Context(), s.Nodes[up[0]].Client, s.ID, s.Plan().Addrs(), "", now)
	s.must(err)
	grouptest.Await(s.t, "the survivors to vote", func() bool { return len(s.reports(up[0]).Members().Voters()) == len(up) })
}

// catchUp has the nodes apply every acknowledged write.
func (s *story) catchUp(nodes ...int) {
	s.t.Helper()
	for _, i := range nodes {
		grouptest.Await(s.t, "a member to catch up", func() bool {
			server := s.Nodes[i].Member.Server()
			return server != nil && server.ReadIndex(s.t.Context()) == nil
		})
	}
}

// The group is recovered from some nodes, which work on and then fail too. It is then recovered from the others, which
// know nothing of that. The first return with a history that the operator gave up.
func TestOnlyAnOperatorChoosesBetweenTwoRecoveriesAndNeitherIsDeleted(t *testing.T) {
	t.Parallel()
	now, one, two := time.Now(), []int{0}, []int{1, 2}
	later, earlier := now.Add(time.Minute), now.Add(-time.Hour)
	for name, c := range map[string]twoRecoveries{
		"it returns to a running group":               {first: recovery{one, now}, second: recovery{two, later}},
		"it returns after a power cut":                {first: recovery{one, now}, second: recovery{two, later}, powerCut: true},
		"the clock stands still":                      {first: recovery{one, now}, second: recovery{two, now}},
		"the clock is out of range":                   {first: recovery{one, now.AddDate(-100, 0, 0)}, second: recovery{two, now.AddDate(200, 0, 0)}},
		"the clock goes back":                         {first: recovery{one, now}, second: recovery{two, earlier}},
		"the clock goes back, with a power cut":       {first: recovery{one, now}, second: recovery{two, earlier}, powerCut: true},
		"the clock stands still, with a power cut":    {first: recovery{one, now}, second: recovery{two, now}, powerCut: true},
		"a majority returns after a power cut":        {first: recovery{two, now}, second: recovery{one, later}, powerCut: true},
		"a majority returns to a lone survivor":       {first: recovery{two, now}, second: recovery{one, later}},
		"a majority returns, and the clock went back": {first: recovery{two, now}, second: recovery{one, earlier}, powerCut: true},
	} {
		t.Run(name, c.play)
	}
}

// recovery is the nodes that were up for one, and what the clock said.
type recovery struct {
	nodes []int
	clock time.Time
}

// twoRecoveries says how the nodes of the first return.
type twoRecoveries struct {
	first, second recovery
	powerCut      bool
}

// part leaves the second history running, and the nodes of the first stopped.
func (c twoRecoveries) part(t *testing.T) *story {
	s := begin(t, 3)
	s.catchUp(0, 1, 2)
	s.stop(slices.Concat(c.second.nodes, c.first.nodes[1:])...)
	s.launch(c.first.nodes[1:]...)
	s.recoverAt(c.first.clock, c.first.nodes...)
	for range 100 {
		s.put([]byte("given up"), nil)
	}
	s.catchUp(c.first.nodes...)
	s.stop(c.first.nodes...)
	s.launch(c.second.nodes...)
	s.recoverAt(c.second.clock, c.second.nodes...)
	s.write(5)
	s.catchUp(c.second.nodes...)
	return s
}

func (c twoRecoveries) play(t *testing.T) {
	s, kept, aside := c.part(t), c.second.nodes, map[int]int{}
	for _, i := range c.first.nodes {
		aside[i] = len(s.aside(i))
	}
	if c.powerCut {
		s.stop(kept...)
		s.launchAlone(kept[0])
	}
	s.launch(c.first.nodes...)
	if c.powerCut {
		s.launch(kept[1:]...)
	}
	c.choose(s)
	s.catchUp(0, 1, 2)
	s.check(0, 1, 2)
	for i, before := range aside {
		if len(s.aside(i)) == before {
			t.Errorf("node %d had 100 acknowledged writes that the group lacks, and has deleted them", i)
		}
	}
}

// choose requires the group to wait for the operator, who keeps the second history by one command.
func (c twoRecoveries) choose(s *story) {
	s.awaitRivals(c.second.nodes...)
	if c.powerCut {
		s.staysDown(0, 1, 2)
	} else {
		s.staysDown(c.first.nodes...) // A follower of the second may run on, with no leader.
	}
	_, err := etcdgroup.Recover(s.t.Context(), s.Nodes[0].Client, s.ID, s.Plan().Addrs(), "")
	if rivals, ok := errors.AsType[*etcdgroup.Rivals](err); !ok || len(rivals[0])*len(rivals[1]) != 2 {
		s.t.Fatalf("a recovery that would have to choose says %v", err)
	}
	if _, err := etcdgroup.Resume(s.t.Context(), s.Nodes[0].Client, s.ID, s.Plan().Addrs(), etcdgroup.Sighting{}); !errors.Is(err, etcdgroup.ErrNotResumable) {
		s.t.Fatalf("to resume two histories gives %v", err)
	}
	c.keepSecond(s)
}

// keepSecond recovers the group from the second history, and waits until the nodes of the first have joined it.
func (c twoRecoveries) keepSecond(s *story) {
	kept := s.Nodes[c.second.nodes[0]]
	var err error
	// Members stop one by one, and one that has yet to hear of its rival may be elected meanwhile.
	grouptest.Await(s.t, "the group to be stuck", func() bool {
		_, err = etcdgroup.RecoverAt(s.t.Context(), kept.Client, s.ID, s.Plan().Addrs(), kept.Addr, c.second.clock)
		return !errors.Is(err, etcdgroup.ErrNotStuck)
	})
	s.must(err)
	grouptest.Await(s.t, "every member to join", func() bool { return s.reports(0).Matches(s.Plan()) })
}

// The first survivor was only out of reach, and has led all along.
func TestARunningGroupDoesNotJoinARivalWhoseClockWasAhead(t *testing.T) {
	c := twoRecoveries{first: recovery{[]int{0}, time.Now()}, second: recovery{[]int{1, 2}, time.Now().Add(-time.Hour)}}
	s := c.part(t)
	s.stop(1, 2)
	s.launch(0)
	s.recoverAt(c.first.clock, 0)
	first := s.reports(0)[s.Nodes[0].Addr]
	s.Stop(0)
	s.launch(1, 2)
	s.recoverAt(c.second.clock, 1, 2)
	s.catchUp(1, 2)

	silence := s.impersonate(0, first)
	grouptest.Await(t, "both members to name the rival", func() bool {
		reports := s.reports(1)
		return !slices.ContainsFunc(s.Nodes[1:], func(n *grouptest.Node) bool {
			return reports[n.Addr].Phase != etcdgroup.Waiting || !strings.Contains(reports[n.Addr].Problem, "two recoveries")
		})
	})
	silence()
	s.Launch(0)
	s.awaitRivals(1, 2)
	c.keepSecond(s)
	s.check(0, 1, 2)
}

// The members of a recovery that was given up resume on trust, while the survivor of the next is off. Every clock is right.
func TestASurvivorDoesNotJoinAnEarlierRivalThatHasResumedOnTrust(t *testing.T) {
	c := twoRecoveries{first: recovery{[]int{1, 2}, time.Now()}, second: recovery{[]int{0}, time.Now().Add(time.Minute)}}
	s := c.part(t)
	s.Stop(0)
	s.TrustDisks()
	s.launch(1, 2)
	s.catchUp(1, 2)
	s.Launch(0)
	grouptest.Await(t, "the earlier history to stop", func() bool {
		if s.Nodes[0].Member.Server() != nil {
			s.check(0)
		}
		reports := s.reports(0)
		return len(reports) == 3 && reports.Stuck() && reports.Rivals() != nil
	})
	c.keepSecond(s)
	s.check(0, 1, 2)
}

// In a group of five a leader that stops has a successor. If each joined the next, the group would go on serving.
func TestALeaderThatStopsForARivalDoesNotJoinItsSuccessor(t *testing.T) {
	s := begin(t, 3)
	s.stop(1, 2)
	s.recoverAt(time.Now(), 0)
	var successor etcdgroup.Report
	grouptest.Await(t, "the survivor to serve", func() bool {
		successor = s.reports(0)[s.Nodes[0].Addr]
		return successor.Leads && successor.HasServed
	})
	rival := successor
	rival.Leads, rival.Lineage = false, append(rival.Lineage[:0:0], rival.Lineage[0]^2)
	awaitProblem := func(text string) {
		grouptest.Await(t, "it to speak of "+text, func() bool { return strings.Contains(s.reports(0)[s.Nodes[0].Addr].Problem, text) })
	}

	silence := s.impersonate(1, rival)
	awaitProblem("two recoveries")
	silenceSuccessor := s.impersonate(2, successor)
	defer silenceSuccessor()
	silence()
	awaitProblem("admission")
	silence = s.impersonate(1, rival)
	defer silence()
	awaitProblem("two recoveries")
}

// The operator keeps the history with the earlier epoch. A catalog's revision must not be below those that the rival gave out.
func TestAHistoryThatIsKeptIsRecoveredPastItsRival(t *testing.T) {
	c := twoRecoveries{first: recovery{[]int{0}, time.Now()}, second: recovery{[]int{1, 2}, time.Now().Add(-time.Hour)}, powerCut: true}
	s := c.part(t)
	s.stop(1, 2)
	s.TrustDisks()
	givenUp := s.launchAlone(0).RecoveryEpoch
	s.launch(1, 2)
	c.choose(s)
	s.check(0, 1, 2)
	if kept := s.Nodes[0].Member.Server().RecoveryEpoch(); kept <= givenUp {
		t.Errorf("the recovery epoch went back from %d to %d", givenUp, kept)
	}
}

// The group is recovered twice from node 0. Those that joined it in between have no rival history, but an earlier one.
func TestTheMembersOfAnEarlierRecoveryOfOneHistoryRejoinByThemselves(t *testing.T) {
	t.Parallel()
	for name, forgets := range map[string]bool{"the survivor has its lineage": false, "the survivor has lost its lineage": true} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, 3)
			for _, clock := range []time.Time{time.Now(), time.Now().Add(-time.Hour)} {
				s.stop(1, 2)
				if forgets {
					s.must(os.RemoveAll(filepath.Join(s.dir(0), "lineage")))
				}
				s.recoverAt(clock, 0)
				s.write(3)
				s.Stop(0)
				s.launch(0, 1, 2)
				s.awaitVoters(3)
				s.catchUp(0, 1, 2)
			}
			s.check(0, 1, 2)
		})
	}
}

// A group of one has been moved from A to B. The power was cut when only A had applied its own removal.
func TestAGroupThatNeedsTheVoteOfAMemberThatHasLeftIsStuck(t *testing.T) {
	before := etcdgroup.Members{{ID: 1, Addr: "a"}, {ID: 2, Addr: "b"}}
	former, successor := etcdgroup.Report{Phase: etcdgroup.Waiting}, etcdgroup.Report{Phase: etcdgroup.CatchingUp}
	former.MemberID, former.Last.Index, former.Applied, former.Members = 1, 9, 9, before[1:]
	successor.MemberID, successor.Last.Index, successor.Applied, successor.Members = 2, 9, 8, before
	if reports := (etcdgroup.Reports{"a": former, "b": successor}); !reports.Stuck() || !reports.MajorityHasLogs() {
		t.Error("an operator could not recover the group, or would be told of a loss")
	}
	successor.Membership = former.Membership
	if (etcdgroup.Reports{"a": former, "b": successor}).Stuck() {
		t.Error("it is stuck though B needs no other vote")
	}
}

func TestNoneOfSeveralChangesOfMembershipAtOnceIsDropped(t *testing.T) {
	s := begin(t, 3)
	var ports atomic.Int32
	// On a busy machine an election may spoil a round.
	grouptest.Await(t, "four learners to be added at once", func() bool {
		leader := s.Nodes[s.Leader()].Member
		grouptest.Await(t, "the last round's to be removed", func() bool { return len(s.reports(0).Members()) == 3 })
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var adding errgroup.Group
		for range 4 {
			adding.Go(func() error { return leader.AddLearner(ctx, fmt.Sprint("127.0.0.1:", ports.Add(1))) })
		}
		return adding.Wait() == nil
	})
}

// etcd applies an entry that others have committed without waiting to log it, so a crash can leave a database ahead.
func TestAGroupIsRecoveredFromAMemberWhoseDatabaseIsAheadOfItsLog(t *testing.T) {
	t.Parallel()
	for name, ahead := range map[string]bool{"level": false, "ahead": true} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, 3)
			s.catchUp(0)
			s.Stop(0)
			log, saved := datadir.ToWALDir(s.dir(0)), t.TempDir()
			s.must(os.CopyFS(saved, os.DirFS(log)))
			s.Restart(0)
			s.write(1)
			s.catchUp(0)
			s.stop(0, 1, 2)
			if ahead {
				s.must(os.RemoveAll(log))
				s.must(os.CopyFS(log, os.DirFS(saved)))
			}
			s.launchAlone(0)
			s.recoverAt(time.Now(), 0)
			s.check(0)
			s.write(1)

			// Those who join must get the writes that the log lacked.
			s.wipe(1)
			s.wipe(2)
			s.launch(1, 2)
			s.check(0, 1, 2)
		})
	}
}

// etcd takes its term from the entries that it applies, and a copy of the leader's data may be all that a member has had.
func TestAMemberKnowsOfARecoveryAsSoonAsItServes(t *testing.T) {
	s := begin(t, 3)
	s.stop(1, 2)
	s.recoverAt(time.Now(), 0)
	s.write(120) // A shorter log is sent as it is.
	want := s.Nodes[0].Member.Server().RecoveryEpoch()
	for range 6 {
		s.Launch(1)
		s.Nodes[1].Host.ClaimCatchingUp() // So it gets no vote.
		var server *etcdgroup.Server
		grouptest.Await(t, "the member to serve", func() bool { server = s.Nodes[1].Member.Server(); return server != nil })
		if got := server.RecoveryEpoch(); got != want {
			t.Errorf("it serves in recovery epoch %d, and not %d", got, want)
		}
		s.Stop(1)
		s.wipe(1)
	}
}

// The first survivor was only out of reach, and has led all along. Every clock is right, and the second history's nodes restart.
func TestAMemberDoesNotJoinAnEarlierRivalThatHasRunAllAlong(t *testing.T) {
	meetARunningRival(t, time.Minute)
}

// These disks and leaders are the same as when a majority that was given up returns to a lone survivor.
func TestAMemberDoesNotJoinARivalThatHasRunAllAlongThoughTheClockWentBack(t *testing.T) {
	meetARunningRival(t, -time.Hour)
}

func meetARunningRival(t *testing.T, between time.Duration) {
	c := twoRecoveries{first: recovery{[]int{0}, time.Now()}, second: recovery{[]int{1, 2}, time.Now().Add(between)}}
	s := c.part(t)
	s.stop(1, 2)
	s.launch(0)
	s.recoverAt(c.first.clock, 0) // This stands for its never having stopped.
	s.launch(1, 2)
	s.awaitRivals(1, 2)
	c.keepSecond(s)
	s.check(0, 1, 2)
}

func TestASurvivorThatIsInUseGivesWayToNoClock(t *testing.T) {
	c := twoRecoveries{first: recovery{[]int{1, 2}, time.Now()}, second: recovery{[]int{0}, time.Now().Add(-time.Hour)}}
	s := c.part(t)
	s.launch(1, 2)
	c.choose(s)
	s.check(0, 1, 2)
}

// awaitRivals waits until the group needs an operator to choose. Until then, the kept nodes may serve only their own history.
func (s *story) awaitRivals(kept ...int) {
	grouptest.Await(s.t, "the earlier history to stop", func() bool {
		for _, i := range kept {
			if server := s.Nodes[i].Member.Server(); server != nil && server.InternalsForTest().KV().Rev() > 100 {
				s.t.Fatalf("node %d has joined the history that was given up", i)
			}
		}
		reports := s.reports(kept[0])
		return len(reports) == 3 && reports.Stuck() && reports.Rivals() != nil
	})
}

// What a member has heard of its rivals decides whether it may start. So that must change only as its new history begins.
func TestARecoveryThatDoesNotBeginLeavesNoTrace(t *testing.T) {
	const far = 1 << 20
	s := begin(t, 1)
	if err := s.Nodes[0].Member.Refound(t.Context(), far); !errors.Is(err, etcdgroup.ErrNotStuck) {
		t.Fatalf("to recover a group that runs gives %v", err)
	}
	if reached := s.reports(0)[s.Nodes[0].Addr].Reached; reached[0] == far {
		t.Errorf("it has stored %v", reached)
	}
}
