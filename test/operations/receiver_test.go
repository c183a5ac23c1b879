package operations

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
)

const receiverSecret, receiverToken = "secret-of-the-receiver", "token-of-the-receiver"

// receiver takes the push events that have its token and are signed with its secret, once it is up.
type receiver struct {
	site  *site
	URL   string
	up    atomic.Bool
	heard sync.Map
}

func (s *site) newReceiver() *receiver {
	h := &receiver{site: s}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mac := hmac.New(sha256.New, []byte(receiverSecret))
		body, _ := io.ReadAll(io.TeeReader(r.Body, mac))
		var event struct{ After string }
		if !h.up.Load() || json.Unmarshal(body, &event) != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if r.URL.RawQuery == receiverToken && r.Header.Get("X-Hub-Signature-256") == fmt.Sprintf("sha256=%x", mac.Sum(nil)) {
			h.heard.Store(event.After, true)
		}
	}))
	s.t.Cleanup(server.Close)
	h.URL = server.URL + "/?" + receiverToken
	return h
}

func (h *receiver) await(tips ...string) {
	for _, tip := range tips {
		h.site.await("the signed event of "+tip, func() bool {
			_, ok := h.heard.Load(tip)
			return ok
		})
	}
}
