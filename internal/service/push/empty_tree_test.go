package push_test

import (
	"testing"

	"coppice.dev/coppice/internal/git/object"
)

func TestAPushNeedNotSendTheEmptyTree(t *testing.T) {
	c, git, first := start(t)
	empty := git.Add(object.TypeTree, nil)
	for ref, tip := range map[string]object.ID{topic: git.CommitTree(empty, first), topic + "-orphan": git.CommitTree(empty)} {
		record := c.Push(ref, tip, git.PackOf(tip))
		scope, err := c.Store.NewReader(c.Repo).Open(record.Line).Closure(t.Context())
		if err == nil {
			_, err = scope.Load(t.Context(), empty)
		}
		if err != nil {
			t.Errorf("%s lacks the empty tree, which a library that clones it needs: %v", ref, err)
		}
	}
}
