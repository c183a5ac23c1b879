package etcdgroup_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/raft/v3/raftpb"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/test/knownbug"
)

// story is a group, and the writes that it has acknowledged.
type story struct {
	*grouptest.Group
	t     *testing.T
	acked int
}

func begin(t *testing.T, size int) *story {
	t.Parallel()
	s := &story{Group: grouptest.Start(t, size), t: t}
	s.write(3)
	return s
}

func key(n int) []byte   { return fmt.Appendf(nil, "key-%04d", n) }
func value(n int) []byte { return fmt.Appendf(nil, "value-%04d-of-the-story", n) }

func (s *story) write(count int) {
	s.t.Helper()
	for range count {
		s.put(key(s.acked), value(s.acked))
		s.acked++
	}
}

func (s *story) put(key, value []byte) {
	s.t.Helper()
	grouptest.Await(s.t, "a write", func() bool {
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
		defer cancel()
		server := s.Nodes[s.Leader()].Member.Server()
		if server == nil {
			return false
		}
		_, err := server.InternalsForTest().Put(ctx, &pb.PutRequest{Key: key, Value: value})
		return err == nil
	})
}

// check requires these nodes to hold every acknowledged write from the moment that they serve.
func (s *story) check(nodes ...int) {
	s.t.Helper()
	for _, i := range nodes {
		s.AwaitServing(i)
		all := &pb.RangeRequest{Key: []byte("key-"), RangeEnd: []byte("key."), Serializable: true}
		reply, err := s.Nodes[i].Member.Server().Range(s.t.Context(), all)
		if err != nil || len(reply.Kvs) != s.acked {
			s.t.Fatalf("node %d holds %d of %d acknowledged writes (%v)", i, len(reply.GetKvs()), s.acked, err)
		}
		for n, kv := range reply.Kvs {
			if !bytes.Equal(kv.Value, value(n)) {
				s.t.Fatalf("node %d holds %q under %q", i, kv.Value, kv.Key)
			}
		}
	}
}

func (s *story) etcd(i int) etcdgroup.Internals { return s.Nodes[i].Member.Server().InternalsForTest() }

func (s *story) dir(i int) string { return filepath.Join(s.Nodes[i].Dir, etcdgroup.Name(s.ID)) }

// backUp copies a node's disk, and returns what puts the copy back.
func (s *story) backUp(i int) (rollBack func()) {
	s.Stop(i)
	rollBack = s.copyDisk(i)
	s.Restart(i)
	return rollBack
}

// copyDisk is backUp for a node that is stopped, and stays so.
func (s *story) copyDisk(i int) (rollBack func()) {
	saved := s.t.TempDir()
	s.must(os.CopyFS(saved, os.DirFS(s.dir(i))))
	return func() {
		s.wipe(i)
		s.must(os.CopyFS(s.dir(i), os.DirFS(saved)))
	}
}

func (s *story) wipe(i int) { s.must(os.RemoveAll(s.dir(i))) }

// flip changes a bit wherever one of a node's files holds text.
func (s *story) flip(i int, pattern string, text []byte) {
	paths, _ := filepath.Glob(filepath.Join(s.dir(i), pattern))
	data, err := os.ReadFile(paths[0])
	s.must(err)
	if !bytes.Contains(data, text) {
		s.t.Fatalf("%s does not hold %q", paths[0], text)
	}
	flipped := bytes.Clone(text)
	flipped[len(flipped)-1] ^= 1
	s.must(os.WriteFile(paths[0], bytes.ReplaceAll(data, text, flipped), 0o600))
}

func (s *story) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *story) stop(nodes ...int) {
	for _, i := range nodes {
		s.Stop(i)
	}
}

func (s *story) launch(nodes ...int) {
	for _, i := range nodes {
		s.Launch(i)
	}
}

func (s *story) reports(from int) etcdgroup.Reports {
	return etcdgroup.Poll(s.t.Context(), s.Nodes[from].Client, s.ID, s.Plan().Addrs())
}

// staysDown requires the nodes not to start for as long as they would wait for news, and several elections more.
func (s *story) staysDown(nodes ...int) {
	s.t.Helper()
	time.Sleep(etcdgroup.NewsProbes*timeouts.Probe + 2*time.Second)
	reports := s.reports(nodes[0])
	for _, i := range nodes {
		if phase := reports[s.Nodes[i].Addr].Phase; phase == etcdgroup.Serving || phase == etcdgroup.CatchingUp {
			s.t.Fatalf("node %d is %s", i, phase)
		}
	}
	grouptest.Await(s.t, "the group to be seen as stuck", func() bool { return s.reports(nodes[0]).Stuck() })
}

// damages are the things that can happen to a stopped node's disk. Each is armed while it runs.
var damages = map[string]func(s *story, i int) func(){
	"intact": func(*story, int) func() { return func() {} },
	"old":    (*story).backUp,
	"empty":  func(s *story, i int) func() { return func() { s.wipe(i) } },
	"flipped log": func(s *story, i int) func() {
		return func() { s.flip(i, "member/wal/*.wal", value(1)) }
	},
	"flipped database": func(s *story, i int) func() {
		return func() { s.flip(i, "member/snap/db", value(1)) }
	},
	"database without a row": func(s *story, i int) func() {
		return func() { s.dropRow(i, etcdgroup.ChangesBucket, value(1)) }
	},
	"database that has gone astray": func(s *story, i int) func() { // Only a digest shows this.
		s.awaitApplied(i)
		s.etcd(i).KV().Put(key(1), []byte("what no other member has"), 0)
		return func() {}
	},
	"truncated database": func(s *story, i int) func() {
		return func() { s.must(os.Truncate(filepath.Join(s.dir(i), "member/snap/db"), 9000)) }
	},
}

func TestAMemberReturnsToALiveGroup(t *testing.T) {
	t.Parallel()
	for name, arm := range damages {
		t.Run(name, func(t *testing.T) {
			s := begin(t, 3)
			victim := (s.Leader() + 1) % 3
			damage := arm(s, victim)
			s.write(5)
			s.Stop(victim)
			damage()
			s.write(5)
			s.Launch(victim)
			s.check(victim)
		})
	}
}

// A write is acknowledged by nodes 0 and 1 alone, and then node 1 loses it. Plain Raft would let
// nodes 1 and 2 carry on without it.
func TestAWriteOnOneSoundDiskSurvives(t *testing.T) {
	t.Parallel()
	for name, arm := range damages {
		t.Run(name, func(t *testing.T) {
			s := begin(t, 3)
			damage := arm(s, 1)
			s.Stop(2)
			s.write(5)
			s.stop(0, 1)
			damage()
			s.launch(1, 2)
			s.staysDown(1, 2)
			s.Launch(0)
			if name == "empty" {
				s.resume(0, 1)
			}
			s.check(0, 1, 2)
		})
	}
}

func TestTwoOfFiveLoseAWrite(t *testing.T) {
	s := begin(t, 5)
	rollBack := s.backUp(1)
	s.stop(3, 4)
	s.write(5)
	s.stop(0, 1, 2)
	rollBack()
	s.wipe(2)
	s.launch(1, 2, 3, 4)
	s.staysDown(1, 2, 3, 4)
	s.Launch(0)
	s.resume(0, 2)
	s.check(0, 1, 2, 3, 4)
}

func TestARunningMemberThatLagsDoesNotElectAnOldDisk(t *testing.T) {
	s := begin(t, 3)
	rollBack := s.backUp(1)
	s.write(5)
	s.stop(0, 1)
	rollBack()
	s.Launch(1)
	s.staysDown(1)
	s.Launch(0)
	s.check(0, 1)
}

func TestAnIntactRestartCausesNoElection(t *testing.T) {
	s := begin(t, 3)
	// A busy machine causes elections too, but not at every try.
	for range 5 {
		leader := s.Leader()
		term := s.etcd(leader).Term()
		s.Restart((leader + 1) % 3)
		if s.etcd(leader).Term() == term {
			return
		}
	}
	t.Fatal("every restart of a follower changed the term")
}

func TestAMemberRejoinsAGroupThatIsOverItsQuota(t *testing.T) {
	s := begin(t, 3)
	grouptest.Await(t, "the alarm", func() bool {
		_, err := s.etcd(0).Alarm(t.Context(), &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: pb.AlarmType_NOSPACE})
		return err == nil
	})
	s.Restart((s.Leader() + 1) % 3)
}

func TestAGroupThatLostEveryDiskIsNotFoundedAgain(t *testing.T) {
	s := begin(t, 3)
	for i := range 3 {
		s.Stop(i)
		s.wipe(i)
	}
	s.launch(0, 1, 2)
	s.staysDown(0, 1, 2)
}

func TestADatabaseIsNotRewrittenWithoutRoomForTheCopy(t *testing.T) {
	s := begin(t, 1)
	server := s.Nodes[0].Member.Server()
	release, _ := server.KeepOpen()
	defer release()
	s.must(server.Defragment())
	s.Nodes[0].Host.FillDisk()
	if server.Defragment() == nil {
		t.Error("it took the last of the disk")
	}
}

// Two of four voters may share a zone, whose loss would then stop the group.
func TestAMemberIsRemovedInTheSameTurnAsItsSuccessorGetsItsVote(t *testing.T) {
	s := begin(t, 3)
	leader := s.Leader()
	old, member := (leader+1)%3, s.Nodes[leader].Member
	aQuietMoment(t, "one turn made both changes", func() bool {
		newcomer := s.Replace(old)
		isOld := func(m etcdgroup.MemberInfo) bool { return m.Addr == s.Nodes[old].Addr }
		var before, after etcdgroup.Members
		grouptest.Await(t, "the old member to be removed", func() bool {
			before, after = member.Reconcile(t.Context())
			return !slices.ContainsFunc(after, isOld)
		})
		old = newcomer
		return len(before) == 4 && len(before.Voters()) == 3
	})
}

func TestAGroupOutlastsTheLossOfAZoneJustAsAMemberMovesWithinIt(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "zone-loss-during-a-member-move", "the other two zones are stuck")
	g := grouptest.Start(t, 3)
	s, old := &story{Group: g, t: t}, g.Plan().Peers[0]
	g.Stop(0) // The plan must have both before either change, which holds the group between the two.
	g.Stop(1)
	successor := g.Replace(0)
	plan := g.Plan()
	plan.Peers = append(slices.Clone(plan.Peers), old)
	plan.Revision++
	g.SetPlan(plan)
	s.launch(0, 1)
	s.awaitVoters(4)
	s.write(1)
	s.catchUp(1, 2)
	s.stop(0, successor)
	grouptest.Await(t, "a write, or a verdict", func() bool {
		if s.reports(1).Stuck() {
			t.Fatal("the other two zones are stuck")
		}
		return putWith(g.Nodes[1], "x", time.Second) == nil || putWith(g.Nodes[2], "x", time.Second) == nil
	})
}

func TestARemovedMemberLeavesThoughOnlyOthersCanCallTheLeader(t *testing.T) {
	s := begin(t, 3)
	old := (s.Leader() + 1) % 3
	s.Stop(old)
	successor := s.Replace(old)
	grouptest.Await(t, "the removal", func() bool { return s.reports(successor).Excludes(s.Nodes[old].Addr) })
	leader, relay := s.Nodes[s.Leader()], s.Nodes[successor].Client
	relayHears := func() bool { return etcdgroup.FindLeader(t.Context(), relay, s.ID, []string{leader.Addr}) != "" }
	grouptest.Await(t, "the relay to hear from the leader", relayHears)
	leader.Firewalled.Store(true)
	s.Launch(old)
	grouptest.Await(t, "the member to leave", func() bool {
		if !relay.Alive(leader.Addr) { // A busy machine has cost it its connection.
			leader.Firewalled.Store(false)
		}
		return len(s.Nodes[old].Host.Members()) == 0
	})
	leader.Firewalled.Store(false)
	s.check(successor)
}

func TestAMemberIsReplaced(t *testing.T) {
	t.Parallel()
	for _, state := range []string{"dead", "leading"} {
		t.Run(state, func(t *testing.T) {
			s := begin(t, 3)
			old := s.Leader()
			if state == "dead" {
				s.Stop(old)
			}
			s.check(s.Replace(old))
			grouptest.Await(t, "three voters", func() bool {
				members := s.reports(3).Members()
				return len(members) == 3 && len(members.Voters()) == 3
			})
			if state == "dead" {
				s.Launch(old)
			}
			<-s.Nodes[old].Member.Done()
			if s.Nodes[old].Host.Stores(s.ID) || s.aside(old) != nil {
				t.Error("the member that left kept its data")
			}
			s.Stop((old + 1) % 3)
			s.write(1)
		})
	}
}

func TestALeaderThatHandsOverKeepsNoApplicantWaiting(t *testing.T) {
	s := begin(t, 3)
	old := s.Leader()
	leader := s.Nodes[old].Member
	leader.HoldChanges()
	newcomer := s.Replace((old + 1) % 3)
	answered := make(chan error, 1)
	go func() { answered <- leader.Admit(t.Context(), s.Nodes[newcomer].Addr) }()
	time.Sleep(time.Second) // The admission gets as far as it can.
	grouptest.Await(t, "the applicant to be answered", func() bool {
		leader.StepDown(t.Context())
		return len(answered) > 0
	})
	s.check(newcomer)
}

func TestAnOperatorRecoversFromOneSurvivor(t *testing.T) {
	s := begin(t, 3)
	if _, err := etcdgroup.Recover(t.Context(), s.Nodes[0].Client, s.ID, s.Plan().Addrs(), ""); err == nil {
		t.Fatal("a healthy group was recovered")
	}
	s.Stop(2)
	s.write(5)
	s.Stop(1)
	grouptest.Await(t, "the group to be stuck", func() bool { return s.reports(0).Stuck() })
	_, err := etcdgroup.Recover(t.Context(), s.Nodes[0].Client, s.ID, s.Plan().Addrs(), "")
	s.must(err)
	s.check(0)
	s.write(5)

	// The lost members were a quorum of the old group, and must not revive it.
	s.Stop(0)
	s.launch(1, 2)
	s.staysDown(1, 2)
	s.Launch(0)
	s.check(0, 1, 2)
	if len(s.aside(0)) != 0 || len(s.aside(1)) != 1 || len(s.aside(2)) != 1 {
		t.Errorf("the lost members may have had the last copy of a write, and kept %v and %v", s.aside(1), s.aside(2))
	}
}

// aside returns the databases that a node has set aside.
func (s *story) aside(i int) []string {
	paths, _ := filepath.Glob(filepath.Join(s.Nodes[i].Dir, "aside/*/member/snap/db"))
	return paths
}

func TestTrustedDisksResumeWithAMajority(t *testing.T) {
	s := begin(t, 3)
	s.TrustDisks()
	s.Stop(0)
	s.write(5)
	s.Restart(1)
	s.write(5)
	s.stop(1, 2)
	s.launch(1, 2)
	s.check(1, 2)

	// An empty disk is trusted with nothing.
	s.stop(1, 2)
	s.wipe(1)
	s.launch(0, 1)
	s.staysDown(1)
	s.Launch(2)
	s.check(0, 1, 2)
}

func TestHalfACopyIsNotTrusted(t *testing.T) {
	s := begin(t, 3)
	s.TrustDisks()
	// With no one to compare its data with, a member that is given a fresh copy never finishes.
	for _, i := range []int{0, 2} {
		s.Nodes[i].Host.RefuseDigests()
	}
	s.Stop(1)
	s.wipe(1)
	s.Launch(1)
	grouptest.Await(t, "some of a copy", func() bool {
		report := s.reports(1)[s.Nodes[1].Addr]
		return report.Phase == etcdgroup.CatchingUp && report.Last.Index > 0
	})
	s.stop(1, 0, 2)
	s.launch(1, 2)
	s.staysDown(1)
	s.Launch(0)
	s.check(0, 1, 2)
}

func TestMembersWhoseWatermarkHasGoneRejoin(t *testing.T) {
	s := begin(t, 3)
	member := s.reports(2)[s.Nodes[2].Addr].MemberID
	s.stop(0, 1, 2)
	s.Launch(1)
	claimed := s.launchAlone(0)
	// Node 2 is heard to have a better log than the others, and is never heard again.
	claimed.MemberID = member
	claimed.Last.Term += 10
	silence := s.impersonate(2, claimed)
	grouptest.Await(t, "two members to start", func() bool {
		reports := s.reports(0)
		return reports[s.Nodes[0].Addr].Phase == etcdgroup.CatchingUp && reports[s.Nodes[1].Addr].Phase == etcdgroup.CatchingUp
	})
	silence()
	grouptest.Await(t, "the group to be seen as stuck", func() bool { return s.reports(0).Stuck() })
	s.Launch(2)
	s.check(0, 1, 2)
}

// impersonate answers for a stopped node with one report, until silence is called.
func (s *story) impersonate(i int, report etcdgroup.Report) (silence func()) {
	creds, err := rpc.NewCredentials(grouptest.Secret)
	s.must(err)
	listener := grouptest.ListenAgain(s.t, s.Nodes[i].Addr)
	server := rpc.NewServer(creds)
	rpc.HandleJSON(server, etcdgroup.MethodReport, func(context.Context, etcdgroup.Group) (etcdgroup.Report, error) {
		return report, nil
	})
	rpc.HandleJSON(server, etcdgroup.MethodReach, func(context.Context, any) (struct{}, error) { return struct{}{}, nil })
	go server.Serve(listener)
	return server.Close
}

func TestAPollFindsTheMembersThatItWasNotToldOf(t *testing.T) {
	s := begin(t, 3)
	grouptest.Await(t, "three reports", func() bool {
		return len(etcdgroup.Poll(t.Context(), s.Nodes[0].Client, s.ID, []string{s.Nodes[0].Addr})) == 3
	})
}

func TestAnAcknowledgementFromALostDiskArrivesAfterTheAdmission(t *testing.T) {
	s := begin(t, 3)
	i := (s.Leader() + 1) % 3
	behind := s.etcd(i)
	behind.PauseSending()
	s.write(3)
	grouptest.Await(t, "a leader to believe it", func() bool {
		leader := s.etcd(s.Leader()).Raft
		status, from := leader.Status(), uint64(behind.MemberID())
		leader.Step(t.Context(), &raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), From: &from, To: &status.ID, Term: status.Term, Index: status.Commit,
		})
		return leader.Status().Progress[from].Match == status.GetCommit()
	})
	behind.ResumeSending()
	s.write(3)
	grouptest.Await(t, "the member to catch up", func() bool {
		server := s.Nodes[i].Member.Server()
		if server == nil {
			return false
		}
		found, err := server.Range(t.Context(), &pb.RangeRequest{Key: key(s.acked - 1), Serializable: true})
		return err == nil && len(found.Kvs) == 1
	})
}

// A member that is frozen would hold up whoever asks it. This one would turn them away.
func TestAMemberWithNoDiskAsksOnlyTheLeaderBeforeItJoins(t *testing.T) {
	s := begin(t, 5)
	for _, n := range s.Nodes { // A new group agrees on a version only while all its members run.
		grouptest.Await(t, "the group to agree on a version", n.Member.KnowsVersion)
	}
	leader := s.Leader()
	hostile, wiped := (leader+1)%5, (leader+2)%5
	s.stop(hostile, wiped)
	creds, err := rpc.NewCredentials(grouptest.Secret)
	s.must(err)
	listener := grouptest.ListenAgain(t, s.Nodes[hostile].Addr)
	server := rpc.NewServer(creds)
	t.Cleanup(server.Close)
	t.Cleanup(etcdgroup.AnswerAsPeer(server, s.Nodes[hostile].Addr, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/version" {
			fmt.Fprintf(w, `{"etcdserver": %q, "etcdcluster": "99.0.0"}`, version.Version)
		} else {
			http.NotFound(w, r)
		}
	}))
	go server.Serve(listener)

	s.wipe(wiped)
	s.write(5)
	s.Launch(wiped)
	s.check(wiped)
}
