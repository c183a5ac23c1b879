package operations

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
)

func TestAClusterIsNotHealthyAfterAPowerCutUntilItsIndexIsRefilled(t *testing.T) {
	s := open(t)
	author := gittest.New(t)
	s.pushTo(0, author)
	counter := regexp.MustCompile(`(?m)^coppice_index_refills_total (\d+)`)
	refillsBy := func(nodes ...*devcluster.Node) (sum int) {
		for _, n := range nodes {
			answer, err := http.Get(strings.Replace(n.URL, "://", "://u:"+s.Token+"@", 1) + "/metrics")
			s.must(err)
			metrics, err := io.ReadAll(answer.Body)
			s.must(errors.Join(err, answer.Body.Close()))
			refills, _ := strconv.Atoi(string(counter.FindSubmatch(metrics)[1]))
			sum += refills
		}
		return sum
	}
	for _, survivor := range s.Nodes[:2] {
		before := refillsBy(survivor)
		s.cutPower(s.others(survivor)...)
		s.restart(s.others(survivor)...)
		s.awaitStatus("health", healthy)
		if refillsBy(s.Nodes...) == before {
			t.Fatal("it is healthy, and has left the refill to some request")
		}
	}
	s.coppice("check", "show", devcluster.Repo, author.Run("rev-parse", "--short=9", "HEAD"))
}

// A push searches no unlisted branch, so only the index can lead it to the commit.
func TestAPushBuildsOnAnUnlistedCommitAfterEveryCopyOfTheIndexIsLost(t *testing.T) {
	s := open(t)
	s.coppice("policy", "config", devcluster.Repo, "--unlist", "agents/")
	author := gittest.New(t)
	for i, ref := range []string{"main", "agents/topic", "agents/topic"} {
		author.Write("file", []byte{byte(i)})
		author.Commit()
		author.Run("push", s.GitURL(0, "author", devcluster.Repo), "HEAD:refs/heads/"+ref)
	}
	requireAbsent := func() {
		t.Helper()
		if _, err := s.Coppice("ref", "set", devcluster.Repo, "typo", strings.Repeat("1", 40)); !strings.Contains(fmt.Sprint(err), "nor in the repository") {
			t.Fatalf("a mistyped id got: %v", err)
		}
	}
	requireAbsent()             // The indexer has passed every push.
	time.Sleep(2 * time.Second) // It saves its cursor, so that only a rescan can bring the entries back.

	s.cutPower(s.Nodes...)
	for _, n := range s.Nodes {
		manifests, _ := filepath.Glob(filepath.Join(n.Dir, "packs", "pebble", "MANIFEST-*"))
		if len(manifests) == 0 {
			t.Fatal("the index is not where it was")
		}
		for _, path := range manifests {
			s.must(os.Remove(path))
		}
	}
	s.restart(s.Nodes...)
	s.coppice("ref", "set", devcluster.Repo, "rescued", author.Run("rev-parse", "HEAD~"))
	requireAbsent()
}
