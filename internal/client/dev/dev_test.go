package dev

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/server/api"
)

func TestASettingThatIsNotYetEnforcedIsSentAgain(t *testing.T) {
	var calls atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		if calls.Add(1) < 3 {
			w.WriteHeader(http.StatusGatewayTimeout)
			io.WriteString(w, `{"status": 504, "error": "the change is saved"}`)
			return
		}
		io.WriteString(w, "{}")
	}))
	defer server.Close()
	if err := applySetting(t.Context(), &api.Client{URL: server.URL}, "grace", "2s"); err != nil || calls.Load() != 3 {
		t.Errorf("after %d calls: %v", calls.Load(), err)
	}
}
