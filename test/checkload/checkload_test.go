package checkload

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/test/devcluster"
)

// runsTheQueue reports whether a node has seen a change to its end.
func runsTheQueue(t *testing.T, c *devcluster.Cluster, n *devcluster.Node) bool {
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, n.URL+"/metrics", nil)
	request.Header.Set("Authorization", "Bearer "+c.Token)
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Error(err)
		return false
	}
	defer answer.Body.Close()
	text, _ := io.ReadAll(answer.Body)
	return strings.Contains(string(text), "coppice_queue_wait_seconds_count")
}

func TestAQueueOutlivesTheNodeThatRunsIt(t *testing.T) {
	c := devcluster.Start(t)
	if _, err := c.Coppice("policy", "set", "demo", "main", "--require-check", "ci"); err != nil {
		t.Fatal(err)
	}
	load := Load{Token: c.Token, Dir: t.TempDir(), Changes: 120, Gap: 50 * time.Millisecond, Check: time.Second, Failing: 0.05, Flaky: 0.05}
	load.Node = func() string { return c.Nodes[rand.N(len(c.Nodes))].URL }
	killed := errors.New("no node was running the queue")
	load.Midway = func() {
		for _, n := range c.Nodes {
			if killed != nil && runsTheQueue(t, c, n) {
				killed = n.Kill()
			}
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	result, err := load.Run(ctx)
	t.Logf("%+v", result)
	if err := errors.Join(err, killed); err != nil {
		t.Error(err)
	}
}
