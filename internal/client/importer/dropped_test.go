package importer

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/api"
)

func TestAnImportHoldsWhatALostPartOfTheLogMayForbid(t *testing.T) {
	dir := t.TempDir()
	commit := func() object.ID {
		cmd := exec.CommandContext(t.Context(), "sh", "-ec",
			"git init -q; git -c user.name=Ann -c user.email=ann@example.com commit -q --allow-empty -m more; git rev-parse HEAD")
		cmd.Dir = dir
		out, _ := cmd.Output()
		id, err := object.ParseID(strings.TrimSpace(string(out)))
		if err != nil {
			t.Fatal(err)
		}
		return id
	}
	update := protocol.Update{Ref: "refs/heads/a", Old: commit(), New: commit()}
	source, err := Open(t.Context(), dir)
	if err != nil {
		t.Fatal(err)
	}
	lost := time.Now()
	pushed := api.LogEntry{Time: lost.Add(time.Hour), New: update.Old, Pusher: "token:ann"}
	for name, c := range map[string]struct {
		entries []api.LogEntry
		held    int
	}{
		"no import is left":            {[]api.LogEntry{pushed}, 1},
		"an import before the loss":    {[]api.LogEntry{pushed, {Time: lost.Add(-time.Hour), Pusher: "token:import"}}, 1},
		"an import after the loss":     {[]api.LogEntry{pushed, {Time: lost.Add(time.Minute), Pusher: "token:import"}}, 0},
		"an import made the ref's tip": {[]api.LogEntry{{Time: lost.Add(-time.Hour), New: update.Old, Pusher: "token:import"}}, 0},
	} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			var answer any = api.Ref{ID: update.Old, Pusher: c.entries[0].Pusher}
			if strings.Contains(r.URL.Path, "/log/") {
				answer = api.Log{Entries: c.entries, LostBefore: lost}
			}
			_ = json.NewEncoder(w).Encode(answer)
		}))
		held, err := undoing(t.Context(), source, Target{client: &api.Client{URL: node.URL}, repo: "demo"}, []protocol.Update{update})
		node.Close()
		if err != nil || len(held) != c.held {
			t.Errorf("%s: it holds %v, %v", name, held, err)
		}
	}
}
