package push_test

import (
	"context"
	"errors"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push"
	. "coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestOfTwoNamesakesThatAreMadeAtOnceOneIsRefused(t *testing.T) {
	const branch = "refs/heads/release/1"
	for _, other := range []string{"refs/tags/release/1", "refs/release/1", "refs/tags/origin/release/1", "refs/tags/heads/release/1"} {
		for _, order := range [][2]string{{branch, other}, {other, branch}} {
			for _, loseReply := range []bool{false, true} {
				c, git, first := start(t)
				c.Repo.Rules = []cluster.Rule{{Refs: "refs/heads/release/*", NoForce: true}}
				rival := sync.OnceFunc(func() { _ = c.Try(order[0], first, git.PackOf()) }) // Either may be refused.
				slow := c.Gateway(swapsThrough{c.Refs, func(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
					if txn.Steps[0].Key.Name != order[1] {
						return c.Refs.Swap(ctx, txn)
					}
					rival()
					if loseReply {
						loseReply = false
						return 0, refstore.ErrUnknown
					}
					return c.Refs.Swap(ctx, txn)
				}}, c.Packs)
				err := slow.Try(order[1], first, git.PackOf())
				rival()
				if refusal, ok := errors.AsType[*push.Refusal](err); err != nil && (!ok || refusal.Reason != push.Policy) {
					t.Errorf("%s ended with %v", order[1], err)
				}
				if c.Record(branch).Exists() == c.Record(other).Exists() {
					t.Errorf("%v both exist: %v", order, c.Record(other).Exists())
				}
			}
		}
	}
}

// Git takes tags/1 for refs/tags/1 before it tries the branch, and the two are in different slots.
func TestAProtectedBranchThatIsNamedLikeAFullRefGetsNoStandIn(t *testing.T) {
	for _, name := range []string{"tags/1", "heads/1", "remotes/up/1"} {
		branch, other := "refs/heads/"+name, "refs/"+name
		c, git, first := start(t)
		c.Repo.Rules = []cluster.Rule{{Refs: cluster.Pattern(branch), NoForce: true}}
		rival := sync.OnceFunc(func() { _ = c.Try(branch, first, git.PackOf()) })
		slow := c.Gateway(swapsThrough{c.Refs, func(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
			if txn.Steps[0].Key.Name == other {
				rival()
			}
			return c.Refs.Swap(ctx, txn)
		}}, c.Packs)
		if err := slow.Try(other, first, git.PackOf()); err != nil || c.Record(branch).Exists() {
			t.Errorf("%s ended with %v, and the branch was made too: %v", other, err, c.Record(branch).Exists())
		}

		c, git, first = start(t)
		c.Repo.Rules = []cluster.Rule{{Refs: cluster.Pattern(branch), NoForce: true}}
		imported := c.Request(branch, object.ID{}, first, git.PackOf())
		imported.Admin, imported.Lenient = true, true
		if err := c.Pusher.Push(t.Context(), imported)[0].Err; err != nil {
			t.Fatal(err)
		}
		if c.Try(other, first, git.PackOf()) == nil {
			t.Errorf("%s was made after the branch", other)
		}
	}
}

func TestOfAnImportedBranchAndItsStandInThatAreMadeAtOnceOneIsRefused(t *testing.T) {
	const branch, tag = "refs/heads/tags/1", "refs/tags/1"
	for _, order := range [][2]string{{branch, tag}, {tag, branch}} {
		c, git, first := start(t)
		c.Repo.Rules = []cluster.Rule{{Refs: branch, NoForce: true}}
		create := func(through *Cluster, ref string) error {
			req := through.Request(ref, object.ID{}, first, git.PackOf())
			req.Admin, req.Lenient = ref == branch, ref == branch
			return through.Pusher.Push(t.Context(), req)[0].Err
		}
		rival := sync.OnceFunc(func() { _ = create(c, order[0]) }) // Either may be refused.
		slow := c.Gateway(swapsThrough{c.Refs, func(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
			if key := txn.Steps[0].Key; key.Kind == refstore.KindRef && key.Name == order[1] {
				rival()
			}
			return c.Refs.Swap(ctx, txn)
		}}, c.Packs)
		err := create(slow, order[1])
		if _, refused := errors.AsType[*push.Refusal](err); err != nil && !refused {
			t.Errorf("%s ended with %v", order[1], err)
		}
		if c.Record(branch).Exists() == c.Record(tag).Exists() {
			t.Errorf("%v both exist: %v", order, c.Record(tag).Exists())
		}
	}
}

func TestANamesakeIsRefusedByARuleThatCameWhileItsPushWasOpen(t *testing.T) {
	c, git, first := start(t)
	before := *c.Repo
	c.Repo.Rules = []cluster.Rule{{Refs: "refs/heads/release/*", NoForce: true}}
	c.Push("refs/heads/release/1", first, git.PackOf())
	req := c.Request("refs/tags/release/1", object.ID{}, first, git.PackOf())
	req.Repo, req.Recheck = &before, func(context.Context, int64) (*cluster.State, error) { return c.State(), nil }
	if err := c.Pusher.Push(t.Context(), req)[0].Err; err == nil {
		t.Error("the tag was made")
	}
}

func TestNoWriterMakesARefThatSwallowsPushesToAProtectedBranch(t *testing.T) {
	c := NewCluster(t)
	c.Repo.Rules = []cluster.Rule{{Refs: "refs/heads/release/*", NoForce: true}, {Refs: "refs/heads/v2", NoForce: true}}
	c.Repo.Rules = append(c.Repo.Rules, cluster.Rule{Refs: "refs/tags/rc*", NoForce: true})
	for ref, refused := range map[string]bool{
		"refs/release/2": true, "refs/remotes/release/2": true, "refs/remotes/v2/HEAD": true,
		"refs/remotes/heads/release/3": true, "refs/remotes/rc1": true, "refs/remotes/tags/rc1": true, "refs/rc/1": true,
		"refs/heads/release/2": false, "refs/tags/release/2": false, "refs/remotes/up/topic": false, "refs/pull/1/head": false,
	} {
		results := []push.Result{{Ref: ref}}
		if c.Pusher.RefuseReserved(t.Context(), c.Repo, results); (results[0].Err != nil) != refused {
			t.Errorf("%s: got %v", ref, results[0].Err)
		}
	}
}
