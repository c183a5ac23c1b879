package api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/iotest"

	"coppice.dev/coppice/internal/server/gateway"
)

func TestABodyThatTheServerGaveUpOnIsNoBadRequest(t *testing.T) {
	n := start(t, nil)
	repo := n.Cluster.Repo.Name
	for _, path := range []string{"/api/v1/repos/" + repo + "/commits", "/" + repo + ".git/info/lfs/objects/batch"} {
		for want, cause := range map[int]error{
			http.StatusRequestTimeout:     os.ErrDeadlineExceeded,
			http.StatusServiceUnavailable: gateway.Problemf(http.StatusServiceUnavailable, "this node is behind"),
			http.StatusBadRequest:         io.ErrUnexpectedEOF,
		} {
			answer, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, path, iotest.ErrReader(cause))
			r.SetBasicAuth("me", n.admin)
			r.Header.Set("Content-Type", "application/json")
			n.Handler(n.mux).ServeHTTP(answer, r)
			if answer.Code != want {
				t.Errorf("%s, after %q: %d %s", path, cause, answer.Code, answer.Body)
			}
		}
	}
}
