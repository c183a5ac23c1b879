package scenarios

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/rogpeppe/go-internal/testscript"

	"coppice.dev/coppice/test/devcluster"
)

func init() { commands["outage"] = outage }

// outage REF kills a majority of the shard that holds a ref, which it finds by trial. It sets $UP and
// $UPNODE to the address and name of a node outside that shard, and $ELSEWHERE to a branch name that
// another shard would hold.
func outage(ts *testscript.TestScript, _ bool, args []string) {
	c := worldOf(ts).own()
	var status struct {
		Groups []struct {
			Name    string
			Members []struct{ Node string }
		}
	}
	text, err := c.Coppice("status", "--json")
	ts.Check(err)
	ts.Check(json.Unmarshal([]byte(text), &status))
	for _, group := range status.Groups[1:] {
		var members, others []*devcluster.Node
		for _, n := range c.Nodes {
			if slices.ContainsFunc(group.Members, func(m struct{ Node string }) bool { return m.Node == n.Name }) {
				members = append(members, n)
			} else {
				others = append(others, n)
			}
		}
		ts.Setenv("COPPICE_URL", others[0].URL)
		victims := []string{members[0].Name, members[1].Name}
		node(ts, false, append([]string{"kill"}, victims...))
		if reachable(ts, args[0]) {
			node(ts, false, append([]string{"restart"}, victims...))
			continue
		}
		name := 0
		for !reachable(ts, fmt.Sprint("topic-", name)) {
			name++
		}
		ts.Setenv("UP", strings.TrimPrefix(others[0].URL, "http://"))
		ts.Setenv("UPNODE", others[0].Name)
		ts.Setenv("ELSEWHERE", fmt.Sprint("topic-", name))
		return
	}
	ts.Fatalf("no shard's outage stops %s", args[0])
}

func reachable(ts *testscript.TestScript, ref string) bool {
	binary, err := devcluster.Binary()
	ts.Check(err)
	return ts.Exec(binary, "ref", "show", devcluster.Repo, ref) == nil ||
		strings.Contains(ts.ReadFile("stderr"), "there is no ref")
}
