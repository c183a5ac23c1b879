package etcdgroup_test

import (
	"context"
	"fmt"
	"math"
	"os"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/test/knownbug"
)

// recoverAt recovers the group from the only nodes that are up, by a clock, and waits until they all vote.
func (s *story) recoverAt(now time.Time, up ...int) {
	s.t.Helper()
	grouptest.Await(s.t, "the group to be stuck", func() bool {
		reports := s.reports(up[0])
		return len(reports) == len(up) && reports.Stuck()
	})
	_, err := etcdgroup.RecoverAt(s.t.Context(), s.Nodes[up[0]].Client, s.ID, s.Plan().Addrs(), now)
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

// The group is recovered from node 0, which works alone and then fails too. It is then recovered from the other
// two, which know nothing of that. Node 0 returns with a history that the operator gave up.
func TestOfTwoRecoveriesTheLaterWinsAndNoClockGetsEitherDeleted(t *testing.T) {
	t.Parallel()
	now := time.Now()
	for name, c := range map[string]twoRecoveries{
		"it returns to a running group":         {first: now, second: now.Add(time.Minute)},
		"it returns after a power cut":          {first: now, second: now.Add(time.Minute), powerCut: true},
		"the clock stands still":                {first: now, second: now},
		"the clock is out of range":             {first: now.AddDate(-100, 0, 0), second: now.AddDate(200, 0, 0)},
		"the clock goes back":                   {first: now, second: now.Add(-time.Hour)},
		"the clock goes back, with a power cut": {first: now, second: now.Add(-time.Hour), powerCut: true, firstWins: true},
	} {
		t.Run(name, c.play)
	}
}

func TestTheLaterRecoveryWinsAfterAPowerCutThoughTheClockWentBack(t *testing.T) {
	knownbug.Expect(t, "recovery-under-a-wrong-clock", "holds 3 of 8 acknowledged writes")
	twoRecoveries{first: time.Now(), second: time.Now().Add(-time.Hour), powerCut: true}.play(t)
}

// twoRecoveries is what the clock said at each recovery, and how the first survivor returns.
type twoRecoveries struct {
	first, second       time.Time
	powerCut, firstWins bool
}

func (c twoRecoveries) play(t *testing.T) {
	s := begin(t, 3)
	s.catchUp(0, 1, 2)
	s.stop(1, 2)
	s.recoverAt(c.first, 0)
	for range 100 {
		_, err := s.etcd(0).Put(t.Context(), &pb.PutRequest{Key: []byte("given up")})
		s.must(err)
	}
	s.Stop(0)
	s.launch(1, 2)
	s.recoverAt(c.second, 1, 2)
	common, aside := s.acked, len(s.aside(1))+len(s.aside(2))
	s.write(5)
	s.catchUp(1, 2)

	if c.powerCut {
		s.stop(1, 2)
		s.launchAlone(1)
	}
	s.Launch(0)
	if c.powerCut {
		s.Launch(2)
	}
	if c.firstWins {
		s.acked = common
		grouptest.Await(t, "the second history to be set aside", func() bool {
			return len(s.aside(1))+len(s.aside(2)) == aside+2
		})
	}
	s.catchUp(0, 1, 2)
	s.check(0, 1, 2)
	if !c.firstWins && len(s.aside(0)) == 0 {
		t.Error("the first survivor had the only copy of 100 acknowledged writes, and has deleted it")
	}
}

func TestASurvivorDoesNotResumeWhileAnotherRecoveryIsBetweenLeaders(t *testing.T) {
	plan := etcdgroup.Plan{Peers: []etcdgroup.Peer{{Addr: "a"}, {Addr: "b"}, {Addr: "c"}}}
	for phase, resumes := range map[etcdgroup.Phase]bool{etcdgroup.Waiting: true, etcdgroup.Serving: false} {
		first := etcdgroup.Report{Phase: etcdgroup.Waiting, Plan: plan}
		first.MemberID, first.Members, first.RecoveryEpoch, first.Term = 1, etcdgroup.Members{{ID: 1, Addr: "a"}}, 2, math.MaxUint64
		reports, members := etcdgroup.Reports{"a": first}, etcdgroup.Members{{ID: 2, Addr: "b"}, {ID: 3, Addr: "c"}}
		for _, member := range members {
			second := etcdgroup.Report{Phase: phase, Plan: plan}
			second.MemberID, second.Members, second.RecoveryEpoch = member.ID, members, 1
			reports[member.Addr] = second
		}
		if err := reports.MayResume("a"); (err == nil) != resumes {
			t.Errorf("while the others are %s, the first survivor's gate says %v", phase, err)
		}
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
