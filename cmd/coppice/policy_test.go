package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/server/api"
)

// An earlier run may have saved its change, and been told to run again to enforce it. Only a PUT does that.
func TestACommandThatFindsItsChangeMadeStillHasItEnforced(t *testing.T) {
	var puts atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			puts.Add(1)
		}
		w.Header().Set("Content-Type", "application/json")
		io.WriteString(w, `{"repos": [{"name": "demo", "trunk": "refs/heads/master"}]}`)
	}))
	defer server.Close()
	t.Setenv("COPPICE_URL", server.URL)
	t.Setenv("COPPICE_TOKEN", "token")

	unset := policyCommand()
	unset.SetArgs([]string{"unset", "demo", "keep/*"})
	unset.SetOut(io.Discard)
	unset.SetErr(io.Discard)
	if err := unset.ExecuteContext(t.Context()); err == nil || puts.Swap(0) != 1 {
		t.Errorf("policy unset ended in %v, or stored nothing", err)
	}

	source := &importer.Source{Head: "refs/heads/master", Refs: []importer.Ref{{Name: "refs/heads/master"}}}
	if _, err := importer.ReadyRepo(t.Context(), &api.Client{URL: server.URL}, "demo", source); err != nil || puts.Load() != 1 {
		t.Errorf("import ended in %v, or set no trunk", err)
	}
}
