package mergequeue

import (
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/store/refstore"
)

func (s *checkedSite) shardOf(name string) cluster.ShardID {
	return s.State().Owners[refstore.Key{Repo: s.Repo.ID, Name: name}.Slot()]
}

// lose has the site's node lack the outcomes of one shard, except those of the queues themselves.
func (s *checkedSite) lose(shard cluster.ShardID) {
	isDown := func(key refstore.Key) bool {
		return key.Kind == refstore.KindOutcome && key.Name[:5] != "refs/" && s.shardOf(key.Name) == shard
	}
	s.lander = s.through(outage{meddled{s.Refs, func(txn refstore.Txn, apply func() (refstore.Version, error)) (refstore.Version, error) {
		if isDown(txn.Steps[0].Key) {
			return 0, refstore.ErrUnavailable
		}
		return apply()
	}}, isDown})
}

func (s *checkedSite) countHints() (hints int) {
	for _, err := range s.Refs.List(s.t.Context(), refstore.Range{Kind: refstore.KindOutcome, Repo: s.Repo.ID, Prefix: "hint/"}) {
		s.must(err)
		hints++
	}
	return hints
}

func TestAChangeIsQueuedWhileItsCommitsShardIsDownAndItsPusherStillCannotApproveIt(t *testing.T) {
	for other := range cluster.ShardID(2) {
		s := newStrictSite(t)
		s.Shards = 3
		lower := s.git.Commit(files{"b": "b"}, s.first)
		home := s.shardOf(lower.String())
		next := 1 + (home+other)%3
		upper := s.git.Commit(files{"c": "c"}, lower)
		for s.shardOf(upper.String()) != home {
			upper = s.git.Commit(files{"c": "c"}, lower)
		}
		s.lose(home)
		s.must(s.queueElsewhere(writer("ann"), lower).Err)

		s.lose(next) // The first is back, and no round has run meanwhile.
		s.must(s.queueAs(writer("bob"), upper, "").Err)
		s.approveAs("ann", lower, upper)
		creation := s.Request("refs/heads/strict", object.ID{}, lower, s.git.Pack(lower, s.first))
		s.Repo.Rules = append(s.Repo.Rules, cluster.Rule{Refs: "refs/heads/strict", Checks: s.Repo.Rules[0].Approvals()})
		creation.Pusher, creation.Recheck = "cat", s.Reach
		if err := s.Pusher.Push(t.Context(), creation)[0].Err; push.ReasonOf(err) != push.Policy {
			t.Errorf("to create a branch on her approval ends in %v", err)
		}
		for range 8 {
			_, _ = s.lander.tend(t.Context(), s.Repo.ID, "refs/heads/main") // Each round says that a shard is missing.
			s.test()
		}
		s.wantEnd(upper, checks.Waiting, "")

		s.lander = s.through(s.Refs)
		if s.landAllItCan(); s.countHints() > 0 {
			t.Errorf("%d hints are left", s.countHints())
		}
		s.wantEnd(upper, checks.Waiting, "")
		s.approveAs("dev", lower)
		s.landAllItCan()
		s.wantEnd(upper, checks.Landed, "")
	}
}

func TestAChangeWhosePusherCannotBeNotedIsRefusedOnlyIfSomeApprovalNeedsThat(t *testing.T) {
	for s, isRefused := range map[*checkedSite]bool{newStrictSite(t): true, newCheckedSite(t): false} {
		s.Shards = 2
		tip := s.git.Commit(files{"b": "b"}, s.first)
		s.lose(s.shardOf(tip.String()))
		if err := s.queueElsewhere(writer("ann"), tip).Err; (err != nil) != isRefused {
			t.Errorf("with the rules %v, the push ends in %v", s.Repo.Rules, err)
		}
	}
}
