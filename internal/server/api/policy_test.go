package api

import (
	"context"
	"testing"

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
	if !n.Catalog.State().Repos["demo"].RuleFor("refs/heads/kept").NoDelete {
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
