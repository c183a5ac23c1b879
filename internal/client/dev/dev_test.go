package dev

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestTheStartOutlastsABusyCluster(t *testing.T) {
	answers := []int{
		http.StatusGatewayTimeout, http.StatusOK, // to the setting
		http.StatusTooManyRequests, http.StatusGatewayTimeout, http.StatusConflict, // to the repository, which the second call made
	}
	var calls atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		status := answers[min(int(calls.Add(1)), len(answers))-1]
		w.WriteHeader(status)
		fmt.Fprintf(w, `{"status": %d, "error": %q}`, status, http.StatusText(status))
	}))
	defer server.Close()
	m := &manifest{Nodes: []*process{{URL: server.URL}}}
	if err := m.furnish(t.Context(), map[string]string{"grace": "2s"}); err != nil || int(calls.Load()) != len(answers) {
		t.Errorf("after %d calls: %v", calls.Load(), err)
	}
}
