package etcdgroup_test

import (
	"os"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"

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
	for name, c := range map[string]struct {
		first, second       time.Time
		powerCut, firstWins bool
	}{
		"it returns to a running group":         {first: now, second: now.Add(time.Minute)},
		"it returns after a power cut":          {first: now, second: now.Add(time.Minute), powerCut: true},
		"the clock stands still":                {first: now, second: now},
		"the clock is out of range":             {first: now.AddDate(-100, 0, 0), second: now.AddDate(200, 0, 0)},
		"the clock goes back":                   {first: now, second: now.Add(-time.Hour)},
		"the clock goes back, with a power cut": {first: now, second: now.Add(-time.Hour), powerCut: true, firstWins: true},
	} {
		t.Run(name, func(t *testing.T) {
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
		})
	}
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
