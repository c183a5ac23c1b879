package etcdgroup_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
)

// The largest minority is cut off, and one of it is replaced without knowing. Then B loses its disk, is
// admitted, and hears only from that minority. With B's vote they would be a quorum of the old membership.
// Of five, the candidate may be a member still, so it would not do for B to ignore former members.
func TestAWipedMemberDoesNotElectThoseWhoMissedAReplacement(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size, " voters"), func(t *testing.T) {
			s := begin(t, size)
			leader := s.Leader()
			b := (leader + 1) % size
			var stale, current []etcdgroup.Internals
			for i := range size {
				s.AwaitServing(i)
				n := s.Nodes[(b+1+i)%size]
				if i < size/2 {
					stale = append(stale, n.Member.Server().InternalsForTest())
					t.Cleanup(n.Member.CutCalls())
				} else {
					current = append(current, n.Member.Server().InternalsForTest())
				}
			}
			for _, outside := range stale {
				for _, inside := range current {
					inside.Transport.CutPeer(outside.MemberID())
					outside.Transport.CutPeer(inside.MemberID())
				}
			}
			d := s.Replace((b + 1) % size)
			s.AwaitServing(d)
			current = append(current, s.etcd(d))
			for _, outside := range stale {
				current[len(current)-1].Transport.CutPeer(outside.MemberID())
			}
			grouptest.Await(t, "the replacement", func() bool {
				return !slices.ContainsFunc(current, func(server etcdgroup.Internals) bool {
					return server.Cluster().Member(stale[0].MemberID()) != nil
				})
			})
			s.write(3)

			wiped := s.etcd(b)
			s.Stop(b)
			s.wipe(b)
			current = slices.DeleteFunc(current, func(server etcdgroup.Internals) bool { return server == wiped })
			for _, inside := range current {
				inside.Transport.CutPeer(wiped.MemberID())
			}
			s.Launch(b)
			grouptest.Await(t, "the admission", func() bool {
				return s.reports(b)[s.Nodes[b].Addr].Phase == etcdgroup.CatchingUp
			})
			if known := s.reports(b)[s.Nodes[b].Addr].Membership; known.Applied == 0 {
				t.Errorf("the others would prefer any former member's membership to B's, %+v", known)
			}
			for _, outside := range stale {
				outside.Transport.MendPeer(wiped.MemberID())
			}
			for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
				for _, outside := range stale {
					if outside.Leader() == outside.MemberID() {
						t.Fatal("a member that lacks acknowledged writes was elected")
					}
				}
			}
			for _, inside := range current {
				inside.Transport.MendPeer(wiped.MemberID())
			}
			s.check(b)
		})
	}
}

// Node 2 is replaced and stays off. Node 1 is replaced and drops its data. The disk of node 0 is then put back from before
// both. The three are the whole of the old membership, and two have logs, so node 1 must say what it knows.
func TestAFormerMemberSaysWhoStayed(t *testing.T) {
	s := begin(t, 3)
	rollBack, first := s.backUp(0), s.Plan()
	s.Stop(2)
	for _, i := range []int{2, 1} {
		successor := s.Replace(i)
		grouptest.Await(t, "the replacement", func() bool { return s.reports(successor).Matches(s.Plan()) })
	}
	<-s.Nodes[1].Member.Done()
	s.write(5)

	s.stop(0, 3, 4)
	rollBack()
	present := s.Plan()
	s.SetPlan(first)
	s.launch(0, 2)
	s.staysDown(0)
	s.Stop(1) // It knows after a restart too.
	s.Launch(1)
	s.staysDown(0)
	s.SetPlan(present)
	s.launch(3, 4)
	s.check(0, 3, 4)
}

func (s *story) awaitVoters(count int) {
	s.t.Helper()
	grouptest.Await(s.t, fmt.Sprint(count, " voters"), func() bool {
		reports := s.reports(0)
		return len(reports[reports.Leader()].Members.Voters()) == count
	})
}

// After a recovery the group grows from one voter. A minority of its disks are put back from that time, and start first.
// With any member that has been away since, they are all the voters that they know of.
func TestOldDisksOfAGroupThatHasGrownWaitForItsPlan(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ size, voters, old int }{
		"the only voter": {3, 1, 1}, "two voters of five": {5, 2, 2}, "two of three voters of five": {5, 3, 2},
	} {
		for _, trusted := range []bool{false, true} {
			if trusted && c.voters > c.old {
				continue // The operator is told that a member which is away may still trust disks.
			}
			t.Run(fmt.Sprint(name, ", trusted then: ", trusted), func(t *testing.T) {
				s := begin(t, c.size)
				if trusted {
					s.TrustDisks()
				}
				all := []int{0, 1, 2, 3, 4}[:c.size]
				s.stop(all[1:]...)
				s.recoverAt(time.Now(), 0)
				s.launch(all[1:c.voters]...)
				s.awaitVoters(c.voters)
				s.check(all[:c.voters]...)
				s.stop(all...)
				var rollBacks []func()
				for i := range c.voters { // The others stand for members that were cut off from now on.
					rollBacks = append(rollBacks, s.copyDisk(i))
				}

				s.launch(all...)
				s.awaitVoters(c.size)
				s.stop(all[c.old:c.voters]...)
				s.write(5)
				s.stop(all...)
				for _, rollBack := range rollBacks {
					rollBack()
				}
				s.launch(all[:c.voters]...)
				s.staysDown(all[:c.voters]...)
				s.DistrustDisks()
				s.launch(all[c.voters:]...)
				s.check(all...)
			})
		}
	}
}

// A group of one is moved by way of a plan that has its successor too. Its disk from then may be sound, with the successor
// dead. Or it may have been put back after the successor took over.
func TestAGroupOfOneThatIsBeingMovedWaitsForItsSuccessor(t *testing.T) {
	t.Parallel()
	for _, tookOver := range []bool{false, true} {
		t.Run(fmt.Sprint("it took over: ", tookOver), func(t *testing.T) {
			s := begin(t, 1)
			s.Stop(0)
			rollBack, first := s.copyDisk(0), s.Plan()
			successor := s.Replace(0)
			s.Stop(successor)
			last, both := s.Plan(), s.Plan()
			both.Peers = slices.Concat(first.Peers, last.Peers)
			last.Revision++
			s.SetPlan(both)
			if tookOver {
				s.launch(0, successor)
				s.awaitVoters(2)
				s.SetPlan(last)
				<-s.Nodes[0].Member.Done()
				s.write(3)
				s.stop(0, successor)
				rollBack()
				s.SetPlan(both)
			}

			s.Launch(0)
			s.staysDown(0)
			if tookOver {
				s.SetPlan(last)
				s.Launch(successor)
				s.check(successor)
			} else {
				s.recoverAt(time.Now(), 0)
				s.check(0)
			}
		})
	}
}

// An only voter needs no one to give a learner its vote. The power is cut before the learner has heard of that.
func TestAGroupOfOneResumesWithASuccessorThatMissedItsPromotion(t *testing.T) {
	s := begin(t, 1)
	s.Stop(0)
	first := s.Plan()
	successor := s.Replace(0)
	s.Nodes[successor].Host.ClaimCatchingUp() // So it gets no vote yet.
	both := s.Plan()
	both.Peers = slices.Concat(first.Peers, both.Peers)
	s.SetPlan(both)
	s.Launch(0)
	s.catchUp(successor)
	learner := s.etcd(successor).MemberID()
	s.Stop(successor)
	grouptest.Await(t, "the promotion", func() bool {
		_, _ = s.etcd(0).PromoteMember(t.Context(), uint64(learner))
		return len(s.reports(0).Members().Voters()) == 2
	})
	s.Stop(0)
	s.launch(0, successor)
	s.check(0, successor)
}

// growToTwo begins to move a group of one to node 1, and has one of the two lead. It returns the plan that ends the move.
func growToTwo(t *testing.T, leader int) (s *story, last etcdgroup.Plan) {
	s = &story{Group: grouptest.Start(t, 1), t: t}
	s.write(3)
	s.Stop(0)
	first := s.Plan()
	s.Replace(0)
	last, both := s.Plan(), s.Plan()
	both.Peers = slices.Concat(first.Peers, last.Peers)
	s.SetPlan(both)
	s.Launch(0)
	s.awaitVoters(2)
	s.catchUp(0, 1)
	members := []etcdgroup.Internals{s.etcd(0), s.etcd(1)}
	other, leaderID := members[1-leader], uint64(members[leader].MemberID())
	grouptest.Await(t, "the chosen member to lead", func() bool {
		other.Raft.TransferLeadership(t.Context(), uint64(other.MemberID()), leaderID)
		return s.Nodes[leader].Member.Leads()
	})
	s.write(1)
	s.catchUp(1)
	last.Revision++
	return s, last
}

// cutInRemoval has the disk of node 1 stall as a leader removes node 0. Then the power is cut, and both start again.
// It returns nil if the machine was so busy that there was an election meanwhile.
func cutInRemoval(t *testing.T, leader int) *story {
	s, last := growToTwo(t, leader)
	members := []etcdgroup.Internals{s.etcd(0), s.etcd(1)}
	leaderID := uint64(members[leader].MemberID())
	release, before := s.holdCommits(1), members[1].Raft.Status()
	go s.Nodes[leader].Member.Remove(t.Context(), uint64(members[0].MemberID()))
	time.Sleep(time.Second) // for node 0 to hear all that it will
	rollBack := s.copyDisk(1)
	s.Stop(0)
	release()
	if before.Lead != leaderID || members[1].Raft.Status().GetTerm() != before.GetTerm() {
		return nil
	}
	s.Stop(1)
	rollBack()
	s.SetPlan(last)
	s.launch(0, 1)
	return s
}

func TestAGroupResumesAfterAPowerCutInTheRemovalOfAMember(t *testing.T) {
	t.Parallel()
	for range 10 {
		if s := cutInRemoval(t, 1); s != nil {
			s.check(1)
			return
		}
	}
	t.Error("an election spoilt every try")
}

// Node 0 commits its own removal, as it does if it is elected with that entry in its log.
func TestAGroupResumesAfterAPowerCutThoughTheMemberThatLeavesWasLeading(t *testing.T) {
	t.Parallel()
	for range 5 { // On a busy machine the cut may come before the removal.
		if s := cutInRemoval(t, 0); s != nil {
			grouptest.Await(t, "node 1 to serve", func() bool {
				if reports := s.reports(1); len(reports) == 2 && reports[s.Nodes[1].Addr].Phase == etcdgroup.CatchingUp && reports.Stuck() {
					t.Fatal("the group needs an operator")
				}
				return s.Nodes[1].Member.Server() != nil
			})
			s.check(1)
		}
	}
}

// The same needs no power cut, if node 1 does not hear of the commit.
func TestAMemberThatRunsOnTakesTheWordOfOneThatHasLeft(t *testing.T) {
	t.Parallel()
	for range 10 {
		s, last := growToTwo(t, 0)
		leaver, successor := s.etcd(0), s.etcd(1)
		s.Nodes[0].Member.WithholdCommits(uint64(successor.MemberID()))
		release, before := s.holdCommits(0), leaver.Raft.Status()
		go leaver.RemoveMember(t.Context(), uint64(leaver.MemberID()))
		time.Sleep(time.Second) // for node 0 to commit that
		s.Nodes[1].Member.Deafen()
		after := leaver.Raft.Status()
		release()
		if before.Lead == before.ID && after.GetTerm() == before.GetTerm() && after.GetCommit() > before.GetCommit() {
			s.SetPlan(last)
			s.write(1)
			s.check(1)
			return
		}
	}
	t.Error("an election spoilt every try")
}

// A log from before a recovery would be caught up through the time when its member was the only voter.
func TestALogFromBeforeARecoveryWaitsForALeader(t *testing.T) {
	s := begin(t, 3)
	rollBack := s.backUp(0)
	s.stop(1, 2)
	s.recoverAt(time.Now(), 0)
	s.launch(1, 2)
	s.awaitVoters(3)
	s.write(5)
	s.stop(0, 1, 2)
	rollBack()

	// Node 2 reports, but never starts, so there is no leader without node 0.
	claimed := s.launchAlone(2)
	s.Stop(2)
	silence := s.impersonate(2, claimed)
	s.launch(0, 1)
	grouptest.Await(t, "node 1 to start", func() bool { return s.reports(1)[s.Nodes[1].Addr].Phase == etcdgroup.CatchingUp })
	time.Sleep(time.Second)
	if phase := s.reports(0)[s.Nodes[0].Addr].Phase; phase != etcdgroup.Waiting {
		t.Errorf("the old disk is %s", phase)
	}
	silence()
	s.Launch(2)
	s.check(0, 1, 2)
}

// An empty disk is sent a short log from its start, a megabyte at a time. The member is cut off in the stretch in which
// it was the only voter.
func TestAMemberThatIsTheOnlyVoterOfAPastStretchDoesNotStand(t *testing.T) {
	s := begin(t, 3)
	s.stop(1, 2)
	s.recoverAt(time.Now(), 0)
	aloneFrom := s.etcd(0).AppliedIndex()
	for range 20 {
		_, err := s.etcd(0).Put(t.Context(), &pb.PutRequest{Key: []byte("bulk"), Value: make([]byte, 1<<20)})
		s.must(err)
	}
	s.launch(1, 2)
	s.awaitVoters(3)
	s.write(5)
	s.Stop(0)
	s.wipe(0)
	s.Launch(0)

	member := s.Nodes[0].Member
	for end := time.Now().Add(time.Minute); member.Server() == nil && time.Now().Before(end); time.Sleep(100 * time.Microsecond) {
		if _, last := member.Position(); last > aloneFrom {
			member.Deafen()
			break
		}
	}
	for end := time.Now().Add(2 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if voters, _ := member.Position(); voters == 1 && s.reports(0)[s.Nodes[0].Addr].Leads {
			t.Fatal("a member that lacks acknowledged writes has elected itself")
		}
	}
	s.Restart(0)
	s.check(0, 1, 2)
}

// leaveBehind has two members that a recovery left behind resume the old group while its survivor is away. It returns
// that survivor's last report.
func (s *story) leaveBehind() etcdgroup.Report {
	s.catchUp(0, 1, 2)
	s.stop(1, 2)
	s.must(s.Nodes[0].Member.KnowEveryTerm())
	s.recoverAt(time.Now(), 0)
	s.write(5)
	recovered := s.reports(0)[s.Nodes[0].Addr]
	s.Stop(0)
	s.TrustDisks()
	s.launch(1, 2)
	s.AwaitServing(1)
	s.AwaitServing(2)
	return recovered
}

func TestAGroupThatARecoveryLeftBehindYieldsToIt(t *testing.T) {
	s := begin(t, 3)
	recovered := s.leaveBehind()
	recovered.Phase, recovered.Leads = etcdgroup.Serving, true
	silence := s.impersonate(0, recovered)
	grouptest.Await(t, "the old group to stop", func() bool {
		return s.Nodes[1].Member.Server() == nil && s.Nodes[2].Member.Server() == nil
	})
	s.DistrustDisks()
	silence()
	s.Launch(0)
	s.check(0, 1, 2)
}

// The same two have a leader when the survivor starts again.
func TestASurvivorDoesNotJoinTheGroupThatItsRecoveryLeftBehind(t *testing.T) {
	s := begin(t, 3)
	s.leaveBehind()
	s.Launch(0)
	s.catchUp(0)
	grouptest.Await(t, "the old members to join", func() bool { return s.reports(0).Matches(s.Plan()) })
	s.check(0, 1, 2)
}

// Four of five have resumed the old group while the survivor was out of their reach. Any three are a quorum, so each
// leader that the survivor stops has a successor, which would admit it again.
func TestAnOldGroupThatCanSpareItsLeaderStopsForARecovery(t *testing.T) {
	s := begin(t, 5)
	s.catchUp(0, 1, 2, 3, 4)
	s.stop(1, 2, 3, 4)
	s.must(s.Nodes[0].Member.KnowEveryTerm())
	s.recoverAt(time.Now(), 0)
	s.write(5)
	s.Stop(0)
	s.TrustDisks()
	s.Launch(0)
	s.staysDown(0) // By now it tries to rejoin at its slowest.
	reached, reach := context.WithCancel(t.Context())
	defer reach()
	s.Nodes[0].Host.DelayReports(func() { <-reached.Done() })
	s.launch(1, 2, 3, 4)
	grouptest.Await(t, "the old group to elect a leader", func() bool { return s.Nodes[1].Member.Leader() != 0 })
	reach()
	s.catchUp(0)
	grouptest.Await(t, "the old members to join", func() bool { return s.reports(0).Matches(s.Plan()) })
	s.check(0, 1, 2, 3, 4)
}

// The leader A gave C its vote, and committed with C. B and C have the change in their logs, but have not applied it.
func TestAGrowingGroupDoesNotResumeBehindALearner(t *testing.T) {
	members := etcdgroup.Members{{ID: 1, Addr: "a"}, {ID: 2, Addr: "b"}, {ID: 3, Addr: "c", Learner: true}}
	plan := etcdgroup.Plan{Peers: []etcdgroup.Peer{{Addr: "a"}, {Addr: "b"}, {Addr: "c"}}}
	for learnersLast, stuck := range map[uint64]bool{9: false, 10: true} {
		reports := etcdgroup.Reports{}
		for i, last := range []uint64{8, 9, learnersLast} {
			report := etcdgroup.Report{Phase: etcdgroup.Waiting, Plan: plan}
			report.MemberID, report.Members, report.Applied, report.Last.Index = members[i].ID, members, 8, last
			report.LastChange = 9
			reports[members[i].Addr] = report
		}
		if reports.Stuck() != stuck || reports.MajorityHasLogs() == stuck {
			t.Errorf("with the learner at entry %d, and the best voter at 9, stuck is %v", learnersLast, reports.Stuck())
		}
	}
}

// A leader sends an entry before it has stored it, so a power cut can leave a learner ahead. Only a change of membership
// can have made that learner a voter.
func TestALearnerThatIsAheadStopsItsGroupOnlyByAChangeOfMembership(t *testing.T) {
	t.Parallel()
	for kind, stuck := range map[raftpb.EntryType]bool{raftpb.EntryNormal: false, raftpb.EntryConfChange: true} {
		t.Run(kind.String(), func(t *testing.T) {
			s := begin(t, 3)
			s.stop(1, 2)
			s.recoverAt(time.Now(), 0)
			s.Launch(1)
			s.Nodes[1].Host.ClaimCatchingUp() // So it gets no vote.
			s.AwaitServing(1)
			s.write(3)
			s.awaitApplied(1)
			s.stop(0, 1)
			s.must(etcdgroup.AppendToLog(s.dir(1), kind))
			s.launch(0, 1, 2)
			if stuck {
				s.staysDown(0)
			} else {
				s.check(0, 1, 2)
			}
		})
	}
}

// moveAway recovers the group from node 0, and moves it to new nodes, which then stop. Node 0 gets a new disk.
func (s *story) moveAway() {
	s.stop(1, 2)
	s.recoverAt(time.Now(), 0)
	s.Replace(1)
	successor := s.Replace(2)
	s.awaitVoters(3)
	s.Replace(0)
	<-s.Nodes[0].Member.Done()
	grouptest.Await(s.t, "the move", func() bool { return s.reports(successor).Matches(s.Plan()) })
	s.write(5)
	s.stop(0, 3, 4, 5)
	s.Nodes[0].Dir = s.t.TempDir()
}

func TestMembersThatLackALogWaitForTheNodesOfALaterPlan(t *testing.T) {
	s := begin(t, 3)
	s.moveAway()
	s.launch(0, 1, 2)
	grouptest.Await(t, "the old members to be seen as stuck", func() bool {
		reports := etcdgroup.Poll(t.Context(), s.Nodes[1].Client, s.ID, []string{s.Nodes[1].Addr})
		if reports.Leader() != "" {
			t.Fatal("they have resumed the old group")
		}
		return len(reports) == 3 && reports.Stuck() && strings.Contains(reports[s.Nodes[1].Addr].Problem, s.Nodes[3].Addr)
	})
	s.launch(3, 4, 5)
	s.check(3, 4, 5)
}

// The group is recovered from node 0, and nodes 3 and 4 join it. The power is cut, and node 0 gets a new disk. Node 3 waits
// for it, and nodes 1 and 2 have never heard of node 3.
func TestFormerMembersHearOfAMemberThatWaitsForTheirPeer(t *testing.T) {
	s := begin(t, 3)
	first := s.Plan()
	s.stop(1, 2)
	s.recoverAt(time.Now(), 0)
	s.Replace(1)
	s.Replace(2)
	s.awaitVoters(3)
	s.write(5)
	s.catchUp(3, 4)
	s.stop(0, 3, 4)
	s.Nodes[0].Dir = s.t.TempDir()
	present := s.Plan()
	s.SetPlan(first)

	s.launch(0, 3)
	grouptest.Await(t, "the empty node to lead a poll to node 3", func() bool { return s.reports(0)[s.Nodes[3].Addr].MemberID != 0 })
	s.launch(1, 2)
	s.staysDown(0, 1, 2)
	s.SetPlan(present)
	s.Launch(4)
	s.resume(3, 0)
	s.check(0, 3, 4)
}

// Nothing tells these three from a group in which one disk was emptied during a power cut.
func TestMembersThatNothingCanTellOfARecoveryDoNotResume(t *testing.T) {
	s := begin(t, 3)
	first := s.Plan()
	s.moveAway()
	present := s.Plan()
	s.SetPlan(first)
	s.launch(0, 1, 2)
	s.staysDown(0, 1, 2)
	s.SetPlan(present)
	s.launch(3, 4, 5)
	s.check(3, 4, 5)
}

// replacedOnTrust is the price of trust-disks. Node 2 is replaced while it is off, and node 0 is restored from before that. Both
// copies of the catalog trust disks, and nothing tells these two from a group that does, and has lost its third member.
func replacedOnTrust(t *testing.T) *story {
	s := begin(t, 3)
	rollBack, first := s.backUp(0), s.Plan()
	s.Stop(2)
	successor := s.Replace(2)
	grouptest.Await(t, "the replacement", func() bool { return s.reports(successor).Matches(s.Plan()) })
	s.write(5)
	s.catchUp(1)
	s.stop(0, 1, successor)
	rollBack()
	s.SetPlan(first)
	s.TrustDisks()
	s.launch(0, 2)
	return s
}

// Those two have resumed. Node 1, which they still count, has writes that they lack, and names a member that they never had.
func TestAGroupThatHasForgottenAMemberHasNoDiskDeleted(t *testing.T) {
	s := replacedOnTrust(t)
	s.AwaitServing(2)
	s.Launch(1)
	s.awaitRivals(1)
	plan := s.Plan()
	plan.Revision += 2 // as a recovered catalog leaps
	s.SetPlan(plan)
	twoRecoveries{second: recovery{[]int{1}, time.Now()}}.keepSecond(s)
	s.check(0, 1, 2)
}
