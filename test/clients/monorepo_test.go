package clients

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/client/bench/monorepo"
	"coppice.dev/coppice/test/devcluster"
)

// The benchmark fails if any of its cases is refused or gets a wrong answer.
func TestAgentsInATinyMonorepo(t *testing.T) {
	t.Parallel()
	binary, err := devcluster.Binary()
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	var log strings.Builder
	cmd := exec.Command(binary, "bench", "monorepo", filepath.Join(dir, "tiny.git"), "--scale=0.001", "--json",
		"--dir", dir, "--port", strconv.Itoa(devcluster.ReservePorts(t)), "--server=dev --nodes 1",
		"--only=fetch|pull|start|^depth-1 clone|^depth-1 push.*(the token|negotiate)|landing|no clone")
	// It starts dozens of commands, and the race detector would have each sleep for a second.
	cmd.Env, cmd.Stderr = append(os.Environ(), "GORACE=atexit_sleep_ms=0 halt_on_error=1"), &log
	out, err := cmd.Output()
	var result monorepo.Result
	if err == nil {
		err = json.Unmarshal(out, &result)
	}
	if err != nil || len(result.Rows) != 16 {
		t.Fatalf("%d rows: %v\n%s", len(result.Rows), err, &log)
	}
	for _, row := range result.Rows {
		ours, theirs, fine := row.Coppice, row.Git, true
		switch {
		case strings.Contains(row.Name, "push"):
			fine = ours.Objects == 3
		case strings.Contains(row.Name, "depth-1 clone"):
			fine = ours.Objects == theirs.Objects && ours.Objects > int64(result.Files) && ours.Bytes < 2*theirs.Bytes
		case strings.Contains(row.Name, "start"):
			fine = ours.LazyFetches == theirs.LazyFetches && ours.LazyFetches >= ours.Runs
		}
		if !fine {
			t.Errorf("%s cost %+v, and with stock Git %+v", row.Name, ours, theirs)
		}
	}
}
