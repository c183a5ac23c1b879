package push_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestOfRefsThatClashAfterARecoveryOneIsRenamedAndNoneIsLost(t *testing.T) {
	const heads = "refs/heads/"
	long := "x/" + strings.Repeat("é", 120) + "/" + strings.Repeat("é", 120)
	for name, test := range map[string]struct {
		// Each of back was made and deleted in turn, and then the others were made. A recovery undoes the deletions.
		back, others, protected, want []string
	}{
		"a ref comes back":       {back: []string{"x"}, others: []string{"x-1", "x/y", "x/z"}, want: []string{"x-1", "x/y", "x/z"}},
		"a directory comes back": {back: []string{"x/y", long}, others: []string{"x"}, want: []string{"x"}},
		"three deep":             {back: []string{"x/y", "x"}, others: []string{"x/y/z"}, want: []string{"x/y/z"}},
		"trunk comes back":       {back: []string{"main"}, others: []string{"main/y"}, want: []string{"main"}},
		"one is protected":       {back: []string{"x"}, others: []string{"x/y"}, protected: []string{"x"}, want: []string{"x"}},
		"both are protected":     {back: []string{"x"}, others: []string{"x/y"}, protected: []string{"x", "x/y"}, want: []string{"x", "x/y"}},
		"none clash":             {back: []string{"x"}, others: []string{"xy/z"}, want: []string{"x", "xy/z"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, git := pushtest.NewCluster(t), pushtest.NewClient()
				lost := map[object.ID]string{}
				var undone []refstore.Entry
				for _, branch := range slices.Concat(test.back, test.others) {
					time.Sleep(time.Second)
					tip := git.Commit(pushtest.Files{"a": branch})
					r := c.Push(heads+branch, tip, git.Pack(tip))
					lost[tip] = branch
					if slices.Contains(test.back, branch) {
						c.Push(heads+branch, object.ID{}, nil)
						undone = append(undone, refstore.Entry{Key: r.Key, Value: r.Encode()})
						for pin := range c.Store.RefDB.Pins(t.Context(), c.Repo.ID, r.Ref()) {
							undone = append(undone, refstore.Entry{Key: pin.Key})
						}
					}
				}
				c.Recover(undone...)
				for _, branch := range test.protected {
					c.Repo.Rules = append(c.Repo.Rules, cluster.Rule{Refs: cluster.Pattern(heads + branch), NoDelete: true})
				}
				if err := c.Pusher.PartClashes(t.Context(), c.Repo); err != nil {
					t.Fatal(err)
				}
				var got []string
				for tip, err := range c.Store.RefDB.List(t.Context(), refstore.Range{Repo: c.Repo.ID, Prefix: "refs/"}) {
					if err != nil {
						t.Fatal(err)
					}
					c.Check(git, tip.Ref)
					delete(lost, tip.ID)
					if !strings.HasPrefix(tip.Ref, push.RecoveredPrefix) {
						got = append(got, strings.TrimPrefix(tip.Ref, heads))
					}
				}
				if !slices.Equal(got, test.want) || len(lost) > 0 {
					t.Errorf("the branches are %q, and no ref has the tips of %q", got, slices.Sorted(maps.Values(lost)))
				}
			})
		})
	}
}
