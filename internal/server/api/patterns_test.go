package api

import (
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster"
)

func TestStatusNamesAStoredRuleOnContentThatGuardsLessThanItSays(t *testing.T) {
	repo := &cluster.Repo{ID: 1, Name: "demo", ContentRules: []cluster.ContentRule{
		{Name: "listed", Secrets: true, Refs: []cluster.Pattern{"refs/heads/main,release/*"}},
		{Name: "sound", DenyPaths: []string{"**/.github", "ci/*.{yml,sh}"}, Refs: []cluster.Pattern{"refs/heads/main"}},
		{Name: "typed", DenyPaths: []string{"ci/\r"}},
	}}
	advice := adviseOnRules(&cluster.State{Repos: cluster.ReposOf(repo)})
	if len(advice) != 2 || !strings.Contains(advice[0], "rule listed") || !strings.Contains(advice[1], "rule typed") {
		t.Errorf("the advice is %q", advice)
	}
}
