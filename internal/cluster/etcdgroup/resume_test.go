package etcdgroup_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/test/knownbug"
)

// resume has the group go on without one node, once it is stuck for want of that one.
func (s *story) resume(through, without int) {
	s.t.Helper()
	want := []string{s.Nodes[without].Addr}
	grouptest.Await(s.t, "the group to wait for an operator", func() bool {
		reports := s.reports(through)
		return reports.Resumable() && slices.Equal(reports.Missing(), want)
	})
	got, err := etcdgroup.Resume(s.t.Context(), s.Nodes[through].Client, s.ID, s.Plan().Addrs(), etcdgroup.Sighting{})
	if err != nil || !slices.Equal(got, want) {
		s.t.Fatalf("it resumed without %v, and not %v: %v", got, want, err)
	}
}

// Node 1 has missed the last writes, and the power fails. Node 2 does not return with its disk.
func TestAfterAPowerCutAnOperatorResumesWithoutAMinority(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"dead", "empty"} {
		t.Run(fate, func(t *testing.T) {
			s := begin(t, 3)
			s.Stop(1)
			s.write(5)
			s.stop(0, 2)
			if fate == "empty" {
				s.wipe(2)
				s.Launch(2)
			}
			s.launch(0, 1)
			s.staysDown(0, 1)
			s.resume(1, 2)
			s.check(0, 1)
			s.write(2)
			if fate == "dead" { // The operator's word was for that outage alone.
				s.Stop(1)
				s.Launch(1)
				s.staysDown(1)
				s.Launch(2)
			}
			s.catchUp(0, 1, 2)
			s.check(0, 1, 2)
			if epoch := s.Nodes[0].Member.Server().RecoveryEpoch(); epoch != 0 || s.aside(1) != nil {
				t.Errorf("the group is in recovery epoch %d, and node 1 has set aside %v", epoch, s.aside(1))
			}
		})
	}
}

// fork is a resume on an old disk. Node 0 is put back from before some writes, which only it and the last node had. That one is
// then missing, while the others go on.
type fork struct {
	size int
	// lost and since are how many writes each side has of its own.
	lost, since int
	onTrust     bool
	// meanwhile is what else happens to the resumed group.
	meanwhile func(*story)
}

// part returns the story with the last node still off, and the nodes that were resumed. Only the lost writes count as acknowledged.
func (f fork) part(t *testing.T, leave func(s *story, last int)) (s *story, resumed []int) {
	s = begin(t, f.size)
	last := f.size - 1
	resumed = []int{0, 1, 2}[:f.size/2+1]
	rollBack := s.backUp(0)
	s.stop(resumed[1:]...)
	s.write(f.lost)
	s.awaitApplied(last)
	leave(s, last)
	for i := range last {
		s.Stop(i)
	}
	rollBack()
	if f.onTrust {
		s.TrustDisks()
	}
	s.launch(resumed...)
	if !f.onTrust {
		grouptest.Await(t, "the group to wait for an operator", func() bool { return s.reports(0).Resumable() })
		_, err := etcdgroup.Resume(t.Context(), s.Nodes[0].Client, s.ID, s.Plan().Addrs(), etcdgroup.Sighting{})
		s.must(err)
	}
	for i := range f.since {
		s.put(fmt.Append(nil, "since-", i), nil)
	}
	if f.meanwhile != nil {
		f.meanwhile(s)
	}
	return s, resumed
}

// keep waits for the group to stop, chooses a node's history, and requires just that.
func (f fork) keep(s *story, kept int) {
	s.t.Helper()
	last := f.size - 1
	grouptest.Await(s.t, "the two histories to meet", func() bool {
		reports := s.reports(0)
		rivals := reports.Rivals()
		return reports.Stuck() && rivals != nil && slices.Contains(rivals[1], s.Nodes[last].Addr)
	})
	if s.aside(last) != nil {
		s.t.Fatal("a disk was set aside before anyone chose")
	}
	if _, err := etcdgroup.Recover(s.t.Context(), s.Nodes[0].Client, s.ID, s.Plan().Addrs(), ""); err == nil {
		s.t.Fatal("a recovery chose by itself")
	}
	twoRecoveries{second: recovery{[]int{kept}, time.Now()}}.keepSecond(s)
	since := int64(0)
	if kept != last {
		s.acked, since = s.acked-f.lost, int64(f.since)
	}
	s.check(0, 1)
	reply, err := s.Nodes[1].Member.Server().Range(s.t.Context(), &pb.RangeRequest{Key: []byte("since-"), RangeEnd: []byte("since.")})
	if reply.GetCount() != since || err != nil {
		s.t.Errorf("the group has %d of the writes since the resume, and not %d: %v", reply.GetCount(), since, err)
	}
	if loser := last - kept; s.aside(loser) == nil {
		s.t.Errorf("the data of node %d was deleted", loser)
	}
}

func TestAMemberThatHasWhatAResumeLostStopsTheGroupUntilAnOperatorChooses(t *testing.T) {
	t.Parallel()
	restart := func(s *story) { s.stop(0, 1); s.launch(0, 1) }
	compact := func(s *story) {
		s.outrunTheLog()
		s.stop(0, 1)
		s.launch(0, 1)
		s.resume(0, 2)
	}
	replace := func(s *story) {
		successor := s.Replace(2)
		grouptest.Await(s.t, "the replacement", func() bool { return s.reports(successor).Matches(s.Plan()) })
	}
	for name, c := range map[string]struct {
		fork
		kept int
	}{
		"its log is the shorter":     {fork{size: 3, lost: 1, since: 30}, 2},
		"its log is the longer":      {fork{size: 3, lost: 60, since: 1}, 2},
		"its writes are given up":    {fork{size: 3, lost: 5, since: 5}, 0},
		"the group has no leader":    {fork{size: 3, lost: 5, since: 5, meanwhile: restart}, 2},
		"the log has been compacted": {fork{size: 3, lost: 5, since: 5, meanwhile: compact}, 2},
		"it has been replaced":       {fork{size: 3, lost: 5, since: 5, meanwhile: replace}, 2},
		"disks are trusted":          {fork{size: 3, lost: 5, since: 5, onTrust: true}, 2},
		"there are five":             {fork{size: 5, lost: 5, since: 5}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			s, resumed := c.part(t, (*story).Stop)
			for i := len(resumed); i < c.size; i++ {
				s.Launch(i)
			}
			c.keep(s, c.kept)
		})
	}
}

// The last node is only cut off, and so passes no gate before the resumed group's leader sends it entries, or a copy.
func TestAMemberThatRanThroughAResumeFollowsNoLeaderThatLacksItsWrites(t *testing.T) {
	t.Parallel()
	for name, f := range map[string]fork{
		"its log is the shorter":     {size: 3, lost: 1, since: 30},
		"its log is the longer":      {size: 3, lost: 60, since: 1},
		"the log has been compacted": {size: 3, lost: 5, since: 5, meanwhile: (*story).outrunTheLog},
	} {
		t.Run(name, func(t *testing.T) {
			var cutOff etcdgroup.Internals
			s, _ := f.part(t, func(s *story, last int) {
				cutOff = s.etcd(last)
				s.Nodes[last].Member.Deafen()
				s.Nodes[last].Host.DelayReports(func() { time.Sleep(timeouts.LastChance + timeouts.Probe) })
				t.Cleanup(s.Nodes[last].Member.CutCalls())
			})
			cutOff.Transport.Resume()
			grouptest.Await(t, "the member to stop", func() bool { return !s.Nodes[2].Member.Runs() })
			s.Stop(2)
			s.Launch(2)
			f.keep(s, 2)
		})
	}
}

// The member's log ends in an entry that it never knew to be committed, as a leader's may when the power fails.
func TestAMemberThatWasMissingFromASoundResumeKeepsItsDiskHoweverFarTheGroupHasGone(t *testing.T) {
	s := begin(t, 3)
	s.catchUp(0, 1, 2)
	s.stop(2, 0, 1)
	s.must(etcdgroup.AppendToLog(s.dir(2), raftpb.EntryNormal))
	s.launch(0, 1)
	s.resume(0, 2)
	s.write(2)
	s.outrunTheLog()
	mayHaveForked := func() bool {
		may, _ := etcdgroup.MayHaveForked(t.Context(), s.Nodes[0].Client, s.ID, 0, s.Plan().Addrs(), nil)
		return may
	}
	if !mayHaveForked() {
		t.Error("the missing member is known to have nothing of its own")
	}
	s.Launch(2)
	s.check(2)
	grouptest.Await(t, "every member to be heard", func() bool { return !mayHaveForked() })
	if s.aside(2) != nil {
		t.Errorf("node 2 has set aside %v", s.aside(2))
	}
}

// The member has jumped in a resume of which the others know nothing. Its side may have held elections in the terms that follow.
func TestAGroupTakesNoTermFromAMemberThatJumpedWithoutIt(t *testing.T) {
	t.Parallel()
	const far = 1 << 20
	for name, restarts := range map[string]bool{"it runs": false, "it restarts": true} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, 3)
			s.catchUp(0, 1, 2)
			jumped := s.followers()[0]
			member, other := s.etcd(jumped), s.etcd((jumped+1)%3)
			from, to := uint64(other.MemberID()), uint64(member.MemberID())
			s.must(member.Raft.Step(t.Context(), &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &from, To: &to, Term: new(uint64(far))}))
			if restarts {
				s.Restart(jumped)
			}
			s.write(2)
			grouptest.Await(t, "the member to follow", func() bool {
				own := s.reports(jumped)[s.Nodes[jumped].Addr]
				return own.Phase == etcdgroup.Serving && s.Nodes[jumped].Member.Leader() != 0
			})
			s.write(1)
			if reports := s.reports(0); reports[reports.Leader()].Term >= far {
				t.Errorf("the group is in term %d", reports[reports.Leader()].Term)
			}
			s.catchUp(0, 1, 2)
			s.check(0, 1, 2)
		})
	}
}

func TestAMinorityCannotBeResumed(t *testing.T) {
	s := begin(t, 3)
	resume := func() ([]string, error) {
		return etcdgroup.Resume(t.Context(), s.Nodes[0].Client, s.ID, s.Plan().Addrs(), etcdgroup.Sighting{})
	}
	if without, err := resume(); without != nil || err != nil {
		t.Errorf("a group that runs was resumed without %v: %v", without, err)
	}
	s.stop(0, 1, 2)
	s.launchAlone(0)
	if _, err := resume(); !errors.Is(err, etcdgroup.ErrNotResumable) {
		t.Errorf("to resume one member of three gives %v", err)
	}
}

// Nodes 1 and 2 know nothing of the recovery from node 0, which is off when they go on.
func TestAResumedGroupIsARivalOfARecoveryThatItMissed(t *testing.T) {
	t.Parallel()
	for name, onTrust := range map[string]bool{"by an operator": false, "on trust": true} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, 3)
			if onTrust {
				s.TrustDisks()
			}
			s.catchUp(0, 1, 2)
			s.stop(1, 2)
			s.recoverAt(time.Now(), 0)
			s.Stop(0)
			s.launch(1, 2)
			if !onTrust {
				s.resume(1, 0)
			}
			s.write(5)
			s.Launch(0)
			var reports etcdgroup.Reports
			grouptest.Await(t, "the two histories to meet", func() bool {
				reports = s.reports(1)
				return reports.Matches(s.Plan()) || reports.Stuck() && reports.Rivals() != nil
			})
			if reports.Rivals() != nil {
				twoRecoveries{second: recovery{[]int{1, 2}, time.Now()}}.keepSecond(s)
			}
			s.check(1, 2, 0)
		})
	}
}

// The survivor either took part in the resume, or was absent and has rejoined since.
func TestARecoveryAfterAResumeIsNoRival(t *testing.T) {
	t.Parallel()
	for name, absent := range map[string]int{"the survivor was resumed": 2, "the survivor was absent": 0} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, 3)
			s.stop(0, 1, 2)
			s.launch(1, 2-absent)
			s.resume(1, absent)
			s.write(2)
			s.Launch(absent)
			s.catchUp(0, 1, 2)
			s.stop(1, 2)
			s.recoverAt(time.Now(), 0)
			s.launch(1, 2)
			s.awaitVoters(3)
			s.check(0, 1, 2)
		})
	}
}

func TestAResumeOnAnOldDiskServesEveryAcknowledgedWrite(t *testing.T) {
	t.Parallel() // The mark would otherwise hold up the other tests.
	t.Run("marked", func(t *testing.T) {
		knownbug.Expect(t, "old-majority-out-of-reach", "acknowledged writes")
		s, resumed := fork{size: 3, lost: 1, since: 1}.part(t, (*story).Stop)
		s.check(resumed...)
	})
}
