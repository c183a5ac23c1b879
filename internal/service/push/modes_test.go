package push_test

import (
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/service/push"
	. "coppice.dev/coppice/internal/service/push/pushtest"
)

// Another node may have a record of trunk from before the mirror first moved it, and would excuse what is forced off.
func TestAMirrorForcesNoProtectedTrunkThatExcusesCommitsFromARule(t *testing.T) {
	logged := fixedDocs
	logged.LogOnly = true
	for name, test := range map[string]struct {
		rules            []cluster.ContentRule
		protected, taken bool
	}{
		"no rule":          {nil, true, true},
		"a rule that logs": {[]cluster.ContentRule{logged}, true, true},
		"a rule":           {[]cluster.ContentRule{fixedDocs}, true, false},
		"no protection":    {[]cluster.ContentRule{fixedDocs}, false, true},
	} {
		c, git, first := start(t)
		if c.Repo.ContentRules = test.rules; test.protected {
			c.Repo.Rules = cluster.NewRepo("").Rules
		}
		tip := edits(git, first, "src/a", 1)
		forward, back := c.Request(Trunk, first, tip, git.Pack(tip, first)), c.Request(Trunk, tip, first, git.PackOf())
		forward.Options, back.Mirrors = push.MirrorMark, true
		if err := c.Pusher.Push(t.Context(), forward)[0].Err; err != nil {
			t.Fatal(err)
		}
		if err := c.Pusher.Push(t.Context(), back)[0].Err; test.taken && err != nil || !test.taken && push.ReasonOf(err) != push.Policy {
			t.Errorf("with %s, the force-push ended with %v", name, err)
		}
	}
}
