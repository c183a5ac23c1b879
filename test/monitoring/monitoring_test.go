// Package monitoring checks the dashboard and the alert rules against a running cluster.
package monitoring

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/test/devcluster"
)

var selector = regexp.MustCompile(`(coppice_\w+)(?:\{(\w+)=\\?"(\w+)\\?"\})?`)

// named returns, for each metric that the files name, how a line of it must start and what it must hold.
func named(t *testing.T) (wanted []*regexp.Regexp) {
	for _, file := range []string{"dashboard.json", "alerts.yaml"} {
		text, err := os.ReadFile("../../deploy/monitoring/" + file)
		matches := selector.FindAllStringSubmatch(string(text), -1)
		if len(matches) == 0 {
			t.Fatalf("%s names no metric (%v)", file, err)
		}
		for _, m := range matches {
			pattern := `(?m)^` + m[1] + `[ {]`
			if m[2] != "" {
				pattern += `.*` + m[2] + `="` + m[3] + `"`
			}
			wanted = append(wanted, regexp.MustCompile(pattern))
		}
	}
	return wanted
}

func scrape(t *testing.T, c *devcluster.Cluster) string {
	var all strings.Builder
	for _, node := range c.Nodes {
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, node.URL+"/metrics", nil)
		req.Header.Set("Authorization", "Bearer "+c.Token)
		answer, err := http.DefaultClient.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		_, _ = io.Copy(&all, answer.Body)
		answer.Body.Close()
	}
	return all.String()
}

func TestEveryMetricThatIsNamedExists(t *testing.T) {
	c := devcluster.Start(t, "--grace=2s")
	missing := named(t)
	// Some appear only once there has been a push, a landing or a shard scan.
	for deadline := time.Now().Add(3 * time.Minute); len(missing) > 0 && time.Now().Before(deadline); {
		_, _ = c.Coppice("bench", "--files=50", "--rate=10", "--users=5", "--queue=300", "--warmup=0s", "--duration=2s")
		metrics := scrape(t, c)
		missing = slices.DeleteFunc(missing, func(r *regexp.Regexp) bool { return r.MatchString(metrics) })
	}
	if len(missing) > 0 {
		t.Errorf("no node has %v", missing)
	}
	metrics, allowed := scrape(t, c), regexp.MustCompile(`^(#|coppice_|go_|process_)`)
	for _, name := range []string{"go_goroutines ", "process_cpu_seconds_total "} {
		if !strings.Contains(metrics, "\n"+name) || !strings.Contains(metrics, "\ncoppice_"+name) {
			t.Errorf("%slacks one of its two names", name)
		}
	}
	for sample := range strings.Lines(metrics) {
		if !allowed.MatchString(sample) {
			t.Fatalf("a metric's name does not start with coppice_: %s", sample)
		}
	}
}
