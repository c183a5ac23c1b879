package operations

import (
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster/catalog"
)

func TestANodeJoinsOneFounderOnlyIfOneReplicaIsAskedFor(t *testing.T) {
	s := open(t, "--nodes=1", "--drain=0s")
	second, err := s.AddNode()
	s.must(err)
	s.await("the second node to end", func() bool { return second.Signal(0) != nil })
	own := slices.Clone(second.Command)
	founder, itself := own[slices.Index(own, "--peers")+1], s.SpareAddress(0)

	for _, peers := range []string{founder, founder + "," + itself} { // The second is as if there were two founders.
		second.Command = append(slices.Clone(own), "--listen", itself)
		second.Command[slices.Index(own, "--peers")+1] = peers
		if out, err := s.runToExit(second); err == nil || !strings.Contains(out, "--allow-one-replica") {
			t.Fatalf("with the peers %s, the node ended with %v:\n%s", peers, err, out)
		}
	}
	if status := s.awaitStatus("health", healthy); len(status.Nodes) != 1 {
		t.Fatalf("the nodes are %+v", status.Nodes)
	}

	second.Command = append(own, "--allow-one-replica")
	s.restart(second)
	status := s.awaitStatus("both nodes", func(status catalog.Status) bool { return healthy(status) && len(status.Nodes) == 2 })
	if !strings.Contains(strings.Join(status.Advice, " "), "one copy of everything") {
		t.Errorf("the advice is %q", status.Advice)
	}
}
