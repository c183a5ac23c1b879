package api

import (
	"context"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/store/refstore"
)

// oneShardDown cannot raise a watermark, since that takes every shard.
type oneShardDown struct{ refstore.Store }

func (oneShardDown) Raise(context.Context, refstore.Fence) error { return refstore.ErrUnavailable }

func TestAChangeThatIsSavedIsNeverCalledUnmade(t *testing.T) {
	n := start(t, nil)
	n.use(oneShardDown{n.Cluster.Refs})
	var policy Policy
	n.want(200, n.admin, "GET", "/repos/demo/policy", nil, &policy)
	policy.RuleFor("refs/heads/kept").NoDelete = true
	n.want(504, n.admin, "PUT", "/repos/demo/policy", policy, nil)
	if !n.Catalog.State().Repos.Get("demo").RuleFor("refs/heads/kept").NoDelete {
		t.Error("the policy was not saved")
	}
	token := n.Token(auth.Read)
	n.want(504, n.admin, "DELETE", "/tokens/read", nil, nil)
	n.want(401, token, "GET", "/whoami", nil, nil)
}

func TestARepeatEnforcesAPolicyThatWasOnlySaved(t *testing.T) {
	n := start(t, nil)
	n.use(oneShardDown{n.Cluster.Refs})
	var policy Policy
	n.want(200, n.admin, "GET", "/repos/demo/policy", nil, &policy)
	policy.RuleFor("refs/heads/kept").NoDelete = true
	n.want(504, n.admin, "PUT", "/repos/demo/policy", policy, nil)
	n.want(504, n.admin, "PUT", "/repos/demo/policy", policy, nil)
	shards := &watchedPolicy{Store: n.Cluster.Refs}
	n.use(shards)
	n.want(409, n.admin, "PUT", "/repos/demo/policy", policy, nil)
	if got, want := shards.revision.Load(), n.Catalog.State().Revision; got != want {
		t.Errorf("the shards enforce revision %d of %d", got, want)
	}
}

func TestEveryPatternThatIsTakenCanMatchARef(t *testing.T) {
	n := start(t, nil)
	err := n.Catalog.UpdateRepo(t.Context(), "demo", func(repo *cluster.Repo) error {
		repo.Rules = []cluster.Rule{{Refs: "refs/heads/stored/", NoForce: true}}
		return nil
	})
	if advice := adviseOnRules(n.Catalog.State()); err != nil || len(advice) != 1 {
		t.Errorf("of a stored rule that matches nothing, status says %q (%v)", advice, err)
	}
	for pattern, status := range map[cluster.Pattern]int{
		"refs/heads/release/[0-9]*": 400, "refs/heads/v?.x": 400, "refs/heads/stable/": 400, "refs/heads/ a": 400,
		"*": 200, "refs/*": 200, "refs/heads/v*.x": 200,
	} {
		var policy Policy
		n.want(200, n.admin, "GET", "/repos/demo/policy", nil, &policy)
		policy.RuleFor(pattern).NoDelete = true
		n.want(status, n.admin, "PUT", "/repos/demo/policy", policy, nil)
		n.want(status, n.admin, "POST", "/tokens", Permission{Access: auth.Write, Repo: "demo", Refs: []cluster.Pattern{pattern}}, nil)
	}
}

func TestAPolicyLosesItsLastCheckOnlyOnPurpose(t *testing.T) {
	n := start(t, nil)
	var policy Policy
	n.want(200, n.admin, "GET", "/repos/demo/policy", nil, &policy)
	policy.RuleFor(cluster.DefaultTrunk).Require(cluster.Check{Name: "review"})
	n.want(200, n.admin, "PUT", "/repos/demo/policy", policy, &policy)
	policy.RuleFor(cluster.DefaultTrunk).Checks = nil
	n.want(400, n.admin, "PUT", "/repos/demo/policy", policy, nil)
	n.want(200, n.admin, "PUT", "/repos/demo/policy?drop_checks=true", policy, nil)
}

// Rules on content believe a cached record of a protected trunk, which must not be from before a force-push.
func TestToProtectTrunkAgainVoidsWhatWasCachedOfIt(t *testing.T) {
	n := start(t, nil)
	protect := func(on bool) uint32 {
		var policy Policy
		n.want(200, n.admin, "GET", "/repos/demo/policy", nil, &policy)
		rule := policy.RuleFor(cluster.DefaultTrunk)
		rule.NoForce, rule.NoDelete = on, true
		n.want(200, n.admin, "PUT", "/repos/demo/policy", policy, nil)
		return n.Catalog.State().Repos.Get("demo").Purges
	}
	if forceable, protected, still := protect(false), protect(true), protect(true); protected == forceable || still != protected {
		t.Errorf("the count of purges went from %d to %d, and then to %d", forceable, protected, still)
	}
}
