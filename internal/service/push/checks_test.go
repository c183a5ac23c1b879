package push_test

import (
	"context"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

func TestANewTrunkIsSparedOnlyTheChecksThatTheOldOneHad(t *testing.T) {
	const former = "refs/heads/former"
	tests, review := cluster.Check{Name: "tests"}, cluster.Check{Name: "review", Approval: true}
	for name, c := range map[string]struct {
		had     []cluster.Check
		follows bool
	}{
		"both":                   {[]cluster.Check{tests, review}, true},
		"neither":                {nil, false},
		"only the test":          {[]cluster.Check{tests}, false},
		"only the approval":      {[]cluster.Check{review}, false},
		"a test for an approval": {[]cluster.Check{tests, {Name: "review"}}, false},
	} {
		site, git := pushtest.NewCluster(t), pushtest.NewClient()
		first := git.Commit(pushtest.Files{"a": "1"})
		site.Push(pushtest.Trunk, first, git.Pack(first))
		site.Repo.Rules = []cluster.Rule{{Refs: former, Checks: c.had}, {Refs: pushtest.Trunk, Checks: []cluster.Check{tests, review}}}
		site.Repo.TrunkCopy = &cluster.TrunkCopy{From: former, To: pushtest.Trunk, Tip: first.String()}
		next := git.Commit(pushtest.Files{"a": "2"}, first)
		req := site.Request(pushtest.Trunk, first, next, git.Pack(next, first))
		req.FollowsTrunk = true
		req.Recheck = func(context.Context, int64) (*cluster.State, error) { return site.State(), nil }
		err := site.Pusher.Push(t.Context(), req)[0].Err
		if refused := push.ReasonOf(err) == push.Policy; (err == nil) != c.follows || refused == c.follows {
			t.Errorf("if the old trunk had %s: %v", name, err)
		}
	}
}
