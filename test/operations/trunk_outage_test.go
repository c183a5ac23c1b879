package operations

import (
	"os"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/test/devcluster"
)

func TestPushesStopWaitingForTheCatalogGroupToChooseTrunk(t *testing.T) {
	s := open(t)
	s.cutPower(s.Nodes...)
	s.each(s.Nodes[1:], func(n *devcluster.Node) error { return os.RemoveAll(n.Dir + "/groups/catalog") })
	s.each(s.Nodes, (*devcluster.Node).Restart)
	author := gittest.New(t)
	s.await("a push that does not wait out the catalog group", func() bool {
		change(author, "file")
		began := time.Now()
		_, err := author.Try(nil, "push", s.GitURL(0, "author", devcluster.Repo), "HEAD:refs/heads/master")
		return err == nil && time.Since(began) < timeouts.CatalogChange
	})
}
