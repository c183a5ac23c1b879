package clients

import (
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
	"coppice.dev/coppice/test/recent"
)

func TestImportsAndMirrorsWorkUnderProactiveAuthentication(t *testing.T) {
	recent.Use(t)
	c, git := devcluster.Start(t, "--nodes=1", "--replicas=1"), gittest.New(t)
	git.Write("README", []byte("text"))
	git.Commit()
	tip, dir := git.Run("rev-parse", "HEAD"), git.Run("rev-parse", "--show-toplevel")
	for name, value := range map[string]string{
		"GIT_CONFIG_COUNT": "2", "GIT_TERMINAL_PROMPT": "0", "XDG_CACHE_HOME": t.TempDir(),
		"GIT_CONFIG_KEY_0": "http.proactiveAuth", "GIT_CONFIG_VALUE_0": "basic",
		"GIT_CONFIG_KEY_1": "http." + c.Nodes[0].URL + ".proactiveAuth", "GIT_CONFIG_VALUE_1": "basic",
	} {
		t.Setenv(name, value)
	}
	for _, command := range [][]string{{"import", "imported", dir}, {"mirror", devcluster.Repo, dir, "--once"}} {
		if _, err := c.Coppice(command...); err != nil {
			t.Error(err)
		} else if refs, err := c.Coppice("ref", "list", command[1]); !strings.Contains(refs, tip) {
			t.Errorf("the %s brought %q: %v", command[0], refs, err)
		}
	}
}
