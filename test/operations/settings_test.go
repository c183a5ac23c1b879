package operations

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/test/devcluster"
)

func (s *site) requireSetting(name, want string) {
	s.t.Helper()
	var all api.Settings
	s.must(json.Unmarshal([]byte(s.coppice("settings", "--json")), &all))
	if !slices.ContainsFunc(all.Settings, func(got catalog.Setting) bool { return got.Name == name && got.Value == want }) {
		s.t.Fatalf("%s should be %q, and the settings are %v", name, want, all.Settings)
	}
}

// advises is the condition that some advice has these words.
func advises(words string) func(catalog.Status) bool {
	return func(status catalog.Status) bool { return strings.Contains(strings.Join(status.Advice, "\n"), words) }
}

func (s *site) restartWith(n *devcluster.Node, flags ...string) {
	s.t.Helper()
	s.must(n.Stop())
	n.Command = append(n.Command, flags...)
	s.restart(n)
}

func TestFlagsGiveOnlyTheFoundingSettings(t *testing.T) {
	const bucket = "s3://packs?endpoint=http://127.0.0.1:1"
	s := open(t, "--grace=2h")
	s.restartWith(s.Nodes[1], "--grace=1s", "--bucket="+bucket)
	s.awaitStatus("a word on the flag", advises("n2 was started with --grace=1s, which is ignored"))
	s.requireSetting("grace", "2h0m0s")
	s.requireSetting("bucket", "")

	// A bucket cannot be taken away again, so an address that leads nowhere is refused.
	s.requireRefusal("invalid value for bucket", "settings", "set", "bucket", bucket)

	// A cluster that has no bucket takes the one that all its nodes name.
	s.restartWith(s.Nodes[0], "--bucket="+bucket)
	s.restartWith(s.Nodes[2], "--bucket="+bucket)
	s.requireSetting("bucket", bucket)

	s.coppice("settings", "set", "grace", "3h")
	s.requireSetting("grace", "3h0m0s")

	// The flags of `coppice dev` are its user's word on the whole cluster.
	s.must(s.Stop())
	s.must(s.Resume())
	s.requireSetting("grace", "2h0m0s")
}
