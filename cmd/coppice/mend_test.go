package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/server/api"
)

func TestAMendThatIsOvertakenIsTriedAgainAtOnceAndNotForEver(t *testing.T) {
	clone := gittest.New(t)
	clone.Run("commit", "--allow-empty", "--message", "first")
	source, err := importer.Open(t.Context(), clone.Dir)
	if err != nil {
		t.Fatal(err)
	}
	for conflicts, mended := range map[int64]bool{2: true, 1000: false} {
		var uploads atomic.Int64
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			if r.Method == http.MethodPut && uploads.Add(1) <= conflicts {
				w.WriteHeader(http.StatusConflict)
				_, _ = io.WriteString(w, `{"status": 409, "error": "try again"}`)
				return
			}
			_, _ = io.WriteString(w, `{"more": false}`)
		}))
		err := mendLine(t.Context(), &api.Client{URL: node.URL}, "/line", source)
		node.Close()
		if (err == nil) != mended {
			t.Errorf("with %d conflicts, upload %d ended in %v", conflicts, uploads.Load(), err)
		}
	}
}
