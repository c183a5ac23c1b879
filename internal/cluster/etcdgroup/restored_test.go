package etcdgroup_test

import "testing"

// restoreWithTheSameTerms has a group abandon a history, and be restored whole. It returns the group running in the term in which
// that history ended, and what gives node 2 its disk from then.
func restoreWithTheSameTerms(t *testing.T, abandoned func(*story)) (s *story, bringBack func()) {
	s = begin(t, 3)
	s.catchUp(0, 1, 2)
	s.stop(0, 1, 2)
	restores := []func(){s.copyDisk(0), s.copyDisk(1), s.copyDisk(2)}
	restore := func() (term uint64) {
		s.stop(0, 1, 2)
		for _, restore := range restores {
			restore()
		}
		s.launch(0, 1, 2)
		s.catchUp(0, 1, 2)
		return s.etcd(0).Raft.Status().GetTerm()
	}
	for {
		term := restore()
		abandoned(s)
		s.put([]byte("undone"), nil)
		s.catchUp(0, 1, 2)
		s.stopWithoutElection()
		bringBack = s.copyDisk(2)
		if restore() == term {
			return s, bringBack
		}
	}
}

// stopWithoutElection stops the leader last, so that it has no one to hand over to.
func (s *story) stopWithoutElection() {
	leader := s.Leader()
	s.stop((leader+1)%3, (leader+2)%3)
	s.Stop(leader)
}

func (s *story) rewrite(count int) {
	for range count {
		s.put([]byte("filler"), nil)
	}
}

func TestADiskOfAnAbandonedHistoryWithTheSameTermsIsSetAside(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		abandoned func(*story)
		isLed     bool
	}{
		"its log is the longer":      {abandoned: func(s *story) { s.rewrite(60) }},
		"its log is the shorter":     {abandoned: func(*story) {}},
		"its log has been compacted": {abandoned: (*story).outrunTheLog},
		"a leader judges it":         {abandoned: func(*story) {}, isLed: true},
	} {
		t.Run(name, func(t *testing.T) {
			s, bringBack := restoreWithTheSameTerms(t, c.abandoned)
			s.write(20)
			s.catchUp(0, 1, 2)
			if c.isLed {
				s.Stop(2)
				bringBack()
				s.Launch(2)
			} else {
				s.stopWithoutElection()
				bringBack()
				s.launch(0, 1, 2)
			}
			s.check(0, 1, 2)
			s.requireNamed(2, "undone")
		})
	}
}
