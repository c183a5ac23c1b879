package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// failuresVariable names the folder in which failed tests keep their evidence. `make test` ends by printing the summaries there.
const failuresVariable = "COPPICE_FAILURES"

// Witness has a test that fails keep the cluster's whole logs, its nodes' stacks and their waits for cores. Start does
// that for its own test. Call it in a subtest of a shared cluster, since the cluster has moved on by the time that its owner ends.
func (c *Cluster) Witness(t testing.TB) {
	began := time.Now()
	t.Cleanup(func() { c.testify(t, began) })
}

func (c *Cluster) testify(t testing.TB, began time.Time) {
	if !t.Failed() {
		return
	}
	root := cmp.Or(os.Getenv(failuresVariable), filepath.Join(os.TempDir(), "coppice-failures"))
	err := os.MkdirAll(root, 0o700)
	dir, dirErr := os.MkdirTemp(root, unsafeInName.ReplaceAllString(t.Name(), "-")+"-")
	if err := cmp.Or(err, dirErr); err != nil {
		t.Logf("no evidence was kept: %v", err)
		return
	}
	files := c.stacks()
	for _, path := range c.logFiles() {
		text, _ := os.ReadFile(path) // A node may have been wiped meanwhile.
		files[strings.ReplaceAll(strings.TrimPrefix(path, c.scratch+"/"), "/", "-")] = string(text)
	}
	files["waits"] = c.waits.table()
	summary := fmt.Sprintf("%s failed.\n%s\nThe longest wait for a core: %v.\nIts logs and stacks are in %s\n",
		t.Name(), trouble(files, began), c.waits.worst(began), dir)
	files["summary"] = summary
	for name, text := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	if err != nil {
		t.Logf("some evidence was not kept: %v", err)
	}
	t.Log(summary)
}

var (
	unsafeInName = regexp.MustCompile(`[^\w.-]+`)
	// warning matches a line of a node's log that is more than news, or with which Go begins a crash.
	warning = regexp.MustCompile(`(?m)^(?:time=(\S+) level=(?:WARN|ERROR) |panic: |fatal error: ).*`)
)

// trouble returns the last requests that failed since a time, or else the last warnings, from files that end in .log.
func trouble(files map[string]string, since time.Time) string {
	const mostLines, lineBytes = 3, 700
	var requests, others []string
	for name, text := range files {
		if filepath.Ext(name) != ".log" {
			continue
		}
		for _, match := range warning.FindAllStringSubmatch(text, -1) {
			at, err := time.Parse(time.RFC3339, match[1])
			isCrash := err != nil
			line := fmt.Sprintf("%.*s (%s)", lineBytes, match[0], name)
			switch {
			case isCrash:
				return line
			case at.Before(since):
			case strings.Contains(line, `msg="request failed"`):
				requests = append(requests, line)
			default:
				others = append(others, line)
			}
		}
	}
	heading := "The last requests that failed:"
	if len(requests) == 0 {
		heading, requests = fmt.Sprintf("No node logged a failed request. There were %d other warnings.", len(others)), others
	}
	slices.Sort(requests)
	return strings.Join(append([]string{heading}, requests[max(0, len(requests)-mostLines):]...), "\n    ")
}

// stacks returns every goroutine of each node that answers, by the name of a file.
func (c *Cluster) stacks() map[string]string {
	texts := make([]string, len(c.Nodes))
	var asking sync.WaitGroup
	for i, n := range c.Nodes {
		asking.Go(func() { texts[i] = n.stacks(c.Token) })
	}
	asking.Wait()
	files := map[string]string{}
	for i, n := range c.Nodes {
		files[n.Name+".stacks"] = texts[i]
	}
	return files
}

func (n *Node) stacks(token string) string {
	request, err := http.NewRequest(http.MethodGet, n.URL+"/debug/pprof/goroutine?debug=2", nil)
	if err != nil {
		return err.Error()
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := (&http.Client{Timeout: 10 * time.Second}).Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body) // A part is better than none.
	return string(text)
}
