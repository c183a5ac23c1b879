package operations

import (
	"os"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/test/devcluster"
)

func (s *site) awaitReadyz(n *devcluster.Node, words string) {
	s.t.Helper()
	s.await(n.Name+" to say "+words, func() bool { return strings.Contains(readyz(n), words) })
}

func (s *site) awaitAdvice(words string) {
	s.t.Helper()
	s.awaitStatus("the advice "+words, func(status catalog.Status) bool {
		return strings.Contains(strings.Join(status.Advice, "\n"), words)
	})
}

func TestAWrongSecretIsCalledThat(t *testing.T) {
	const wrong, words = "not the secret of this cluster", "different cluster secrets"
	s := open(t)
	n, file := s.Nodes[2], t.TempDir()+"/secret"
	s.must(os.WriteFile(file, []byte(wrong), 0o600))
	s.must(n.Kill())
	n.Command = append(n.Command, "--secret-file", file)
	s.must(n.Restart())
	s.awaitReadyz(n, words)
	s.awaitAdvice(words)

	s.must(n.Kill())
	s.must(os.RemoveAll(n.Dir))
	s.must(n.Restart())
	s.awaitReadyz(n, words)

	s.Token = auth.FirstToken(wrong)
	s.requireRefusal("this cluster's secret", "status")
}

func TestStatusBeforeAQuorumSaysWhatIsAwaited(t *testing.T) {
	s := open(t)
	first := s.Nodes[0]
	s.cutPower(s.Nodes...)
	s.must(first.Restart())
	s.awaitReadyz(first, "waiting for the catalog group")
	s.awaitAdvice("catalog is waiting for the data of n2 and n3, and resumes by itself")

	s.must(first.Kill())
	s.must(os.RemoveAll(first.Dir))
	s.must(first.Restart())
	s.awaitReadyz(first, "founders")
	s.requireRefusal("only once all 3 founders answer each other; so far 1 do", "status")
}

func TestASecondRepoIsRefusedAndNotIgnored(t *testing.T) {
	s := open(t, "--nodes=1", "--replicas=1")
	s.coppice("repo", "create", "other")
	s.requireRefusal("takes one repository", "bench", "--repo", devcluster.Repo, "--repo", "other")
	s.coppice("token", "create", "--read", "--repo", "other")
}

func TestAnEmptyPatternDoesNotOpenEveryRef(t *testing.T) {
	s := open(t, "--nodes=1", "--replicas=1")
	s.requireRefusal("--refs is empty", "token", "create", "--write", "--repo", devcluster.Repo, "--refs", "")
}

func TestANodeThatListsOnlyItselfAsAPeerIsWarned(t *testing.T) {
	const warning = "it would found a new cluster"
	s := open(t)
	n := s.Nodes[2]
	s.awaitStatus("health", healthy)
	if strings.Contains(s.Logs(), warning) {
		t.Error("a node that lists the founders was warned")
	}
	s.must(n.Kill())
	n.Command[slices.Index(n.Command, "--peers")+1] = flagOf(n, "--listen")
	s.restart(n)
	if !strings.Contains(s.Logs(), warning) {
		t.Error("it was not warned")
	}
}
