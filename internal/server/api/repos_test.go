package api

import (
	"context"
	"reflect"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestNamingATrunkSwitchesOffNoRule(t *testing.T) {
	const main, master = "refs/heads/main", "refs/heads/master"
	pushers := []cluster.Pattern{"releaser"}
	for _, refs := range []cluster.Pattern{master, "*", main} {
		n := start(t, nil)
		n.want(200, n.admin, "POST", "/repos", Repo{Name: "app"}, nil)
		var policy Policy
		n.want(200, n.admin, "GET", "/repos/app/policy", nil, &policy)
		rule := policy.RuleFor(refs)
		rule.QueueOnly, rule.Pushers = true, pushers
		n.want(200, n.admin, "PUT", "/repos/app/policy", policy, nil)
		n.want(200, n.admin, "PUT", "/repos/app", Repo{Trunk: master}, nil)

		repo := n.Catalog.State().Repos["app"]
		want := cluster.Rule{Refs: master, NoForce: true, NoDelete: true, QueueOnly: true, Pushers: pushers}
		if got := repo.RuleFor(master); !reflect.DeepEqual(got, want) {
			t.Errorf("after a rule for %s, the new trunk has %+v", refs, got)
		}
		if got := repo.RuleFor(main); got.QueueOnly != refs.Match(main) {
			t.Errorf("after a rule for %s, the former trunk has %+v", refs, got)
		}
	}
}

// watchedPolicy remembers the revision of the catalog that it was last told to enforce.
type watchedPolicy struct {
	refstore.Store
	revision atomic.Int64
}

func (s *watchedPolicy) Raise(ctx context.Context, fence refstore.Fence) error {
	s.revision.Store(fence.Policy)
	return s.Store.Raise(ctx, fence)
}

func TestANewTrunkIsEnforcedByTheShards(t *testing.T) {
	n := start(t, nil)
	shards := &watchedPolicy{Store: n.Cluster.Refs}
	n.use(shards)
	n.want(200, n.admin, "POST", "/repos", Repo{Name: "app"}, nil)
	n.want(200, n.admin, "PUT", "/repos/app", Repo{Trunk: "refs/heads/master"}, nil)
	if got, want := shards.revision.Load(), n.Catalog.State().Revision; got != want {
		t.Errorf("the shards enforce revision %d, and trunk was named in %d", got, want)
	}
}

func TestANewTrunkTakesOnlyThePushersThatBothRulesAllow(t *testing.T) {
	const master = "refs/heads/master"
	n := start(t, nil)
	n.want(200, n.admin, "POST", "/repos", Repo{Name: "app"}, nil)
	allow := func(refs cluster.Pattern, pushers ...cluster.Pattern) {
		var policy Policy
		n.want(200, n.admin, "GET", "/repos/app/policy", nil, &policy)
		policy.RuleFor(refs).Pushers = pushers
		n.want(200, n.admin, "PUT", "/repos/app/policy", policy, nil)
	}
	allow("refs/heads/main", "admin*", "release-1")
	allow("*", "dev-*")
	n.want(422, n.admin, "PUT", "/repos/app", Repo{Trunk: master}, nil)
	allow("*", "admin", "dev-*", "release-*")
	n.want(200, n.admin, "PUT", "/repos/app", Repo{Trunk: master}, nil)
	if got := n.Catalog.State().Repos["app"].RuleFor(master).Pushers; !reflect.DeepEqual(got, []cluster.Pattern{"admin", "release-1"}) {
		t.Errorf("its pushers are %v", got)
	}
}

func TestARenamedTrunkKeepsTheRuleOfAWiderPattern(t *testing.T) {
	for _, rule := range []cluster.Rule{{NoForce: true}, {NoDelete: true}, {QueueOnly: true}, {Pushers: []cluster.Pattern{"releaser"}}} {
		rule.Refs = "refs/heads/release/*"
		repo := &cluster.Repo{Trunk: "refs/heads/release/1", Rules: []cluster.Rule{rule}}
		err := renameTrunk(repo, cluster.DefaultTrunk)
		for _, ref := range []string{cluster.DefaultTrunk, "refs/heads/release/2"} {
			got := repo.RuleFor(ref)
			got.Refs = rule.Refs
			if err != nil || !reflect.DeepEqual(got, rule) {
				t.Errorf("%s has %+v, and not %+v (%v)", ref, got, rule, err)
			}
		}
	}
}
