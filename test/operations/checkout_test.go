package operations

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
)

func TestShallowClonesAreSentTheSnapshotEvenAfterACrash(t *testing.T) {
	s := open(t, "--nodes=1")
	url, author := s.GitURL(0, "agent", devcluster.Repo), gittest.New(t)
	push := func(files int, version string) {
		for i := range files {
			author.Write(fmt.Sprintf("src/%d/file", i), fmt.Appendln(nil, i, version))
		}
		author.Commit()
		author.Run("push", url, "HEAD:refs/heads/main")
	}
	large := make([]byte, 5<<20) // which makes trunk long enough, and is left out
	rand.Read(large)
	author.Write("large", large)
	push(20, "first")
	s.await("a clone is sent the snapshot", func() bool {
		author.Run("clone", "--depth=1", url, t.TempDir())
		return s.sentFromSnapshots() > 0
	})
	s.must(s.Nodes[0].Kill())
	s.restart(s.Nodes[0])

	dir := t.TempDir()
	author.Run("clone", "--depth=1", url, dir)
	if sent := s.sentFromSnapshots(); sent != 42 {
		t.Errorf("a clone took %d objects from the snapshot, and has 22 trees and 20 small blobs", sent)
	}
	push(2, "third")
	for _, args := range [][]string{{"fsck", "--full"}, {"pull"}, {"fetch", "--unshallow"}, {"fsck", "--full"}} {
		author.Run(append([]string{"-C", dir}, args...)...)
	}
}

func TestARunningNodeMayLoseItsCaches(t *testing.T) {
	t.Parallel()
	s := &site{Cluster: devcluster.Start(t, "--nodes=1", "--drain=0s"), t: t}
	url, author := s.GitURL(0, "agent", devcluster.Repo), gittest.New(t)
	for range 3 {
		large := make([]byte, 2<<20) // which is not kept in memory
		rand.Read(large)
		author.Write("large", large)
		author.Commit()
		author.Run("push", url, "HEAD:refs/heads/main")
		author.Run("-c", "fetch.fsckObjects=true", "clone", "--depth=1", url, t.TempDir())
		for _, folder := range []string{"cache", "checkouts", "scratch"} {
			s.must(os.RemoveAll(filepath.Join(s.Nodes[0].Dir, folder)))
		}
	}
	s.coppice("fsck", devcluster.Repo)
}

func (s *site) sentFromSnapshots() int {
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodGet, s.Nodes[0].URL+"/metrics", nil)
	s.must(err)
	request.Header.Set("Authorization", "Bearer "+s.Token)
	response, err := http.DefaultClient.Do(request)
	s.must(err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	s.must(err)
	sent, err := strconv.Atoi(string(regexp.MustCompile(`\ncoppice_fetch_checkout_sent_objects_total (\d+)`).FindSubmatch(metrics)[1]))
	s.must(err)
	return sent
}
