package etcdgroup_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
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

// Node 1 has missed the last writes, node 0 comes back with a disk from before them, and node 2 is dead.
func TestAResumeLosesNoWriteThoughOneOfItsDisksIsOld(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "old-majority-out-of-reach", "holds 0 of 5 acknowledged writes")
	s := &story{Group: grouptest.Start(t, 3), t: t}
	s.catchUp(0, 1, 2)
	rollBack := s.backUp(0)
	s.Stop(1)
	s.write(5)
	s.stop(0, 2)
	rollBack()
	s.launch(0, 1)
	s.resume(1, 2)
	s.check(0, 1)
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
