package api

import (
	"reflect"
	"testing"

	"coppice.dev/coppice/internal/cluster"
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
