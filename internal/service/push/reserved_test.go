package push_test

import (
	"context"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/test/knownbug"
)

func TestOfTwoNamesakesThatAreMadeAtOnceOneIsRefused(t *testing.T) {
	knownbug.Expect(t, "namesakes-made-at-once", "both exist")
	const branch, tag = "refs/heads/release-1", "refs/tags/release-1"
	c, git, first := start(t)
	c.Repo.Rules = []cluster.Rule{{Refs: "refs/heads/release-*", NoForce: true}}
	slow := c.Gateway(swapsThrough{c.Refs, func(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
		_ = c.Try(branch, first, git.PackOf()) // Either may be refused.
		return c.Refs.Swap(ctx, txn)
	}}, c.Packs)
	_ = slow.Try(tag, first, git.PackOf())
	if c.Record(branch).Exists() == c.Record(tag).Exists() {
		t.Errorf("the protected branch and the tag both exist: %v", c.Record(tag).Exists())
	}
}
