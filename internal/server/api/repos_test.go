package api

import (
	"context"
	"net/http/httptest"
	"reflect"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push/pushtest"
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

		repo := n.Catalog.State().Repos.Get("app")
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
	if got := n.Catalog.State().Repos.Get("app").RuleFor(master).Pushers; !reflect.DeepEqual(got, []cluster.Pattern{"admin", "release-1"}) {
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

func TestARenameExposesTheFormerTrunkToNoTimeToLive(t *testing.T) {
	n := start(t, nil)
	n.want(200, n.admin, "POST", "/repos", Repo{Name: "app"}, nil)
	n.Catalog.UpdateRepo(t.Context(), "app", func(r *cluster.Repo) error {
		r.Rules = append(r.Rules, cluster.Rule{Refs: "refs/heads/*", NoForce: true, TTL: day})
		return nil
	})
	n.want(200, n.admin, "PUT", "/repos/app", Repo{Trunk: "refs/heads/next"}, nil)
	repo := n.Catalog.State().Repos.Get("app")
	if got, want := repo.RuleFor(pushtest.Trunk), (cluster.Rule{Refs: pushtest.Trunk, NoForce: true}); !reflect.DeepEqual(got, want) {
		t.Errorf("the former trunk has %+v", got)
	}
	if got := repo.RuleFor("refs/heads/topic"); got.TTL != day {
		t.Errorf("other branches have %+v", got)
	}
}

func TestARenameThatIsRefusedLeavesTheRulesAsTheyWere(t *testing.T) {
	const old = "refs/heads/old"
	n := start(t, nil)
	n.want(200, n.admin, "PUT", "/repos/demo/"+old, Swap{New: n.First}, nil)
	n.commit(pushtest.Trunk, n.First, writing("a", "1"))
	n.Catalog.UpdateRepo(t.Context(), "demo", func(r *cluster.Repo) error {
		r.Rules = []cluster.Rule{{Refs: pushtest.Trunk, Checks: []cluster.Check{{Name: "tests"}}}}
		r.ContentRules = []cluster.ContentRule{{ID: "1", Name: "ci", Refs: []cluster.Pattern{pushtest.Trunk}, DenyPaths: []string{"ci"}}}
		return nil
	})
	n.want(409, n.admin, "PUT", "/repos/demo", Repo{Trunk: old}, nil)
	if rule := n.Catalog.State().Repos.Get("demo").ContentRules[0]; rule.Covers(old) {
		t.Errorf("the rule is now for %v", rule.Refs)
	}
	if checkRulePattern("refs/heads/{main") == nil {
		t.Error("half of a list in braces is a pattern")
	}
}

func TestARenameOfTrunkThatIsRunAgainTakesWhatLandedMeanwhile(t *testing.T) {
	const next = "refs/heads/next"
	for _, queueOnly := range []bool{false, true} {
		n := start(t, nil)
		tipOfNext := func() object.ID {
			return n.Cluster.Store.RefDB.Tips(t.Context(), n.Cluster.Repo.ID, []string{next})[0].ID
		}
		var mended atomic.Bool
		n.Catalog.CutOff(func() bool { return !mended.Load() && !tipOfNext().IsZero() })
		if n.call(n.admin, "PUT", "/repos/demo", Repo{Trunk: next}, nil) == 200 || tipOfNext() != n.First {
			t.Fatal("the first try did not stop halfway")
		}
		mended.Store(true)
		second := n.Client.Commit(pushtest.Files{"a": "b"}, n.First)
		n.Cluster.Push(pushtest.Trunk, second, n.Client.Pack(second, n.First))
		n.Catalog.UpdateRepo(t.Context(), "demo", func(r *cluster.Repo) error {
			r.Rules = []cluster.Rule{{Refs: pushtest.Trunk, NoForce: true, QueueOnly: queueOnly}}
			return nil
		})

		n.want(200, n.admin, "PUT", "/repos/demo", Repo{Trunk: next}, nil)
		if got := tipOfNext(); got != second {
			t.Errorf("queueOnly=%v: the new trunk is at %s, and the old one at %s", queueOnly, got, second)
		}
	}
}

// A node that was paused binds the name by its old catalog, and hears of the rename while the call is under way.
func TestACallDoesNothingWithARepositoryThatHasLostItsName(t *testing.T) {
	for name, work := range map[string]func(context.Context, *server, request) error{
		"GET": func(context.Context, *server, request) error { return nil },
		"DELETE": func(ctx context.Context, s *server, r request) error {
			return s.editRepo(ctx, r, func(*cluster.State, *cluster.Repo) error { return nil })
		},
		"PUT": func(ctx context.Context, s *server, r request) error {
			_, err := s.Gateway.Permit(r.Call)(ctx, 0)
			return err
		},
	} {
		n := start(t, nil)
		s := &server{Config: Config{Catalog: n.Catalog, Gateway: n.Gateway.Gateway}}
		asked, answer := httptest.NewRequest(name, "/", nil), httptest.NewRecorder()
		asked.Header.Set("Authorization", "Bearer "+n.admin)
		asked.SetPathValue("repo", "demo")
		s.serve(route{name + " /{repo}", auth.Admin, document(func(ctx context.Context, r request) (bool, error) {
			n.Catalog.Update(ctx, func(state *cluster.State) error { state.Serve(state.Repos.Get("demo"), "kept"); return nil })
			return true, work(ctx, s, r)
		})}, answer, asked)
		if answer.Code == 200 {
			t.Errorf("%s: a call about demo succeeded on kept", name)
		}
	}
}

func TestATrunkThatIsRenamedWithinItsRuleGetsNoRuleOfItsOwn(t *testing.T) {
	repo := &cluster.Repo{Trunk: "refs/heads/release/1", Rules: []cluster.Rule{{Refs: "refs/heads/release/*", QueueOnly: true}}}
	if err := renameTrunk(repo, "refs/heads/release/2"); err != nil || len(repo.Rules) != 1 {
		t.Errorf("the rules are %+v (%v)", repo.Rules, err)
	}
}

func TestARuleForTheQueuesNamesIsRefused(t *testing.T) {
	n := start(t, nil)
	for _, refs := range []cluster.Pattern{"refs/for/main", "refs/queue/*", "refs/enqueued/*"} {
		var policy Policy
		n.want(200, n.admin, "GET", "/repos/demo/policy", nil, &policy)
		policy.RuleFor(refs).Pushers = []cluster.Pattern{"releaser"}
		n.want(400, n.admin, "PUT", "/repos/demo/policy", policy, nil)
	}
}
