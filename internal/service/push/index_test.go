package push_test

import (
	"context"
	"errors"
	"testing"

	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/index"
)

type unwritable struct{ index.Store }

func (unwritable) Put(context.Context, ...index.Entry) error { return index.ErrUnavailable }

// A fetch by id finds a commit through its index entry, so a commit without one must not be published.
func TestAPushFailsUnlessItsCommitsAreInTheIndex(t *testing.T) {
	const ref = "refs/heads/indexed"
	c, git := pushtest.NewCluster(t), pushtest.NewClient()
	tip := git.Commit(pushtest.Files{"a": "1"})
	c.Store.Index = unwritable{c.Index}
	if err := c.Try(ref, tip, git.Pack(tip)); !errors.Is(err, index.ErrUnavailable) || c.Record(ref).Exists() {
		t.Fatalf("with no index the push gave %v, and the ref is %v", err, c.Record(ref).Kind)
	}
	c.Store.Index = c.Index
	c.Push(ref, tip, git.Pack(tip))
}
