package lfscopy

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/git/lfs"
)

func TestAnOverloadIsOutwaitedAndASpentQuotaIsNot(t *testing.T) {
	for retryAfter, wantCalls := range map[string]int32{"0": 2, "": 1} {
		var calls atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if calls.Add(1) == 1 {
				w.Header().Set("Retry-After", retryAfter)
				w.WriteHeader(http.StatusTooManyRequests)
			}
		}))
		_, err := call(t.Context(), http.MethodPut, lfs.Action{Href: server.URL}, strings.NewReader("file"), 4)
		if calls.Load() != wantCalls || (err == nil) != (wantCalls == 2) {
			t.Errorf("with Retry-After %q, %d calls ended in %v", retryAfter, calls.Load(), err)
		}
		server.Close()
	}
}
