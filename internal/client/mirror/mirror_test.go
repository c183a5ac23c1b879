package mirror

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/server/api"
)

func TestAMirrorSaysWhyItCannotUseANode(t *testing.T) {
	for subject, want := range map[string]string{"job": "OpenID token", "": "upgrade it first"} {
		node := http.NewServeMux() // It has no agreements.
		for path, answer := range map[string]any{"whoami": map[string]string{"subject": subject}, "repos": api.Repos{Repos: []api.Repo{{Name: "app"}}}} {
			node.HandleFunc("/api/v1/"+path, func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(answer) })
		}
		server := httptest.NewServer(node)
		t.Cleanup(server.Close)
		m, err := Open(t.Context(), Config{Client: &api.Client{URL: server.URL}, Repo: "app", URL: t.TempDir(), Dir: t.TempDir()})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(m.Close)
		if _, err := m.Round(t.Context(), &importer.Progress{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
