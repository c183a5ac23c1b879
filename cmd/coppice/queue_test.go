package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestAWaitRidesOutAFirstFailureAndKeepsToItsBranch(t *testing.T) {
	var calls atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := `{"state": "landed"}`
		switch call := calls.Add(1); {
		case call == 1:
			w.WriteHeader(http.StatusInternalServerError)
			answer = `{"status": 500, "error": "try again"}`
		case call == 2:
			answer = `{"state": "waiting", "branch": "refs/heads/former"}`
		case r.FormValue("branch") != "refs/heads/former":
			t.Errorf("it went on to ask for %s", r.URL)
		}
		_, _ = io.WriteString(w, answer)
	}))
	defer node.Close()
	t.Setenv("COPPICE_URL", node.URL)
	t.Setenv("COPPICE_TOKEN", "token")
	cmd := queueCommand()
	cmd.SetArgs([]string{"wait", "repo", "commit"})
	cmd.SetOut(io.Discard)
	if err := cmd.ExecuteContext(t.Context()); err != nil {
		t.Error(err)
	}
}
